package io.arcstore.node.read;

import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.change.EntryRow;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.protocol.IndexScope;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.RowView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads the candidates of one value in a global index. Each is a document without text, whose version is the stamp of its row. */
final class GlobalEntryScan {
    private static final byte[] NO_JSON = {};

    /** A row and its overhead, for a short coordinate and value. */
    private static final int ROW_BYTES = 192;

    private static final int MAX_PAGE_BYTES = 64 << 10;

    private GlobalEntryScan() {}

    static ScanOutcome runScan(Scan scan, RowView rows) {
        IndexScope scope = Objects.requireNonNull(scan.index());
        RowKey start = createKey(scope, scan.interval().start());
        RowRange range = new RowRange(
                start.encode(), createKey(scope, scan.interval().end()).encode());
        RowPage page = scope.definition().isUnique()
                ? new RowPage(Stream.ofNullable(rows.findRow(start)).toList(), null)
                : rows.scanRows(range, Math.min(MAX_PAGE_BYTES, (long) ROW_BYTES * scan.limit()));
        List<StoredDocument> candidates = new ArrayList<>();
        for (Row row : page.rows()) {
            EntryRow value = EntryRow.decodeRow(row);
            value.candidates()
                    .forEach(position -> candidates.add(new StoredDocument(position, value.stamp(), NO_JSON)));
        }
        return new ScanOutcome.Results(List.of(new ScanResult(candidates, page.nextKey() != null)));
    }

    private static RowKey createKey(IndexScope scope, Position bound) {
        return GlobalEntry.createKey(scope.indexId(), scope.subtree(), scope.getSuffix(bound));
    }
}
