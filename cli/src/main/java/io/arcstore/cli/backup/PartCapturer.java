package io.arcstore.cli.backup;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Interval;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.CapturedIntents;
import io.arcstore.protocol.Response;
import io.arcstore.routing.CapturedArc;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has nodes retain the snapshots of a part, and avoids those whose copies have failed. A capture reads no table, so the client would choose
 * a node with a hung disk each time. It is thread-safe.
 */
final class PartCapturer {
    private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(5);

    private final ArcstoreClient client;
    private final Map<String, Integer> failureCountsByNode = new ConcurrentHashMap<>();

    PartCapturer(ArcstoreClient client) {
        this.client = client;
    }

    List<CapturedArc> capturePart(Interval interval) {
        CapturedArc alternative = failureCountsByNode.isEmpty() ? null : tryCaptureAtOtherOwner(interval);
        return alternative != null ? List.of(alternative) : client.captureInterval(interval, /* isRetained= */ true);
    }

    void recordFailure(String nodeId) {
        failureCountsByNode.merge(nodeId, 1, Integer::sum);
    }

    /** Returns null if the client's choice is as good as any. Only their leaders can capture several arcs at one moment. */
    private @Nullable CapturedArc tryCaptureAtOtherOwner(Interval interval) {
        List<CapturedArc> arcs = client.captureInterval(interval, /* isRetained= */ false);
        CapturedArc chosen = arcs.getFirst();
        String nodeId = chosen.arc().owners().stream()
                .min(Comparator.comparingInt(this::getFailureCount))
                .orElseThrow();
        if (arcs.size() > 1 || getFailureCount(nodeId) >= getFailureCount(chosen.nodeId())) {
            return null;
        }
        BackupRequest request = new BackupRequest.CaptureArc(
                chosen.arc().id(),
                chosen.arc().extent(),
                chosen.snapshotId(),
                /* commitPauseNanos= */ 0,
                /* isRetained= */ true,
                /* appliesIntents= */ false);
        if (!(client.callNode(nodeId, request, CAPTURE_TIMEOUT) instanceof Response.PartitionResult result)) {
            recordFailure(nodeId);
            return null;
        }
        CapturedIntents intents = result.capturedIntents();
        return new CapturedArc(
                chosen.arc(),
                chosen.snapshotId(),
                result.lastVersion(),
                nodeId,
                List.of(),
                intents != null && intents.hasWriteIntent());
    }

    private int getFailureCount(String nodeId) {
        return failureCountsByNode.getOrDefault(nodeId, 0);
    }
}
