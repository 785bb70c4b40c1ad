package io.arcstore.node.store;

import io.arcstore.node.port.DocumentStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The metadata of the document store as it was when the node started. */
public final class StoredMetadata {
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    public StoredMetadata(DocumentStore store) {
        store.loadMetadata(values::put);
    }

    /** Returns the values of one kind, in key order. */
    public List<byte[]> getValues(MetadataKind kind) {
        return List.copyOf(
                values.subMap(kind.createKey(0, 0), kind.createKey(-1, -1)).values());
    }

    /** Returns the values of one kind for one arc, in key order, and stops holding them in memory. */
    public List<byte[]> removeValues(MetadataKind kind, long arcId) {
        Map<byte[], byte[]> range = values.subMap(kind.createKey(arcId, 0), kind.createKey(arcId, -1));
        List<byte[]> removed = List.copyOf(range.values());
        range.clear();
        return removed;
    }
}
