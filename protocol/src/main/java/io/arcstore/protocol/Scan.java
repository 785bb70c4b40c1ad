package io.arcstore.protocol;

import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import java.util.List;

/**
 * Up to {@code limit} documents of an interval, in position order or its reverse.
 *
 * @param maxSegmentCount documents whose coordinate has more segments are skipped
 */
public record Scan(Interval interval, boolean isDescending, int limit, int maxSegmentCount) {
    /** A scan with at least this limit counts as a page of a cursor, which is not read again. */
    private static final int MIN_LONG_SCAN_LIMIT = 50;

    public static boolean isOneLongScan(List<Scan> scans) {
        return scans.size() == 1 && scans.get(0).limit() >= MIN_LONG_SCAN_LIMIT;
    }

    public static Scan ofDocument(Position position) {
        return new Scan(Interval.ofDocument(position), false, 1, Limits.MAX_COORDINATE_SEGMENTS);
    }

    /** Returns the ascending scan of every document in {@code interval}. */
    public static Scan ofInterval(Interval interval) {
        return new Scan(interval, false, Integer.MAX_VALUE, Limits.MAX_COORDINATE_SEGMENTS);
    }

    public Scan withInterval(Interval newInterval) {
        return new Scan(newInterval, isDescending, limit, maxSegmentCount);
    }

    /** Returns the part of this scan that comes after {@code position} in scan order. */
    public Scan continueAfter(Position position) {
        return withInterval(
                isDescending
                        ? new Interval(interval.start(), position)
                        : new Interval(position.getSuccessor(), interval.end()));
    }
}
