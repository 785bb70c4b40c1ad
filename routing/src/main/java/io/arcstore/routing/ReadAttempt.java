package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.IntentReport;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.ReplyBytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read a snapshot across partitions: it scans the partitions that it needs, then reads the validation number of each
 * one, linearizably. If none has changed, all partitions held what they returned at the moment between the two phases. So the scans
 * need no confirmation, and any replica may serve them. Sealed intervals are skipped, and the second phase confirms that they were still sealed.
 *
 * <p>A transaction is visible in a root from the entry of its primary on, while its other partitions still hold it as secondary intents. So a scan
 * also returns the intents that can change its result. The attempt scans their primaries too, validates them like any partition, and applies
 * exactly the intents that their commit rows list. An intent or a commit row that is added between the phases changes the validation number, and a
 * commit row is deleted only after its intents have finished, which changes that of their partitions. See journal/pages-beside-intents.md.
 *
 * <p>The partitions of a step are read in parallel, each with an equal share of the unused reservation. Those that exceed it share what the others left. With
 * {@link #SEQUENTIAL_BYTES} they are read one at a time instead, and the documents beyond the reply are discarded after each,
 * so the memory does not depend on the number of partitions or scans. A scan then starts only when the earlier ones are complete, because
 * until then a further partition can replace their documents with smaller ones, and the bytes that remain for it are unknown.
 */
public final class ReadAttempt {
    /** One full reply, and the answer of one more partition. */
    public static final long SEQUENTIAL_BYTES = 2 * ScanLimit.FULL_REPLY.maxBytes();

    public static final Response.ErrorResponse ABANDONED =
            Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "the client no longer waits for the result of the read");

    private final PartitionAccess access;
    private final List<Arc> partitions;
    private final long reservedBytes;
    private final boolean isSequential;
    private final Listener listener;
    private final List<ScanMerger> mergers = new ArrayList<>();
    private final Map<Arc, Long> lastVersions = new LinkedHashMap<>();
    private final Set<String> nodes = new LinkedHashSet<>();
    /** The partitions that may have paused their commits until the validation. */
    private final Set<Arc> pausedPartitions = new LinkedHashSet<>();

    /** The partitions of the current parallel step that have answered TOO_LARGE. */
    private final Map<Arc, List<ScanMerger>> oversizedReaders = new LinkedHashMap<>();

    private final IntentResolution intents;
    private final DeferredPuts deferredPuts = new DeferredPuts();

    /** The recent primaries, until the first step has taken them. */
    private List<Arc> expectedPrimaries = List.of();

    /** The recent primaries on which no result depends so far. Their validation only ends their commit pause. */
    private final Set<Arc> unneededPrimaries = new HashSet<>();

    private long receivedBytes;
    private int pendingCount;
    private boolean hasSkippedSeal;
    private boolean hasConflict;
    private Response.@Nullable ErrorResponse refusal;

    /** Whether the only request so far is a linearizable read of one partition, which needs no validation. */
    private boolean isSinglePartition;

    /** Gets exactly one outcome. */
    public interface Listener {
        /** Returns whether the attempt is to end with {@link #ABANDONED} instead of taking its next step. */
        default boolean isAbandoned() {
            return false;
        }

        void onSnapshot(List<ScanResult> results, List<String> nodes);

        /** A partition or a seal has changed between the phases. */
        void onConflict();

        /** The code is STALE_EPOCH if a partition has been split, and TOO_LARGE if the reservation is too small. */
        void onRefusal(Response.ErrorResponse errorResponse);
    }

    public ReadAttempt(
            PartitionAccess access,
            List<Arc> partitions,
            RecentPrimaries recentPrimaries,
            long reservedBytes,
            Listener listener) {
        this.access = access;
        this.partitions = partitions;
        this.intents = new IntentResolution(access, partitions, recentPrimaries);
        this.reservedBytes = reservedBytes;
        this.isSequential = reservedBytes == SEQUENTIAL_BYTES;
        this.listener = listener;
    }

    /** With {@code expectsSinglePartition}, a first step that has only one partition takes no commit pause. */
    public void start(List<Scan> scans, boolean expectsSinglePartition) {
        expectedPrimaries = isSequential ? List.of() : intents.takeRecentPrimaries();
        isSinglePartition = expectsSinglePartition;
        scans.forEach(scan -> mergers.add(new ScanMerger(scan, partitions)));
        readNextPartitions();
    }

    /** Returns the nodes that have taken part so far. */
    public List<String> getNodes() {
        return List.copyOf(nodes);
    }

    private void readNextPartitions() {
        long remainingBytes = ScanLimit.FULL_REPLY.stopBytes();
        Map<Arc, List<ScanMerger>> readers = new LinkedHashMap<>();
        boolean hasReachedWorkLimit = false;
        for (ScanMerger merger : mergers) {
            // Each request of a sequential attempt has a work limit of its own, and their sum would exceed any timeout.
            if (isSequential && hasReachedWorkLimit) {
                merger.deferIfLong();
            }
            hasReachedWorkLimit |= merger.isSuspended();
            long mergerBytes = isSequential ? merger.trimDocuments(remainingBytes) : 0;
            for (Arc partition : takePartitionsToScan(merger)) {
                readers.computeIfAbsent(partition, ignored -> new ArrayList<>()).add(merger);
            }
            if (isSequential && !readers.isEmpty()) {
                break;
            }
            remainingBytes -= mergerBytes;
        }
        readers.keySet().forEach(unneededPrimaries::remove);
        for (Arc primary : expectedPrimaries) {
            if (readers.putIfAbsent(primary, List.of()) == null) {
                unneededPrimaries.add(primary);
            }
        }
        expectedPrimaries = List.of();
        isSinglePartition &= !hasSkippedSeal && lastVersions.size() + readers.size() == 1;
        if (readers.isEmpty() && isSinglePartition) {
            sendResult();
        } else if (readers.isEmpty()) {
            startValidation();
        } else if (isSequential) {
            readSequentially(readers.entrySet().iterator(), remainingBytes);
        } else {
            readInParallel(readers);
        }
    }

    /** Slow partitions are scanned before the others, whose commits would otherwise be paused while they are awaited. */
    private void readInParallel(Map<Arc, List<ScanMerger>> readers) {
        long shareBytes = getShareBytes(readers.size());
        ScanLimit limit = new ScanLimit(ScanLimit.FULL_REPLY.stopBytes(), shareBytes);
        Runnable nextStep = () -> repeatOversizedScans(shareBytes);
        Map<Arc, List<ScanMerger>> slowReaders = new LinkedHashMap<>(readers);
        slowReaders.keySet().removeIf(partition -> !access.isSlow(partition));
        if (slowReaders.isEmpty() || slowReaders.size() == readers.size()) {
            scanPartitions(readers, limit, nextStep);
        } else {
            readers.keySet().removeIf(slowReaders::containsKey);
            scanPartitions(slowReaders, limit, () -> scanPartitions(readers, limit, nextStep));
        }
    }

    private long getShareBytes(int partitionCount) {
        return Math.max(0, reservedBytes - receivedBytes) / partitionCount;
    }

    /** Divides the unused reservation among the partitions that have exceeded {@code shareBytes}, if that gives them more. */
    private void repeatOversizedScans(long shareBytes) {
        Map<Arc, List<ScanMerger>> readers = new LinkedHashMap<>(oversizedReaders);
        oversizedReaders.clear();
        if (readers.isEmpty()) {
            readNextPartitions();
        } else if (getShareBytes(readers.size()) > shareBytes) {
            readInParallel(readers);
        } else {
            endCommitPauses();
            listener.onRefusal(Response.ErrorResponse.of(
                    ErrorCode.TOO_LARGE, "a partition has a long scan, or a result above " + shareBytes + " bytes"));
        }
    }

    /** All {@code readers} are of one scan, whose result stops after {@code remainingBytes}. */
    private void readSequentially(Iterator<Map.Entry<Arc, List<ScanMerger>>> readers, long remainingBytes) {
        while (readers.hasNext()) {
            Map.Entry<Arc, List<ScanMerger>> next = readers.next();
            Arc partition = next.getKey();
            ScanMerger merger = next.getValue().get(0);
            merger.trimDocuments(remainingBytes);
            if (!merger.endsBefore(partition)) {
                // A remainder must advance even without room, to learn whether a document follows the deleted ones.
                long minBytes = merger.hasRemainder(partition) ? 1 : 0;
                scanPartitions(
                        Map.ofEntries(next),
                        ScanLimit.stopAfter(Math.max(minBytes, remainingBytes - merger.sumBytesBefore(partition))),
                        () -> readSequentially(readers, remainingBytes));
                return;
            }
        }
        readNextPartitions();
    }

    private List<Arc> takePartitionsToScan(ScanMerger merger) {
        List<Arc> unsealed = new ArrayList<>();
        for (Arc partition :
                merger.takeNextPartitions(next -> access.wasEmpty(PartitionInterval.of(next, merger.getScan())))) {
            if (merger.getScan().index() == null
                    && access.skipIfSealed(PartitionInterval.of(partition, merger.getScan()))) {
                hasSkippedSeal = true;
            } else {
                unsealed.add(partition);
            }
        }
        return unsealed;
    }

    private void scanPartitions(Map<Arc, List<ScanMerger>> readers, ScanLimit limit, Runnable onUnchanged) {
        pendingCount = readers.size();
        readers.forEach((partition, partitionMergers) -> {
            List<Scan> scans = partitionMergers.stream()
                    .map(merger -> isSequential ? merger.clipScanToResult(partition) : merger.clipScan(partition))
                    .toList();
            Consumer<Response> callback = response -> {
                acceptResponse(partition, partitionMergers, scans, response);
                completeRequest(() -> resolveIntents(onUnchanged));
            };
            if (isSinglePartition) {
                access.readPartition(partition, scans, limit, callback);
            } else {
                pausedPartitions.add(partition);
                access.scanPartition(partition, scans, limit, callback);
            }
        });
    }

    /** Scans the primaries that the waiting results still need, completes those results, and runs {@code onResolved}. */
    private void resolveIntents(Runnable onResolved) {
        if (!intents.hasWaitingResult()) {
            onResolved.run();
            return;
        }
        isSinglePartition = false;
        Set<Arc> primaries = intents.findPrimaries();
        if (primaries == null) {
            endCommitPauses();
            listener.onRefusal(
                    Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "the primary of an intent is in an unknown arc"));
            return;
        }
        unneededPrimaries.removeAll(primaries);
        Map<Arc, List<ScanMerger>> readers = new LinkedHashMap<>();
        primaries.stream()
                .filter(primary -> !lastVersions.containsKey(primary))
                .forEach(primary -> readers.put(primary, List.of()));
        if (readers.isEmpty()) {
            intents.mergeWaitingResults(deferredPuts);
            onResolved.run();
        } else {
            scanPartitions(readers, new ScanLimit(0, 0), onResolved);
        }
    }

    private void startValidation() {
        if (!deferredPuts.trySelectNeeded(mergers, reservedBytes - receivedBytes)) {
            endCommitPauses();
            listener.onRefusal(Response.ErrorResponse.of(
                    ErrorCode.TOO_LARGE, "the result has too many or too large documents of intents"));
            return;
        }
        pausedPartitions.clear();
        pendingCount = lastVersions.size() - unneededPrimaries.size() + 1;
        for (Arc partition : List.copyOf(lastVersions.keySet())) {
            access.readVersion(partition, deferredPuts.listNeeded(partition), response -> {
                if (!unneededPrimaries.contains(partition)) {
                    acceptResponse(partition, List.of(), List.of(), response);
                    hasConflict |= response instanceof Response.PartitionResult result
                            && !deferredPuts.tryAddResults(result.results());
                    completeRequest(this::sendResult);
                }
            });
        }
        access.checkSeals((areValid, contactedNodes) -> {
            nodes.addAll(contactedNodes);
            hasConflict |= !areValid;
            completeRequest(this::sendResult);
        });
    }

    private void acceptResponse(Arc partition, List<ScanMerger> partitionMergers, List<Scan> scans, Response response) {
        if (response instanceof Response.ErrorResponse errorResponse) {
            nodes.addAll(errorResponse.nodes());
            if (errorResponse.code() == ErrorCode.TOO_LARGE && !isSequential && !partitionMergers.isEmpty()) {
                oversizedReaders.put(partition, partitionMergers);
            } else {
                intents.recordRefusal(partition);
                refusal = refusal == null ? errorResponse : refusal;
            }
            return;
        }
        Response.PartitionResult result = (Response.PartitionResult) response;
        nodes.addAll(result.nodes());
        if (lastVersions.computeIfAbsent(partition, ignored -> result.lastVersion()) != result.lastVersion()) {
            hasConflict = true;
            return;
        }
        receivedBytes += ReplyBytes.sumResults(result.results());
        IntentReport report = result.intents();
        IntentOverlay[] overlays = new IntentOverlay[result.results().size()];
        if (report != null) {
            receivedBytes += report.countBytes();
            intents.addCommitRows(report);
            report.overlays().forEach(overlay -> overlays[overlay.scanIndex()] = overlay);
        }
        for (int index = 0; index < partitionMergers.size(); index++) {
            ScanMerger merger = partitionMergers.get(index);
            ScanResult scanResult = result.results().get(index);
            IntentOverlay overlay = overlays[index];
            boolean wasClipped = isSequential && merger.isTruncated();
            if (overlay == null) {
                merger.addResult(partition, scanResult);
            } else {
                intents.addWaitingResult(
                        partition,
                        scans.get(index),
                        scanResult,
                        overlay,
                        merged -> merger.addMergedResult(partition, merged, overlay.countDeletes()));
            }
            access.recordScan(
                    partition,
                    PartitionInterval.of(partition, merger.getScan()),
                    !wasClipped
                            && overlay == null
                            && merger.getScan().index() == null
                            && merger.getScan().getSelection().where().isEmpty()
                            && scanResult.documents().isEmpty()
                            && !scanResult.hasMore());
        }
    }

    /** After the last request of a step, either runs {@code onUnchanged} or ends the attempt. */
    private void completeRequest(Runnable onUnchanged) {
        if (--pendingCount > 0) {
            return;
        }
        if (listener.isAbandoned()) {
            refusal = ABANDONED;
        }
        if (refusal != null) {
            endCommitPauses();
            listener.onRefusal(refusal);
        } else if (hasConflict) {
            endCommitPauses();
            listener.onConflict();
        } else {
            onUnchanged.run();
        }
    }

    /** They would otherwise last as long as any later attempt has asked for. */
    private void endCommitPauses() {
        pausedPartitions.forEach(partition -> access.readVersion(partition, List.of(), ignored -> {}));
    }

    private void sendResult() {
        List<ScanResult> results = new ArrayList<>();
        long remainingBytes = ScanLimit.FULL_REPLY.stopBytes();
        for (ScanMerger merger : mergers) {
            deferredPuts.completeDocuments(merger);
            ScanResult result = merger.createResult(remainingBytes);
            remainingBytes -= ReplyBytes.sumResults(List.of(result));
            results.add(result);
        }
        listener.onSnapshot(results, getNodes());
    }
}
