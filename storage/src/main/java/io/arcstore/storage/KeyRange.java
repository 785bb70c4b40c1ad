package io.arcstore.storage;

import io.arcstore.model.Interval;

/** The document keys of an interval in one lane. */
record KeyRange(int lane, Interval interval) {
    byte[] encodeStart() {
        return RecordCodec.encodeKey(lane, interval.start());
    }

    byte[] encodeEnd() {
        return RecordCodec.encodeKey(lane, interval.end());
    }

    /** Returns whether the ranges overlap or are adjacent. */
    boolean touches(KeyRange other) {
        return lane == other.lane
                && !interval.end().isBefore(other.interval.start())
                && !other.interval.end().isBefore(interval.start());
    }

    boolean encloses(KeyRange other) {
        return lane == other.lane && interval.encloses(other.interval);
    }
}
