package io.arcstore.node.expiry;

import io.arcstore.model.Interval;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.store.RowCursor;
import io.arcstore.protocol.write.Statement;
import io.arcstore.storage.api.RowView;
import java.util.List;

/** One scan of the expiry rows of an arc that are due. Worker threads run it, one at a time. */
final class DueScan {
    /** About 512 rows. */
    private static final int PAGE_BYTES = 48 << 10;

    /** Bounds the search for the next row, which passes over the tombstones of renewed documents. */
    private static final long LOOKAHEAD_SECONDS = 600;

    private final Interval interval;
    private final long nowSecond;
    private final RowCursor cursor;
    private long nextSecond;

    DueScan(Interval interval, long firstSecond, long nowSecond) {
        this.interval = interval;
        this.nowSecond = nowSecond;
        this.cursor = new RowCursor(RowRange.listSecondRanges(KeyFamily.EXPIRY, interval, firstSecond, nowSecond));
        this.nextSecond = nowSecond + LOOKAHEAD_SECONDS;
    }

    boolean hasMore() {
        return cursor.hasMore();
    }

    /** After the last page, returns a lower bound of the rows that were not due. */
    long getNextSecond() {
        return nextSecond;
    }

    List<Statement> readStatements(RowView rows) {
        List<Statement> statements = cursor.readPage(rows, PAGE_BYTES).stream()
                .map(row -> ExpiryWriter.createStatement(
                        row.key().owner(), row.key().second(), nowSecond))
                .toList();
        if (!hasMore()) {
            findNextSecond(rows);
        }
        return statements;
    }

    private void findNextSecond(RowView rows) {
        for (RowRange range : RowRange.listSecondRanges(KeyFamily.EXPIRY, interval, nowSecond + 1, nextSecond)) {
            RowPage page = rows.scanRows(range, 1);
            if (!page.rows().isEmpty()) {
                nextSecond = Math.min(nextSecond, page.rows().getFirst().key().second());
            } else if (page.nextKey() != null) {
                // The rows of another arc come first.
                nextSecond = Math.min(nextSecond, RowKey.decode(page.nextKey()).second());
            }
            if (nextSecond == nowSecond + 1) {
                return;
            }
        }
    }
}
