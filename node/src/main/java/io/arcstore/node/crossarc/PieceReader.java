package io.arcstore.node.crossarc;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.BoundedScan;
import io.arcstore.node.read.ReadBarrier;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.Refusals;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PieceRequest.ReadPiece;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.List;
import java.util.function.Consumer;

/** Serves the part of one piece in a cross-arc read. */
final class PieceReader {
    private final NodeContext context;
    private final ReplicaSet replicas;
    private final Refusals refusals;
    private final ReadConfirmer confirmer;
    private final ArcScanner scanner;
    private final CommitHolds holds;

    PieceReader(NodeContext context, ReplicaSet replicas, ReadConfirmer confirmer, ArcScanner scanner) {
        this.context = context;
        this.replicas = replicas;
        this.refusals = new Refusals(context, replicas);
        this.confirmer = confirmer;
        this.scanner = scanner;
        this.holds = new CommitHolds(context.scheduler());
    }

    /** A read without scans includes every committed write to the root with {@code rootHash}, which may stand for all roots. */
    void onRead(ReadPiece read, long rootHash, ReplyChannel channel, Consumer<Response> responder) {
        context.counters().increment(Counter.READS);
        ArcReplica replica = replicas.find(read.arcId());
        if (replica == null) {
            responder.accept(refusals.createNotOwner(read.arcId(), read.root(), "has no replica of"));
            return;
        }
        PendingRead pending = new PendingRead(replica, read, rootHash, channel, responder);
        ArcStateMachine machine = replica.findMachine();
        if (machine != null
                && read.holdNanos() > 0
                && !read.scans().isEmpty()
                && replica.getRaft().isEstablishedLeader()) {
            // If this leader is deposed and its state is stale, the confirmed validation finds a later version.
            pending.onPassed(machine);
        } else {
            confirmer.confirm(pending);
        }
    }

    private final class PendingRead extends ReadBarrier implements BoundedScan.Caller {
        private final ReadPiece read;
        private final ReplyChannel channel;
        private final Consumer<Response> responder;

        PendingRead(
                ArcReplica replica, ReadPiece read, long rootHash, ReplyChannel channel, Consumer<Response> responder) {
            super(replica, rootHash, context.getNanos() + ReadConfirmer.TIMEOUT_NANOS);
            this.read = read;
            this.channel = channel;
            this.responder = responder;
        }

        @Override
        protected void onPassed(ArcStateMachine machine) {
            ArcReplica replica = getReplica();
            if (!isCurrent(machine)) {
                onFailed(ErrorCode.STALE_EPOCH, "has split");
            } else if (read.holdNanos() > 0 && replica.getRaft().isEstablishedLeader()) {
                holds.acquire(replica, read.holdId(), read.holdNanos());
                if (replica.isApplied()) {
                    runScans(machine);
                } else {
                    replica.await(replica::isApplied, context.getNanos() + read.holdNanos(), () -> runScans(machine));
                }
            } else {
                runScans(machine);
                holds.release(read.arcId(), read.holdId());
            }
        }

        @Override
        protected void onFailed(ErrorCode code, String reason) {
            holds.release(read.arcId(), read.holdId());
            responder.accept(refusals.createWithReason(read.arcId(), read.root(), code, reason));
        }

        /** The scans may see a later state than {@code lastVersion}, but then the coordinator's validation fails. */
        private void runScans(ArcStateMachine machine) {
            long lastVersion = machine.getLastVersion();
            if (!isCurrent(machine)
                    || machine.getTransactions().isLocked(read.root().getRootHash())) {
                restartBarrier();
            } else if (read.scans().isEmpty()) {
                respond(machine, lastVersion, List.of());
            } else {
                scanner.scan(
                        machine,
                        read.root(),
                        read.scans(),
                        new ScanLimit(read.stopBytes(), read.maxBytes()),
                        this,
                        results -> respond(machine, lastVersion, results));
            }
        }

        private void respond(ArcStateMachine machine, long lastVersion, List<ScanResult> results) {
            if (isCurrent(machine)) {
                getReplica().countRead();
                responder.accept(new Response.PieceResult(
                        lastVersion, getNodes(), results, getReplica().getRaft().getLeaderId()));
            } else {
                restartBarrier();
            }
        }

        @Override
        public boolean isContinuation() {
            return true;
        }

        @Override
        public ReplyChannel getChannel() {
            return channel;
        }

        @Override
        public void onRefused(ErrorCode code, String reason) {
            onFailed(code, reason);
        }

        @Override
        public void onUnreadable() {
            holds.release(read.arcId(), read.holdId());
            responder.accept(refusals.createDamaged(read.arcId()));
        }

        private void restartBarrier() {
            holds.release(read.arcId(), read.holdId());
            confirmer.confirm(this);
        }

        private boolean isCurrent(ArcStateMachine machine) {
            return machine.equals(getReplica().findMachine())
                    && machine.getArc().extent().equals(read.extent());
        }
    }
}
