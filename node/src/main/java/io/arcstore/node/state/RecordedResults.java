package io.arcstore.node.state;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.StoreOperation;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.RequestId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The results of the recent writes of an arc, oldest first, so that a retry gets the original answer and has no second
 * effect. It is replicated state. A result that is not here either never existed, or had a log index of at most
 * {@link #getEvictedIndex}.
 *
 * <p>The results are packed into one ring of longs, because they live long enough to burden the garbage collector.
 */
public final class RecordedResults {
    private static final long RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(5);
    /** The stored form of the failure at index {@code i} is {@code -1 - i}, so this list is only ever appended to. */
    private static final List<ErrorCode> FAILURE_CODES = List.of(
            ErrorCode.CONDITION_FAILED,
            ErrorCode.NOT_FOUND,
            ErrorCode.TOO_LARGE,
            ErrorCode.DRAINING,
            ErrorCode.UNAVAILABLE);

    private static final int CLIENT_ID = 0;
    private static final int SEQUENCE = 1;
    private static final int INDEX = 2;
    private static final int TIME_MILLIS = 3;
    private static final int RESULT = 4;
    private static final int FIELD_COUNT = 5;

    private final int maxCount;
    /** From the hash of a request id to the number of its result. */
    private final Long2LongOpenHashMap numbersByHash = new Long2LongOpenHashMap();
    /** The highest log index in each stored chunk. */
    private final Deque<Long> chunkIndexes = new ArrayDeque<>();

    private long[] ring = new long[16 * FIELD_COUNT];
    private long firstNumber;
    private long firstUnstoredNumber;
    private long nextNumber;
    private long evictedIndex;

    public RecordedResults(int maxCount, long evictedIndex) {
        this.maxCount = maxCount;
        this.evictedIndex = evictedIndex;
        numbersByHash.defaultReturnValue(-1);
    }

    public long getEvictedIndex() {
        return evictedIndex;
    }

    public @Nullable Outcome find(RequestId id) {
        long number = numbersByHash.get(hashRequestId(id.clientId(), id.sequence()));
        if (number < 0 || getField(number, CLIENT_ID) != id.clientId() || getField(number, SEQUENCE) != id.sequence()) {
            return null;
        }
        long result = getField(number, RESULT);
        if (result >= 0) {
            return new Outcome.Applied(result);
        }
        ErrorCode code = FAILURE_CODES.get((int) (-1 - result));
        return new Outcome.Refused(code, "an earlier attempt of this write was refused with " + code, true);
    }

    /** Records the result of the entry at {@code index}, and evicts results that are too old or too many. */
    void add(RequestId id, long index, long timeMillis, Outcome outcome) {
        long result = switch (outcome) {
            case Outcome.Applied applied -> applied.version();
            case Outcome.Refused refused
            when FAILURE_CODES.contains(refused.code()) -> -1L - FAILURE_CODES.indexOf(refused.code());
            default -> throw new IllegalArgumentException("cannot record " + outcome);
        };
        while (firstNumber < nextNumber
                && (nextNumber - firstNumber >= maxCount
                        || timeMillis - getField(firstNumber, TIME_MILLIS) > RETENTION_MILLIS)) {
            evictedIndex = getField(firstNumber, INDEX);
            numbersByHash.remove(
                    hashRequestId(getField(firstNumber, CLIENT_ID), getField(firstNumber, SEQUENCE)), firstNumber);
            firstNumber++;
        }
        append(new long[] {id.clientId(), id.sequence(), index, timeMillis, result});
    }

    /** Encodes all results, for a snapshot or for the pieces of a split. */
    public byte[] encode() {
        return encodeFrom(firstNumber);
    }

    /** Adds encoded results that have not been evicted. With {@code isStored}, they are one chunk of the store. */
    public void load(byte[] encoded, boolean isStored) {
        LongBuffer buffer = ByteBuffer.wrap(encoded).asLongBuffer();
        long[] fields = new long[FIELD_COUNT];
        while (buffer.hasRemaining()) {
            buffer.get(fields);
            if (fields[INDEX] > evictedIndex) {
                append(fields);
            }
        }
        if (isStored) {
            chunkIndexes.addLast(fields[INDEX]);
            firstUnstoredNumber = nextNumber;
        }
    }

    /** Stores the new results as one chunk, and deletes the chunks that are wholly evicted. */
    void storeChanges(BufferedStore store, long arcId) {
        if (firstUnstoredNumber < nextNumber) {
            long chunkIndex = getField(nextNumber - 1, INDEX);
            store.putMetadata(
                    MetadataKind.WRITE_RESULTS.createKey(arcId, chunkIndex),
                    encodeFrom(Math.max(firstNumber, firstUnstoredNumber)));
            chunkIndexes.addLast(chunkIndex);
            firstUnstoredNumber = nextNumber;
        }
        deleteChunks(store, arcId, evictedIndex);
    }

    void deleteChunks(BufferedStore store, long arcId, long maxIndex) {
        while (!chunkIndexes.isEmpty() && chunkIndexes.getFirst() <= maxIndex) {
            store.add(
                    new StoreOperation.DeleteMetadata(
                            MetadataKind.WRITE_RESULTS.createKey(arcId, chunkIndexes.removeFirst())),
                    0);
        }
    }

    private void append(long[] fields) {
        if ((nextNumber - firstNumber) * FIELD_COUNT == ring.length) {
            long[] grown = new long[2 * ring.length];
            for (long number = firstNumber; number < nextNumber; number++) {
                System.arraycopy(ring, getOffset(ring, number), grown, getOffset(grown, number), FIELD_COUNT);
            }
            ring = grown;
        }
        System.arraycopy(fields, 0, ring, getOffset(ring, nextNumber), FIELD_COUNT);
        numbersByHash.put(hashRequestId(fields[CLIENT_ID], fields[SEQUENCE]), nextNumber++);
    }

    private byte[] encodeFrom(long startNumber) {
        ByteBuffer bytes = ByteBuffer.allocate((int) (nextNumber - startNumber) * FIELD_COUNT * Long.BYTES);
        LongBuffer buffer = bytes.asLongBuffer();
        for (long number = startNumber; number < nextNumber; number++) {
            buffer.put(ring, getOffset(ring, number), FIELD_COUNT);
        }
        return bytes.array();
    }

    private long getField(long number, int field) {
        return ring[getOffset(ring, number) + field];
    }

    private static int getOffset(long[] array, long number) {
        return (int) (number & (array.length / FIELD_COUNT - 1)) * FIELD_COUNT;
    }

    /** The hash differs for all sequences of one client. */
    private static long hashRequestId(long clientId, long sequence) {
        return HashCommon.murmurHash3(clientId) + sequence;
    }
}
