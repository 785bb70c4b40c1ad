package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.port.DamagedDataException;
import io.arcstore.node.port.DocumentCursor;
import io.arcstore.node.port.StoreView;
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The existing documents that a run of log entries depends on, loaded before the run so that applying it never waits for
 * the disk. The state machine keeps it current as it applies the run.
 */
public final class WorkingSet {
    /** About 0.5 ms of merging. */
    private static final int MAX_ON_LOOP_PATCH_BYTES = 64 << 10;

    private static final Document ABSENT = new Document(Mutation.ABSENT, null);

    private final NavigableMap<Position, Document> documents = new TreeMap<>();
    /** The positions whose JSON text is needed, in the order of their first use. */
    private final Set<Position> patchedPositions = new LinkedHashSet<>();

    private @Nullable Interval lastPositionQuery;
    private @Nullable Position lastPosition;
    private long onLoopPatchBytes;
    private @Nullable Supplier<Evaluation> deferredEvaluation;
    private @Nullable Evaluation evaluation;

    /** {@code json} is null if the document is absent, if only its version is needed, or if the memory limit was reached. */
    @SuppressWarnings("ArrayRecordComponent")
    record Document(long version, byte @Nullable [] json) {
        static Document of(@Nullable StoredDocument stored) {
            return stored == null ? ABSENT : new Document(stored.version(), stored.json());
        }
    }

    static boolean readsDocument(Mutation mutation) {
        return mutation.kind() == Mutation.Kind.PATCH || mutation.expectedVersion() != Mutation.ANY_VERSION;
    }

    /** Adds what those of {@code mutations} that lie in {@code extent} depend on. */
    void require(List<Mutation> mutations, Extent extent) {
        Set<Position> putPositions = mutations.size() > 1 ? new HashSet<>() : Collections.emptySet();
        for (Mutation mutation : mutations) {
            if (readsDocument(mutation)
                    && !putPositions.contains(mutation.position())
                    && extent.contains(mutation.position())) {
                documents.put(mutation.position(), ABSENT);
                if (mutation.kind() == Mutation.Kind.PATCH) {
                    patchedPositions.add(mutation.position());
                }
            }
            if (mutation.kind() == Mutation.Kind.PUT && mutations.size() > 1) {
                putPositions.add(mutation.position());
            }
        }
    }

    Set<Position> getPositions() {
        return documents.keySet();
    }

    /** Returns the size of the documents that are loaded. */
    long getJsonBytes() {
        long byteCount = 0;
        for (Document document : documents.values()) {
            byteCount += document.json() == null ? 0 : document.json().length;
        }
        return byteCount;
    }

    /** Asks for the highest position in a non-empty interval inside one root. */
    void requireLastPosition(Interval interval) {
        lastPositionQuery = interval;
    }

    /** Loads everything from the cache, and returns false if it lacks something. */
    public boolean loadFromCache(BufferedStore store, Keyspace keyspace) {
        for (Map.Entry<Position, Document> entry : documents.entrySet()) {
            List<ScanResult> results =
                    store.scanCache(keyspace, entry.getKey().getRootHash(), List.of(Scan.ofDocument(entry.getKey())));
            if (results == null) {
                return false;
            }
            List<StoredDocument> found = results.getFirst().documents();
            entry.setValue(Document.of(found.isEmpty() ? null : found.getFirst()));
        }
        return lastPositionQuery == null;
    }

    /** Loads everything on a worker thread. Nothing else may use this object until {@code callback} runs, with false if a document is damaged. */
    public void loadFromStore(BufferedStore store, Keyspace keyspace, Consumer<Boolean> callback) {
        Stream<Position> positions =
                lastPositionQuery == null ? documents.keySet().stream() : Stream.of(lastPositionQuery.start());
        store.readRoots(
                keyspace.lane(),
                positions.mapToLong(Position::getRootHash).distinct().toArray(),
                DamagedDataException.catchIn(view -> load(view, keyspace.lane())),
                loaded -> callback.accept(loaded.isPresent()));
    }

    /**
     * Computes the evaluation that the next entry has deferred on a worker thread, and returns false if there is none.
     * Nothing else may use this object until {@code callback} runs. Its argument is true if that entry can then be
     * applied, and false if the working set must be loaded again.
     */
    public boolean startDeferredEvaluation(BufferedStore store, Consumer<Boolean> callback) {
        Supplier<Evaluation> task = deferredEvaluation;
        if (task == null) {
            return false;
        }
        deferredEvaluation = null;
        onLoopPatchBytes = 0;
        store.computeOffLoop(
                () -> {
                    try {
                        evaluation = task.get();
                        return true;
                    } catch (MutationEvaluator.DocumentNotLoadedException notLoaded) {
                        return false;
                    }
                },
                callback);
        return true;
    }

    /** Counts a patch of {@code byteCount} bytes, and returns whether the event loop may compute it. */
    boolean chargePatch(int byteCount) {
        onLoopPatchBytes += byteCount;
        return !isOverPatchBudget();
    }

    boolean isOverPatchBudget() {
        return onLoopPatchBytes > MAX_ON_LOOP_PATCH_BYTES;
    }

    void deferEvaluation(Supplier<Evaluation> task) {
        deferredEvaluation = task;
    }

    /** Returns, once, the result of {@link #startDeferredEvaluation}. */
    @Nullable
    Evaluation takeEvaluation() {
        Evaluation result = evaluation;
        evaluation = null;
        return result;
    }

    Document get(Position position) {
        return Objects.requireNonNull(documents.get(position), () -> "position " + position + " was not loaded");
    }

    @Nullable
    Position getLastPosition() {
        return lastPosition;
    }

    void onPut(StoredDocument document) {
        if (!documents.isEmpty()) {
            documents.replace(document.position(), Document.of(document));
        }
    }

    void onDelete(Interval interval) {
        if (!documents.isEmpty()) {
            documents.subMap(interval.start(), interval.end()).replaceAll((position, document) -> ABSENT);
        }
    }

    private WorkingSet load(StoreView view, int lane) {
        long jsonBytes = 0;
        for (Position position : patchedPositions) {
            StoredDocument stored = view.findDocument(lane, position);
            boolean keepsJson = stored == null || jsonBytes <= Limits.MAX_BATCH_BYTES;
            documents.put(
                    position,
                    keepsJson
                            ? Document.of(stored)
                            : new Document(Objects.requireNonNull(stored).version(), null));
            jsonBytes += stored == null ? 0 : stored.json().length;
        }
        for (Map.Entry<Position, Document> entry : documents.entrySet()) {
            if (!patchedPositions.contains(entry.getKey())) {
                entry.setValue(new Document(
                        Document.of(view.findDocument(lane, entry.getKey())).version(), null));
            }
        }
        if (lastPositionQuery != null) {
            try (DocumentCursor cursor = view.openCursor(lane, lastPositionQuery, true)) {
                lastPosition = cursor.advance();
            }
        }
        return this;
    }
}
