package io.arcstore.node.change;

import io.arcstore.model.CaptureSettings;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs the documents that one evaluation replaces, so that no replica reads one at apply. The commit time is not known yet, so each travels
 * as a change row of second 0, whose value is empty for no document. {@link ChangeRows} merges it into the final row, and it is never stored.
 */
public final class PreviousDocuments implements ChangeSetListener {
    private static final byte[] EMPTY = {};

    private final CaptureSettings settings;

    /** A small request can replace 1,000 of the largest documents. Those beyond this limit are not recorded. */
    private long remainingBytes = Limits.MAX_DOCUMENT_BYTES;

    public PreviousDocuments(CaptureSettings settings) {
        this.settings = settings;
    }

    static boolean isPreviousDocument(Row row) {
        return row.key().family() == KeyFamily.CHANGE;
    }

    static Map<Position, Row> indexRows(List<Change> changes) {
        Map<Position, Row> rowsByOwner = new HashMap<>();
        for (Change change : changes) {
            if (change instanceof Change.PutRow(Row row) && isPreviousDocument(row)) {
                rowsByOwner.put(row.key().owner(), row);
            }
        }
        return rowsByOwner;
    }

    @Override
    public boolean needsPreviousDocument(Position position) {
        return remainingBytes >= 0 && settings.recordsPrevious(position);
    }

    @Override
    public void onEvaluated(Change.DocumentChange change, byte @Nullable [] previousJson, Consumer<Change> rowChanges) {
        if (change instanceof Change.DeleteSubtree || !needsPreviousDocument(change.position())) {
            return;
        }
        byte[] value = previousJson == null ? EMPTY : previousJson;
        remainingBytes -= value.length;
        if (remainingBytes >= 0) {
            rowChanges.accept(
                    new Change.PutRow(new Row(new RowKey(KeyFamily.CHANGE, 0, change.position(), EMPTY), value)));
        }
    }
}
