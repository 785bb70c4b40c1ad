package io.arcstore.verification.simulation.environment;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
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

    /** The batch that commits each prepared import, by arc id. */
    final NavigableMap<Long, List<StoreOperation>> preparedImports = new TreeMap<>();

    DocumentTable documents = DocumentTable.EMPTY;

    StoreContent copy() {
        StoreContent copy = new StoreContent();
        copy.metadata.putAll(metadata);
        copy.trackedArcs.putAll(trackedArcs);
        copy.preparedImports.putAll(preparedImports);
        copy.documents = documents;
        return copy;
    }

    StoreContent copyWithDamage() {
        StoreContent copy = copy();
        copy.latentDamage.addAll(latentDamage);
        return copy;
    }

    /** Returns the content that a store has once it is open. */
    StoreContent commitPreparedImports() {
        StoreContent content = copyWithDamage();
        for (List<StoreOperation> batch : preparedImports.values()) {
            DocumentTable table = content.documents;
            for (StoreOperation operation : batch) {
                table = table.apply(operation);
                excludeFromDamage(content.latentDamage, operation);
            }
            content.apply(batch, table);
        }
        return content;
    }

    /** A document that is written after the damage goes to another file. */
    static void excludeFromDamage(List<StoreOperation.MarkDamaged> latentDamage, StoreOperation operation) {
        if (!(operation instanceof StoreOperation.PutDocument put)) {
            return;
        }
        for (StoreOperation.MarkDamaged mark : List.copyOf(latentDamage)) {
            if (mark.keyPrefix() == put.keyPrefix()
                    && mark.interval().contains(put.document().position())) {
                IntervalSet remainder = IntervalSet.copyOf(List.of(mark.interval()));
                remainder.remove(Interval.ofDocument(put.document().position()));
                latentDamage.remove(mark);
                remainder
                        .toList()
                        .forEach(part -> latentDamage.add(new StoreOperation.MarkDamaged(mark.keyPrefix(), part)));
            }
        }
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
            } else if (operation instanceof StoreOperation.PrepareImport preparation) {
                SimulatedImport prepared = (SimulatedImport) preparation.documents();
                preparedImports.put(prepared.getArcId(), prepared.listCommitOperations());
            } else if (operation instanceof StoreOperation.CancelImport cancellation) {
                preparedImports.remove(cancellation.arcId());
            }
        }
    }
}
