package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PartitionWitness;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The requests of one attempt that a node coordinates. It skips sealed intervals if the read was addressed to the arc that contains the root. */
final class NodePartitionAccess implements PartitionAccess {
    /** Allows long scans. Only a node of release 0.3.1 measures it, and a scan there must fit the commit pause. */
    private static final long SKIP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Services services;
    private final ArcReplica coordinatorArc;
    private final Position root;
    private final long commitPauseId;
    private final long commitPauseNanos;
    private final long skipTimeoutNanos;
    private final int conflictCount;
    private final Map<PartitionInterval, Long> sealIndexes = new LinkedHashMap<>();
    private final Set<PartitionInterval> emptyKeys = new LinkedHashSet<>();
    private final Map<Long, PartitionWitness> witnessesByArcId = new LinkedHashMap<>();

    /** The objects that all attempts of a node share. */
    record Services(
            Scheduler scheduler,
            PartitionRouter router,
            ReadConfirmer confirmer,
            EmptyIntervals emptyIntervals,
            PrimaryCache primaries) {}

    NodePartitionAccess(
            Services services,
            ArcReplica coordinatorArc,
            Position root,
            long commitPauseId,
            long commitPauseNanos,
            boolean allowsLongScans,
            int conflictCount) {
        this.services = services;
        this.coordinatorArc = coordinatorArc;
        this.root = root;
        this.commitPauseId = commitPauseId;
        this.commitPauseNanos = commitPauseNanos;
        this.skipTimeoutNanos = allowsLongScans ? SKIP_TIMEOUT_NANOS : 0;
        this.conflictCount = conflictCount;
    }

    /** Ends a successful attempt, and returns the last witness of each partition that {@code scans} have read or skipped. */
    List<PartitionWitness> collectWitnesses(List<Scan> scans) {
        for (PartitionInterval key : emptyKeys) {
            witnessesByArcId.values().stream()
                    .filter(witness -> witness.extent().equals(key.extent()))
                    .forEach(witness -> services.emptyIntervals().recordWitness(key, witness));
        }
        for (PartitionInterval key : sealIndexes.keySet()) {
            PartitionWitness sealed = services.emptyIntervals().findWitness(key);
            if (sealed != null) {
                witnessesByArcId.putIfAbsent(sealed.position().arcId(), sealed);
            }
        }
        // A primary that no scan overlaps has no position that an acknowledged transaction could be missing for.
        return witnessesByArcId.values().stream()
                .filter(witness -> scans.stream()
                        .anyMatch(scan -> scan.getDocumentInterval()
                                .overlaps(witness.extent().interval())))
                .map(witness -> witness.clipTo(scans))
                .toList();
    }

    int getSkippedScanCount() {
        return sealIndexes.size();
    }

    @Override
    public void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
        List<Scan> sentScans = scans.isEmpty() ? PartitionRequest.ReadPartition.createCommitRowScans(root) : scans;
        sendRequest(createRead(partition, sentScans, List.of(), limit, commitPauseNanos, skipTimeoutNanos), callback);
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
                        skipTimeoutNanos),
                callback);
    }

    @Override
    public void readVersion(Arc partition, List<PutReference> puts, Consumer<Response> callback) {
        sendRequest(
                createRead(
                        partition,
                        PutReference.listScans(puts),
                        PutReference.listIntentIds(puts),
                        ScanLimit.FULL_REPLY,
                        0,
                        0),
                callback);
    }

    @Override
    public boolean wasEmpty(PartitionInterval key) {
        return services.emptyIntervals().wasEmpty(key);
    }

    @Override
    public void recordScan(Arc partition, PartitionInterval key, boolean isEmpty) {
        if (isEmpty) {
            emptyKeys.add(key);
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
            Arc partition,
            List<Scan> scans,
            List<Long> putIntentIds,
            ScanLimit limit,
            long pauseNanos,
            long skipTimeoutNanos) {
        return new PartitionRequest.ReadPartition(
                partition.id(),
                partition.extent(),
                root,
                scans,
                commitPauseId,
                pauseNanos,
                limit.stopBytes(),
                limit.maxBytes(),
                skipTimeoutNanos,
                conflictCount,
                putIntentIds);
    }

    private void sendRequest(PartitionRequest request, Consumer<Response> callback) {
        services.router().callPartition(root, request, reply -> {
            if (reply.response() instanceof Response.PartitionResult result && result.witness() != null) {
                witnessesByArcId.put(request.arcId(), result.witness());
            }
            callback.accept(addContactedNodes(reply));
        });
    }

    private static Response addContactedNodes(ArcReply reply) {
        return switch (reply.response()) {
            case Response.PartitionResult result ->
                Response.PartitionResult.ofScans(
                        result.lastVersion(),
                        Router.mergeNodes(result.nodes(), reply.contactedNodes()),
                        result.results(),
                        result.leaderHint(),
                        result.intents());
            case Response.ErrorResponse refusal -> refusal.withNodes(reply.contactedNodes());
            default -> reply.response();
        };
    }
}
