package io.arcstore.node.legacy;

import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.node.write.Arrival;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Proposes the cross-arc writes that wait on a coordinator arc as one transaction, oldest first. A root runs one transaction
 * at a time, so its throughput grows with the size of these groups.
 */
final class TransactionGroups {
    private static final int MAX_GROUP_WRITES = 512;
    /** Only a single write may be larger. The limit keeps the time for which the partitions are locked short. */
    private static final long MAX_GROUP_BYTES = 1 << 20;

    /** Applies if {@link #mayNeedCopies}, since each participant can then get an entry for every mutation of the group. */
    private static final int MAX_GROUP_MUTATIONS = 2048;

    private final Scheduler scheduler;
    private final LongSupplier resultClock;
    private final TransactionCoordinator transactions;
    private final Map<ArcReplica, Group> groups = new HashMap<>();

    /** A write that is ready to be proposed. Exactly one of its callbacks runs. */
    interface Candidate {
        Request.Write getWrite();

        /** A retry keeps the start of its call, so later calls cannot starve a write whose attempts time out in the queue. */
        Arrival getArrival();

        /** Returns how often the write has been proposed without a result. */
        int getProposalCount();

        /** Returns whether an earlier proposal of this attempt may have taken effect, or still can. */
        boolean mayBeInTransaction();

        void onOutcome(Outcome outcome);

        /** The write was not proposed. */
        void onPostponed();

        /** The write is in no transaction, and is refused. */
        void onOverloaded();
    }

    private static final class Group {
        final List<Candidate> candidates = new ArrayList<>();
        boolean isProposed;
    }

    TransactionGroups(Scheduler scheduler, LongSupplier resultClock, TransactionCoordinator transactions) {
        this.scheduler = scheduler;
        this.resultClock = resultClock;

        this.transactions = transactions;
    }

    /** Returns whether a group is in the log but not applied. No candidate may be added until it is. */
    boolean isProposing(ArcReplica replica) {
        Group group = groups.get(replica);
        return group != null && group.isProposed;
    }

    void addCandidate(ArcReplica replica, Candidate candidate) {
        Group group = groups.computeIfAbsent(replica, _ -> new Group());
        if (group.candidates.isEmpty()) {
            scheduler.defer(() -> proposeGroup(replica, group));
        }
        group.candidates.add(candidate);
    }

    private void proposeGroup(ArcReplica replica, Group group) {
        List<Candidate> candidates = group.candidates;
        long nowNanos = scheduler.getNanos();
        candidates.sort(
                Comparator.comparingLong(candidate -> candidate.getArrival().getCallStartNanos() - nowNanos));
        List<Candidate> repetitions = removeCandidates(candidates, createRepeatedKeyFilter());
        refuseLateCandidates(candidates, nowNanos);
        boolean canPropose = !candidates.isEmpty() && replica.getRaft().canPropose();
        List<Candidate> members = candidates.subList(0, canPropose ? countMembers(candidates) : 0);
        if (members.isEmpty()) {
            groups.remove(replica);
        } else {
            group.isProposed = true;
            List<Request.Write> writes =
                    members.stream().map(Candidate::getWrite).toList();
            Map<RequestId, BooleanSupplier> expiryChecks = new HashMap<>();
            members.forEach(member -> expiryChecks.put(member.getWrite().id(), member.getArrival()::isExpired));
            transactions.setExpiryChecks(replica.getArcId(), expiryChecks);
            Command begin =
                    new Command.BeginTransaction(resultClock.getAsLong(), writes, /* limitsFenceToExtent= */ true);
            replica.propose(writes.getFirst().root().getRootHash(), begin, outcome -> {
                groups.remove(replica);
                for (int index = 0; index < members.size(); index++) {
                    members.get(index)
                            .onOutcome(
                                    outcome instanceof Outcome.PerWrite each
                                            ? each.outcomes().get(index)
                                            : outcome);
                }
            });
        }
        candidates.subList(members.size(), candidates.size()).forEach(Candidate::onPostponed);
        repetitions.forEach(Candidate::onPostponed);
    }

    /**
     * Removes and refuses the writes whose callers prefer a refusal by now. In a growing queue, each group would otherwise start
     * with a write that expires before the decision, which aborts the whole group. If all writes fit in one group, a late one
     * still gets one proposal.
     */
    private static void refuseLateCandidates(List<Candidate> candidates, long nowNanos) {
        boolean exceedsGroup = countMembers(candidates) < candidates.size();
        removeCandidates(
                        candidates,
                        candidate -> !candidate.mayBeInTransaction()
                                && (exceedsGroup || candidate.getProposalCount() > 0)
                                && candidate.getArrival().hasExceededClientMaxWait(nowNanos))
                .forEach(Candidate::onOverloaded);
    }

    /**
     * Returns a filter that matches each write whose idempotency key it has seen before. A transaction skips such a write, but
     * once it is proposed, the refusal of its key would no longer prove that it had no effect.
     */
    private static Predicate<Candidate> createRepeatedKeyFilter() {
        Set<Long> keyHashes = new HashSet<>();
        return candidate -> {
            IdempotencyKey key = candidate.getWrite().id().key();
            return key != null && !keyHashes.add(key.keyHash());
        };
    }

    /** Removes and returns the {@code candidates} that match {@code filter}, which sees each once, in order. */
    private static List<Candidate> removeCandidates(List<Candidate> candidates, Predicate<Candidate> filter) {
        Map<Boolean, List<Candidate>> byMatch = candidates.stream().collect(Collectors.partitioningBy(filter));
        candidates.clear();
        candidates.addAll(Objects.requireNonNull(byMatch.get(false)));
        return Objects.requireNonNull(byMatch.get(true));
    }

    /** A group ends at its first failed write, so groups shrink while their writes have to be proposed repeatedly. */
    private static int countMembers(List<Candidate> candidates) {
        Candidate first = candidates.getFirst();
        int maxCount =
                Math.min(candidates.size(), MAX_GROUP_WRITES >> Math.min(first.getProposalCount(), Integer.SIZE - 1));
        long byteCount = Mutation.countBytes(first.getWrite().mutations());
        int mutationCount = first.getWrite().mutations().size();
        // A full participant refuses a whole group, and that refusal becomes the result of its first write.
        boolean mayAddData = DiskAdmission.addsData(first.getWrite().mutations());
        boolean mayNeedCopies = mayNeedCopies(first.getWrite());
        int count = 1;
        for (; count < maxCount; count++) {
            Request.Write write = candidates.get(count).getWrite();
            byteCount += Mutation.countBytes(write.mutations());
            mutationCount += write.mutations().size();
            mayNeedCopies = mayNeedCopies || mayNeedCopies(write);
            if (byteCount > MAX_GROUP_BYTES
                    || (mayNeedCopies && mutationCount > MAX_GROUP_MUTATIONS)
                    || (!mayAddData && DiskAdmission.addsData(write.mutations()))
                    || !write.root().equals(first.getWrite().root())) {
                break;
            }
        }
        return count;
    }

    /** Returns whether participants can get placeholders or subtree deletes for positions outside their extents. */
    private static boolean mayNeedCopies(Request.Write write) {
        return write.mutations().stream()
                .anyMatch(mutation ->
                        WorkingSet.readsDocument(mutation) || mutation.kind() == Mutation.Kind.DELETE_SUBTREE);
    }
}
