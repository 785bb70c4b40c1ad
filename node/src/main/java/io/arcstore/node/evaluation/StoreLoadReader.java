package io.arcstore.node.evaluation;

import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.protocol.write.Statement;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work of one job of a {@link RootQueue} on its worker thread. */
record StoreLoadReader(StoreView view, Function<StoreView, RowView> rowViewFactory, Extent extent) {
    static final long DAMAGED = -1;

    /**
     * What the worker has read.
     *
     * @param rows a put for each row that exists, and a delete for each other
     * @param byteCounts for each of the first parts, the size of its documents up to the first that exceeds the limit, or {@link #DAMAGED}
     */
    record Result(Map<Position, Document> documents, List<Change.RowChange> rows, List<Long> byteCounts) {
        List<StoredDocument> listStoredDocuments() {
            return documents.entrySet().stream()
                    .filter(entry -> entry.getValue().isPresent())
                    .map(entry -> new StoredDocument(
                            entry.getKey(),
                            entry.getValue().version(),
                            entry.getValue().json(),
                            entry.getValue().expiresAt()))
                    .toList();
        }
    }

    /**
     * Reads the keys of one part after another, until their documents or their rows exceed {@code maxBytes}. The result covers at least the first
     * part, and holds at most twice that size of documents.
     */
    Result readParts(List<StoreLoad.Keys> keysByPart, long maxBytes) {
        Result result = new Result(new HashMap<>(), new ArrayList<>(), new ArrayList<>());
        Map<Position, Integer> sizes = new HashMap<>();
        long readBytes = 0;
        long rowBytes = 0;
        for (StoreLoad.Keys keys : keysByPart) {
            long partBytes = 0;
            try {
                for (int index = 0; index < keys.positions().size() && partBytes <= maxBytes; index++) {
                    Position position = keys.positions().get(index);
                    Integer size = sizes.get(position);
                    if (size == null) {
                        if (readBytes > maxBytes) {
                            return result;
                        }
                        Document document = readDocument(position);
                        size = document.json().length;
                        sizes.put(position, size);
                        readBytes += size;
                        if (size <= maxBytes) {
                            result.documents().put(position, document);
                        }
                    }
                    partBytes += size;
                }
                if (rowBytes > maxBytes) {
                    return result;
                }
                rowBytes += readRows(keys.rowKeys(), result.rows());
            } catch (DamagedDataException _) {
                partBytes = DAMAGED;
            }
            result.byteCounts().add(partBytes);
        }
        return result;
    }

    /** Reads one document at a time, unless {@code pendingDocuments} has it. Returns null if one is damaged. */
    @Nullable
    Evaluation evaluateStatements(
            List<Statement> statements,
            long nowMillis,
            Map<Position, @Nullable Document> pendingDocuments,
            Function<Function<Position, Document>, StatementEvaluator> evaluatorFactory) {
        try {
            return evaluatorFactory
                    .apply(position ->
                            Objects.requireNonNullElseGet(pendingDocuments.get(position), () -> readDocument(position)))
                    .evaluateStatements(statements, nowMillis);
        } catch (DamagedDataException _) {
            return null;
        }
    }

    private Document readDocument(Position position) {
        return Document.of(view.findDocument(extent.getKeyPrefix(), position));
    }

    /**
     * Returns the size of the values. A split can have taken an owner since the part was admitted. The part is then admitted again,
     * and never uses this load.
     */
    private long readRows(List<RowKey> keys, List<Change.RowChange> target) {
        long valueBytes = 0;
        for (RowKey key : keys) {
            if (extent.contains(key.owner())) {
                Row row = rowViewFactory.apply(view).findRow(key);
                target.add(row == null ? new Change.DeleteRow(key) : new Change.PutRow(row));
                valueBytes += row == null ? 0 : row.value().length;
            }
        }
        return valueBytes;
    }
}
