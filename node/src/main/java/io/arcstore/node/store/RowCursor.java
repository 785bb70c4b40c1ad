package io.arcstore.node.store;

import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.RowView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The position of a scan over several ranges of rows, of which each page may use another view. One thread uses it at a time. */
public final class RowCursor {
    private final Deque<RowRange> ranges;

    public RowCursor(List<RowRange> ranges) {
        this.ranges = new ArrayDeque<>(ranges);
    }

    public boolean hasMore() {
        return !ranges.isEmpty();
    }

    /** Returns the next rows, of about {@code maxBytes}. There may be none although the scan is not complete. */
    public List<Row> readPage(RowView view, long maxBytes) {
        List<Row> rows = new ArrayList<>();
        long remainingBytes = maxBytes;
        while (hasMore() && remainingBytes > 0) {
            RowRange range = ranges.removeFirst();
            RowPage page = view.scanRows(range, remainingBytes);
            rows.addAll(page.rows());
            if (page.nextKey() != null) {
                ranges.addFirst(range.startAt(page.nextKey()));
                break;
            }
            remainingBytes -= page.sumLogicalBytes() + (long) page.rows().size() * RowView.ROW_OVERHEAD_BYTES;
        }
        return rows;
    }
}
