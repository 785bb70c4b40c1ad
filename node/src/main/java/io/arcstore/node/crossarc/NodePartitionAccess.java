package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.read.SkipDeadline;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.Scheduler;
import io.arcstore.routing.ArcReply;
import io.arcstore.routing.PartitionAccess;
import io.arcstore.routing.PartitionInterval;
import io.arcstore.routing.Router;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests of one attempt that a node coordinates. It skips sealed intervals if the read was addressed to the arc that contains the root. */
final class NodePartitionAccess implements PartitionAccess {
    /** The stripes of a scan are suspended and resumed at this interval, so that they advance together and a conflict shows early. */
    private static final long STEP_SKIP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Below the timeout of a call to a partition. A resumed read needs a validation, which a write can make fail. */
    private static final long SINGLE_SKIP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1800);

    private final Services services;
    private final ArcReplica coordinatorArc;
    private final Position root;
    private final long commitPauseId;
    private final long commitPauseNanos;
    private final @Nullable SkipDeadline skipDeadline;
    private final boolean isSequential;
    private final Map<PartitionInterval, Long> sealIndexes = new LinkedHashMap<>();

    /** The longest time by which a scan has exceeded its skip timeout. The last step starts that much earlier. */
    private long maxOverrunNanos;

    /** The objects that all attempts of a node share. */
    record Services(
            Scheduler scheduler, PartitionRouter router, ReadConfirmer confirmer, EmptyIntervals emptyIntervals) {}

    NodePartitionAccess(
            Services services,
            ArcReplica coordinatorArc,
            Position root,
            long commitPauseId,
            long commitPauseNanos,
            @Nullable SkipDeadline skipDeadline,
            boolean isSequential) {
        this.services = services;
        this.coordinatorArc = coordinatorArc;
        this.root = root;
        this.commitPauseId = commitPauseId;
        this.commitPauseNanos = commitPauseNanos;
        this.skipDeadline = skipDeadline;
        this.isSequential = isSequential;
    }

    int getSkippedScanCount() {
        return sealIndexes.size();
    }

    @Override
    public void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
        Stripe stripe = partition.extent().stripe();
        long stepNanos = STEP_SKIP_TIMEOUT_NANOS / (isSequential && stripe != null ? stripe.count() : 1);
        long skipTimeoutNanos = getSkipTimeoutNanos(stepNanos);
        long startNanos = services.scheduler().getNanos();
        sendRequest(createRead(partition, scans, limit, commitPauseNanos, skipTimeoutNanos), response -> {
            maxOverrunNanos =
                    Math.max(maxOverrunNanos, services.scheduler().getNanos() - startNanos - skipTimeoutNanos);
            callback.accept(response);
        });
    }

    @Override
    public void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
        sendRequest(
                new PartitionRequest.ReadSinglePartition(
                        partition.id(),
                        partition.extent(),
                        root,
                        scans,
                        limit.stopBytes(),
                        limit.maxBytes(),
                        getSkipTimeoutNanos(SINGLE_SKIP_TIMEOUT_NANOS)),
                callback);
    }

    @Override
    public void readVersion(Arc partition, Consumer<Response> callback) {
        sendRequest(createRead(partition, List.of(), ScanLimit.FULL_REPLY, 0, 0), callback);
    }

    @Override
    public boolean canResumeScan() {
        return skipDeadline != null
                && !skipDeadline.isExpired(services.scheduler().getNanos() + maxOverrunNanos);
    }

    private long getSkipTimeoutNanos(long maxNanos) {
        return skipDeadline == null
                ? 0
                : Math.min(
                        maxNanos,
                        skipDeadline.getRemainingNanos(services.scheduler().getNanos() + maxOverrunNanos));
    }

    @Override
    public boolean wasEmpty(PartitionInterval key) {
        return services.emptyIntervals().wasEmpty(key);
    }

    @Override
    public void recordScan(Arc partition, PartitionInterval key, boolean isEmpty) {
        if (isEmpty) {
            services.emptyIntervals().addEmptyScan(coordinatorArc, root, partition.id(), key);
        } else {
            services.emptyIntervals().removeInterval(key);
        }
    }

    @Override
    public boolean skipIfSealed(PartitionInterval key) {
        ArcStateMachine machine = coordinatorArc.findMachine();
        if (machine != null && !machine.getArc().extent().contains(root)) {
            return false;
        }
        Long sealIndex = services.emptyIntervals().findSealIndex(key);
        if (sealIndex != null) {
            sealIndexes.merge(key, sealIndex, Math::min);
        }
        return sealIndex != null;
    }

    @Override
    public void checkSeals(BiConsumer<Boolean, List<String>> callback) {
        if (sealIndexes.isEmpty()) {
            callback.accept(true, List.of());
            return;
        }
        long deadlineNanos = services.scheduler().getNanos() + ReadConfirmer.TIMEOUT_NANOS;
        services.confirmer()
                .confirm(new SealCheck(
                        coordinatorArc,
                        root,
                        Collections.min(sealIndexes.values()),
                        deadlineNanos,
                        (areValid, nodes) -> {
                            if (!areValid) {
                                sealIndexes.keySet().forEach(services.emptyIntervals()::removeSeal);
                            }
                            callback.accept(areValid, nodes);
                        }));
    }

    private PartitionRequest createRead(
            Arc partition, List<Scan> scans, ScanLimit limit, long pauseNanos, long skipTimeoutNanos) {
        return new PartitionRequest.ReadPartition(
                partition.id(),
                partition.extent(),
                root,
                scans,
                commitPauseId,
                pauseNanos,
                limit.stopBytes(),
                limit.maxBytes(),
                skipTimeoutNanos);
    }

    private void sendRequest(PartitionRequest request, Consumer<Response> callback) {
        services.router().callPartition(root, request, reply -> callback.accept(addContactedNodes(reply)));
    }

    private static Response addContactedNodes(ArcReply reply) {
        return switch (reply.response()) {
            case Response.PartitionResult result ->
                new Response.PartitionResult(
                        result.lastVersion(),
                        Router.mergeNodes(result.nodes(), reply.contactedNodes()),
                        result.results(),
                        result.leaderHint());
            case Response.ErrorResponse refusal -> refusal.withNodes(reply.contactedNodes());
            default -> reply.response();
        };
    }
}
