package io.arcstore.node.evaluation;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Computes the {@link Evaluation} of the statements that lie in one arc. It changes nothing, runs on any thread, and is used once.
 * This is the only code that gives operations and conditions their meaning.
 */
final class StatementEvaluator {
    private static final long OWN_VERSION = OperationResult.FoundDocument.OWN_VERSION;

    /** The documents that the predicates and pointers of one request may pass over: about a second of work. */
    private static final long MAX_SCANNED_BYTES = 8L * Limits.MAX_BATCH_BYTES;

    private final Extent extent;
    private final Function<Position, Document> documentReader;
    private final List<ChangeSetListener> listeners;
    private final long maxWorkBytes;
    private final NavigableMap<Position, Draft> drafts = new TreeMap<>();
    private final List<Change.DocumentChange> subtreeDeletes = new ArrayList<>();
    private final IntervalSet deletedSubtrees = new IntervalSet();
    private final List<OperationResult> results = new ArrayList<>();
    private final ExpiryRowEdits expiryRows = new ExpiryRowEdits();

    /** How much larger than the patches their results may still be, for these to be logged instead. */
    private long remainingGrowthBytes;

    private long workBytes;
    private long retainedBytes;
    private long scannedBytes;

    /** The last change of a position: {@code resolved} is a put or a delete, and {@code logged} is the same or a patch. */
    private record Draft(Change.DocumentChange logged, Change.DocumentChange resolved) {}

    /** Ends an evaluation that needs more than its limit of work, or a document that is not in memory. */
    static final class DeferredException extends RuntimeException {
        static final long NOT_LOADED = 0;

        private static final long serialVersionUID = 1;

        /** A lower bound of the work, or {@link #NOT_LOADED}. */
        final long workBytes;

        DeferredException(long workBytes) {
            super(null, null, false, false);
            this.workBytes = workBytes;
        }
    }

    /** {@code documentReader} yields the documents before the first statement. It may throw {@link DeferredException}. */
    StatementEvaluator(
            Extent extent,
            Function<Position, Document> documentReader,
            List<ChangeSetListener> listeners,
            long maxWorkBytes,
            long maxGrowthBytes) {
        this.extent = extent;
        this.documentReader = documentReader;
        this.listeners = listeners;
        this.maxWorkBytes = maxWorkBytes;
        this.remainingGrowthBytes = maxGrowthBytes;
    }

    /** Returns an upper bound of the heap that evaluating statements of {@code requestBytes} takes. */
    static long getMaxHeapBytes(long requestBytes) {
        long resultBytes = Limits.MAX_BATCH_BYTES + Limits.MAX_DOCUMENT_BYTES + requestBytes;
        // One document is being read, and those of PreviousDocuments together have at most the same size.
        return resultBytes
                + 2L * Limits.MAX_DOCUMENT_BYTES
                + JsonDocuments.getMaxMergeAllocationBytes(
                        Limits.MAX_DOCUMENT_BYTES, Math.min(requestBytes, Limits.MAX_DOCUMENT_BYTES));
    }

    /** Returns the distinct positions that an evaluation of {@code statements} may ask its document reader for. */
    static List<Position> listReadPositions(
            List<Statement> statements, Extent extent, List<ChangeSetListener> listeners) {
        Set<Position> positions = new LinkedHashSet<>();
        Set<Position> writtenPositions = new HashSet<>();
        for (Statement statement : statements) {
            Position position = statement.position();
            boolean isWrite = statement.operation().isWrite();
            if (extent.contains(position)
                    && ((needsDocument(statement) && !writtenPositions.contains(position))
                            || (isWrite && needsPreviousDocument(listeners, position)))) {
                positions.add(position);
            }
            if (isWrite) {
                writtenPositions.add(position);
            }
        }
        return List.copyOf(positions);
    }

    /** Evaluates valid {@code statements} in order. Those of other arcs only keep the indexes of the operations. A time to live starts at {@code nowMillis}. */
    Evaluation evaluateStatements(List<Statement> statements, long nowMillis) {
        for (int index = 0; index < statements.size(); index++) {
            Statement statement = statements.get(index);
            try {
                if (extent.contains(statement.position())) {
                    evaluateStatement(index, statement, nowMillis);
                } else if (statement.deletesSubtree() && extent.overlaps(statement.getInterval())) {
                    deleteSubtree(statement.position());
                }
            } catch (ArcstoreException failure) {
                return createFailure(index, statement.position(), failure);
            }
        }
        return createEvaluation(statements);
    }

    private static Evaluation createFailure(int index, Position position, ArcstoreException failure) {
        return new Evaluation.Failure(
                index, failure.getCode(), "'" + PositionCodec.decode(position) + "' " + failure.getMessage());
    }

    private void evaluateStatement(int index, Statement statement, long nowMillis) {
        Position position = statement.position();
        Document document = needsDocument(statement) ? getDocument(position) : Document.ABSENT;
        for (Condition condition : statement.conditions()) {
            checkCondition(condition, document);
        }
        Expiry expiry = statement.operation().expiry();
        long expiresAt = expiry == null ? document.expiresAt() : expiry.resolveTime(nowMillis);
        switch (statement.operation()) {
            case Operation.Put put ->
                addChange(new Change.Put(position, put.json(), expiry == null ? ExpiryTimes.NEVER : expiresAt));
            case Operation.Patch patch -> applyPatch(position, document, patch.mergePatch(), expiresAt);
            case Operation.Delete delete when delete.isRecursive() -> deleteSubtree(position);
            case Operation.Delete _ -> addChange(new Change.Delete(position));
            case Operation.Increment increment -> {
                chargeRetention(document);
                chargeScan(document, increment.field());
                Increments.Sum sum = Increments.applyIncrement(increment, document);
                addChange(createBoundedPut(position, sum.json(), expiresAt, "increment"));
                results.add(new OperationResult.CounterValue(index, sum.number()));
            }
            case Operation.Get _ -> {
                chargeRetention(document);
                if (document.isPresent()) {
                    results.add(new OperationResult.FoundDocument(
                            index, document.version(), document.json(), document.expiresAt()));
                }
            }
            case Operation.Expire expire -> {
                if (document.isDueAt(expire.nowSecond())) {
                    addChange(new Change.Delete(position, /* isExpiry= */ true));
                } else if (expire.rowSecond() == ExpiryTimes.NEVER) {
                    expiryRows.restoreRow(position, document.expiresAt());
                }
                if (expire.rowSecond() != document.expiresAt()) {
                    expiryRows.deleteRow(position, expire.rowSecond());
                }
            }
            case Operation.Check _ -> {}
        }
    }

    private void checkCondition(Condition condition, Document document) {
        String expected = switch (condition) {
            case Condition.HasVersion required ->
                document.version() == required.version() && document.version() != OWN_VERSION
                        ? null
                        : "version " + required.version();
            case Condition.Absent _ -> document.isPresent() ? "no document" : null;
            case Condition.Exists _ -> document.isPresent() ? null : "a document";
            case Condition.Matches matches -> {
                chargeScan(document, matches.predicate().field());
                yield matches.predicate().compile().test(document.findJson())
                        ? null
                        : matches.predicate().toString();
            }
        };
        if (expected != null) {
            throw new ArcstoreException(
                    ErrorCode.CONDITION_FAILED, "holds " + describeDocument(document) + "; expected " + expected);
        }
    }

    private void applyPatch(Position position, Document target, byte[] mergePatch, long expiresAt) {
        if (!target.isPresent()) {
            throw new ArcstoreException(ErrorCode.NOT_FOUND, "holds no document to patch");
        }
        chargeRetention(target);
        chargeWork(mergePatch.length);
        Change.Put put = createBoundedPut(
                position, JsonDocuments.applyMergePatch(target.json(), mergePatch), expiresAt, "patch");
        long growthBytes = put.json().length - (long) mergePatch.length;
        if (growthBytes > remainingGrowthBytes && target.version() != OWN_VERSION) {
            drafts.put(position, new Draft(new Change.Patch(position, target.version(), mergePatch, expiresAt), put));
        } else {
            remainingGrowthBytes -= Math.clamp(growthBytes, 0, remainingGrowthBytes);
            addChange(put);
        }
    }

    private void addChange(Change.DocumentChange change) {
        drafts.put(change.position(), new Draft(change, change));
    }

    private void deleteSubtree(Position position) {
        drafts.subMap(position, position.getSubtreeEnd()).clear();
        if (deletedSubtrees.findContaining(position) == null) {
            deletedSubtrees.add(Interval.ofSubtree(position));
            subtreeDeletes.add(new Change.DeleteSubtree(position));
        }
    }

    /** Returns the document after the statements so far. */
    private Document getDocument(Position position) {
        Draft draft = drafts.get(position);
        Document document;
        if (draft != null) {
            document = Document.after(draft.resolved(), OWN_VERSION);
        } else {
            document =
                    deletedSubtrees.findContaining(position) == null ? readStoredDocument(position) : Document.ABSENT;
        }
        chargeWork(document.json().length);
        return document;
    }

    private Document readStoredDocument(Position position) {
        Document document = documentReader.apply(position);
        expiryRows.addStoredTime(position, document.expiresAt());
        return document;
    }

    /** Returns the expiry time that the statements leave at {@code position}, which has had {@code storedTime}. */
    private long getFinalExpiryTime(Position position, long storedTime) {
        Draft draft = drafts.get(position);
        if (draft != null) {
            return draft.resolved().expiresAt();
        }
        return deletedSubtrees.findContaining(position) == null ? storedTime : ExpiryTimes.NEVER;
    }

    private Evaluation createEvaluation(List<Statement> statements) {
        List<Change> logged = new ArrayList<>(subtreeDeletes);
        List<Change> resolved = new ArrayList<>(subtreeDeletes);
        for (Draft draft : drafts.values()) {
            logged.add(
                    draft.logged() instanceof Change.Patch patch && countFields(patch.position()) > 0
                            ? draft.resolved()
                            : draft.logged());
            resolved.add(draft.resolved());
        }
        if (!listeners.isEmpty()) {
            List<Change> rowChanges = new ArrayList<>();
            for (Change change : resolved) {
                Change.DocumentChange document = (Change.DocumentChange) change;
                try {
                    notifyListeners(document, rowChanges);
                } catch (ArcstoreException failure) {
                    return createFailure(
                            Statement.findLastWrite(statements, document.position()), document.position(), failure);
                }
            }
            logged.addAll(rowChanges);
            resolved.addAll(rowChanges);
        }
        for (Change rowChange : expiryRows.listChanges(this::getFinalExpiryTime)) {
            logged.add(rowChange);
            resolved.add(rowChange);
        }
        return new Evaluation.Success(logged, resolved, results);
    }

    private void notifyListeners(Change.DocumentChange change, List<Change> rowChanges) {
        Position position = change.position();
        Document previous = extent.contains(position) && needsPreviousDocument(listeners, position)
                ? readStoredDocument(position)
                : Document.ABSENT;
        long jsonBytes = previous.json().length + (change instanceof Change.Put put ? (long) put.json().length : 0);
        chargeWork(previous.json().length + countFields(position) * jsonBytes / Long.BYTES);
        for (ChangeSetListener listener : listeners) {
            listener.onEvaluated(
                    change, listener.needsPreviousDocument(position) ? previous.findJson() : null, rowChanges::add);
        }
    }

    private int countFields(Position position) {
        int fieldCount = 0;
        for (ChangeSetListener listener : listeners) {
            fieldCount += listener.countFields(position);
        }
        return fieldCount;
    }

    private void chargeWork(long byteCount) {
        workBytes += byteCount;
        if (workBytes > maxWorkBytes) {
            throw new DeferredException(workBytes);
        }
    }

    /** A pointer passes over the document once for each of its levels, at worst. Reading the document has paid for one pass. */
    private void chargeScan(Document document, String field) {
        long levelCount =
                Math.max(1, field.chars().filter(character -> character == '/').count());
        scannedBytes += levelCount * document.json().length;
        if (scannedBytes > MAX_SCANNED_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "brings the bytes that the fields of the batch are searched in to " + scannedBytes
                            + "; the limit is " + MAX_SCANNED_BYTES);
        }
        chargeWork(levelCount * document.json().length / Long.BYTES);
    }

    /** The evaluation holds {@code document}, or a changed copy, until its end. */
    private void chargeRetention(Document document) {
        if (retainedBytes > Limits.MAX_BATCH_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "is patched or read after " + retainedBytes + " bytes of other documents; the limit of a batch is "
                            + Limits.MAX_BATCH_BYTES);
        }
        retainedBytes += document.json().length;
    }

    private static Change.Put createBoundedPut(Position position, byte[] json, long expiresAt, String operationName) {
        if (json.length > Limits.MAX_DOCUMENT_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "would have " + json.length + " bytes after the " + operationName + "; the limit is "
                            + Limits.MAX_DOCUMENT_BYTES);
        }
        return new Change.Put(position, json, expiresAt);
    }

    /** A put with a time to live reads its document, so that a renewed one does not leave an expiry row for each renewal. */
    private static boolean needsDocument(Statement statement) {
        return statement.readsDocument() || statement.operation().expiry() instanceof Expiry.After;
    }

    private static boolean needsPreviousDocument(List<ChangeSetListener> listeners, Position position) {
        return listeners.stream().anyMatch(listener -> listener.needsPreviousDocument(position));
    }

    private static String describeDocument(Document document) {
        if (document.version() == OWN_VERSION) {
            return "a document that this batch stores";
        }
        return document.isPresent() ? "version " + document.version() : "no document";
    }
}
