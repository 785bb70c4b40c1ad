package io.arcstore.node.store;

import io.arcstore.model.Extent;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreReader;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The hidden rows of a {@link BufferedStore}. A change joins the open batch, so it is atomic with the documents and the state of its
 * log entry, and later reads see it at once. Only the event loop calls it.
 */
public final class BufferedRows {
    /** The heap of one unwritten change beyond its row. */
    private static final int CHANGE_OVERHEAD_BYTES = 256;

    private final BufferedStore batches;
    private final StoreReader reader;

    /** The changes of the batches that the store has not written, oldest first. A deletion has an empty value. */
    private final Deque<NavigableMap<byte[], Optional<Row>>> unwrittenChanges = new ArrayDeque<>();

    private @Nullable NavigableMap<byte[], Optional<Row>> openChanges;

    private final Map<KeyFamily, Consumer<RowKey>> putListeners = new EnumMap<>(KeyFamily.class);

    BufferedRows(BufferedStore batches, StoreReader reader) {
        this.batches = batches;
        this.reader = reader;
    }

    /** {@code listener} replaces the previous one of {@code family}, and gets the key of each later {@link #putRow} in that. */
    public void setPutListener(KeyFamily family, Consumer<RowKey> listener) {
        putListeners.put(family, listener);
    }

    public void removePutListener(KeyFamily family) {
        putListeners.remove(family);
    }

    public void putRow(Row row) {
        putListeners.getOrDefault(row.key().family(), _ -> {}).accept(row.key());
        getOpenChanges().put(row.key().encode(), Optional.of(row));
        batches.add(new StoreOperation.PutRow(row), row.getByteCount() + CHANGE_OVERHEAD_BYTES);
    }

    public void deleteRow(RowKey key) {
        getOpenChanges().put(key.encode(), Optional.empty());
        batches.add(new StoreOperation.DeleteRow(key), key.getByteCount() + CHANGE_OVERHEAD_BYTES);
    }

    /**
     * Runs {@code task} on a worker thread, and then {@code callback} on the event loop. Each row that the task reads is as it is
     * now, or as a later change has left it. The result is empty if the task meets damage.
     */
    public <T> void readRows(Extent extent, Function<RowView, T> task, Consumer<Optional<T>> callback) {
        reader.read(DamagedDataException.catchIn(captureRows(extent).andThen(task)), callback);
    }

    /** Returns what turns the view of a store read that starts now into the rows as {@link #readRows} sees them. */
    public Function<StoreView, RowView> captureRows(Extent extent) {
        List<NavigableMap<byte[], Optional<Row>>> overlays = List.copyOf(unwrittenChanges);
        return view -> {
            RowSource source = view.getRowSource();
            for (NavigableMap<byte[], Optional<Row>> changes : overlays) {
                source = new OverlayRowSource(source, changes);
            }
            return new RowView(view, source, extent);
        };
    }

    /** Returns what adds the keys of the unwritten changes to the rows of a store read that starts now. */
    public Function<RowSource, CandidateKeys> captureKeys() {
        List<NavigableSet<byte[]>> keys =
                unwrittenChanges.stream().map(NavigableMap::navigableKeySet).toList();
        return stored -> new CandidateKeys(stored, keys);
    }

    private NavigableMap<byte[], Optional<Row>> getOpenChanges() {
        if (openChanges == null) {
            openChanges = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
            unwrittenChanges.addLast(openChanges);
            batches.runBeforeSubmit(() -> openChanges = null);
            batches.runAfterOpenBatch(unwrittenChanges::removeFirst);
        }
        return openChanges;
    }
}
