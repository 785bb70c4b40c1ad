package io.arcstore.node.expiry;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.change.ExpiryRows;
import io.arcstore.node.store.RowCursor;
import io.arcstore.protocol.write.Statement;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Compares the expiry rows of an arc with its documents, and yields a statement for each difference. After a loss it first finds the
 * documents without a row. Then it finds the stale rows that would outlast the next audit. Worker threads run it, one at a time.
 */
final class AuditScan {
    static final long INTERVAL_SECONDS = TimeUnit.DAYS.toSeconds(1);

    private static final int MAX_PAGE_DOCUMENTS = 256;
    private static final int MAX_PAGE_DOCUMENT_BYTES = 1 << 20;
    /** About 32 rows, each of which costs a random read. */
    private static final int PAGE_ROW_BYTES = 3 << 10;

    private final Extent extent;
    private final long nowSecond;
    private final RowCursor rowCursor;
    private Interval remainingDocuments;

    AuditScan(Extent extent, boolean lacksRows, long nowSecond) {
        Interval interval = extent.interval();
        this.extent = extent;
        this.nowSecond = nowSecond;
        this.rowCursor = new RowCursor(
                RowRange.listSecondRanges(KeyFamily.EXPIRY, interval, nowSecond + INTERVAL_SECONDS, Long.MAX_VALUE));
        this.remainingDocuments = lacksRows ? interval : new Interval(interval.end(), interval.end());
    }

    boolean hasMore() {
        return rowCursor.hasMore();
    }

    List<Statement> readStatements(StoreView view) {
        RowView rows = new RowView(view, extent);
        return remainingDocuments.isEmpty() ? findStaleRows(view, rows) : findMissingRows(view, rows);
    }

    private List<Statement> findMissingRows(StoreView view, RowView rows) {
        List<Statement> statements = new ArrayList<>();
        Position end = remainingDocuments.end();
        try (DocumentCursor cursor = view.openCursor(extent.getKeyPrefix(), remainingDocuments, false)) {
            int documentCount = 0;
            long byteCount = 0;
            Position position = cursor.advance();
            while (position != null && documentCount++ < MAX_PAGE_DOCUMENTS && byteCount < MAX_PAGE_DOCUMENT_BYTES) {
                StoredDocument document = cursor.getDocument();
                if (document.expiresAt() != ExpiryTimes.NEVER
                        && rows.findRow(ExpiryRows.createRow(position, document.expiresAt())
                                        .key())
                                == null) {
                    statements.add(ExpiryWriter.createStatement(position, ExpiryTimes.NEVER, nowSecond));
                }
                byteCount += document.getByteCount();
                position = cursor.advance();
            }
            remainingDocuments = new Interval(position == null ? end : position, end);
        }
        return statements;
    }

    private List<Statement> findStaleRows(StoreView view, RowView rows) {
        List<Statement> statements = new ArrayList<>();
        for (Row row : rowCursor.readPage(rows, PAGE_ROW_BYTES)) {
            StoredDocument document =
                    view.findDocument(extent.getKeyPrefix(), row.key().owner());
            if (document == null || document.expiresAt() != row.key().second()) {
                statements.add(ExpiryWriter.createStatement(
                        row.key().owner(), row.key().second(), nowSecond));
            }
        }
        return statements;
    }
}
