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
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PartitionRequest.ReadPartition;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.List;
import java.util.function.Consumer;

/** Serves the part of one partition in a cross-arc read. */
final class PartitionReader {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ErrorResponses errorResponses;
    private final ReadConfirmer confirmer;
    private final ArcScanner scanner;
    private final CommitPauses commitPauses;

    PartitionReader(NodeContext context, ReplicaRegistry replicas, ReadConfirmer confirmer, ArcScanner scanner) {
        this.context = context;
        this.replicas = replicas;
        this.errorResponses = new ErrorResponses(context, replicas);
        this.confirmer = confirmer;
        this.scanner = scanner;
        this.commitPauses = new CommitPauses(context.scheduler());
    }

    /** A read without scans includes every committed write to the root with {@code rootHash}, which may stand for all roots. */
    void onRead(ReadPartition read, long rootHash, ReplyChannel channel, Consumer<Response> responder) {
        context.counters().increment(Counter.READS);
        ArcReplica replica = replicas.find(read.arcId());
        if (replica == null) {
            responder.accept(errorResponses.createNotOwner(read.arcId(), read.root(), "has no replica of"));
            return;
        }
        PendingRead pending = new PendingRead(replica, read, rootHash, channel, responder);
        ArcStateMachine machine = replica.findMachine();
        if (machine != null
                && read.commitPauseNanos() > 0
                && !read.scans().isEmpty()
                && replica.getRaft().isEstablishedLeader()) {
            // If this leader is deposed and its state is stale, the confirmed validation finds a later version.
            pending.onPassed(machine);
        } else {
            confirmer.confirm(pending);
        }
    }

    private final class PendingRead extends ReadBarrier implements BoundedScan.Caller {
        private final ReadPartition read;
        private final ReplyChannel channel;
        private final Consumer<Response> responder;

        PendingRead(
                ArcReplica replica,
                ReadPartition read,
                long rootHash,
                ReplyChannel channel,
                Consumer<Response> responder) {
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
            } else if (read.commitPauseNanos() > 0 && replica.getRaft().isEstablishedLeader()) {
                commitPauses.acquire(replica, read.commitPauseId(), read.commitPauseNanos());
                if (replica.isApplied()) {
                    runScans(machine);
                } else {
                    replica.await(
                            replica::isApplied, context.getNanos() + read.commitPauseNanos(), () -> runScans(machine));
                }
            } else {
                runScans(machine);
                commitPauses.release(read.arcId(), read.commitPauseId());
            }
        }

        @Override
        protected void onFailed(ErrorCode code, String reason) {
            commitPauses.release(read.arcId(), read.commitPauseId());
            responder.accept(errorResponses.createWithReason(read.arcId(), read.root(), code, reason));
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
                responder.accept(new Response.PartitionResult(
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
            commitPauses.release(read.arcId(), read.commitPauseId());
            responder.accept(errorResponses.createDamaged(read.arcId()));
        }

        private void restartBarrier() {
            commitPauses.release(read.arcId(), read.commitPauseId());
            confirmer.confirm(this);
        }

        private boolean isCurrent(ArcStateMachine machine) {
            return machine.equals(getReplica().findMachine())
                    && machine.getArc().extent().equals(read.extent());
        }
    }
}
