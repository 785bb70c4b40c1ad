package io.arcstore.verification.simulation.environment;

import io.arcstore.model.Interval;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Everything that a document store keeps across a restart. */
final class StoreContent {
    final NavigableMap<byte[], byte[]> metadata = new TreeMap<>(Arrays::compareUnsigned);
    final NavigableMap<Long, StoreOperation.TrackUsage> trackedArcs = new TreeMap<>();
    final List<StoreOperation.MarkDamaged> latentDamage = new ArrayList<>();
    DocumentTable documents = DocumentTable.EMPTY;

    StoreContent copy() {
        StoreContent copy = new StoreContent();
        copy.metadata.putAll(metadata);
        copy.trackedArcs.putAll(trackedArcs);
        copy.documents = documents;
        return copy;
    }

    boolean isDamaged(int keyPrefix, Interval interval) {
        return isDamaged(documents, latentDamage, keyPrefix, interval);
    }

    static boolean isDamaged(
            DocumentTable table, List<StoreOperation.MarkDamaged> latent, int keyPrefix, Interval interval) {
        return table.findDamagedInterval(keyPrefix, interval) != null
                || latent.stream()
                        .anyMatch(mark ->
                                mark.keyPrefix() == keyPrefix && mark.interval().overlaps(interval));
    }

    /** Applies {@code batch}, whose effect on the documents is already known as {@code resultingDocuments}. */
    void apply(List<StoreOperation> batch, DocumentTable resultingDocuments) {
        documents = resultingDocuments;
        for (StoreOperation operation : batch) {
            if (operation instanceof StoreOperation.PutMetadata put) {
                metadata.put(put.key(), put.value());
            } else if (operation instanceof StoreOperation.DeleteMetadata delete) {
                metadata.remove(delete.key());
            } else if (operation instanceof StoreOperation.TrackUsage track) {
                trackedArcs.put(track.arcId(), track);
            } else if (operation instanceof StoreOperation.UntrackUsage untrack) {
                trackedArcs.remove(untrack.arcId());
            }
        }
    }
}
