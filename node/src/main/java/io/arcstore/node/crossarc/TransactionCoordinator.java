package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PieceRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Vote;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Takes the open transaction of a home arc through two-phase commit, on its leader. It keeps no state that matters: the
 * next step always follows from the applied log, so a new leader continues from there.
 */
final class TransactionCoordinator {
    /** After this time without all votes, the transaction aborts, which unlocks the pieces that have voted. */
    private static final long PREPARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Applies instead while every missing vote is being evaluated. Merging the largest patches takes seconds. */
    private static final long EVALUATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final NodeContext context;
    private final ReplicaSet replicas;
    private final PieceRouter router;

    /** The home arcs that have a step in progress. */
    private final Set<Long> activeArcIds = new HashSet<>();

    TransactionCoordinator(NodeContext context, ReplicaSet replicas, PieceRouter router) {
        this.context = context;
        this.replicas = replicas;
        this.router = router;
    }

    void onArcChanged(long arcId) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null || machine == null || !replica.getRaft().isEstablishedLeader()) {
            return;
        }
        Transactions.Coordinated transaction = machine.getTransactions().coordinated();
        if (transaction != null && activeArcIds.add(arcId)) {
            context.scheduler().defer(new Phase(replica, machine, transaction)::callParticipants);
        }
    }

    /** Prepares and decides, or finishes and forgets. */
    private final class Phase {
        private final ArcReplica replica;
        private final ArcStateMachine machine;
        private final Transactions.Coordinated transaction;

        /** The home arc does not split while the transaction is open. */
        private final Extent homeExtent;

        private final long startNanos = context.getNanos();

        /** The pieces that are known to have the mutations, so that a repeated request omits them. */
        private final Set<Extent> informedExtents = new HashSet<>();

        Phase(ArcReplica replica, ArcStateMachine machine, Transactions.Coordinated transaction) {
            this.replica = replica;
            this.machine = machine;
            this.transaction = transaction;
            this.homeExtent = machine.getArc().extent();
        }

        void callParticipants() {
            router.learnSplit(machine);
            List<Arc> pieces = router.findPieces(transaction.id().root());
            // A deposed leader must not prepare a piece that was split from the home arc after the transaction was
            // over.
            if (pieces == null
                    || pieces.stream().noneMatch(piece -> piece.extent().equals(homeExtent))) {
                onResponses(
                        List.of(Response.Refusal.of(ErrorCode.STALE_EPOCH, "the pieces of the root are not known")));
                return;
            }
            List<PieceRequest> requests = pieces.stream()
                    .filter(piece -> !piece.extent().equals(homeExtent))
                    .filter(piece -> transaction.getMutations().stream()
                            .flatMap(List::stream)
                            .anyMatch(mutation -> piece.extent().overlaps(mutation.getInterval())))
                    .map(this::createRequest)
                    .toList();
            router.callPieces(transaction.id().root(), requests, responses -> {
                informedExtents.clear();
                for (int index = 0; index < requests.size(); index++) {
                    if (!(responses.get(index) instanceof Response.Refusal)) {
                        informedExtents.add(requests.get(index).extent());
                    }
                }
                onResponses(responses);
            });
        }

        private PieceRequest createRequest(Arc piece) {
            if (transaction.decision() != null) {
                return new PieceRequest.FinishPiece(
                        piece.id(), piece.extent(), transaction.id(), transaction.decision());
            }
            if (informedExtents.contains(piece.extent())) {
                return new PieceRequest.PreparePiece(piece.id(), piece.extent(), transaction.id(), List.of());
            }
            // The mutations of other pieces become a placeholder that the piece skips, so that indexes agree.
            Mutation placeholder =
                    new Mutation(Mutation.Kind.CHECK, transaction.id().root(), new byte[0], Mutation.ANY_VERSION);
            List<List<Mutation>> writes = transaction.getMutations().stream()
                    .map(mutations -> mutations.stream()
                            .map(mutation -> piece.extent().overlaps(mutation.getInterval()) ? mutation : placeholder)
                            .toList())
                    .toList();
            return new PieceRequest.PreparePiece(piece.id(), piece.extent(), transaction.id(), writes);
        }

        private void onResponses(List<Response> responses) {
            Vote vote = new Vote(0, null);
            boolean isComplete = true;
            long timeoutNanos = EVALUATION_TIMEOUT_NANOS;
            for (Response response : responses) {
                if (response instanceof Response.VoteResult result) {
                    vote = vote.combine(result.vote());
                } else if (response instanceof Response.Refusal refusal) {
                    vote = vote.combine(createAbortVote(refusal.message()));
                    // A retry cannot bring back lost documents, so that refusal counts as a vote.
                    isComplete &= refusal.code() == ErrorCode.DATA_DAMAGED;
                    timeoutNanos = PREPARE_TIMEOUT_NANOS;
                } else if (!transaction.isDecided()) {
                    vote = vote.combine(createAbortVote("a piece has not finished evaluating it"));
                    isComplete = false;
                }
            }
            boolean isTimedOut = !transaction.isDecided() && context.getNanos() - startNanos >= timeoutNanos;
            if (!replica.getRaft().isLeader() || isSuperseded()) {
                endPhase();
            } else if (!(isComplete || isTimedOut) || !replica.getRaft().canPropose()) {
                context.scheduler().schedule(RETRY_NANOS, this::callParticipants);
            } else if (transaction.isDecided()) {
                proposeCommand(new Command.ForgetTransaction(transaction.id()));
            } else {
                context.counters()
                        .add(Counter.CROSS_ARC_WRITES, transaction.writes().size());
                context.counters().increment(Counter.CROSS_ARC_TRANSACTIONS);
                proposeCommand(new Command.DecideTransaction(
                        transaction.id(), context.scheduler().getWallClockMillis(), vote));
            }
        }

        /** A new leader can start a phase before it has applied the entries in which its predecessor completed it. */
        private boolean isSuperseded() {
            Transactions.Coordinated current = machine.getTransactions().coordinated();
            return current == null
                    || !current.id().equals(transaction.id())
                    || current.isDecided() != transaction.isDecided();
        }

        private void proposeCommand(Command command) {
            replica.propose(transaction.id().root().getRootHash(), command, outcome -> endPhase());
        }

        private void endPhase() {
            activeArcIds.remove(replica.getArcId());
            onArcChanged(replica.getArcId());
        }
    }

    private static Vote createAbortVote(String reason) {
        return new Vote(0, new Vote.Failure(-1, ErrorCode.UNAVAILABLE, "the write was aborted: " + reason));
    }
}
