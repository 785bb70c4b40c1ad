package io.arcstore.node.lifecycle;

import io.arcstore.model.Arc;
import io.arcstore.model.Usage;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import java.util.List;

/** The marker of an extent that a snapshot is being written to. A start that finds it deletes what the extent holds. */
public final class PartialSnapshots {
    private PartialSnapshots() {}

    /** Stores the marker, and starts counting the documents of {@code arc}, whose extent has none. It may have rows that damage has exposed. */
    public static void storeMarker(BufferedStore store, Arc arc) {
        store.add(new StoreOperation.PurgeRows(arc.extent(), List.of()), 0);
        store.putMetadata(createKey(arc), Codec.of(Arc.class).encode(arc));
        store.add(
                new StoreOperation.TrackUsage(
                        arc.id(), arc.extent().getKeyPrefix(), arc.extent().interval(), Usage.ZERO),
                0);
    }

    public static StoreOperation.MetadataChange createMarkerDeletion(Arc arc) {
        return new StoreOperation.DeleteMetadata(createKey(arc));
    }

    /** Deletes the marker, the prepared import and everything in the extent of {@code arc}. */
    public static void deleteSnapshot(BufferedStore store, Arc arc) {
        store.add(createMarkerDeletion(arc), 0);
        store.add(new StoreOperation.CancelImport(arc.id()), 0);
        store.add(new StoreOperation.PurgeRows(arc.extent(), List.of()), 0);
        store.add(new StoreOperation.UntrackUsage(arc.id()), 0);
        store.add(
                new StoreOperation.DeleteInterval(
                        arc.id(), arc.extent().getKeyPrefix(), arc.extent().interval()),
                0);
    }

    private static byte[] createKey(Arc arc) {
        return MetadataKind.PARTIAL_SNAPSHOT.createKey(arc.id(), 0);
    }
}
