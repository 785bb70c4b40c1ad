package io.arcstore.node.read;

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
import io.arcstore.raft.Replica;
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
 * witness. A witness that is late is avoided until it answers, and its barriers are hedged to the other voters.
 */
public final class ReadConfirmer {
    /** The time after which a barrier fails, so that its client tries elsewhere. */
    public static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** How long a barrier waits for entries, which may never commit, before it probes again. */
    private static final long REPROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    private static final int MAX_PROBING_BARRIERS = 16_384;
    private static final int BEST_WITNESS_SCORE = 3;
    private static final long ANY_TOKEN = Voter.VACANT;

    private final NodeContext context;
    private final DeferredTask sweepTask;
    private final DeferredTask answerTask;
    private final Queue<AnsweredRound> answeredRounds = new ArrayDeque<>();
    private final ProbeHedgePolicy hedgePolicy = new ProbeHedgePolicy();
    private final Map<String, Round> openRounds = new LinkedHashMap<>();
    private final Map<Long, Round> sentRounds = new LinkedHashMap<>();
    /** For each slow witness, its round that is overdue. */
    private final Map<String, Round> overdueRounds = new HashMap<>();
    /** Starts at a random value, so that a reply to an earlier incarnation matches no round. */
    private long nextRoundId;

    private final Set<String> witnessesSinceSweep = new HashSet<>();
    private int probingCount;

    private record Probe(ReadBarrier barrier, int attempt) {
        boolean isCurrent() {
            return barrier.attempt == attempt;
        }
    }

    private record AnsweredRound(Round round, List<ProbeAnswer> answers) {}

    private static final class Round {
        final String witnessId;
        final List<Probe> probes = new ArrayList<>();
        final List<ProbeQuery> queries = new ArrayList<>();
        long sentNanos;
        /**
         * The age, in which a sweep with a silent witness counts twice. Sweeps are counted instead of time, so that a busy
         * event loop does not take its own delay for that of the witness.
         */
        int sweepCount;

        boolean isHedged;

        Round(String witnessId) {
            this.witnessId = witnessId;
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
            context.outbox().send(round.witnessId, new ReadProbe(nextRoundId++, round.queries));
        }
        openRounds.clear();
        sweepTask.request();
    }

    public void onReply(String witnessId, ReadProbeReply reply) {
        Round round = sentRounds.get(reply.round());
        if (round == null || !round.witnessId.equals(witnessId)) {
            return;
        }
        sentRounds.remove(reply.round());
        witnessesSinceSweep.add(witnessId);
        hedgePolicy.recordReply(round.sweepCount);
        overdueRounds.remove(witnessId);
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
                            probe.barrier(), round.witnessId, answered.answers().get(index));
                }
            }
        }
    }

    public void onDisconnected(String witnessId) {
        endRounds(round -> round.witnessId.equals(witnessId));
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
        Replica raft = barrier.replica.getRaft();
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
        barrier.pendingSeats = 0;
        barrier.visitedSeats = findSeats(barrier, context.nodeId(), ANY_TOKEN);
        barrier.confirmedSeats =
                findSeats(barrier, context.nodeId(), raft.getSelf().token());
        delegateProbeToClient(barrier);
        probingCount++;
        advance(barrier);
    }

    /** Counts the seat that the client probes as confirmed, if this node leads and forms a quorum with that seat. */
    private void delegateProbeToClient(ReadBarrier barrier) {
        barrier.clientWitness = null;
        String witnessId = barrier.findClientWitnessId();
        if (witnessId == null || barrier.leaderTerm == 0) {
            return;
        }
        Membership membership = Objects.requireNonNull(barrier.membership);
        for (Voter witness : membership.voters()) {
            int seats = witness.isVacant() || !witness.nodeId().equals(witnessId)
                    ? 0
                    : findSeats(barrier, witnessId, witness.token());
            if (seats != 0 && membership.isQuorum(barrier.confirmedSeats | seats)) {
                context.counters().increment(Counter.TENTATIVE_READS);
                barrier.clientWitness = witness;
                barrier.confirmedSeats |= seats;
                barrier.addNode(witnessId);
            }
        }
    }

    private static long findLastAffecting(ReadBarrier barrier, ArcStateMachine machine) {
        return barrier.replica
                .getRaft()
                .getLog()
                .findLastAffecting(barrier.rootHash, machine.getAppliedIndex(), Witness.MAX_SCANNED_ENTRIES);
    }

    /** Ends the probing if a quorum has confirmed; else probes as many more witnesses as a quorum needs. */
    private void advance(ReadBarrier barrier) {
        Membership membership = Objects.requireNonNull(barrier.membership);
        if (membership.isQuorum(barrier.confirmedSeats)) {
            endAttempt(barrier);
            awaitEntries(barrier);
            return;
        }
        while (!membership.isQuorum(barrier.confirmedSeats | barrier.pendingSeats)) {
            if (!probeBestWitness(barrier, membership)) {
                endAttempt(barrier);
                barrier.replica.await(() -> false, context.getNanos() + SWEEP_NANOS, () -> startAttempt(barrier));
                return;
            }
        }
    }

    /** Probes one more node, and returns false if there is none left. */
    private boolean probeBestWitness(ReadBarrier barrier, Membership membership) {
        String bestId = null;
        int bestScore = -1;
        for (int index = 0; index < membership.getSeatCount() && bestScore < BEST_WITNESS_SCORE; index++) {
            Voter seat = membership.getSeat(index);
            int score = seat.isVacant() || (barrier.visitedSeats & 1 << index) != 0
                    ? -1
                    : getWitnessScore(seat.nodeId(), barrier.findClientWitnessId());
            if (score > bestScore) {
                bestId = seat.nodeId();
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
        int seats = findSeats(barrier, bestId, ANY_TOKEN);
        barrier.pendingSeats |= seats;
        barrier.visitedSeats |= seats;
        barrier.addNode(bestId);
        context.outbox().requestFlush();
        return true;
    }

    /** Returns the bit set of the occupied seats of a node that have {@code token}. */
    private static int findSeats(ReadBarrier barrier, String nodeId, long token) {
        Membership membership = Objects.requireNonNull(barrier.membership);
        int seats = 0;
        for (int index = 0; index < membership.getSeatCount(); index++) {
            Voter seat = membership.getSeat(index);
            if (!seat.isVacant()
                    && (token == ANY_TOKEN || seat.token() == token)
                    && seat.nodeId().equals(nodeId)) {
                seats |= 1 << index;
            }
        }
        return seats;
    }

    /** Prefers a responsive witness, then one that the client has contacted, then one that gets a frame anyway. */
    private int getWitnessScore(String nodeId, @Nullable String clientWitnessId) {
        if (!context.peers().getState(nodeId).isReachable()) {
            return 0;
        }
        if (overdueRounds.containsKey(nodeId)) {
            return 1;
        }
        if (clientWitnessId != null) {
            return nodeId.equals(clientWitnessId) ? BEST_WITNESS_SCORE : 2;
        }
        return openRounds.containsKey(nodeId) || context.outbox().hasMessagesFor(nodeId) ? BEST_WITNESS_SCORE : 2;
    }

    private void onAnswer(ReadBarrier barrier, String witnessId, ProbeAnswer answer) {
        Replica raft = barrier.replica.getRaft();
        if (barrier.leaderTerm != 0 && answer.term() > barrier.leaderTerm) {
            raft.observeTerm(answer.term());
            barrier.replica.markDirty();
            endAttempt(barrier);
            startAttempt(barrier);
            return;
        }
        int seats = answer.token() == Voter.VACANT ? 0 : findSeats(barrier, witnessId, answer.token());
        if (seats != 0) {
            barrier.confirmedSeats |= seats;
            barrier.requiredIndex = Math.max(barrier.requiredIndex, answer.requiredIndex());
            if (answer.commitIndex() > raft.getLog().getCommitIndex() && answer.commitTerm() != RaftLog.UNKNOWN_TERM) {
                raft.observeCommit(answer.commitIndex(), answer.commitTerm());
                barrier.replica.markDirty();
            }
        }
        onWitnessDone(barrier, witnessId);
    }

    private void onWitnessDone(ReadBarrier barrier, String witnessId) {
        barrier.pendingSeats &= ~findSeats(barrier, witnessId, ANY_TOKEN);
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
            round.sweepCount += witnessesSinceSweep.contains(round.witnessId) ? 1 : 2;
            if (!round.isHedged && hedgePolicy.admitHedge(round.sweepCount)) {
                hedge(round);
            }
        }
        witnessesSinceSweep.clear();
        endRounds(round -> nowNanos - round.sentNanos >= TIMEOUT_NANOS / 2);
        if (!sentRounds.isEmpty()) {
            sweepTask.request();
        }
    }

    private void hedge(Round round) {
        round.isHedged = true;
        overdueRounds.put(round.witnessId, round);
        for (Probe probe : round.probes) {
            if (probe.isCurrent()
                    && probeBestWitness(probe.barrier(), Objects.requireNonNull(probe.barrier().membership))) {
                context.counters().increment(Counter.HEDGED_PROBES);
            }
        }
    }

    /** Gives up on the rounds that satisfy {@code predicate}. */
    private void endRounds(Predicate<Round> predicate) {
        List<Round> ended = sentRounds.values().stream().filter(predicate).toList();
        sentRounds.values().removeIf(predicate);
        for (Round round : ended) {
            overdueRounds.remove(round.witnessId, round);
            for (Probe probe : round.probes) {
                if (probe.isCurrent()) {
                    onWitnessDone(probe.barrier(), round.witnessId);
                }
            }
        }
    }
}
