package io.arcstore.node.state;

import static io.arcstore.node.state.ResultBuffer.FIELD_COUNT;
import static io.arcstore.node.state.ResultBuffer.ID_HIGH;
import static io.arcstore.node.state.ResultBuffer.ID_LOW;
import static io.arcstore.node.state.ResultBuffer.INDEX;
import static io.arcstore.node.state.ResultBuffer.RESULT;
import static io.arcstore.node.state.ResultBuffer.TIME_MILLIS;

import io.arcstore.model.Arc;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.storage.api.StoreOperation;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;

/**
 * Results of writes in log order, indexed by an id of two longs and stored in chunks.
 *
 * <p>They are held in segments, of which only the last changes. The others are from before a split, and are shared with the other
 * arcs of that split. Each arc evicts and stores results by itself, so sharing is invisible in the replicated state.
 */
final class ResultRing {
    static final long NO_RESULT = -1;
    static final byte[] NO_SUFFIX = {};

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

    /**
     * The number of a result in the ring exceeds its number in {@code buffer} by {@code offset}. A shared segment may repeat results
     * of the earlier ones.
     */
    private record Segment(ResultBuffer buffer, long offset) {
        long getNextNumber() {
            return offset + buffer.getNextNumber();
        }

        int countResultsFrom(long number) {
            return Math.clamp(getNextNumber() - number, 0, buffer.getCount());
        }

        LongBuffer getFields(long number) {
            return buffer.getFields(number - offset);
        }
    }

    private final Kind kind;
    private final List<Segment> segments = new ArrayList<>();

    /** The highest log index in each stored chunk. */
    private final Deque<Long> chunkIndexes = new ArrayDeque<>();

    private long firstNumber;
    private long firstUnstoredNumber;
    private long evictedIndex;

    ResultRing(Kind kind, long evictedIndex) {
        this.kind = kind;
        this.evictedIndex = evictedIndex;
        startSegment(0);
    }

    long getEvictedIndex() {
        return evictedIndex;
    }

    int getCount() {
        return (int) (getNextNumber() - firstNumber);
    }

    /** Returns the number of results since the last split. */
    int getUnsharedCount() {
        return segments.getLast().countResultsFrom(firstNumber);
    }

    /** Passes each buffer to {@code visitor}, with the number of its results that this ring has not evicted. */
    void visitBuffers(ObjIntConsumer<ResultBuffer> visitor) {
        segments.forEach(segment -> visitor.accept(segment.buffer(), segment.countResultsFrom(firstNumber)));
    }

    void visitSharedBuffers(Consumer<ResultBuffer> visitor) {
        listSharedSegments().forEach(segment -> visitor.accept(segment.buffer()));
    }

    /** Returns the number of the newest result whose id has the same hash, or {@link #NO_RESULT}. */
    long findNumber(long idHigh, long idLow) {
        for (int index = segments.size() - 1; index >= 0; index--) {
            Segment segment = segments.get(index);
            long number = segment.buffer().findNumber(idHigh, idLow);
            if (number != NO_RESULT && segment.offset() + number >= firstNumber) {
                return segment.offset() + number;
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

    long getIndex(long number) {
        return getField(number, INDEX);
    }

    boolean hasResultBefore(long cutoffMillis) {
        return getCount() > 0
                && getField(firstNumber, TIME_MILLIS) != DeduplicationTable.NO_TIME
                && getField(firstNumber, TIME_MILLIS) < cutoffMillis;
    }

    /** Returns the log index of the newest result, or 0. */
    long getNewestIndex() {
        return getCount() == 0 ? 0 : getLastIndex();
    }

    /**
     * Evicts the results from before {@code cutoffMillis}, and the oldest ones above {@code maxCount}. The results
     * of one log index are evicted together, and those of {@code currentIndex} stay, so that the evicted index alone
     * tells which results a reloaded ring holds.
     */
    void evictResults(long cutoffMillis, int maxCount, long currentIndex) {
        while (getCount() > 0
                && getField(firstNumber, INDEX) != currentIndex
                && (getCount() > maxCount || hasResultBefore(cutoffMillis))) {
            evictThrough(getField(firstNumber, INDEX));
        }
    }

    /** Evicts the results with a log index of at most {@code maxIndex}. */
    void evictThrough(long maxIndex) {
        while (getCount() > 0 && getField(firstNumber, INDEX) <= maxIndex) {
            evictedIndex = getField(firstNumber++, INDEX);
        }
        while (segments.size() > 1 && segments.getFirst().getNextNumber() <= firstNumber) {
            segments.removeFirst();
        }
        segments.getLast().buffer().retainNewest(getUnsharedCount());
    }

    void appendResult(long idHigh, long idLow, long index, long timeMillis, long result) {
        segments.getLast()
                .buffer()
                .appendFields(LongBuffer.wrap(new long[] {idHigh, idLow, index, timeMillis, result}), 0);
    }

    /** Stores all results as one chunk of each of {@code arcs}, followed by its suffix. It may submit batches, so the caller is between two log entries. */
    void storeCopies(BufferedStore store, List<Arc> arcs, Function<Arc, byte[]> suffixEncoder) {
        if (getCount() > 0) {
            byte[] chunk = encodeSection();
            for (Arc arc : arcs) {
                store.putMetadata(
                        createChunkKey(arc.id(), getLastIndex()), appendSuffix(chunk, suffixEncoder.apply(arc)));
                store.submitIfFull();
            }
        }
    }

    /** Fills this empty ring with the results of {@code parent}, whose {@link #storeCopies} has stored them. */
    void inheritFrom(ResultRing parent) {
        if (parent.getCount() == 0) {
            return;
        }
        if (parent.getUnsharedCount() > 0) {
            parent.startSegment(parent.getNextNumber());
        }
        segments.clear();
        segments.addAll(parent.listSharedSegments());
        startSegment(parent.getNextNumber());
        firstNumber = parent.firstNumber;
        addChunk(getLastIndex());
    }

    /**
     * Restores the sharing after the last {@link #loadSection}. Results that one of {@code sharedBuffers} holds are
     * replaced by that, and the remaining ones up to the log index {@code splitIndex} become a new shared segment.
     */
    void shareSegments(Collection<ResultBuffer> sharedBuffers, long splitIndex) {
        long splitNumber = firstNumber;
        while (splitNumber < getNextNumber() && getField(splitNumber, INDEX) <= splitIndex) {
            splitNumber++;
        }
        if (splitNumber == firstNumber) {
            return;
        }
        List<ResultBuffer> candidates = sharedBuffers.stream()
                .sorted(Comparator.comparingLong(buffer -> buffer.getLastField(INDEX)))
                .toList();
        Segment loaded = segments.removeLast();
        long startNumber = firstNumber;
        for (ResultBuffer candidate : candidates) {
            startNumber = addSegmentIfEqual(candidate, loaded, startNumber);
        }
        if (startNumber < splitNumber) {
            copySegment(loaded, startNumber, splitNumber);
        }
        copySegment(loaded, getNextNumber(), loaded.getNextNumber());
    }

    /** Encodes all results as a section: the tag of the kind, their count, and their fields. */
    byte[] encodeSection() {
        return encodeFrom(firstNumber);
    }

    /** Adds the unevicted results of a section whose tag has been read. With {@code isStored}, it is a stored chunk. */
    void loadSection(LongBuffer section, boolean isStored) {
        int count = Math.toIntExact(section.get());
        int endOffset = section.position() + count * FIELD_COUNT;
        ResultBuffer buffer = segments.getLast().buffer();
        buffer.ensureCapacity(buffer.getCount() + count);
        for (int offset = section.position(); offset < endOffset; offset += FIELD_COUNT) {
            if (section.get(offset + INDEX) > evictedIndex) {
                buffer.appendFields(section, offset);
            }
        }
        section.position(endOffset);
        if (isStored) {
            addChunk(section.get(endOffset - FIELD_COUNT + INDEX));
        }
    }

    /** Stores the new results and {@code suffix} as one chunk, and deletes the chunks that are wholly evicted. */
    void storeChanges(BufferedStore store, long arcId, byte[] suffix) {
        long startNumber = Math.max(firstNumber, firstUnstoredNumber);
        if (startNumber < getNextNumber()) {
            store.putMetadata(createChunkKey(arcId, getLastIndex()), appendSuffix(encodeFrom(startNumber), suffix));
            addChunk(getLastIndex());
        }
        deleteChunks(store, arcId, evictedIndex);
    }

    void deleteChunks(BufferedStore store, long arcId, long maxIndex) {
        while (!chunkIndexes.isEmpty() && chunkIndexes.getFirst() <= maxIndex) {
            store.add(new StoreOperation.DeleteMetadata(createChunkKey(arcId, chunkIndexes.removeFirst())), 0);
        }
    }

    /** Takes note that the chunk {@code chunkIndex} completes the stored results. */
    private void addChunk(long chunkIndex) {
        chunkIndexes.addLast(chunkIndex);
        firstUnstoredNumber = getNextNumber();
    }

    private static byte[] appendSuffix(byte[] chunk, byte[] suffix) {
        return suffix.length == 0
                ? chunk
                : ByteBuffer.allocate(chunk.length + suffix.length)
                        .put(chunk)
                        .put(suffix)
                        .array();
    }

    private byte[] createChunkKey(long arcId, long chunkIndex) {
        return MetadataKind.WRITE_RESULTS.createKey(arcId, 2 * chunkIndex + kind.tag);
    }

    private void startSegment(long startNumber) {
        segments.add(new Segment(new ResultBuffer(kind), startNumber));
    }

    private List<Segment> listSharedSegments() {
        return segments.subList(0, segments.size() - 1);
    }

    /** Adds {@code candidate} if it ends with the results of {@code loaded} from {@code startNumber} on. Returns the next start. */
    private long addSegmentIfEqual(ResultBuffer candidate, Segment loaded, long startNumber) {
        long endNumber =
                1 + loaded.buffer().findNumber(candidate.getLastField(ID_HIGH), candidate.getLastField(ID_LOW));
        Segment shared = new Segment(candidate, endNumber - candidate.getNextNumber());
        if (endNumber <= startNumber
                || endNumber - startNumber > candidate.getCount()
                || LongStream.range(endNumber - shared.countResultsFrom(firstNumber), endNumber)
                        .anyMatch(number -> !shared.getFields(number).equals(loaded.getFields(number)))) {
            return startNumber;
        }
        segments.add(shared);
        return endNumber;
    }

    private void copySegment(Segment source, long startNumber, long endNumber) {
        startSegment(startNumber);
        ResultBuffer target = segments.getLast().buffer();
        target.ensureCapacity((int) (endNumber - startNumber));
        for (long number = startNumber; number < endNumber; number++) {
            target.appendFields(source.getFields(number), 0);
        }
    }

    private byte[] encodeFrom(long startNumber) {
        int count = (int) (getNextNumber() - startNumber);
        ByteBuffer bytes = ByteBuffer.allocate((2 + count * FIELD_COUNT) * Long.BYTES);
        LongBuffer section = bytes.asLongBuffer().put(kind.tag).put(count);
        long number = startNumber;
        for (Segment segment : segments) {
            int segmentCount = segment.countResultsFrom(number);
            segment.buffer().writeNewest(segmentCount, section);
            number += segmentCount;
        }
        return bytes.array();
    }

    private long getNextNumber() {
        return segments.getLast().getNextNumber();
    }

    private long getLastIndex() {
        return getField(getNextNumber() - 1, INDEX);
    }

    private long getField(long number, int field) {
        int index = 0;
        while (number >= segments.get(index).getNextNumber()) {
            index++;
        }
        Segment segment = segments.get(index);
        return segment.buffer().getField(number - segment.offset(), field);
    }
}
