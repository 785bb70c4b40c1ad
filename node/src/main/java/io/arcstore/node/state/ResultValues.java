package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.node.change.RecordedResult;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.WriteResult;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The counter values and documents that recent writes have returned, by log index, for their retries. They are stored and sent with
 * the results of request ids. No entry depends on them, so each replica drops the oldest ones as its memory requires. A retry then
 * learns that its outcome is unknown, and still has no second effect.
 */
public final class ResultValues {
    /** Follows the tags of {@link ResultRing.Kind}. */
    static final long SECTION_TAG = 2;

    /** More than the counter values of all the results that an arc keeps. */
    private static final long MAX_HEAP_BYTES = 8 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 128;
    private static final int RESULT_OVERHEAD_BYTES = 72;
    /** A batch of the store collects up to a second of writes. Encoding 5,000 values at its end would stall the event loop for several milliseconds. */
    private static final int EARLY_SECTION_ENTRIES = 256;

    /** Larger values are encoded only with their batch, unless they have been dropped by then. */
    private static final long MAX_EARLY_SECTION_BYTES = 128 << 10;

    private static final Codec<Section> CODEC = Codec.of(Section.class);

    private final Deque<IndexedValues> entries = new ArrayDeque<>();
    private long heapBytes;
    private long lastStoredIndex;

    /** Sections up to {@link #lastStoredIndex} that the store does not have yet. */
    private final List<byte[]> encodedSections = new ArrayList<>(0);

    /** Of the values that {@link #addAppliedValues} has added after {@link #lastStoredIndex}. */
    private int unencodedCount;

    private long unencodedBytes;

    /** The values of the entry {@code index}. */
    public record IndexedValues(long index, RecordedResult.Values values) {}

    /** The stored form, in ascending order. */
    public record Section(List<IndexedValues> entries) {}

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Drops the oldest values above {@code maxHeapBytes}. */
    public void trimValues(long maxHeapBytes) {
        while (heapBytes > maxHeapBytes) {
            heapBytes -= estimateHeapBytes(entries.removeFirst());
        }
    }

    @Nullable
    List<OperationResult> findResults(long index) {
        for (IndexedValues entry : entries.reversed()) {
            if (entry.index() <= index) {
                return entry.index() == index ? entry.values().results() : null;
            }
        }
        return null;
    }

    /** Adds the values of the entry that is being applied. */
    void addAppliedValues(IndexedValues entry) {
        addValues(entry);
        unencodedBytes += estimateHeapBytes(entry);
        if (++unencodedCount == EARLY_SECTION_ENTRIES && unencodedBytes <= MAX_EARLY_SECTION_BYTES) {
            encodeUnstoredValues();
        }
    }

    void addValues(IndexedValues entry) {
        entries.addLast(entry);
        heapBytes += estimateHeapBytes(entry);
        trimValues(MAX_HEAP_BYTES);
    }

    void evictThrough(long maxIndex) {
        while (!entries.isEmpty() && entries.getFirst().index() <= maxIndex) {
            heapBytes -= estimateHeapBytes(entries.removeFirst());
        }
    }

    /** Takes from {@code parent} what {@link #encodeSection(Extent)} has stored for {@code extent}. */
    public void inheritFrom(ResultValues parent, Extent extent) {
        parent.listEntries(extent).forEach(this::addValues);
        markStored();
    }

    byte[] encodeSection() {
        return encodeEntries(List.copyOf(entries));
    }

    /** Encodes the values that a child arc with {@code extent} inherits. */
    byte[] encodeSection(Extent extent) {
        return encodeEntries(listEntries(extent));
    }

    /** Encodes the values that are not stored yet, which the caller then stores. */
    byte[] takeUnstoredSection() {
        if (entries.isEmpty() && encodedSections.isEmpty()) {
            return new byte[0];
        }
        encodeUnstoredValues();
        ByteBuffer sections = ByteBuffer.allocate(
                encodedSections.stream().mapToInt(section -> section.length).sum());
        encodedSections.forEach(sections::put);
        encodedSections.clear();
        return sections.array();
    }

    private void encodeUnstoredValues() {
        List<IndexedValues> unstored = entries.reversed().stream()
                .takeWhile(entry -> entry.index() > lastStoredIndex)
                .toList();
        markStored();
        encodedSections.add(encodeEntries(unstored.reversed()));
    }

    /** Adds a section whose tag has been read from {@code buffer}, a view of {@code encoded}. */
    void loadSection(byte[] encoded, LongBuffer buffer, boolean isStored) {
        int byteCount = Math.toIntExact(buffer.get());
        int start = buffer.position() * Long.BYTES;
        CODEC.decode(Arrays.copyOfRange(encoded, start, start + byteCount))
                .entries()
                .forEach(this::addValues);
        buffer.position(buffer.position() + Math.ceilDiv(byteCount, Long.BYTES));
        if (isStored) {
            markStored();
        }
    }

    private void markStored() {
        unencodedCount = 0;
        unencodedBytes = 0;
        lastStoredIndex =
                entries.isEmpty() ? lastStoredIndex : entries.getLast().index();
    }

    private List<IndexedValues> listEntries(Extent extent) {
        return entries.stream()
                .filter(entry -> extent.contains(entry.values().owner()))
                .toList();
    }

    /** Returns nothing for no entries, and otherwise the tag, the length and the encoding, padded to whole longs. */
    private static byte[] encodeEntries(List<IndexedValues> selected) {
        if (selected.isEmpty()) {
            return new byte[0];
        }
        byte[] encoded = CODEC.encode(new Section(selected));
        return ByteBuffer.allocate((2 + Math.ceilDiv(encoded.length, Long.BYTES)) * Long.BYTES)
                .putLong(SECTION_TAG)
                .putLong(encoded.length)
                .put(encoded)
                .array();
    }

    private static long estimateHeapBytes(IndexedValues entry) {
        RecordedResult.Values values = entry.values();
        return ENTRY_OVERHEAD_BYTES
                + values.owner().bytes().length
                + (long) RESULT_OVERHEAD_BYTES * values.results().size()
                + WriteResult.countBytes(values.results());
    }
}
