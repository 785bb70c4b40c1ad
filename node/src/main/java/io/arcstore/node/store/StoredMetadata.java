package io.arcstore.node.store;

import io.arcstore.storage.api.DocumentStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The metadata of the document store as it was when the node started. Write results can exceed the heap, and are not held. */
public final class StoredMetadata {
    private final DocumentStore store;
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    public StoredMetadata(DocumentStore store) {
        this.store = store;
        store.loadMetadata((key, value) -> {
            if (key[0] != MetadataKind.WRITE_RESULTS.prefix) {
                values.put(key, value);
            }
        });
    }

    /** Returns the values of one kind, in key order. */
    public List<byte[]> getValues(MetadataKind kind) {
        return List.copyOf(
                values.subMap(kind.createKey(0, 0), kind.createKey(-1, -1)).values());
    }

    /** Passes the key and value of each chunk of write results to {@code consumer}, in key order. It precedes any write to the store. */
    public void scanWriteResults(BiConsumer<byte[], byte[]> consumer) {
        store.loadMetadata((key, value) -> {
            if (key[0] == MetadataKind.WRITE_RESULTS.prefix) {
                consumer.accept(key, value);
            }
        });
    }
}
