package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@code limit} documents of an interval, in position order or its reverse.
 *
 * @param maxSegmentCount documents whose coordinate has more segments are skipped
 * @param selection null selects all other documents, whole
 * @param index if present, the scan passes the entries of an index, and is the only one of its read
 */
public record Scan(
        Interval interval,
        boolean isDescending,
        int limit,
        int maxSegmentCount,

        @OptionalField(1) @Since(Feature.SELECTIONS) @Nullable
        Selection selection,

        @OptionalField(2) @Since(Feature.INDEXES) @Nullable IndexScope index) {
    /** A scan with at least this limit counts as a page of a cursor, which is not read again. */
    private static final int MIN_LONG_SCAN_LIMIT = 50;

    /** The same for a scan of an index, whose first page is the usual one. */
    private static final int MIN_LONG_QUERY_LIMIT = 200;

    public Scan(Interval interval, boolean isDescending, int limit, int maxSegmentCount) {
        this(interval, isDescending, limit, maxSegmentCount, null);
    }

    public Scan(
            Interval interval, boolean isDescending, int limit, int maxSegmentCount, @Nullable Selection selection) {
        this(interval, isDescending, limit, maxSegmentCount, selection, null);
    }

    /** Returns the scope of a read that is the query of an index, or null. */
    public static @Nullable IndexScope findIndex(List<Scan> scans) {
        return scans.size() == 1 ? scans.get(0).index() : null;
    }

    public static boolean hasSelection(List<Scan> scans) {
        for (int index = 0; index < scans.size(); index++) {
            if (scans.get(index).selection() != null) {
                return true;
            }
        }
        return false;
    }

    public static boolean isOneLongScan(List<Scan> scans) {
        return scans.size() == 1
                && scans.get(0).limit() >= (scans.get(0).index() == null ? MIN_LONG_SCAN_LIMIT : MIN_LONG_QUERY_LIMIT);
    }

    public static Scan ofDocument(Position position) {
        return new Scan(Interval.ofDocument(position), false, 1, Limits.MAX_COORDINATE_SEGMENTS);
    }

    /** Returns the ascending scan of every document in {@code interval}. */
    public static Scan ofInterval(Interval interval) {
        return new Scan(interval, false, Integer.MAX_VALUE, Limits.MAX_COORDINATE_SEGMENTS);
    }

    public Scan withInterval(Interval newInterval) {
        return new Scan(newInterval, isDescending, limit, maxSegmentCount, selection, index);
    }

    public Scan withLimit(int newLimit) {
        return new Scan(interval, isDescending, newLimit, maxSegmentCount, selection, index);
    }

    public Scan withSelection(Selection newSelection) {
        return new Scan(
                interval,
                isDescending,
                limit,
                maxSegmentCount,
                newSelection.equals(Selection.ALL) ? null : newSelection,
                index);
    }

    public Scan withIndex(IndexScope newIndex) {
        return new Scan(interval, isDescending, limit, maxSegmentCount, selection, newIndex);
    }

    /** Returns where the documents lie that it can select. That decides its route and its permission. */
    public Interval getDocumentInterval() {
        return index == null ? interval : Interval.ofSubtree(index.subtree());
    }

    public Selection getSelection() {
        return selection == null ? Selection.ALL : selection;
    }

    public boolean countsDocuments() {
        return selection != null && selection.output() == Selection.Output.COUNT;
    }

    /** Throws INVALID_REQUEST if the selection is invalid. */
    public ScanFilter createFilter() {
        return new ScanFilter(this);
    }

    /** Returns the boundary that the scan passes just after the document at {@code position}. */
    public Position getBoundaryAfter(Position position) {
        return isDescending ? position : position.getSuccessor();
    }

    /** Returns the part of its interval that this scan passes up to and including {@code lastPosition}. */
    public Interval getIntervalThrough(Position lastPosition) {
        Position boundary = getBoundaryAfter(lastPosition);
        return isDescending ? new Interval(boundary, interval.end()) : new Interval(interval.start(), boundary);
    }

    /** Returns the part of this scan that comes after {@code position} in scan order. */
    public Scan continueAfter(Position position) {
        return withInterval(
                isDescending
                        ? new Interval(interval.start(), position)
                        : new Interval(position.getSuccessor(), interval.end()));
    }
}
