package io.arcstore.node.read;

import static io.arcstore.node.read.ClientQuorum.ANY_INCARNATION_ID;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerMessage.ReadProbe;
import io.arcstore.protocol.PeerMessage.ReadProbeReply;
import io.arcstore.protocol.ProbeAnswer;
import io.arcstore.protocol.ProbeQuery;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftNode;
import io.arcstore.raft.Voter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes {@link ReadBarrier}s through their probes. The probes of one iteration of the event loop share one message per
 * confirming voter. A confirming voter that is late is avoided until it answers, and its barriers are hedged to the other voters.
 */
public final class ReadConfirmer {
    /** The time after which a barrier fails, so that its client tries elsewhere. */
    public static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** How long a barrier waits for entries, which may never commit, before it probes again. */
    private static final long REPROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    private static final int MAX_PROBING_BARRIERS = 16_384;
    private static final int BEST_CONFIRMING_VOTER_SCORE = 4;

    private final NodeContext context;
    private final DeferredTask sweepTask;
    private final DeferredTask answerTask;
    private final Queue<AnsweredRound> answeredRounds = new ArrayDeque<>();
    private final ProbeHedgePolicy hedgePolicy = new ProbeHedgePolicy();
    private final Map<String, Round> openRounds = new LinkedHashMap<>();
    private final Map<Long, Round> sentRounds = new LinkedHashMap<>();
    /** For each slow confirming voter, its round that is overdue. */
    private final Map<String, Round> overdueRounds = new HashMap<>();
    /** Starts at a random value, so that a reply to an earlier incarnation matches no round. */
    private long nextRoundId;

    private final Set<String> confirmingVotersSinceSweep = new HashSet<>();
    private int probingCount;

    private record Probe(ReadBarrier barrier, int attempt) {
        boolean isCurrent() {
            return barrier.attempt == attempt;
        }
    }

    private record AnsweredRound(Round round, List<ProbeAnswer> answers) {}

    private static final class Round {
        final String confirmingVoterId;
        final List<Probe> probes = new ArrayList<>();
        final List<ProbeQuery> queries = new ArrayList<>();
        long sentNanos;
        /**
         * The age, in which a sweep with a silent confirming voter counts twice. Sweeps are counted instead of time, so that a busy
         * event loop does not take its own delay for that of the confirming voter.
         */
        int sweepCount;

        boolean isHedged;

        Round(String confirmingVoterId) {
            this.confirmingVoterId = confirmingVoterId;
        }
    }

    public ReadConfirmer(NodeContext context) {
        this.context = context;
        this.sweepTask = new DeferredTask(context.scheduler(), SWEEP_NANOS, this::sweep);
        this.answerTask = new DeferredTask(context.scheduler(), 0, this::processAnswers);
        this.nextRoundId = context.random().nextLong(Long.MAX_VALUE / 2);
    }

    /** Starts a barrier, or starts it again after it has passed. It ends with exactly one callback, perhaps at once. */
    public void confirm(ReadBarrier barrier) {
        if (probingCount >= MAX_PROBING_BARRIERS) {
            barrier.onFailed(ErrorCode.OVERLOADED, "has too many reads in progress for");
        } else {
            startAttempt(barrier);
        }
    }

    /** Sends the probes of this iteration. Confirmed reads are served afterwards, so that no peer waits for that work. */
    public void flush() {
        if (!answeredRounds.isEmpty()) {
            answerTask.request();
        }
        if (openRounds.isEmpty()) {
            return;
        }
        long nowNanos = context.getNanos();
        for (Round round : openRounds.values()) {
            round.sentNanos = nowNanos;
            sentRounds.put(nextRoundId, round);
            context.outbox().send(round.confirmingVoterId, new ReadProbe(nextRoundId++, round.queries));
        }
        openRounds.clear();
        sweepTask.request();
    }

    public void onReply(String confirmingVoterId, ReadProbeReply reply) {
        Round round = sentRounds.get(reply.round());
        if (round == null || !round.confirmingVoterId.equals(confirmingVoterId)) {
            return;
        }
        sentRounds.remove(reply.round());
        confirmingVotersSinceSweep.add(confirmingVoterId);
        hedgePolicy.recordReply(round.sweepCount);
        overdueRounds.remove(confirmingVoterId);
        answeredRounds.add(new AnsweredRound(round, reply.answers()));
        context.outbox().requestFlush();
    }

    private void processAnswers() {
        while (!answeredRounds.isEmpty()) {
            AnsweredRound answered = answeredRounds.remove();
            Round round = answered.round();
            prefetchRoots(round);
            for (int index = 0; index < round.probes.size(); index++) {
                Probe probe = round.probes.get(index);
                if (probe.isCurrent()) {
                    onAnswer(
                            probe.barrier(),
                            round.confirmingVoterId,
                            answered.answers().get(index));
                }
            }
        }
    }

    public void onDisconnected(String confirmingVoterId) {
        endRounds(round -> round.confirmingVoterId.equals(confirmingVoterId));
    }

    /** In a loop this short, the processor's cache misses for several roots overlap. */
    private void prefetchRoots(Round round) {
        for (Probe probe : round.probes) {
            ArcStateMachine machine = probe.barrier().replica.findMachine();
            if (machine != null) {
                context.store().prefetchRoot(machine.getKeyspace(), probe.barrier().rootHash);
            }
        }
    }

    private void startAttempt(ReadBarrier barrier) {
        RaftNode raft = barrier.replica.getRaft();
        ArcStateMachine machine = barrier.replica.findMachine();
        if (machine == null
                || !(raft.isEstablishedLeader() || machine.getMembership().hasVoter(raft.getSelf()))) {
            barrier.onFailed(ErrorCode.NOT_OWNER, "has no voting replica of");
            return;
        }
        if (barrier.nodes.isEmpty()) {
            barrier.nodes.add(context.nodeId());
        } else if (context.getNanos() - barrier.deadlineNanos >= 0) {
            barrier.onFailed(ErrorCode.UNAVAILABLE, "could not confirm the read with a majority of");
            return;
        } else {
            context.counters().increment(Counter.REPEATED_PROBES);
        }
        if (raft.isEstablishedLeader()) {
            barrier.leaderTerm = raft.getTerm();
            barrier.membership = raft.getLog().getMembership();
            // A committed entry for another root may be waiting for the disk.
            barrier.requiredIndex = barrier.replica.isApplied()
                    ? 0
                    : Math.min(raft.getLog().getCommitIndex(), findLastAffecting(barrier, machine));
        } else {
            context.counters().increment(Counter.LEADERLESS_READS);
            barrier.leaderTerm = 0;
            barrier.membership = machine.getMembership();
            barrier.changeCount = machine.getChangeCount();
            barrier.requiredIndex = findLastAffecting(barrier, machine);
        }
        barrier.pendingVoters = 0;
        barrier.visitedVoters = findVoterBits(barrier, context.nodeId(), ANY_INCARNATION_ID);
        barrier.confirmedVoters =
                findVoterBits(barrier, context.nodeId(), raft.getSelf().incarnationId());
        delegateProbeToClient(barrier);
        probingCount++;
        advance(barrier);
    }

    /**
     * Counts the voter that the client probes as confirmed, if this replica forms a quorum with it. A follower with an
     * uncommitted entry for the root probes by itself, because the answer may carry the commit index.
     */
    private void delegateProbeToClient(ReadBarrier barrier) {
        barrier.clientQuorum = null;
        String confirmingVoterId = barrier.findClientConfirmingVoterId();
        if (confirmingVoterId == null
                || (barrier.leaderTerm == 0
                        && (!barrier.isLogProbedByClient()
                                || barrier.requiredIndex
                                        > barrier.replica.getRaft().getLog().getCommitIndex()))) {
            return;
        }
        Membership membership = Objects.requireNonNull(barrier.membership);
        ClientQuorum quorum = ClientQuorum.find(membership, barrier.confirmedVoters, confirmingVoterId);
        if (quorum != null) {
            context.counters().increment(Counter.TENTATIVE_READS);
            barrier.clientQuorum = quorum;
            barrier.confirmedVoters |= findVoterBits(
                    barrier, confirmingVoterId, quorum.probedVoter().incarnationId());
            barrier.addNode(confirmingVoterId);
        }
    }

    private static long findLastAffecting(ReadBarrier barrier, ArcStateMachine machine) {
        return barrier.replica
                .getRaft()
                .getLog()
                .findLastAffecting(barrier.rootHash, machine.getAppliedIndex(), ConfirmingVoter.MAX_SCANNED_ENTRIES);
    }

    /** Ends the probing if a quorum has confirmed; else probes as many more confirming voters as a quorum needs. */
    private void advance(ReadBarrier barrier) {
        Membership membership = Objects.requireNonNull(barrier.membership);
        if (membership.isQuorum(barrier.confirmedVoters)) {
            endAttempt(barrier);
            awaitEntries(barrier);
            return;
        }
        while (!membership.isQuorum(barrier.confirmedVoters | barrier.pendingVoters)) {
            if (!probeBestConfirmingVoter(barrier, membership)) {
                endAttempt(barrier);
                barrier.replica.await(() -> false, context.getNanos() + SWEEP_NANOS, () -> startAttempt(barrier));
                return;
            }
        }
    }

    /** Probes one more node, and returns false if there is none left. */
    private boolean probeBestConfirmingVoter(ReadBarrier barrier, Membership membership) {
        String bestId = null;
        int bestScore = -1;
        for (int index = 0; index < membership.getVoterCount() && bestScore < BEST_CONFIRMING_VOTER_SCORE; index++) {
            Voter voter = membership.getVoter(index);
            int score = voter.isDemoted() || (barrier.visitedVoters & 1 << index) != 0
                    ? -1
                    : getConfirmingVoterScore(voter.nodeId(), barrier.findClientConfirmingVoterId());
            if (score > bestScore) {
                bestId = voter.nodeId();
                bestScore = score;
            }
        }
        if (bestId == null) {
            return false;
        }
        ArcStateMachine machine = barrier.replica.findMachine();
        long appliedIndex = barrier.leaderTerm != 0 ? Long.MAX_VALUE : machine == null ? 0 : machine.getAppliedIndex();
        Round round = openRounds.computeIfAbsent(bestId, Round::new);
        round.probes.add(new Probe(barrier, barrier.attempt));
        round.queries.add(new ProbeQuery(barrier.replica.getArcId(), barrier.rootHash, appliedIndex));
        int voters = findVoterBits(barrier, bestId, ANY_INCARNATION_ID);
        barrier.pendingVoters |= voters;
        barrier.visitedVoters |= voters;
        barrier.addNode(bestId);
        context.outbox().requestFlush();
        return true;
    }

    private static int findVoterBits(ReadBarrier barrier, String nodeId, long incarnationId) {
        return ClientQuorum.findVoterBits(Objects.requireNonNull(barrier.membership), nodeId, incarnationId);
    }

    /** Prefers a responsive confirming voter, then one that the client has contacted, then one that is not slow, then one that gets a frame anyway. */
    private int getConfirmingVoterScore(String nodeId, @Nullable String clientConfirmingVoterId) {
        if (!context.peers().getState(nodeId).isReachable()) {
            return 0;
        }
        if (overdueRounds.containsKey(nodeId)) {
            return 1;
        }
        if (nodeId.equals(clientConfirmingVoterId)) {
            return BEST_CONFIRMING_VOTER_SCORE;
        }
        if (context.peers().isSlow(nodeId)) {
            return 2;
        }
        boolean getsFrame = openRounds.containsKey(nodeId) || context.outbox().hasMessagesFor(nodeId);
        return getsFrame && clientConfirmingVoterId == null ? BEST_CONFIRMING_VOTER_SCORE : 3;
    }

    private void onAnswer(ReadBarrier barrier, String confirmingVoterId, ProbeAnswer answer) {
        RaftNode raft = barrier.replica.getRaft();
        if (barrier.leaderTerm != 0 && answer.term() > barrier.leaderTerm) {
            raft.observeTerm(answer.term());
            barrier.replica.markDirty();
            endAttempt(barrier);
            startAttempt(barrier);
            return;
        }
        int voters = answer.incarnationId() == Voter.DEMOTED
                ? 0
                : findVoterBits(barrier, confirmingVoterId, answer.incarnationId());
        if (voters != 0) {
            barrier.confirmedVoters |= voters;
            barrier.requiredIndex = Math.max(barrier.requiredIndex, answer.requiredIndex());
            if (answer.commitIndex() > raft.getLog().getCommitIndex() && answer.commitTerm() != RaftLog.UNKNOWN_TERM) {
                raft.observeCommit(answer.commitIndex(), answer.commitTerm());
                barrier.replica.markDirty();
            }
        }
        onConfirmingVoterDone(barrier, confirmingVoterId);
    }

    private void onConfirmingVoterDone(ReadBarrier barrier, String confirmingVoterId) {
        barrier.pendingVoters &= ~findVoterBits(barrier, confirmingVoterId, ANY_INCARNATION_ID);
        advance(barrier);
    }

    private void endAttempt(ReadBarrier barrier) {
        barrier.attempt++;
        probingCount--;
    }

    private void awaitEntries(ReadBarrier barrier) {
        if (isApplied(barrier)) {
            completeAttempt(barrier);
        } else if (barrier.replica.isOverloaded()) {
            barrier.onFailed(ErrorCode.OVERLOADED, "has too many reads waiting for");
        } else {
            long deadlineNanos = barrier.leaderTerm != 0 ? barrier.deadlineNanos : context.getNanos() + REPROBE_NANOS;
            barrier.replica.await(() -> isApplied(barrier), deadlineNanos, () -> completeAttempt(barrier));
        }
    }

    private void completeAttempt(ReadBarrier barrier) {
        ArcStateMachine machine = barrier.replica.findMachine();
        if (machine != null
                && isApplied(barrier)
                && (barrier.leaderTerm != 0
                        || (machine.getChangeCount() == barrier.changeCount
                                && machine.getMembership().equals(barrier.membership)))) {
            barrier.passedIndex = machine.getAppliedIndex();
            barrier.onPassed(machine);
        } else {
            startAttempt(barrier);
        }
    }

    private static boolean isApplied(ReadBarrier barrier) {
        ArcStateMachine machine = barrier.replica.findMachine();
        return machine != null
                && machine.getAppliedIndex() >= barrier.requiredIndex
                && !machine.getTransactions().isLocked(barrier.rootHash);
    }

    private void sweep() {
        long nowNanos = context.getNanos();
        for (Round round : sentRounds.values()) {
            round.sweepCount += confirmingVotersSinceSweep.contains(round.confirmingVoterId) ? 1 : 2;
            if (!round.isHedged && hedgePolicy.admitHedge(round.sweepCount)) {
                hedge(round);
            }
        }
        confirmingVotersSinceSweep.clear();
        endRounds(round -> nowNanos - round.sentNanos >= TIMEOUT_NANOS / 2);
        if (!sentRounds.isEmpty()) {
            sweepTask.request();
        }
    }

    private void hedge(Round round) {
        round.isHedged = true;
        overdueRounds.put(round.confirmingVoterId, round);
        for (Probe probe : round.probes) {
            if (probe.isCurrent()
                    && probeBestConfirmingVoter(probe.barrier(), Objects.requireNonNull(probe.barrier().membership))) {
                context.counters().increment(Counter.HEDGED_PROBES);
            }
        }
    }

    /** Gives up on the rounds that satisfy {@code predicate}. */
    private void endRounds(Predicate<Round> predicate) {
        List<Round> ended = sentRounds.values().stream().filter(predicate).toList();
        sentRounds.values().removeIf(predicate);
        for (Round round : ended) {
            overdueRounds.remove(round.confirmingVoterId, round);
            for (Probe probe : round.probes) {
                if (probe.isCurrent()) {
                    onConfirmingVoterDone(probe.barrier(), round.confirmingVoterId);
                }
            }
        }
    }
}
