package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ReadMemory;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.routing.CommitPausePolicy;
import io.arcstore.routing.ReadAttempt;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Repeats a {@link ReadAttempt} until one validates: with longer commit pauses after a conflict, and with a larger
 * reservation after a result that did not fit. It pauses no commits and holds no reservation while it waits for memory.
 * Once no reader waits for it, it sends only the requests that end its commit pauses.
 */
final class ReadRound implements ReadMemory.Requester {
    private static final int MAX_ATTEMPTS = 8;
    private static final long LAYOUT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The keys of 10,000 matches exceed a partition's share of the medium size, and a sequential attempt would scan all documents again. */
    private static final int FILTERED_COUNT_BYTES_FACTOR = 4;

    private final NodePartitionAccess.Services services;
    private final NodeContext context;
    private final ReadMemory memory;
    private final CommitPausePolicy commitPausePolicy;
    private final Query query;
    private final ReplyChannel channel;
    private final BiConsumer<Response, Runnable> callback;
    private final Set<String> contactedNodes = new LinkedHashSet<>();
    private final BooleanSupplier isAbandoned;
    private long reservedBytes;
    private Runnable releaseAction = () -> {};
    private int attemptIndex;

    record Query(ArcReplica coordinatorArc, Position root, List<Scan> scans) {
        Response.ErrorResponse createRefusal(String nodeId, ErrorCode code, String reason) {
            return Response.ErrorResponse.of(
                    code, "node " + nodeId + " " + reason + " arc " + coordinatorArc.getArcId());
        }
    }

    /** {@code callback} gets the response, and the action that releases its memory. */
    ReadRound(
            NodeContext context,
            NodePartitionAccess.Services services,
            ReadMemory memory,
            CommitPausePolicy commitPausePolicy,
            Query query,
            ReplyChannel channel,
            BooleanSupplier isAbandoned,
            BiConsumer<Response, Runnable> callback) {
        this.services = services;
        this.context = context;
        this.memory = memory;
        this.commitPausePolicy = commitPausePolicy;
        this.query = query;
        this.channel = channel;
        this.callback = callback;
        this.isAbandoned = isAbandoned;
    }

    void start() {
        reserveAndAttempt(memory.getSmallBytes());
    }

    @Override
    public ReplyChannel getChannel() {
        return channel;
    }

    @Override
    public boolean isAbandoned() {
        return isAbandoned.getAsBoolean();
    }

    @Override
    public void onRefused(ErrorCode code, String reason) {
        refuseRead(code, query.createRefusal(context.nodeId(), code, reason).message());
    }

    private void reserveAndAttempt(long byteCount) {
        releaseAction.run();
        releaseAction = () -> {};
        memory.reserveBytes(byteCount, reservedBytes > memory.getSmallBytes(), this, release -> {
            reservedBytes = byteCount;
            releaseAction = release;
            startAttempt();
        });
    }

    private void startAttempt() {
        if (isAbandoned()) {
            refuseRead(ReadAttempt.ABANDONED.code(), ReadAttempt.ABANDONED.message());
            return;
        }
        if (attemptIndex == MAX_ATTEMPTS) {
            refuseRead(
                    ErrorCode.UNAVAILABLE,
                    "the partitions of the root changed during " + MAX_ATTEMPTS + " attempts to read them");
            return;
        }
        List<Arc> partitions = services.router().findPartitions(query.root());
        if (partitions == null) {
            attemptIndex++;
            context.scheduler().schedule(LAYOUT_RETRY_NANOS, this::startAttempt);
            return;
        }
        // A long scan would pause commits for long, so it first tries without a commit pause.
        boolean expectsSinglePartition = attemptIndex == 0 && Scan.isOneLongScan(query.scans());
        new AttemptListener(partitions).attempt.start(query.scans(), expectsSinglePartition);
    }

    private final class AttemptListener implements ReadAttempt.Listener {
        private final long startNanos = context.getNanos();
        private final boolean isSequential = reservedBytes == ReadAttempt.SEQUENTIAL_BYTES;

        /** With a small reservation, the partitions refuse long scans. */
        private final boolean isLong = reservedBytes > memory.getSmallBytes();

        private final NodePartitionAccess access = new NodePartitionAccess(
                services,
                query.coordinatorArc(),
                query.root(),
                context.random().nextLong(),
                commitPausePolicy.getPauseNanos(attemptIndex, isLong),
                isLong,
                attemptIndex);
        private final ReadAttempt attempt;

        AttemptListener(List<Arc> partitions) {
            attempt = new ReadAttempt(
                    access, partitions, services.primaries().getPrimaries(query.scans()), reservedBytes, this);
        }

        @Override
        public boolean isAbandoned() {
            return ReadRound.this.isAbandoned();
        }

        @Override
        public void onSnapshot(List<ScanResult> results, List<String> nodes) {
            recordDuration();
            context.counters().add(Counter.SEALED_SCANS_SKIPPED, access.getSkippedScanCount());
            contactedNodes.addAll(nodes);
            List<String> allNodes = Stream.concat(Stream.of(context.nodeId()), contactedNodes.stream())
                    .distinct()
                    .toList();
            callback.accept(
                    new Response.ReadResult(
                            context.topology().get().getEpoch(),
                            0,
                            allNodes,
                            results,
                            null,
                            null,
                            access.collectWitnesses(query.scans())),
                    releaseAction);
        }

        @Override
        public void onConflict() {
            contactedNodes.addAll(attempt.getNodes());
            context.counters().increment(Counter.CROSS_ARC_READ_CONFLICTS);
            recordDuration();
            repeatAttempt();
        }

        @Override
        public void onRefusal(Response.ErrorResponse errorResponse) {
            contactedNodes.addAll(attempt.getNodes());
            recordDuration();
            if (errorResponse.code() == ErrorCode.STALE_EPOCH) {
                repeatAttempt();
            } else if (errorResponse.code() == ErrorCode.TOO_LARGE && !isSequential) {
                long parallelBytes = getMaxParallelBytes();
                reserveAndAttempt(reservedBytes < parallelBytes ? parallelBytes : ReadAttempt.SEQUENTIAL_BYTES);
            } else {
                // The hints of a partition would mislead the client about the coordinator arc.
                refuseRead(errorResponse.code(), errorResponse.message());
            }
        }

        private void recordDuration() {
            if (!isLong) {
                commitPausePolicy.recordAttempt(context.getNanos() - startNanos);
            }
        }
    }

    /** Returns the largest reservation of an attempt that reads its partitions in parallel. */
    private long getMaxParallelBytes() {
        boolean hasFilteredCount = query.scans().stream()
                .anyMatch(scan ->
                        scan.countsDocuments() && !scan.getSelection().where().isEmpty());
        return memory.getMediumBytes() * (hasFilteredCount ? FILTERED_COUNT_BYTES_FACTOR : 1);
    }

    private void repeatAttempt() {
        attemptIndex++;
        context.scheduler().defer(this::startAttempt);
    }

    private void refuseRead(ErrorCode code, String message) {
        callback.accept(Response.ErrorResponse.of(code, message).withNodes(List.copyOf(contactedNodes)), releaseAction);
    }
}
