package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.IntentReport;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The results of one {@link ReadAttempt} that wait for the commit rows of primaries, and the commit rows that it has read. */
final class IntentResolution {
    private final PartitionAccess access;
    private final List<Arc> partitions;
    private final RecentPrimaries recentPrimaries;
    private final Map<Long, Long> versionsByIntentId = new HashMap<>();
    private final List<WaitingResult> waitingResults = new ArrayList<>();

    private record WaitingResult(
            Arc partition,
            Scan scan,
            ScanResult stored,
            IntentOverlay overlay,
            Consumer<IntentOverlay.Merged> onMerged) {}

    IntentResolution(PartitionAccess access, List<Arc> partitions, RecentPrimaries recentPrimaries) {
        this.access = access;
        this.partitions = partitions;
        this.recentPrimaries = recentPrimaries;
    }

    List<Arc> takeRecentPrimaries() {
        return recentPrimaries.takeArcIds().stream()
                .map(this::findPartition)
                .filter(Objects::nonNull)
                .toList();
    }

    void recordRefusal(Arc partition) {
        recentPrimaries.removeArc(partition.id());
    }

    void addCommitRows(IntentReport report) {
        report.visibleIntents().forEach(intent -> versionsByIntentId.put(intent.intentId(), intent.version()));
    }

    void addWaitingResult(
            Arc partition,
            Scan scan,
            ScanResult stored,
            IntentOverlay overlay,
            Consumer<IntentOverlay.Merged> onMerged) {
        waitingResults.add(new WaitingResult(partition, scan, stored, overlay, onMerged));
    }

    boolean hasWaitingResult() {
        return !waitingResults.isEmpty();
    }

    /** Returns partitions that include the primary of each waiting intent, or null if the attempt does not know them. */
    @Nullable
    Set<Arc> findPrimaries() {
        Set<Arc> primaries = new LinkedHashSet<>();
        for (WaitingResult waiting : waitingResults) {
            IntentOverlay.Intent previous = null;
            for (IntentOverlay.Intent intent : waiting.overlay().intents()) {
                if (previous != null && previous.hasPrimaryOf(intent)) {
                    continue;
                }
                previous = intent;
                Arc primary = findPartition(intent.primaryArcId());
                if (primary != null && primary.splitEpoch() <= intent.primarySplitEpoch()) {
                    primaries.add(primary);
                    recentPrimaries.recordNeed(primary.id());
                } else if (access.knowsAllPartitions()) {
                    // The node of the intent and this one disagree on a split.
                    primaries.addAll(partitions);
                } else {
                    return null;
                }
            }
        }
        return primaries;
    }

    /** Requires the commit rows of all that {@link #findPrimaries} has returned. */
    void mergeWaitingResults(DeferredPuts deferredPuts) {
        for (WaitingResult waiting : waitingResults) {
            for (IntentOverlay.Intent intent : waiting.overlay().intents()) {
                if (versionsByIntentId.containsKey(intent.id())) {
                    deferredPuts.addIntent(waiting.partition(), intent);
                }
            }
            waiting.onMerged()
                    .accept(waiting.overlay().mergeWith(waiting.scan(), waiting.stored(), versionsByIntentId));
        }
        waitingResults.clear();
    }

    private @Nullable Arc findPartition(long arcId) {
        for (Arc partition : partitions) {
            if (partition.id() == arcId) {
                return partition;
            }
        }
        return access.findHiddenPartition(arcId);
    }
}
