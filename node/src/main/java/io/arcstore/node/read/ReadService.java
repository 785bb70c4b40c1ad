package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.raft.Entry;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the reads of clients. */
public final class ReadService {
    /** A subring is one scan for its own document and one for its descendants. */
    private static final int MAX_SCANS = 2 * Limits.MAX_SUBRINGS;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ErrorResponses errorResponses;
    private final ReadConfirmer confirmer;
    private final ArcScanner scanner;
    private final CrossArcReader crossArcReader;
    private final ReadCancellations cancellations = new ReadCancellations();

    public interface CrossArcReader {
        /** Serves a read that spans the partitions of a root of which one is here. It ends early once {@code isAbandoned} holds. */
        void coordinateRead(
                Request.Read read, ReplyChannel channel, BooleanSupplier isAbandoned, Consumer<Response> responder);

        /** Serves a read with a {@link PartitionStep} on a {@code replica} that has a state machine. */
        void servePartitionStep(
                ArcReplica replica,
                Request.Read read,
                Request.@Nullable TentativeRead tentativeRead,
                ReplyChannel channel,
                Consumer<Response> responder);
    }

    public ReadService(
            NodeContext context,
            ReplicaRegistry replicas,
            ReadConfirmer confirmer,
            ArcScanner scanner,
            CrossArcReader crossArcReader) {
        this.context = context;
        this.replicas = replicas;
        this.errorResponses = new ErrorResponses(context, replicas);
        this.confirmer = confirmer;
        this.scanner = scanner;
        this.crossArcReader = crossArcReader;
    }

    /** {@code tentativeRead} is the request that contains {@code read}, or null. */
    public void onRead(
            Request.Read read,
            Request.@Nullable TentativeRead tentativeRead,
            ReplyChannel channel,
            Consumer<Response> responder) {
        context.counters().increment(Counter.READS);
        if (!isValid(read)) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "a read has at most " + MAX_SCANS
                            + " scans inside its root, with non-negative limits and positions of at most "
                            + Position.MAX_BYTES + " bytes"));
            return;
        }
        ArcReplica replica = replicas.find(read.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null || machine == null) {
            responder.accept(errorResponses.createNotOwner(read.arcId(), read.root(), "has no replica of"));
            return;
        }
        if (read.partitionStep() != null) {
            crossArcReader.servePartitionStep(replica, read, tentativeRead, channel, responder);
            return;
        }
        PendingRead pending = new PendingRead(
                replica, read, tentativeRead, channel, cancellations.registerRead(read, channel, responder));
        if (pending.checkRoute(machine.getArc())) {
            confirmer.confirm(pending);
        }
    }

    public void onCancel(Request.CancelRead cancel, ReplyChannel channel, Consumer<Response> responder) {
        cancellations.cancelRead(cancel.cancellationId(), channel);
        responder.accept(new Response.Done());
    }

    private static boolean isValid(Request.Read read) {
        Position root = read.root();
        for (Scan scan : read.scans()) {
            Interval interval = scan.interval();
            if (scan.limit() < 0
                    || scan.maxSegmentCount() < 1
                    || isTooLong(interval.start())
                    || isTooLong(interval.end())
                    || (root != null
                            && !(interval.start().startsWith(root)
                                    && interval.end().startsWith(root)))) {
                return false;
            }
        }
        return read.arcId() != Arc.CONTROLLER_ID
                && read.scans().size() <= MAX_SCANS
                && (root == null || !isTooLong(root));
    }

    /** A coordinator caches the bounds of a scan, and a partition stores them as a seal. */
    private static boolean isTooLong(Position position) {
        return position.bytes().length > Position.MAX_BYTES;
    }

    private final class PendingRead extends ReadBarrier implements BoundedScan.Caller {
        private final Request.Read read;
        private final Request.@Nullable TentativeRead tentativeRead;
        private final ReplyChannel channel;
        private final Consumer<Response> responder;
        private final long startNanos = context.getNanos();
        /** The descriptor that the route was last checked against. */
        private long checkedRevision;

        PendingRead(
                ArcReplica replica,
                Request.Read read,
                Request.@Nullable TentativeRead tentativeRead,
                ReplyChannel channel,
                Consumer<Response> responder) {
            super(
                    replica,
                    read.root() == null ? Entry.ALL_KEYS : read.root().getRootHash(),
                    context.getNanos() + ReadConfirmer.TIMEOUT_NANOS);
            this.read = read;
            this.tentativeRead = tentativeRead;
            this.channel = channel;
            this.responder = responder;
        }

        /** Returns true if this arc serves the read. Otherwise it refuses the read, or hands it to the coordinator. */
        boolean checkRoute(Arc arc) {
            if (checkedRevision == arc.revision()) {
                return true;
            }
            checkedRevision = arc.revision();
            Position root = read.root();
            if (read.arcEpoch() >= arc.getEpoch() && (root == null || enclosesScans(arc.extent()))) {
                return true;
            }
            if (read.arcEpoch() >= arc.getEpoch()
                    && root != null
                    && arc.extent().overlaps(Interval.ofSubtree(root))) {
                crossArcReader.coordinateRead(read, channel, this::isAbandoned, responder);
            } else {
                refuseStaleEpoch(arc);
            }
            return false;
        }

        @Override
        protected Request.@Nullable TentativeRead findTentativeRead() {
            return tentativeRead;
        }

        @Override
        protected void onPassed(ArcStateMachine machine) {
            // Waiting here as well keeps results from accumulating while the arc has no leader.
            runWhenLogged(machine, context.getNanos(), () -> runScans(machine));
        }

        private void runScans(ArcStateMachine machine) {
            Arc arc = machine.getArc();
            if (!checkRoute(arc)) {
                return;
            }
            if (read.root() == null && read.arcEpoch() != arc.getEpoch()) {
                refuseStaleEpoch(arc);
                return;
            }
            List<Scan> scans = read.root() == null ? ArcScanner.clipScans(read.scans(), arc) : read.scans();
            scanner.scan(
                    machine,
                    read.root(),
                    scans,
                    ScanLimit.FULL_REPLY,
                    this,
                    results -> runWhenLogged(machine, context.getNanos(), () -> respond(machine, results)));
        }

        @Override
        protected void onFailed(ErrorCode code, String reason) {
            responder.accept(errorResponses
                    .createWithReason(read.arcId(), read.root(), code, reason)
                    .withNodes(getNodes()));
        }

        @Override
        public ReplyChannel getChannel() {
            return channel;
        }

        @Override
        public boolean isAbandoned() {
            long timeoutNanos = read.remainingTimeoutNanos();
            return channel.isClosed()
                    || cancellations.isCancelled(read, channel)
                    || (timeoutNanos > 0 && context.getNanos() - startNanos >= timeoutNanos);
        }

        @Override
        public @Nullable SkipDeadline findSkipDeadline() {
            return SkipDeadline.findForRead(read, startNanos);
        }

        @Override
        public void onRefused(ErrorCode code, String reason) {
            onFailed(code, reason);
        }

        @Override
        public void onUnreadable() {
            responder.accept(errorResponses.createDamaged(read.arcId()));
        }

        private void respond(ArcStateMachine machine, List<ScanResult> results) {
            // The store may have been read after the replica was deleted, or after a partition of it was split off and
            // deleted.
            if (!machine.equals(getReplica().findMachine()) || machine.getArc().revision() != checkedRevision) {
                confirmer.confirm(this);
                return;
            }
            getReplica().countRead();
            responder.accept(createResponse(
                    new Response.ReadResult(
                            context.topology().get().getEpoch(), machine.getAppliedIndex(), getNodes(), results),
                    context.peers().isSlow(context.nodeId())));
        }

        private boolean enclosesScans(Extent extent) {
            for (Scan scan : read.scans()) {
                if (!extent.encloses(scan.interval()) && !scan.interval().isEmpty()) {
                    return false;
                }
            }
            return true;
        }

        private void refuseStaleEpoch(Arc arc) {
            String message = "arc " + arc.id() + " changed in epoch " + arc.getEpoch() + "; the read relies on epoch "
                    + read.arcEpoch();
            responder.accept(errorResponses.create(
                    read.arcId(), read.root(), new Outcome.Refused(ErrorCode.STALE_EPOCH, message, false)));
        }
    }
}
