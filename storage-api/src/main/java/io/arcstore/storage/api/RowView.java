package io.arcstore.storage.api;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the hidden rows of one extent. A read throws {@link DamagedDataException} if it meets an unreadable row or a
 * {@linkplain RowMarks mark}. Unlike the mark of a document, that one outlasts later puts and deletes.
 */
public final class RowView {
    /** What a scan counts for a row beyond its size, which bounds the steps and the heap of a page. */
    public static final int ROW_OVERHEAD_BYTES = 64;

    private final StoreView view;
    private final RowSource source;
    private final Extent extent;

    public RowView(StoreView view, Extent extent) {
        this(view, view.getRowSource(), extent);
    }

    /** Reads the marks of {@code view}, and the rows of {@code source}. */
    public RowView(StoreView view, RowSource source, Extent extent) {
        this.view = view;
        this.source = source;
        this.extent = extent;
    }

    /** The extent must contain the owner of {@code key}. */
    public @Nullable Row findRow(RowKey key) {
        if (!extent.contains(key.owner())) {
            throw new IllegalArgumentException("the owner of the row " + key + " is outside the extent " + extent);
        }
        checkIntact(Interval.ofDocument(key.owner()));
        return source.findRow(key);
    }

    /**
     * Returns the first rows of the extent in {@code range}. The page ends once the scan has passed {@code maxBytes}, for which the
     * rows of other extents count too. Any mark in the extent fails it.
     */
    public RowPage scanRows(RowRange range, long maxBytes) {
        checkIntact(extent.interval());
        return scanIgnoringMarks(source, extent, range, maxBytes);
    }

    /** Like {@link #scanRows}, but also returns the rows under marks, which can be outdated. */
    public static RowPage scanIgnoringMarks(RowSource source, Extent extent, RowRange range, long maxBytes) {
        PageCollector collector = new PageCollector(extent, maxBytes);
        collector.collectRows(source, range);
        return collector.toPage();
    }

    /** Returns the lowest part of the extent whose rows are marked as damaged, or null. */
    public @Nullable Interval findDamagedInterval() {
        return view.findDamagedInterval(RowMarks.getKeyPrefix(extent), extent.interval());
    }

    /** Throws {@link DamagedDataException} if the rows of any of the non-empty {@code owners} are marked. */
    public void checkIntact(Interval owners) {
        Interval damaged = view.findDamagedInterval(RowMarks.getKeyPrefix(extent), owners);
        if (damaged != null) {
            throw new DamagedDataException("the rows of " + damaged + " are damaged");
        }
    }

    private static final class PageCollector {
        private final Extent extent;
        private final List<Row> rows = new ArrayList<>();
        private long remainingBytes;
        private byte @Nullable [] nextKey;

        PageCollector(Extent extent, long maxBytes) {
            this.extent = extent;
            this.remainingBytes = Math.max(1, maxBytes);
        }

        void collectRows(RowSource source, RowRange range) {
            for (KeyFamily family : KeyFamily.values()) {
                RowRange part = RowRange.ofInterval(family, extent.interval()).intersect(range);
                if (nextKey == null && !part.isEmpty()) {
                    source.visitKeys(part, this::visitKey);
                }
            }
        }

        RowPage toPage() {
            return new RowPage(rows, nextKey);
        }

        private boolean visitKey(RowKey key, Supplier<byte[]> value, int skipCostBytes) {
            if (remainingBytes <= 0) {
                nextKey = key.encode();
                return false;
            }
            remainingBytes -= ROW_OVERHEAD_BYTES;
            if (extent.contains(key.owner())) {
                rows.add(new Row(key, value.get()));
                remainingBytes -= rows.getLast().getByteCount();
            } else {
                remainingBytes -= (long) key.getByteCount() + skipCostBytes;
            }
            return true;
        }
    }
}
