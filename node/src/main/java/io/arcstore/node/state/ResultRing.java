package io.arcstore.node.state;

import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.storage.api.StoreOperation;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntFunction;

/**
 * Results of writes in log order, indexed by an id of two longs and stored in chunks. They are packed into one ring of
 * longs, because they live long enough to burden the garbage collector.
 */
final class ResultRing {
    static final long NO_RESULT = -1;

    private static final int ID_HIGH = 0;
    private static final int ID_LOW = 1;
    private static final int INDEX = 2;
    private static final int TIME_MILLIS = 3;
    private static final int RESULT = 4;
    private static final int FIELD_COUNT = 5;
    private static final int MIN_CAPACITY = 16;

    /** A ring of up to this many results is always on the heap. */
    private static final int MAX_UNSPILLED_CAPACITY = 256;

    /** What the ids of a ring are. The tag is stored. */
    enum Kind {
        /** A client id and a sequence number. */
        REQUEST_IDS(0),
        /** The two hashes of an idempotency key, indexed by the first. */
        IDEMPOTENCY_KEYS(1);

        final int tag;

        Kind(int tag) {
            this.tag = tag;
        }
    }

    private final Kind kind;

    /** The highest log index in each stored chunk. */
    private final Deque<Long> chunkIndexes = new ArrayDeque<>();

    /** Allocates the three buffers below: on the heap, or in files after {@link #spillTo}. */
    private IntFunction<LongBuffer> allocator = LongBuffer::allocate;

    private LongBuffer ring = LongBuffer.allocate(MIN_CAPACITY * FIELD_COUNT);
    /** For each hash bucket, the number of its newest result. A chain ends at an evicted number, so eviction skips it. */
    private LongBuffer newestNumbers = createBuckets(MIN_CAPACITY);
    /** For each slot of the ring, the number of the previous result of the same bucket. */
    private LongBuffer previousNumbers = LongBuffer.allocate(MIN_CAPACITY);

    private long firstNumber;
    private long firstUnstoredNumber;
    private long nextNumber;
    private long evictedIndex;

    ResultRing(Kind kind, long evictedIndex) {
        this.kind = kind;
        this.evictedIndex = evictedIndex;
    }

    long getEvictedIndex() {
        return evictedIndex;
    }

    int getCount() {
        return (int) (nextNumber - firstNumber);
    }

    /** Returns the number of the newest result whose id has the same hash, or {@link #NO_RESULT}. */
    long findNumber(long idHigh, long idLow) {
        long hash = hashId(idHigh, idLow);
        for (long number = newestNumbers.get(getBucket(hash));
                number >= firstNumber;
                number = previousNumbers.get(getSlot(number))) {
            if (hashResult(number) == hash) {
                return number;
            }
        }
        return NO_RESULT;
    }

    boolean hasId(long number, long idHigh, long idLow) {
        return getField(number, ID_HIGH) == idHigh && getField(number, ID_LOW) == idLow;
    }

    long getResult(long number) {
        return getField(number, RESULT);
    }

    boolean hasResultBefore(long cutoffMillis) {
        return firstNumber < nextNumber && getField(firstNumber, TIME_MILLIS) < cutoffMillis;
    }

    /**
     * Evicts the results from before {@code cutoffMillis}, and the oldest ones above {@code maxCount}. The results
     * of one log index are evicted together, and those of {@code currentIndex} stay, so that the evicted index alone
     * tells which results a reloaded ring holds.
     */
    void evictResults(long cutoffMillis, int maxCount, long currentIndex) {
        while (getCount() > 0
                && getField(firstNumber, INDEX) != currentIndex
                && (getCount() > maxCount
                        || hasResultBefore(cutoffMillis)
                        || getField(firstNumber, INDEX) == evictedIndex)) {
            evictedIndex = getField(firstNumber, INDEX);
            firstNumber++;
        }
        int capacity = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(getCount()));
        if (4 * capacity * FIELD_COUNT <= ring.capacity()) {
            resizeRing(capacity * FIELD_COUNT);
        }
    }

    void appendResult(long idHigh, long idLow, long index, long timeMillis, long result) {
        appendFields(new long[] {idHigh, idLow, index, timeMillis, result}, 0);
    }

    /** Fills this empty ring from {@code source} by array copies, since a split does so for each child arc on the event loop. */
    void copyFrom(ResultRing source) {
        allocator = source.allocator;
        ring = copyBuffer(source.ring);
        newestNumbers = copyBuffer(source.newestNumbers);
        previousNumbers = copyBuffer(source.previousNumbers);
        firstNumber = source.firstNumber;
        nextNumber = source.nextNumber;
    }

    long getByteCount() {
        return (long) Long.BYTES * (ring.capacity() + newestNumbers.capacity() + previousNumbers.capacity());
    }

    /** Keeps the results in buffers of {@code fileAllocator}, until few are left. */
    void spillTo(IntFunction<LongBuffer> fileAllocator) {
        allocator = fileAllocator;
        resizeRing(ring.capacity());
    }

    /** Encodes all results as a section: the tag of the kind, their count, and their fields. */
    byte[] encodeSection() {
        return encodeFrom(firstNumber);
    }

    /** Adds the unevicted results of a section whose tag has been read. With {@code isStored}, it is a stored chunk. */
    void loadSection(LongBuffer buffer, boolean isStored) {
        long[] fields = new long[Math.toIntExact(buffer.get() * FIELD_COUNT)];
        buffer.get(fields);
        ensureCapacity(getCount() + fields.length / FIELD_COUNT);
        for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
            if (fields[offset + INDEX] > evictedIndex) {
                appendFields(fields, offset);
            }
        }
        if (isStored) {
            chunkIndexes.addLast(fields[fields.length - FIELD_COUNT + INDEX]);
            firstUnstoredNumber = nextNumber;
        }
    }

    /** Stores the new results as one chunk, and deletes the chunks that are wholly evicted. */
    void storeChanges(BufferedStore store, long arcId) {
        long startNumber = Math.max(firstNumber, firstUnstoredNumber);
        if (startNumber < nextNumber) {
            long chunkIndex = getField(nextNumber - 1, INDEX);
            store.putMetadata(createChunkKey(arcId, chunkIndex), encodeFrom(startNumber));
            chunkIndexes.addLast(chunkIndex);
            firstUnstoredNumber = nextNumber;
        }
        deleteChunks(store, arcId, evictedIndex);
    }

    void deleteChunks(BufferedStore store, long arcId, long maxIndex) {
        while (!chunkIndexes.isEmpty() && chunkIndexes.getFirst() <= maxIndex) {
            store.add(new StoreOperation.DeleteMetadata(createChunkKey(arcId, chunkIndexes.removeFirst())), 0);
        }
    }

    private byte[] createChunkKey(long arcId, long chunkIndex) {
        return MetadataKind.WRITE_RESULTS.createKey(arcId, 2 * chunkIndex + kind.tag);
    }

    private void ensureCapacity(int count) {
        if (count * FIELD_COUNT > ring.capacity()) {
            resizeRing(HashCommon.nextPowerOfTwo(count) * FIELD_COUNT);
        }
    }

    private void appendFields(long[] fields, int offset) {
        ensureCapacity(getCount() + 1);
        ring.put(getOffset(ring, nextNumber), fields, offset, FIELD_COUNT);
        indexResult(nextNumber++);
    }

    private void indexResult(long number) {
        int bucket = getBucket(hashResult(number));
        previousNumbers.put(getSlot(number), newestNumbers.get(bucket));
        newestNumbers.put(bucket, number);
    }

    private void resizeRing(int length) {
        if (length <= MAX_UNSPILLED_CAPACITY * FIELD_COUNT) {
            allocator = LongBuffer::allocate;
        }
        LongBuffer resized = allocator.apply(length);
        for (long number = firstNumber; number < nextNumber; number++) {
            resized.put(getOffset(resized, number), ring, getOffset(ring, number), FIELD_COUNT);
        }
        ring = resized;
        previousNumbers = allocator.apply(length / FIELD_COUNT);
        newestNumbers = createBuckets(previousNumbers.capacity());
        for (long number = firstNumber; number < nextNumber; number++) {
            indexResult(number);
        }
    }

    private LongBuffer createBuckets(int capacity) {
        LongBuffer buckets = allocator.apply(2 * capacity);
        for (int bucket = 0; bucket < buckets.capacity(); bucket++) {
            buckets.put(bucket, NO_RESULT);
        }
        return buckets;
    }

    private LongBuffer copyBuffer(LongBuffer source) {
        return allocator.apply(source.capacity()).put(0, source, 0, source.capacity());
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

    private byte[] encodeFrom(long startNumber) {
        int count = (int) (nextNumber - startNumber);
        ByteBuffer bytes = ByteBuffer.allocate((2 + count * FIELD_COUNT) * Long.BYTES);
        LongBuffer buffer = bytes.asLongBuffer().put(kind.tag).put(count);
        int startOffset = getOffset(ring, startNumber);
        int unwrappedLength = Math.min(count * FIELD_COUNT, ring.capacity() - startOffset);
        buffer.put(ring.slice(startOffset, unwrappedLength)).put(ring.slice(0, count * FIELD_COUNT - unwrappedLength));
        return bytes.array();
    }

    private long getField(long number, int field) {
        return ring.get(getOffset(ring, number) + field);
    }

    private static int getOffset(LongBuffer buffer, long number) {
        return (int) (number & (buffer.capacity() / FIELD_COUNT - 1)) * FIELD_COUNT;
    }

    /** The hash of a request id differs for all sequences of one client. */
    private long hashId(long idHigh, long idLow) {
        return kind == Kind.REQUEST_IDS ? HashCommon.murmurHash3(idHigh) + idLow : idHigh;
    }
}
