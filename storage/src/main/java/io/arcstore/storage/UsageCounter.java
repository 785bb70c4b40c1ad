package io.arcstore.storage;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import java.nio.ByteBuffer;

/**
 * The stored usage of one arc.
 *
 * @param usage can be negative while it is an estimate
 * @param measurementId 0 if {@code usage} is exact; otherwise names the only measurement that may correct it
 */
record UsageCounter(int keyPrefix, Interval interval, Usage usage, long measurementId) {
    private static final int FIXED_BYTES = 2 + 2 * Long.BYTES + 2 * Integer.BYTES;

    boolean isExact() {
        return measurementId == 0;
    }

    boolean covers(int documentKeyPrefix, Position position) {
        return keyPrefix == documentKeyPrefix && interval.contains(position);
    }

    UsageCounter withUsage(Usage newUsage, long newMeasurementId) {
        return new UsageCounter(keyPrefix, interval, newUsage, newMeasurementId);
    }

    static byte[] encodeKey(long arcId) {
        return RecordCodec.encodeKey(
                RecordCodec.USAGE_PREFIX,
                ByteBuffer.allocate(Long.BYTES).putLong(arcId).array());
    }

    byte[] encodeValue() {
        byte[] start = interval.start().bytes();
        byte[] end = interval.end().bytes();
        ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTES + start.length + end.length);
        buffer.put((byte) keyPrefix)
                .putInt(start.length)
                .put(start)
                .putInt(end.length)
                .put(end);
        buffer.putLong(usage.documentCount()).putLong(usage.byteCount());
        return buffer.put((byte) (isExact() ? 1 : 0)).array();
    }

    /** Decodes a counter, which gets {@code measurementId} unless it was stored as exact. */
    static UsageCounter decodeValue(byte[] value, long measurementId) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new UsageCounter(
                buffer.get(),
                new Interval(decodePosition(buffer), decodePosition(buffer)),
                new Usage(buffer.getLong(), buffer.getLong()),
                buffer.get() == 1 ? 0 : measurementId);
    }

    private static Position decodePosition(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.getInt()];
        buffer.get(bytes);
        return new Position(bytes);
    }
}
