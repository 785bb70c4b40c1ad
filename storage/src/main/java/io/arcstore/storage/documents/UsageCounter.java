package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
import java.nio.ByteBuffer;

/**
 * The stored usage of one arc.
 *
 * @param usage can be negative while it is an estimate
 * @param measurementId 0 if the arc has been measured; otherwise names the only measurement that may correct {@code usage}
 * @param isSampled whether the changes since that measurement were counted from a sample; see {@link UsageTable#getWeight}
 */
record UsageCounter(int keyPrefix, Interval interval, StoredUsage usage, long measurementId, boolean isSampled) {
    private static final int FIXED_BYTES = 2 + 4 * Long.BYTES + 2 * Integer.BYTES;

    // The stored states. Format version 4 measures any arc that is not EXACT.
    private static final byte UNMEASURED = 0;
    private static final byte EXACT = 1;
    private static final byte SAMPLED = 2;

    boolean isMeasured() {
        return measurementId == 0;
    }

    boolean covers(int documentKeyPrefix, Position position) {
        return keyPrefix == documentKeyPrefix && interval.contains(position);
    }

    /** Returns a counter that is not sampled. */
    UsageCounter withUsage(StoredUsage newUsage, long newMeasurementId) {
        return new UsageCounter(keyPrefix, interval, newUsage, newMeasurementId, false);
    }

    UsageCounter withSampledUsage(StoredUsage newUsage) {
        return new UsageCounter(keyPrefix, interval, newUsage, 0, true);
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
        buffer.put(isSampled ? SAMPLED : isMeasured() ? EXACT : UNMEASURED);
        return buffer.putLong(usage.savedBytes()).putLong(usage.largeCount()).array();
    }

    /** Decodes a counter, which gets {@code measurementId} unless it was stored as measured. */
    static UsageCounter decodeValue(byte[] value, long measurementId) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        int keyPrefix = buffer.get();
        Interval interval = new Interval(decodePosition(buffer), decodePosition(buffer));
        long documentCount = buffer.getLong();
        long byteCount = buffer.getLong();
        byte state = buffer.get();
        // A counter of format version 4 ends here, and only its mean size tells of large documents.
        StoredUsage usage = buffer.hasRemaining()
                ? new StoredUsage(documentCount, byteCount, buffer.getLong(), buffer.getLong())
                : new StoredUsage(
                        documentCount,
                        byteCount,
                        0,
                        Math.max(0, byteCount / StoredUsage.MIN_LARGE_BYTES - documentCount / 16));
        return new UsageCounter(keyPrefix, interval, usage, state == UNMEASURED ? measurementId : 0, state == SAMPLED);
    }

    private static Position decodePosition(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.getInt()];
        buffer.get(bytes);
        return new Position(bytes);
    }
}
