package io.arcstore.storage;

import io.arcstore.model.Interval;

/** The document keys of an interval in one key prefix. */
record KeyRange(int keyPrefix, Interval interval) {
    byte[] encodeStart() {
        return RecordCodec.encodeKey(keyPrefix, interval.start());
    }

    byte[] encodeEnd() {
        return RecordCodec.encodeKey(keyPrefix, interval.end());
    }

    /** Returns whether the ranges overlap or are adjacent. */
    boolean touches(KeyRange other) {
        return keyPrefix == other.keyPrefix
                && !interval.end().isBefore(other.interval.start())
                && !other.interval.end().isBefore(interval.start());
    }

    boolean encloses(KeyRange other) {
        return keyPrefix == other.keyPrefix && interval.encloses(other.interval);
    }
}
