package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.PositionCodec;
import io.arcstore.node.state.Command.DecideTransaction;
import io.arcstore.node.state.Command.FinishTransaction;
import io.arcstore.node.state.Command.ForgetTransaction;
import io.arcstore.node.state.Command.PrepareTransaction;
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.node.state.Transactions.Coordinated;
import io.arcstore.node.state.Transactions.Prepared;
import io.arcstore.node.state.Transactions.UnfinishedCommit;
import io.arcstore.protocol.Decision;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.TransactionId;
import io.arcstore.protocol.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log entries of two-phase commit, for writes that span the participants of a split root.
 *
 * <p>The coordinator arc logs the write, every other participant prepares, the coordinator arc decides, the participants finish, and the coordinator arc
 * forgets. The write takes effect at the decision: the other participants are locked from before it until they have applied
 * their parts. Each step is idempotent and is in a log, so a new leader of the coordinator arc continues where the last one
 * stopped. An arc neither splits nor changes its fence while it takes part.
 *
 * <p>A transaction carries a sequence of writes, which every arc evaluates in order. Those before the first failure on
 * any arc commit. A failure is recorded only for the first write; a later one stays without a result, as do the writes
 * after it, and is proposed again, unless it is among the {@link DecideTransaction#refusals}.
 */
final class TransactionRules {
    private static final int MAX_PREPARED_GROWTH_BYTES = 64 << 10;

    /** Exceeds the number of entries that an arc can lose. */
    private static final long MIN_NUMBER_GAP = 1L << 40;

    private static final long NUMBERS_PER_MILLISECOND = 1 << 20;
    private static final long MAX_TIME_MILLIS = 1L << 42;

    private final ArcStateMachine machine;
    private final RequestRules requests;
    private Transactions transactions;
    private Seals seals = Seals.NONE;

    /** At least the {@linkplain Transactions#toNumber number} of the last decision or invalidation of seals. It is not stored, so replicas can differ in it. */
    private long lastDecisionIndex;

    TransactionRules(ArcStateMachine machine, RequestRules requests, Transactions transactions) {
        this.requests = requests;
        this.machine = machine;
        this.transactions = transactions;
        this.lastDecisionIndex = transactions.toNumber(machine.getAppliedIndex());
    }

    Transactions getTransactions() {
        return transactions;
    }

    Seals getSeals() {
        return seals;
    }

    void setSeals(Seals newSeals) {
        seals = newSeals;
    }

    long getLastDecisionIndex() {
        return lastDecisionIndex;
    }

    Outcome sealInterval(Command.SealInterval seal, WorkingSet workingSet) {
        if (!machine.getArc().extent().equals(seal.extent())) {
            return createSplitRefusal();
        }
        Seals extended = seals.withInterval(seal.interval());
        long index = machine.getAppliedIndex() + 1;
        if (machine.getOutcomes().isUndecidable(index, seal.interval())
                || machine.getOutcomes().decideLastPosition(index, workingSet) != null
                || transactions.isOpen()
                || machine.getTransactionRows().listIntents().stream()
                        .anyMatch(intent -> intent.changesInterval(seal.interval()))
                || extended.intervals().size() > Seals.MAX_INTERVALS) {
            return new Outcome.Refused(
                    ErrorCode.CONDITION_FAILED,
                    "arc " + machine.getArc().id() + " cannot seal " + seal.interval(),
                    false);
        }
        seals = extended;
        return new Outcome.Completed();
    }

    Outcome invalidateSeals(Command.InvalidateSeals invalidation) {
        if (!machine.getArc().extent().contains(invalidation.root())) {
            return createSplitRefusal();
        }
        lastDecisionIndex = transactions.toNumber(machine.getAppliedIndex() + 1);
        return new Outcome.Completed();
    }

    Outcome removeSeals() {
        seals = Seals.NONE;
        transactions = new Transactions(
                transactions.coordinated(),
                transactions.prepared(),
                transactions.lastFinished(),
                transactions.numberOffset(),
                /* recoveredRoot= */ null,
                transactions.unfinishedCommits());
        return new Outcome.Completed();
    }

    /** A closed fence does not refuse it, since the sealed participant may be outside the drain. */
    Outcome beginUnsealing(Command.BeginUnsealing begin, long index) {
        Arc arc = machine.getArc();
        if (!arc.extent().contains(begin.root())) {
            return createSplitRefusal();
        }
        if (transactions.coordinated() != null) {
            return new Outcome.Refused(ErrorCode.UNAVAILABLE, "arc " + arc.id() + " has an open transaction", false);
        }
        Mutation check = new Mutation(Mutation.Kind.CHECK, begin.position(), new byte[0], Mutation.ANY_VERSION);
        Request.Write write = new Request.Write(
                arc.id(), arc.getEpoch(), new RequestId(0, -index), index, false, true, begin.root(), List.of(check));
        setCoordinated(new Coordinated(
                new TransactionId(begin.root(), transactions.toNumber(index)), List.of(write), null, List.of()));
        return new Outcome.Completed();
    }

    Outcome begin(Command.BeginTransaction begin, long index) {
        List<Outcome> outcomes = new ArrayList<>();
        List<Request.Write> members = new ArrayList<>();
        Set<RequestId> memberIds = new HashSet<>();
        Set<Long> memberKeys = new HashSet<>();
        for (Request.Write write : begin.writes()) {
            Outcome early = admitWrite(write, begin);
            RequestId id = write.id();
            // A second attempt of a member waits for the result of the first.
            if (early == null
                    && memberIds.add(id)
                    && (id.key() == null || memberKeys.add(id.key().keyHash()))) {
                members.add(write);
            }
            outcomes.add(early == null ? new Outcome.Blocked() : early);
        }
        if (!members.isEmpty()) {
            setCoordinated(new Coordinated(
                    new TransactionId(members.getFirst().root(), transactions.toNumber(index)),
                    members,
                    null,
                    List.of()));
        }
        return new Outcome.PerWrite(outcomes);
    }

    /** The fences of the participants decide on a write that does not address this arc. */
    private @Nullable Outcome admitWrite(Request.Write write, Command.BeginTransaction begin) {
        return begin.limitsFenceToExtent()
                        && !machine.usesChangeSets()
                        && !requests.isBlocked(write)
                        && !Transactions.isAddressed(machine.getArc().extent(), write.mutations())
                ? machine.screenWrite(write)
                : requests.admitWrite(write, begin.timeMillis());
    }

    Outcome prepare(PrepareTransaction prepare, WorkingSet workingSet) {
        if (!machine.getArc().extent().equals(prepare.extent())) {
            return createSplitRefusal();
        }
        Prepared prepared = transactions.prepared();
        if (prepared != null && prepared.id().equals(prepare.id())) {
            return new Outcome.Voted(prepared.prepareResult());
        }
        // The coordinator arc runs one transaction at a time, so it will never finish an earlier one.
        boolean isVacant = prepared == null
                || (prepare.abortsEarlier()
                        && prepared.id().number() < prepare.id().number());
        if (!isVacant || transactions.isFinished(prepare.id())) {
            return new Outcome.Refused(
                    ErrorCode.INVALID_REQUEST, "transaction " + prepare.id().number() + " is over", false);
        }
        PrepareResult.Failure refusal = findRefusal(prepare);
        Evaluation evaluation = refusal != null
                ? new Evaluation(List.of(), refusal, /* hasReadDocuments= */ false)
                : machine.getOutcomes()
                        .evaluateWrites(prepare.writes(), machine.getArc().extent(), workingSet);
        PrepareResult prepareResult = createVote(evaluation, prepare.keys());
        transactions = new Transactions(
                transactions.coordinated(),
                new Prepared(
                        prepare.id(),
                        prepareResult,
                        choosePreparedForm(prepare.writes(), evaluation.effects(), workingSet.hasMetMark()),
                        prepare.keys()),
                transactions.lastFinished(),
                transactions.numberOffset(),
                null,
                transactions.unfinishedCommits());
        return new Outcome.Voted(prepareResult);
    }

    /** An arc that logs change sets still takes part in the removal of seals and locks, whose mutations do nothing. */
    private PrepareResult.@Nullable Failure findRefusal(PrepareTransaction prepare) {
        if (machine.getArc().fence().isClosed()) {
            return new PrepareResult.Failure(
                    -1, ErrorCode.DRAINING, machine.createDrainingRefusal().message());
        }
        boolean isRefused = machine.usesChangeSets()
                && prepare.writes().stream()
                        .flatMap(List::stream)
                        .anyMatch(mutation ->
                                mutation.kind() != Mutation.Kind.CHECK || WorkingSet.readsDocument(mutation));
        return isRefused
                ? new PrepareResult.Failure(
                        -1, ErrorCode.UNAVAILABLE, "arc " + machine.getArc().id() + " logs change sets")
                : null;
    }

    Outcome decide(DecideTransaction decide, WorkingSet workingSet) {
        Coordinated open = transactions.coordinated();
        if (open == null || !open.id().equals(decide.id()) || open.isDecided()) {
            return new Outcome.Completed();
        }
        List<List<Mutation>> writes = open.getMutations();
        Evaluation evaluation = machine.getOutcomes()
                .decideWrites(
                        machine.getAppliedIndex() + 1, writes, machine.getArc().extent(), workingSet);
        // Releases before format version 6 do not check the keys here.
        List<TransactionKey> keys = machine.getResults().getKeyClock().isRunning()
                ? TransactionKey.listKeys(open.writes(), machine.getArc().extent())
                : List.of();
        PrepareResult prepareResult = decide.prepareResult().combine(createVote(evaluation, keys));
        Decision decision = new Decision(
                MutationEvaluator.countValidWrites(writes, prepareResult.failure()), prepareResult.lastVersion() + 1);
        // An abort counts too, because it also unlocks a recovered participant.
        lastDecisionIndex = transactions.toNumber(machine.getAppliedIndex() + 1);
        // Behind a closed fence the transaction does not address this arc, whose version must not change.
        if (!machine.getArc().fence().isClosed()) {
            applyCommitted(evaluation.effects(), decision, workingSet);
        }
        requests.skipVersionsIfUndecidable(evaluation, prepareResult.lastVersion() + writes.size());
        Map<Integer, PrepareResult.Failure> refusals = new HashMap<>();
        decide.refusals().forEach(refusal -> refusals.putIfAbsent(refusal.writeIndex(), refusal.failure()));
        for (int index = 0; index < open.writes().size(); index++) {
            RequestId id = open.writes().get(index).id();
            if (index < decision.committedCount()) {
                requests.recordResult(id, decide.timeMillis(), new Outcome.Applied(decision.firstVersion() + index));
            } else if (prepareResult.failure() != null
                    && !decide.isRetryable()
                    && (index == 0 || prepareResult.failure().mutationIndex() < 0)) {
                requests.recordFailure(id, decide.timeMillis(), prepareResult.failure());
            } else if (refusals.containsKey(index)) {
                requests.recordFailure(id, decide.timeMillis(), refusals.get(index));
            }
        }
        setCoordinated(new Coordinated(open.id(), open.writes(), decision, decide.preparedExtents()));
        return new Outcome.Completed();
    }

    Outcome finish(FinishTransaction finish, WorkingSet workingSet) {
        if (!machine.getArc().extent().equals(finish.extent())) {
            return createSplitRefusal();
        }
        if (transactions.isFinished(finish.id())) {
            return new Outcome.Completed();
        }
        Prepared prepared = transactions.prepared();
        if (prepared != null && !prepared.id().equals(finish.id())) {
            return new Outcome.Completed();
        }
        if (prepared != null && finish.decision().committedCount() > 0) {
            List<List<Mutation>> effects = resolvePatches(prepared, workingSet);
            // After an abort the seals stay, because it may have been decided before they were set.
            seals = Seals.NONE;
            applyCommitted(effects, finish.decision(), workingSet);
            recordKeys(prepared.keys(), finish.decision());
        }
        transactions = new Transactions(
                transactions.coordinated(),
                null,
                finish.id(),
                transactions.numberOffset(),
                transactions.recoveredRoot(),
                transactions.unfinishedCommits());
        return new Outcome.Completed();
    }

    /**
     * Follows a possible loss of entries. It ends a transaction that they may have decided, moves the numbers beyond theirs, and
     * locks the root inside which the arc starts. The clock separates the numbers from those of a recovery that was itself lost.
     *
     * @param hasLostSplit whether a lost entry has split the arc, before which every transaction had ended
     */
    void recover(Command.RecoverArc recovery, boolean hasLostSplit) {
        long timeMillis = recovery.timeMillis();
        Coordinated open = transactions.coordinated();
        if (open != null && !open.isDecided() && (hasLostSplit || !recovery.keepsTransaction())) {
            PrepareResult.Failure failure = new PrepareResult.Failure(
                    -1,
                    ErrorCode.OUTCOME_UNKNOWN,
                    "arc " + machine.getArc().id() + " has lost the outcome of the write");
            open.writes().forEach(write -> requests.recordFailure(write.id(), timeMillis, failure));
            open = null;
        }
        transactions = new Transactions(
                hasLostSplit ? null : open,
                transactions.prepared(),
                transactions.lastFinished(),
                Math.max(
                        transactions.numberOffset() + MIN_NUMBER_GAP,
                        Math.clamp(timeMillis, 0, MAX_TIME_MILLIS) * NUMBERS_PER_MILLISECOND),
                PositionCodec.findEnclosingRoot(
                        machine.getArc().extent().interval().start()),
                transactions.unfinishedCommits());
        lastDecisionIndex = transactions.toNumber(machine.getAppliedIndex() + 1);
    }

    Outcome forget(ForgetTransaction forget) {
        Coordinated open = transactions.coordinated();
        if (open != null && open.id().equals(forget.id()) && open.isDecided()) {
            // A participant that has voted has finished every earlier commit, and so has the arc that it was split
            // from.
            List<UnfinishedCommit> unfinishedCommits = Stream.concat(
                            transactions.unfinishedCommits().stream()
                                    .filter(commit ->
                                            open.preparedExtents().stream().noneMatch(commit.extent()::overlaps)),
                            forget.unfinishedExtents().stream()
                                    .map(extent -> new UnfinishedCommit(
                                            extent, open.id(), Objects.requireNonNull(open.decision()))))
                    .toList();
            setCoordinatorState(null, unfinishedCommits);
        }
        return new Outcome.Completed();
    }

    /**
     * Returns what a participant keeps until it finishes. Small patches of many participants could otherwise fill the heap with
     * their results. The root is locked meanwhile, so a second evaluation has the same effects.
     */
    private List<List<Mutation>> choosePreparedForm(
            List<List<Mutation>> writes, List<List<Mutation>> effects, boolean hasMetMark) {
        if (machine.getOutcomes().isReplaying() || hasMetMark) {
            // The decision may rest on a vote from before the loss, and so commit writes that have failed now.
            return writes.stream()
                    .map(mutations -> mutations.stream()
                            .filter(mutation -> mutation.kind() != Mutation.Kind.CHECK)
                            .toList())
                    .toList();
        }
        List<List<Mutation>> validWrites = writes.subList(0, effects.size());
        return Transactions.countBytes(effects) > Transactions.countBytes(validWrites) + MAX_PREPARED_GROWTH_BYTES
                ? List.copyOf(validWrites)
                : effects;
    }

    private List<List<Mutation>> resolvePatches(Prepared prepared, WorkingSet workingSet) {
        return prepared.hasPatch()
                ? workingSet.evaluateDecidedWrites(
                        prepared.effects(), machine.getArc().extent())
                : prepared.effects();
    }

    /** Another request may have used one of {@code keys} since the transaction began. */
    private PrepareResult createVote(Evaluation evaluation, List<TransactionKey> keys) {
        PrepareResult vote = new PrepareResult(machine.getLastVersion(), evaluation.failure());
        List<PrepareResult.Failure> keyFailures = machine.getResults().listKeyFailures(keys);
        return keyFailures.isEmpty() ? vote : new PrepareResult(0, keyFailures.getFirst()).combine(vote);
    }

    private void recordKeys(List<TransactionKey> keys, Decision decision) {
        for (TransactionKey key : keys) {
            if (key.writeIndex() < decision.committedCount()) {
                machine.getResults()
                        .addKey(key.key(), machine.getAppliedIndex() + 1, decision.firstVersion() + key.writeIndex());
            }
        }
    }

    private void applyCommitted(List<List<Mutation>> effects, Decision decision, WorkingSet workingSet) {
        for (int index = 0; index < decision.committedCount(); index++) {
            requests.applyEffects(effects.get(index), decision.firstVersion() + index, workingSet);
        }
    }

    /** The caller must also reach the participants that were split from this arc. */
    Outcome createSplitRefusal() {
        return new Outcome.Refused(
                ErrorCode.STALE_EPOCH, "arc " + machine.getArc().id() + " has been split", false);
    }

    private void setCoordinated(Coordinated coordinated) {
        setCoordinatorState(coordinated, transactions.unfinishedCommits());
    }

    private void setCoordinatorState(@Nullable Coordinated coordinated, List<UnfinishedCommit> unfinishedCommits) {
        transactions = new Transactions(
                coordinated,
                transactions.prepared(),
                transactions.lastFinished(),
                transactions.numberOffset(),
                transactions.recoveredRoot(),
                unfinishedCommits);
    }
}
