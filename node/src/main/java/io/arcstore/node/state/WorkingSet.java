package io.arcstore.node.state;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.state.MutationEvaluator.Document;
import io.arcstore.node.state.MutationEvaluator.DocumentNotLoadedException;
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The existing documents that a run of log entries depends on, loaded before the run so that applying it never waits for
 * the disk. The state machine keeps it current as it applies the run.
 *
 * <p>It holds only the first documents that the run uses, up to what the event loop can merge without a noticeable delay.
 * The run ends at an entry that needs more. If that is its first entry, {@link #evaluateOffLoop} computes its effects.
 */
public final class WorkingSet {
    /** The limit of the documents that are held, and of those that are merged: about 0.5 ms of work. */
    public static final int MAX_JSON_BYTES = 64 << 10;

    private static final int MAX_DOCUMENTS = 256;

    /** Loading stops after this many bytes, which include those of documents of which only the version is kept. */
    private static final int MAX_READ_BYTES = 1 << 20;

    /** In the order of first use, each with whether its JSON text is needed. */
    private final Map<Position, Boolean> requiredPositions = new LinkedHashMap<>();

    private final NavigableMap<Position, Document> documents = new TreeMap<>();
    private @Nullable Interval lastPositionQuery;
    private @Nullable Position lastPosition;
    private long jsonBytes;
    private long readBytes;
    private long mergedBytes;
    private boolean isToleratingMarks;
    private boolean hasMetMark;
    private @Nullable DeferredWrites deferredWrites;
    private @Nullable Evaluation offLoopEvaluation;

    private record DeferredWrites(
            List<List<Mutation>> writes,
            IntervalSet lostIntervals,
            Function<MutationEvaluator, Evaluation> evaluation) {}

    public static boolean readsDocument(Mutation mutation) {
        return mutation.kind() == Mutation.Kind.PATCH || mutation.expectedVersion() != Mutation.ANY_VERSION;
    }

    /** Adds what those of {@code mutations} that lie in {@code extent} depend on. */
    void require(List<Mutation> mutations, Extent extent) {
        Set<Position> putPositions = mutations.size() > 1 ? new HashSet<>() : Collections.emptySet();
        for (Mutation mutation : mutations) {
            if (readsDocument(mutation)
                    && requiredPositions.size() < MAX_DOCUMENTS
                    && !putPositions.contains(mutation.position())
                    && extent.contains(mutation.position())) {
                requiredPositions.merge(
                        mutation.position(), mutation.kind() == Mutation.Kind.PATCH, Boolean::logicalOr);
            }
            if (mutation.kind() == Mutation.Kind.PUT && mutations.size() > 1) {
                putPositions.add(mutation.position());
            }
        }
    }

    Set<Position> getPositions() {
        return requiredPositions.keySet();
    }

    /** Returns the size of the documents that are loaded. */
    long getJsonBytes() {
        return jsonBytes;
    }

    /** Asks for the highest position in a non-empty interval inside one root. */
    void requireLastPosition(Interval interval) {
        lastPositionQuery = interval;
    }

    /** Loads from the cache, and returns false if it lacks something. */
    public boolean loadFromCache(BufferedStore store, Keyspace keyspace) {
        for (Position position : getPositions()) {
            List<ScanResult> results =
                    store.scanCache(keyspace, position.getRootHash(), List.of(Scan.ofDocument(position)));
            if (results == null) {
                return false;
            }
            List<StoredDocument> found = results.getFirst().documents();
            if (!addDocument(position, found.isEmpty() ? null : found.getFirst())) {
                break;
            }
        }
        return lastPositionQuery == null;
    }

    /**
     * Loads what the cache lacked, on a worker thread. Nothing else may use this object until {@code callback} runs, with
     * false if a document is damaged.
     */
    public void loadFromStore(BufferedStore store, Keyspace keyspace, Consumer<Boolean> callback) {
        readStore(
                store,
                keyspace,
                lastPositionQuery == null ? getPositions().stream() : Stream.of(lastPositionQuery.start()),
                view -> load(view, keyspace.keyPrefix()),
                callback);
    }

    /**
     * Evaluates the entry that this object was insufficient for on a worker thread, which reads one document at a time. That
     * entry can then be applied. {@code callback} is as in {@link #loadFromStore}.
     */
    public void evaluateOffLoop(BufferedStore store, Keyspace keyspace, Consumer<Boolean> callback) {
        DeferredWrites deferred = Objects.requireNonNull(deferredWrites);
        readStore(
                store,
                keyspace,
                deferred.writes().stream().flatMap(List::stream).map(Mutation::position),
                view -> offLoopEvaluation = deferred.evaluation()
                        .apply(new MutationEvaluator(
                                position -> readDocument(view, keyspace.keyPrefix(), position),
                                _ -> true,
                                deferred.lostIntervals())),
                callback);
    }

    /**
     * Evaluates the parts of {@code writes} that lie in {@code extent}, or returns the result of {@link #evaluateOffLoop}.
     *
     * @throws DocumentNotLoadedException if that exceeds the limits of this object
     */
    Evaluation evaluateWrites(List<List<Mutation>> writes, Extent extent, IntervalSet lostIntervals) {
        return runEvaluation(writes, lostIntervals, evaluator -> evaluator.evaluateWrites(writes, extent));
    }

    /** Like {@link #evaluateWrites}, but returns the effects of {@link MutationEvaluator#evaluateDecidedWrites}. */
    List<List<Mutation>> evaluateDecidedWrites(List<List<Mutation>> writes, Extent extent) {
        return runEvaluation(writes, new IntervalSet(), evaluator -> evaluator.evaluateDecidedWrites(writes, extent))
                .effects();
    }

    private Evaluation runEvaluation(
            List<List<Mutation>> writes,
            IntervalSet lostIntervals,
            Function<MutationEvaluator, Evaluation> evaluation) {
        if (offLoopEvaluation != null) {
            return offLoopEvaluation;
        }
        try {
            return evaluation.apply(new MutationEvaluator(this::getDocument, this::chargeMerge, lostIntervals));
        } catch (DocumentNotLoadedException notLoaded) {
            deferredWrites = new DeferredWrites(writes, lostIntervals, evaluation);
            throw notLoaded;
        }
    }

    @Nullable
    Position getLastPosition() {
        return lastPosition;
    }

    /** Makes a mutation that reads a marked document in {@link #evaluateOffLoop} fail with OUTCOME_UNKNOWN, instead of the evaluation. */
    void setToleratingMarks(boolean isTolerating) {
        isToleratingMarks = isTolerating;
    }

    boolean hasMetMark() {
        return hasMetMark;
    }

    void onPut(StoredDocument document) {
        if (!documents.isEmpty()) {
            documents.replace(document.position(), Document.of(document));
        }
    }

    void onDelete(Interval interval) {
        if (!documents.isEmpty()) {
            documents.subMap(interval.start(), interval.end()).replaceAll((position, document) -> Document.ABSENT);
        }
    }

    private Document getDocument(Position position) {
        Document document = documents.get(position);
        if (document == null) {
            throw new DocumentNotLoadedException();
        }
        return document;
    }

    /** Damage without a mark is never tolerated, because the document may turn out readable after its patch was skipped. */
    private Document readDocument(StoreView view, int keyPrefix, Position position) {
        try {
            return Document.of(view.findDocument(keyPrefix, position));
        } catch (DamagedDataException damage) {
            if (!isToleratingMarks || view.findDamagedInterval(keyPrefix, Interval.ofDocument(position)) == null) {
                throw damage;
            }
            hasMetMark = true;
            throw new ArcstoreException(ErrorCode.OUTCOME_UNKNOWN, "is in a damaged key range");
        }
    }

    private boolean chargeMerge(int byteCount) {
        mergedBytes += byteCount;
        return mergedBytes <= MAX_JSON_BYTES;
    }

    /** Returns whether there is room for more. */
    private boolean addDocument(Position position, @Nullable StoredDocument stored) {
        Document document = Document.of(stored);
        int byteCount = stored == null ? 0 : stored.json().length;
        boolean needsJson = requiredPositions.getOrDefault(position, false);
        boolean keepsJson = needsJson && jsonBytes + byteCount <= MAX_JSON_BYTES;
        documents.put(position, keepsJson ? document : new Document(document.version(), null));
        jsonBytes += keepsJson ? byteCount : 0;
        readBytes += byteCount;
        return keepsJson == needsJson && readBytes < MAX_READ_BYTES;
    }

    private void load(StoreView view, int keyPrefix) {
        for (Position position : getPositions()) {
            if (!documents.containsKey(position) && !addDocument(position, view.findDocument(keyPrefix, position))) {
                break;
            }
        }
        if (lastPositionQuery != null) {
            try (DocumentCursor cursor = view.openCursor(keyPrefix, lastPositionQuery, true)) {
                lastPosition = cursor.advance();
            }
        }
    }

    private static void readStore(
            BufferedStore store,
            Keyspace keyspace,
            Stream<Position> positions,
            Consumer<StoreView> task,
            Consumer<Boolean> callback) {
        store.readRoots(
                keyspace.keyPrefix(),
                positions.mapToLong(Position::getRootHash).distinct().toArray(),
                DamagedDataException.catchIn(view -> {
                    task.accept(view);
                    return true;
                }),
                result -> callback.accept(result.isPresent()));
    }
}
