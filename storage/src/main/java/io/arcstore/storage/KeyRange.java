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

    boolean encloses(KeyRange other) {
        return lane == other.lane && interval.encloses(other.interval);
    }
}
