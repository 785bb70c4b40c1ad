package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.EncodedList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cached parts of one root in one immutable array: disjoint intervals, with every document in them. A page then costs
 * a few cache misses instead of three per document, needs no encoding, and is one object to the garbage collector.
 *
 * <p>The array holds a table of offsets, then the fields that they delimit: the segment count of each document, one byte
 * each; the start and end of each interval; the position of each document; and the wire encoding of each document.
 */
@SuppressWarnings("ArrayRecordComponent")
record PackedRoot(byte[] bytes) {
    private static final VarHandle OFFSET = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final Codec<StoredDocument> CODEC = Codec.of(StoredDocument.class);

    private static final int CACHE_LINE_BYTES = 64;

    /** Only its side effect matters: the compiler would remove loads whose values are unused. */
    @SuppressWarnings("UnusedVariable")
    private static int prefetchSink;

    static final PackedRoot EMPTY = pack(List.of(), List.of());

    /** {@code encoding} may be a view of a packed root. */
    record Document(Position position, int segmentCount, ByteBuffer encoding) {
        static Document encode(StoredDocument stored) {
            return new Document(
                    stored.position(),
                    PositionCodec.countSegments(stored.position()),
                    ByteBuffer.wrap(CODEC.encode(stored)));
        }
    }

    /** {@code documents} are in position order. */
    static PackedRoot pack(List<Interval> intervals, List<Document> documents) {
        List<ByteBuffer> fields = new ArrayList<>(1 + 2 * (intervals.size() + documents.size()));
        ByteBuffer segmentCounts = ByteBuffer.allocate(documents.size());
        fields.add(segmentCounts);
        for (Interval interval : intervals) {
            fields.add(ByteBuffer.wrap(interval.start().bytes()));
            fields.add(ByteBuffer.wrap(interval.end().bytes()));
        }
        for (Document document : documents) {
            segmentCounts.put((byte) document.segmentCount());
            fields.add(ByteBuffer.wrap(document.position().bytes()));
        }
        segmentCounts.flip();
        documents.forEach(document -> fields.add(document.encoding()));

        int offset = (fields.size() + 1) * Integer.BYTES;
        int length = offset;
        for (ByteBuffer field : fields) {
            length += field.remaining();
        }
        byte[] bytes = new byte[length];
        OFFSET.set(bytes, 0, offset);
        for (int index = 0; index < fields.size(); index++) {
            ByteBuffer field = fields.get(index);
            field.get(field.position(), bytes, offset, field.remaining());
            offset += field.remaining();
            OFFSET.set(bytes, (index + 1) * Integer.BYTES, offset);
        }
        return new PackedRoot(bytes);
    }

    List<Interval> unpackIntervals() {
        List<Interval> intervals = new ArrayList<>();
        for (int field = 1; field < getFirstPositionField(); field += 2) {
            intervals.add(new Interval(getPosition(field), getPosition(field + 1)));
        }
        return intervals;
    }

    List<Document> unpackDocuments() {
        int count = getDocumentCount();
        List<Document> documents = new ArrayList<>(count + 1);
        for (int index = 0; index < count; index++) {
            int field = getFirstPositionField() + index;
            int start = getOffset(field + count);
            documents.add(new Document(
                    getPosition(field),
                    getSegmentCount(index),
                    ByteBuffer.wrap(bytes, start, getOffset(field + count + 1) - start)));
        }
        return documents;
    }

    /** Loads the array into the processor's cache. These loads overlap, whereas those of a search or a copy wait in turn. */
    void prefetchBytes(int maxBytes) {
        int sum = 0;
        for (int offset = 0; offset < Math.min(bytes.length, maxBytes); offset += CACHE_LINE_BYTES) {
            sum += bytes[offset];
        }
        prefetchSink = sum;
    }

    boolean coversPosition(Position position) {
        return findInterval(position, false) >= 0;
    }

    /** Returns the result of {@code scan}, or null if it depends on positions outside the cached intervals. */
    @Nullable
    ScanResult runScan(Scan scan) {
        Interval interval = scan.interval();
        boolean isDescending = scan.isDescending();
        if (interval.isEmpty()) {
            return new ScanResult(List.of(), false);
        }
        int startField = findInterval(isDescending ? interval.end() : interval.start(), isDescending);
        if (startField < 0) {
            return null;
        }
        boolean isComplete = isDescending
                ? compareField(startField, interval.start()) <= 0
                : compareField(startField + 1, interval.end()) >= 0;
        int low = findIndex(isComplete || !isDescending ? interval.start() : getPosition(startField), 0);
        int high = findIndex(isComplete || isDescending ? interval.end() : getPosition(startField + 1), low);
        ScanResult result = selectDocuments(scan, low, high);
        return isComplete || result.hasMore() ? result : null;
    }

    private ScanResult selectDocuments(Scan scan, int low, int high) {
        int firstEncodingField = getFirstPositionField() + getDocumentCount();
        int[] ranges = new int[2 * Math.min(scan.limit(), high - low)];
        int count = 0;
        boolean hasMore = false;
        for (int step = 0; step < high - low && !hasMore; step++) {
            int index = scan.isDescending() ? high - 1 - step : low + step;
            if (getSegmentCount(index) > scan.maxSegmentCount()) {
                continue;
            }
            hasMore = count == scan.limit();
            if (!hasMore) {
                ranges[2 * count] = getOffset(firstEncodingField + index);
                ranges[2 * count + 1] = getOffset(firstEncodingField + index + 1);
                count++;
            }
        }
        return new ScanResult(new EncodedList<>(CODEC, bytes, ranges, count), hasMore);
    }

    /** Returns the start field of the interval that holds {@code boundary} or, with {@code isEnd}, the positions just before it; or -1. */
    private int findInterval(Position boundary, boolean isEnd) {
        int threshold = isEnd ? 0 : 1;
        int endField = getFirstPositionField();
        for (int field = 1; field < endField; field += 2) {
            if (compareField(field, boundary) < threshold && compareField(field + 1, boundary) >= threshold) {
                return field;
            }
        }
        return -1;
    }

    /** Returns the index of the first document from {@code startIndex} on that is not before {@code boundary}. */
    private int findIndex(Position boundary, int startIndex) {
        int firstField = getFirstPositionField();
        int low = startIndex;
        int high = getDocumentCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareField(firstField + middle, boundary) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareField(int field, Position position) {
        return -Integer.signum(position.compareTo(bytes, getOffset(field), getOffset(field + 1)));
    }

    private Position getPosition(int field) {
        return new Position(Arrays.copyOfRange(bytes, getOffset(field), getOffset(field + 1)));
    }

    private int getSegmentCount(int index) {
        return bytes[getOffset(0) + index];
    }

    private int getFirstPositionField() {
        return getOffset(0) / Integer.BYTES - 1 - 2 * getDocumentCount();
    }

    private int getDocumentCount() {
        return getOffset(1) - getOffset(0);
    }

    private int getOffset(int field) {
        return (int) OFFSET.get(bytes, field * Integer.BYTES);
    }
}
