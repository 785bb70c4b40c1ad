package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.SecondaryIntents;
import io.arcstore.protocol.IndexScope;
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
        /** Serves a read that needs several partitions of a root, of which one is here. It ends early once {@code isAbandoned} holds. */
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
                            + Position.MAX_BYTES + " bytes, and valid selections of at most "
                            + Limits.MAX_SELECTION_BYTES + " bytes"));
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

    /** Returns whether {@code read} was routed by the current epoch of {@code arc}, and needs no other partition. */
    static boolean isServedBy(Arc arc, Request.Read read) {
        return read.arcEpoch() >= arc.getEpoch() && (read.root() == null || enclosesScans(arc.extent(), read.scans()));
    }

    private static boolean enclosesScans(Extent extent, List<Scan> scans) {
        for (Scan scan : scans) {
            if (!extent.encloses(scan.getDocumentInterval())
                    && !scan.getDocumentInterval().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    static boolean isValid(Request.Read read) {
        Position root = read.root();
        for (Scan scan : read.scans()) {
            Interval interval = scan.getDocumentInterval();
            if (scan.limit() < 0
                    || (scan.index() != null && !isValidQuery(read, scan, scan.index()))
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
                && (root == null || !isTooLong(root))
                && (!Scan.hasSelection(read.scans()) || hasValidSelections(read));
    }

    /** The arc compares the definition with its own before it uses it. */
    private static boolean isValidQuery(Request.Read read, Scan scan, IndexScope index) {
        return read.root() != null
                && read.scans().size() == 1
                && index.hasBounds(scan.interval())
                && !scan.countsDocuments()
                && (read.partitionStep() == null
                        || (read.partitionStep().putIntentIds().isEmpty()
                                && read.partitionStep().snapshotQuery() == null));
    }

    /** The two scans of a subring repeat its selection. */
    private static boolean hasValidSelections(Request.Read read) {
        long byteCount = 0;
        for (Scan scan : read.scans()) {
            byteCount += scan.getSelection().countBytes();
            if (byteCount > 2L * Limits.MAX_SELECTION_BYTES
                    || (read.root() != null && scan.getSelection().pattern() != null)) {
                return false;
            }
            try {
                var _ = scan.createFilter();
            } catch (ArcstoreException invalid) {
                return false;
            }
        }
        return true;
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
            if (isServedBy(arc, read)) {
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
            Runnable scanTask = () -> runWhenLogged(machine, context.getNanos(), () -> runScans(machine));
            if (read.root() == null && Scan.hasSelection(read.scans())) {
                runAfterIntents(machine.getTransactionRows().getSecondaries(), scanTask);
            } else {
                scanTask.run();
            }
        }

        /** A page may have shown a current intent, so a scan must not miss it. Later intents are concurrent, and cannot starve it. */
        private void runAfterIntents(SecondaryIntents secondaries, Runnable task) {
            List<Long> intentIds = secondaries.listIntents().stream()
                    .filter(intent -> read.scans().stream().anyMatch(scan -> intent.changesInterval(scan.interval())))
                    .map(TransactionRow.Intent::id)
                    .toList();
            BooleanSupplier areFinished = () -> intentIds.stream().noneMatch(secondaries::hasIntent);
            if (intentIds.isEmpty()) {
                task.run();
                return;
            }
            getReplica().await(areFinished, context.getNanos() + ReadConfirmer.TIMEOUT_NANOS, () -> {
                if (areFinished.getAsBoolean()) {
                    task.run();
                } else {
                    onFailed(ErrorCode.UNAVAILABLE, "awaits the end of a transaction in");
                }
            });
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
            SecondaryIntents.View intents =
                    machine.getTransactionRows().getSecondaries().openView();
            scanner.scan(machine, read.root(), scans, ScanLimit.FULL_REPLY, this, results -> {
                // An export promises only the acknowledged transactions, which have finished.
                if (read.root() != null && OverlayBuilder.isAnyAffected(scans, results, intents.findIntents())) {
                    crossArcReader.coordinateRead(read, channel, this::isAbandoned, responder);
                } else {
                    runWhenLogged(machine, context.getNanos(), () -> respond(machine, results));
                }
            });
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
        public boolean allowsLongScan() {
            return true;
        }

        @Override
        public boolean acceptsCompression() {
            return channel.acceptsCompression();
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

        private void refuseStaleEpoch(Arc arc) {
            String message = "arc " + arc.id() + " changed in epoch " + arc.getEpoch() + "; the read relies on epoch "
                    + read.arcEpoch();
            responder.accept(errorResponses.create(
                    read.arcId(), read.root(), new Outcome.Refused(ErrorCode.STALE_EPOCH, message, false)));
        }
    }
}
