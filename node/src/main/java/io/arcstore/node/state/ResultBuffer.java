package io.arcstore.node.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.LongBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Consecutively numbered results of writes, indexed by an id of two longs. They are packed into one circular buffer of longs,
 * because they live long enough to burden the garbage collector.
 */
final class ResultBuffer {
    static final int ID_HIGH = 0;
    static final int ID_LOW = 1;
    static final int INDEX = 2;
    static final int TIME_MILLIS = 3;
    static final int RESULT = 4;
    static final int FIELD_COUNT = 5;

    private static final int MIN_CAPACITY = 16;

    /** A buffer of up to this many results is always on the heap. */
    private static final int MAX_UNSPILLED_CAPACITY = 256;

    private final ResultRing.Kind kind;

    private @Nullable IntFunction<LongBuffer> fileAllocator;
    private LongBuffer ring = LongBuffer.allocate(MIN_CAPACITY * FIELD_COUNT);

    /** For each hash bucket, the number of its newest result. A chain ends at a removed number, so removal skips it. */
    private LongBuffer newestNumbers = createBuckets(MIN_CAPACITY);

    /** For each slot of the ring, the number of the previous result of the same bucket. */
    private LongBuffer previousNumbers = LongBuffer.allocate(MIN_CAPACITY);

    private long firstNumber;
    private long nextNumber;

    ResultBuffer(ResultRing.Kind kind) {
        this.kind = kind;
    }

    long getNextNumber() {
        return nextNumber;
    }

    int getCount() {
        return (int) (nextNumber - firstNumber);
    }

    long getField(long number, int field) {
        return ring.get(getOffset(ring, number) + field);
    }

    long getLastField(int field) {
        return getField(nextNumber - 1, field);
    }

    /** Returns a view of all fields of the result {@code number}. */
    LongBuffer getFields(long number) {
        return ring.slice(getOffset(ring, number), FIELD_COUNT);
    }

    /** Returns the number of the newest result whose id has the same hash, or {@link ResultRing#NO_RESULT}. */
    long findNumber(long idHigh, long idLow) {
        long hash = hashId(idHigh, idLow);
        for (long number = newestNumbers.get(getBucket(hash));
                number >= firstNumber;
                number = previousNumbers.get(getSlot(number))) {
            if (hashResult(number) == hash) {
                return number;
            }
        }
        return ResultRing.NO_RESULT;
    }

    /** Appends the result whose fields start at {@code offset} of {@code fields}. */
    void appendFields(LongBuffer fields, int offset) {
        ensureCapacity(getCount() + 1);
        ring.put(getOffset(ring, nextNumber), fields, offset, FIELD_COUNT);
        indexResult(nextNumber++);
    }

    /** Puts the fields of the newest {@code count} results into {@code target}. */
    void writeNewest(int count, LongBuffer target) {
        int startOffset = getOffset(ring, nextNumber - count);
        int unwrappedLength = Math.min(count * FIELD_COUNT, ring.capacity() - startOffset);
        target.put(ring.slice(startOffset, unwrappedLength)).put(ring.slice(0, count * FIELD_COUNT - unwrappedLength));
    }

    void retainNewest(int count) {
        firstNumber = nextNumber - count;
        int capacity = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(count));
        if (4 * capacity * FIELD_COUNT <= ring.capacity()) {
            resizeRing(capacity * FIELD_COUNT);
        }
    }

    void ensureCapacity(int count) {
        if (count * FIELD_COUNT > ring.capacity()) {
            resizeRing(HashCommon.nextPowerOfTwo(count) * FIELD_COUNT);
        }
    }

    long getHeapBytes() {
        return fileAllocator != null
                ? 0
                : (long) Long.BYTES * (ring.capacity() + newestNumbers.capacity() + previousNumbers.capacity());
    }

    /** Keeps the results in buffers of {@code newFileAllocator}, until few are left. */
    void spillTo(IntFunction<LongBuffer> newFileAllocator) {
        fileAllocator = newFileAllocator;
        resizeRing(ring.capacity());
    }

    private void indexResult(long number) {
        int bucket = getBucket(hashResult(number));
        previousNumbers.put(getSlot(number), newestNumbers.get(bucket));
        newestNumbers.put(bucket, number);
    }

    private void resizeRing(int length) {
        if (length <= MAX_UNSPILLED_CAPACITY * FIELD_COUNT) {
            fileAllocator = null;
        }
        LongBuffer resized = allocateLongs(length);
        for (long number = firstNumber; number < nextNumber; number++) {
            resized.put(getOffset(resized, number), ring, getOffset(ring, number), FIELD_COUNT);
        }
        ring = resized;
        previousNumbers = allocateLongs(length / FIELD_COUNT);
        newestNumbers = createBuckets(previousNumbers.capacity());
        for (long number = firstNumber; number < nextNumber; number++) {
            indexResult(number);
        }
    }

    private LongBuffer createBuckets(int capacity) {
        LongBuffer buckets = allocateLongs(2 * capacity);
        for (int bucket = 0; bucket < buckets.capacity(); bucket++) {
            buckets.put(bucket, ResultRing.NO_RESULT);
        }
        return buckets;
    }

    private LongBuffer allocateLongs(int count) {
        return fileAllocator == null ? LongBuffer.allocate(count) : fileAllocator.apply(count);
    }

    private int getBucket(long hash) {
        return (int) HashCommon.mix(hash) & (newestNumbers.capacity() - 1);
    }

    private int getSlot(long number) {
        return (int) (number & (previousNumbers.capacity() - 1));
    }

    private long hashResult(long number) {
        return hashId(getField(number, ID_HIGH), getField(number, ID_LOW));
    }

    private static int getOffset(LongBuffer buffer, long number) {
        return (int) (number & (buffer.capacity() / FIELD_COUNT - 1)) * FIELD_COUNT;
    }

    /** The hash of a request id differs for all sequences of one client. */
    private long hashId(long idHigh, long idLow) {
        return kind == ResultRing.Kind.REQUEST_IDS ? HashCommon.murmurHash3(idHigh) + idLow : idHigh;
    }
}
