package io.arcstore.storage.encoding;

import io.arcstore.model.Interval;

/** The document keys of an interval in one key prefix. */
public record KeyRange(int keyPrefix, Interval interval) {
    public byte[] encodeStart() {
        return RecordCodec.encodeKey(keyPrefix, interval.start());
    }

    public byte[] encodeEnd() {
        return RecordCodec.encodeKey(keyPrefix, interval.end());
    }

    /** Returns whether the ranges overlap or are adjacent. */
    public boolean touches(KeyRange other) {
        return keyPrefix == other.keyPrefix
                && !interval.end().isBefore(other.interval.start())
                && !other.interval.end().isBefore(interval.start());
    }

    public boolean encloses(KeyRange other) {
        return keyPrefix == other.keyPrefix && interval.encloses(other.interval);
    }
}
