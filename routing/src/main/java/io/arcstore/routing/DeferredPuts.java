package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The {@linkplain IntentOverlay.DeferredPut deferred puts} of one {@link ReadAttempt}. Its validations fetch those that are in its result. */
final class DeferredPuts {
    private final Map<Position, Source> sourcesByPosition = new HashMap<>();
    private final Map<Position, Source> neededSources = new LinkedHashMap<>();
    private final Map<Position, StoredDocument> documentsByPosition = new HashMap<>();

    private record Source(Arc partition, long intentId, int jsonBytes) {}

    /** {@code intent} is visible. */
    void addIntent(Arc partition, IntentOverlay.Intent intent) {
        for (IntentOverlay.DeferredPut put : intent.deferredPuts()) {
            sourcesByPosition.put(put.position(), new Source(partition, intent.id(), put.jsonBytes()));
        }
    }

    /** Selects the puts in the results of {@code mergers}, and returns false if they exceed {@code maxBytes} or one request. */
    boolean trySelectNeeded(List<ScanMerger> mergers, long maxBytes) {
        long byteCount = 0;
        for (ScanMerger merger : sourcesByPosition.isEmpty() ? List.<ScanMerger>of() : mergers) {
            for (Position position : merger.listDeferredPositions()) {
                Source source = Objects.requireNonNull(sourcesByPosition.get(position));
                neededSources.put(position, source);
                byteCount += source.jsonBytes();
            }
        }
        return neededSources.isEmpty() || (byteCount <= maxBytes && neededSources.size() <= Limits.MAX_SUBRINGS);
    }

    List<PartitionAccess.PutReference> listNeeded(Arc partition) {
        List<PartitionAccess.PutReference> references = new ArrayList<>();
        neededSources.forEach((position, source) -> {
            if (source.partition().equals(partition)) {
                references.add(new PartitionAccess.PutReference(source.intentId(), position));
            }
        });
        return references;
    }

    /** Returns false if an intent had ended when a repeated validation arrived, so that one of {@code results} is empty. */
    boolean tryAddResults(List<ScanResult> results) {
        for (ScanResult result : results) {
            if (result.documents().isEmpty()) {
                return false;
            }
            documentsByPosition.put(
                    result.documents().get(0).position(), result.documents().get(0));
        }
        return true;
    }

    void completeDocuments(ScanMerger merger) {
        if (!neededSources.isEmpty()) {
            merger.completeDeferredDocuments(position -> Objects.requireNonNull(documentsByPosition.get(position)));
        }
    }
}
