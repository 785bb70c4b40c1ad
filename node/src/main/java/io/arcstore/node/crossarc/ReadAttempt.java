package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.EmptyIntervals.PartitionInterval;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One attempt to read a snapshot across partitions: it reads the partitions that it needs, then asks each of them again for the
 * version of its last write. If none has changed, all partitions held what they returned at the moment between the two
 * phases. A transaction cannot be half visible at that moment, because a partition that it has locked does not answer.
 * Sealed intervals are skipped, and the second phase confirms with the coordinator arc that they were still sealed.
 *
 * <p>The partitions of a step are read in parallel, each with an equal share of the unused reservation. With
 * {@link #SEQUENTIAL_BYTES} they are read one at a time instead, and the documents beyond the reply are discarded after each,
 * so the memory does not depend on the number of partitions or scans.
 */
final class ReadAttempt {
    /** One full reply, and the answer of one more partition. */
    static final long SEQUENTIAL_BYTES = 2 * ScanLimit.FULL_REPLY.maxBytes();

    private final NodeContext context;
    private final PartitionRouter router;
    private final ReadConfirmer confirmer;
    private final EmptyIntervals emptyIntervals;
    private final ArcReplica coordinatorArc;
    private final Position root;
    private final long commitPauseId;
    private final long commitPauseNanos;
    private final long reservedBytes;
    private final Consumer<Response> callback;
    private final List<ScanMerger> mergers = new ArrayList<>();
    private final Map<Arc, Long> lastVersions = new LinkedHashMap<>();
    private final Map<PartitionInterval, Long> sealIndexes = new LinkedHashMap<>();
    private final Set<String> nodes = new LinkedHashSet<>();
    /** The partitions that may have paused their commits until the validation. */
    private final Set<Arc> pausedPartitions = new LinkedHashSet<>();

    private long receivedBytes;
    private int pendingCheckCount;
    private boolean hasStaleSeal;

    /** Whether the only request so far is a linearizable read of one partition, which needs no validation. */
    private boolean isSinglePartition;

    /** The objects that all attempts of a node share. */
    record Services(
            NodeContext context, PartitionRouter router, ReadConfirmer confirmer, EmptyIntervals emptyIntervals) {}

    /** {@code callback} gets a result or a refusal, which is STALE_EPOCH if a partition has changed, and TOO_LARGE if {@code reservedBytes} is too little. */
    ReadAttempt(
            Services services,
            ArcReplica coordinatorArc,
            Position root,
            long commitPauseNanos,
            long reservedBytes,
            Consumer<Response> callback) {
        this.context = services.context();
        this.router = services.router();
        this.confirmer = services.confirmer();
        this.emptyIntervals = services.emptyIntervals();
        this.coordinatorArc = coordinatorArc;
        this.root = root;
        this.commitPauseId = context.random().nextLong();
        this.commitPauseNanos = commitPauseNanos;
        this.reservedBytes = reservedBytes;
        this.callback = callback;
    }

    /** With {@code expectsSinglePartition}, a first step that has only one partition takes no commit pause. */
    void start(List<Scan> scans, List<Arc> partitions, boolean expectsSinglePartition) {
        isSinglePartition = expectsSinglePartition;
        nodes.add(context.nodeId());
        scans.forEach(scan -> mergers.add(new ScanMerger(scan, partitions)));
        readNextPartitions();
    }

    private void readNextPartitions() {
        Map<Arc, List<ScanMerger>> readers = new LinkedHashMap<>();
        for (ScanMerger merger : mergers) {
            for (Arc partition : takePartitionsToScan(merger)) {
                readers.computeIfAbsent(partition, ignored -> new ArrayList<>()).add(merger);
            }
        }
        isSinglePartition &= sealIndexes.isEmpty() && lastVersions.size() + readers.size() == 1;
        if (readers.isEmpty() && isSinglePartition) {
            sendResult();
        } else if (readers.isEmpty()) {
            startValidation();
        } else if (reservedBytes == SEQUENTIAL_BYTES) {
            readSequentially(readers.entrySet().iterator());
        } else {
            long shareBytes = Math.max(0, reservedBytes - receivedBytes) / readers.size();
            readPartitions(
                    readers,
                    new ScanLimit(ScanLimit.FULL_REPLY.stopBytes(), shareBytes),
                    commitPauseNanos,
                    this::readNextPartitions);
        }
    }

    private void readSequentially(Iterator<Map.Entry<Arc, List<ScanMerger>>> readers) {
        while (readers.hasNext()) {
            Map.Entry<Arc, List<ScanMerger>> next = readers.next();
            Arc partition = next.getKey();
            long stopBytes = 0;
            List<ScanMerger> partitionMergers = new ArrayList<>();
            long remainingBytes = ScanLimit.FULL_REPLY.stopBytes();
            for (ScanMerger merger : mergers) {
                long mergerBytes = merger.trimDocuments(remainingBytes);
                if (next.getValue().contains(merger) && !merger.endsBefore(partition)) {
                    partitionMergers.add(merger);
                    stopBytes = Math.max(stopBytes, remainingBytes - merger.sumBytesBefore(partition));
                }
                remainingBytes -= mergerBytes;
            }
            if (!partitionMergers.isEmpty()) {
                readPartitions(
                        Map.of(partition, partitionMergers),
                        ScanLimit.stopAfter(stopBytes),
                        commitPauseNanos,
                        () -> readSequentially(readers));
                return;
            }
        }
        readNextPartitions();
    }

    private List<Arc> takePartitionsToScan(ScanMerger merger) {
        List<Arc> partitions = new ArrayList<>();
        for (Arc partition : merger.takeNextPartitions(
                next -> emptyIntervals.wasEmpty(PartitionInterval.of(next, merger.getScan())))) {
            PartitionInterval key = PartitionInterval.of(partition, merger.getScan());
            Long sealIndex = emptyIntervals.findSealIndex(key);
            if (sealIndex == null) {
                partitions.add(partition);
            } else {
                sealIndexes.merge(key, sealIndex, Math::min);
            }
        }
        return partitions;
    }

    private void startValidation() {
        pausedPartitions.clear();
        pendingCheckCount = sealIndexes.isEmpty() ? 1 : 2;
        Map<Arc, List<ScanMerger>> readers = new LinkedHashMap<>();
        lastVersions.keySet().forEach(partition -> readers.put(partition, List.of()));
        readPartitions(readers, ScanLimit.FULL_REPLY, 0, this::completeCheck);
        if (!sealIndexes.isEmpty()) {
            long deadlineNanos = context.getNanos() + ReadConfirmer.TIMEOUT_NANOS;
            confirmer.confirm(new SealCheck(
                    coordinatorArc, root, Collections.min(sealIndexes.values()), deadlineNanos, this::onSealsChecked));
        }
    }

    private void onSealsChecked(boolean areValid, List<String> contactedNodes) {
        nodes.addAll(contactedNodes);
        if (!areValid) {
            hasStaleSeal = true;
            sealIndexes.keySet().forEach(emptyIntervals::removeSeal);
        }
        completeCheck();
    }

    private void completeCheck() {
        if (--pendingCheckCount > 0) {
            return;
        }
        if (hasStaleSeal) {
            reportConflict("the seals of the empty partitions could not be confirmed");
        } else {
            sendResult();
        }
    }

    private void reportConflict(String message) {
        context.counters().increment(Counter.CROSS_ARC_READ_CONFLICTS);
        abortAttempt(Response.ErrorResponse.of(ErrorCode.STALE_EPOCH, message));
    }

    /** Ends the commit pauses, which would otherwise last as long as any later attempt has asked for. */
    private void abortAttempt(Response error) {
        List<PartitionRequest> releases = pausedPartitions.stream()
                .map(partition -> createPartitionRead(partition, List.of(), ScanLimit.FULL_REPLY, 0))
                .toList();
        router.callPartitions(root, releases, _ -> {});
        callback.accept(error);
    }

    private PartitionRequest createPartitionRead(
            Arc partition, List<Scan> scans, ScanLimit limit, long requestedPauseNanos) {
        return isSinglePartition
                ? new PartitionRequest.ReadSinglePartition(
                        partition.id(), partition.extent(), root, scans, limit.stopBytes(), limit.maxBytes())
                : new PartitionRequest.ReadPartition(
                        partition.id(),
                        partition.extent(),
                        root,
                        scans,
                        commitPauseId,
                        requestedPauseNanos,
                        limit.stopBytes(),
                        limit.maxBytes());
    }

    private void readPartitions(
            Map<Arc, List<ScanMerger>> readers, ScanLimit limit, long requestedPauseNanos, Runnable onUnchanged) {
        List<PartitionRequest> requests = new ArrayList<>();
        readers.forEach((partition, partitionMergers) -> {
            List<Scan> scans = partitionMergers.stream()
                    .map(merger -> merger.clipScan(partition))
                    .toList();
            requests.add(createPartitionRead(partition, scans, limit, requestedPauseNanos));
        });
        router.callPartitions(root, requests, responses -> {
            if (requestedPauseNanos > 0 && !isSinglePartition) {
                pausedPartitions.addAll(readers.keySet());
            }
            Iterator<Response> iterator = responses.iterator();
            for (Map.Entry<Arc, List<ScanMerger>> entry : readers.entrySet()) {
                if (!acceptResponse(entry.getKey(), entry.getValue(), iterator.next())) {
                    return;
                }
            }
            onUnchanged.run();
        });
    }

    /** Returns false if the response has ended the attempt. */
    private boolean acceptResponse(Arc partition, List<ScanMerger> partitionMergers, Response response) {
        if (!(response instanceof Response.PartitionResult result)) {
            abortAttempt(response);
            return false;
        }
        if (lastVersions.computeIfAbsent(partition, ignored -> result.lastVersion()) != result.lastVersion()) {
            reportConflict("arc " + partition.id() + " changed during the read");
            return false;
        }
        nodes.addAll(result.nodes());
        receivedBytes += ScanExecutor.sumReplyBytes(result.results());
        for (int index = 0; index < partitionMergers.size(); index++) {
            ScanResult scanResult = result.results().get(index);
            partitionMergers.get(index).addResult(partition, scanResult);
            PartitionInterval key =
                    PartitionInterval.of(partition, partitionMergers.get(index).getScan());
            if (scanResult.documents().isEmpty() && !scanResult.hasMore()) {
                emptyIntervals.addEmptyScan(coordinatorArc, root, partition.id(), key);
            } else {
                emptyIntervals.removeInterval(key);
            }
        }
        return true;
    }

    private void sendResult() {
        context.counters().add(Counter.SEALED_SCANS_SKIPPED, sealIndexes.size());
        List<ScanResult> results = new ArrayList<>();
        long remainingBytes = ScanLimit.FULL_REPLY.stopBytes();
        for (ScanMerger merger : mergers) {
            ScanResult result = merger.createResult(remainingBytes);
            remainingBytes -= ScanExecutor.sumReplyBytes(List.of(result));
            results.add(result);
        }
        callback.accept(new Response.ReadResult(context.topology().get().getEpoch(), 0, List.copyOf(nodes), results));
    }
}
