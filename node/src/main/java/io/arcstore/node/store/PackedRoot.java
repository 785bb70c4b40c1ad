package io.arcstore.node.store;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.compression.CompressedJson;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.model.format.OptionalField;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.CompressedDocuments;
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
 * each; the start and end of each interval; the position of each document; and the wire encoding of each document,
 * whose text is plain or {@link CompressedJson}.
 */
@SuppressWarnings("ArrayRecordComponent")
record PackedRoot(byte[] bytes) {
    private static final VarHandle OFFSET = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final Codec<StoredDocument> CODEC = Codec.of(StoredDocument.class);
    private static final Codec<DocumentHeader> HEADER_CODEC = Codec.of(DocumentHeader.class);

    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_REPLY_BYTES = 512 << 10;
    /** The thread that filters cached documents also serves pages. */
    private static final int MAX_STEPS = 256;

    /** Stands for a document that cannot be decompressed, in a scan whose result is discarded. */
    private static final byte[] PLACEHOLDER_JSON = {'{', '}'};

    static final int MAX_PREFETCH_BYTES = 20 << 10;

    /** Only its side effect matters: the compiler would remove loads whose values are unused. */
    @SuppressWarnings("UnusedVariable")
    private static int prefetchSink;

    static final PackedRoot EMPTY = pack(List.of(), List.of());

    /** Its encoding, followed by the JSON text, is that of a {@link StoredDocument}. */
    record DocumentHeader(
            Position position,
            long version,
            int jsonBytes,
            @OptionalField(1) long expiresAt) {}

    /** The wire encoding is {@code prefix}, which may be a view of a packed root, and then {@code suffix}. */
    record Document(Position position, int segmentCount, ByteBuffer prefix, byte[] suffix) {
        private static final byte[] NO_BYTES = {};

        Document(Position position, int segmentCount, ByteBuffer encoding) {
            this(position, segmentCount, encoding, NO_BYTES);
        }

        /** Does not copy the JSON text. */
        static Document encode(StoredDocument stored) {
            DocumentHeader header =
                    new DocumentHeader(stored.position(), stored.version(), stored.json().length, stored.expiresAt());
            return new Document(
                    stored.position(),
                    PositionCodec.countSegments(stored.position()),
                    ByteBuffer.wrap(HEADER_CODEC.encode(header)),
                    stored.json());
        }
    }

    /** {@code documents} are in position order. */
    static PackedRoot pack(List<Interval> intervals, List<Document> documents) {
        int tableBytes = (2 + 2 * (intervals.size() + documents.size())) * Integer.BYTES;
        int length = tableBytes + documents.size();
        for (Interval interval : intervals) {
            length += interval.start().bytes().length + interval.end().bytes().length;
        }
        for (Document document : documents) {
            length += document.position().bytes().length + document.prefix().remaining() + document.suffix().length;
        }
        byte[] bytes = new byte[length];
        ByteBuffer table = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).putInt(tableBytes);
        ByteBuffer fields = ByteBuffer.wrap(bytes).position(tableBytes);
        for (Document document : documents) {
            fields.put((byte) document.segmentCount());
        }
        table.putInt(fields.position());
        for (Interval interval : intervals) {
            table.putInt(fields.put(interval.start().bytes()).position());
            table.putInt(fields.put(interval.end().bytes()).position());
        }
        for (Document document : documents) {
            table.putInt(fields.put(document.position().bytes()).position());
        }
        for (Document document : documents) {
            table.putInt(fields.put(document.prefix().duplicate())
                    .put(document.suffix())
                    .position());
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
        // A store on every call would move this cache line between the cores.
        if (sum == Integer.MIN_VALUE) {
            prefetchSink = sum;
        }
    }

    boolean coversPosition(Position position) {
        return findInterval(position, false) >= 0;
    }

    /**
     * Returns the results of {@code scans}, or null if they are large, depend on positions outside the cached intervals, or on a document
     * whose dictionary is not among {@code dictionaries}.
     */
    @Nullable
    List<ScanResult> runScans(List<Scan> scans, DictionarySet dictionaries) {
        if (scans.size() > 1) {
            prefetchBytes(MAX_PREFETCH_BYTES);
        }
        List<ScanResult> results = new ArrayList<>(scans.size());
        ScanBudget budget = new ScanBudget(Long.MAX_VALUE, MAX_STEPS, /* isLongScan= */ false);
        for (Scan scan : scans) {
            ScanResult result = runScan(scan, budget, dictionaries);
            if (result == null) {
                return null;
            }
            results.add(result);
        }
        // Overlapping scans repeat documents, and only a read of the store reserves memory for its reply.
        return budget.getSpentBytes() > MAX_REPLY_BYTES ? null : results;
    }

    /** Returns the result of {@code scan}, or null if it exceeds {@code budget} or depends on positions outside the cached intervals. */
    private @Nullable ScanResult runScan(Scan scan, ScanBudget budget, DictionarySet dictionaries) {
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
        CachedSource source = new CachedSource(scan, low, high, dictionaries);
        DocumentSelector selector = new DocumentSelector(scan, source, budget);
        ScanResult result = selector.selectDocuments();
        return (isComplete || result.hasMore()) && selector.findRemainingScan() == null && !source.lacksDictionary
                ? result
                : null;
    }

    /** The documents from the index {@code low} to {@code high}. It retains their encodings, and decodes one only for a filter. */
    private final class CachedSource implements DocumentSelector.Source {
        private final int firstEncodingField = getFirstPositionField() + getDocumentCount();
        private final int maxSegmentCount;
        private final int direction;
        private final int endIndex;
        private final int[] ranges;
        private int index;
        private int retainedCount;
        private final DictionarySet dictionaries;
        private long retainedBytes;
        private boolean hasCompressedDocument;
        private boolean lacksDictionary;

        CachedSource(Scan scan, int low, int high, DictionarySet dictionaries) {
            this.dictionaries = dictionaries;
            this.maxSegmentCount = scan.maxSegmentCount();
            this.direction = scan.isDescending() ? -1 : 1;
            this.index = scan.isDescending() ? high : low - 1;
            this.endIndex = scan.isDescending() ? low - 1 : high;
            this.ranges = new int[2 * Math.min(scan.limit(), high - low)];
        }

        @Override
        public boolean advance() {
            do {
                index += direction;
            } while (index != endIndex && getSegmentCount(index) > maxSegmentCount);
            return index != endIndex && !lacksDictionary;
        }

        @Override
        public boolean appliesDepth() {
            return true;
        }

        @Override
        public Position getPosition() {
            return PackedRoot.this.getPosition(getFirstPositionField() + index);
        }

        @Override
        public StoredDocument getDocument() {
            int start = getOffset(firstEncodingField + index);
            int end = getOffset(firstEncodingField + index + 1);
            StoredDocument document = CODEC.decode(Arrays.copyOfRange(bytes, start, end));
            checkDictionary(start, end);
            return lacksDictionary ? document.withJson(PLACEHOLDER_JSON) : dictionaries.decompressDocument(document);
        }

        @Override
        public void skipTo(Position boundary) {}

        @Override
        public long retainDocument() {
            int start = getOffset(firstEncodingField + index);
            int end = getOffset(firstEncodingField + index + 1);
            ranges[2 * retainedCount] = start;
            ranges[2 * retainedCount + 1] = end;
            retainedCount++;
            boolean isCompressed = checkDictionary(start, end);
            hasCompressedDocument |= isCompressed;
            // The count includes the compressed bytes too, which saves decoding their length.
            long byteCount = (long) end
                    - start
                    + ScanLimit.DOCUMENT_OVERHEAD_BYTES
                    + (isCompressed ? CompressedJson.getTextBytes(bytes, end) : 0);
            retainedBytes += byteCount;
            return byteCount;
        }

        /** Returns whether the document from {@code start} to {@code end} is compressed, and notes if its dictionary is missing. */
        private boolean checkDictionary(int start, int end) {
            int dictionaryId = CompressedJson.getDictionaryId(bytes, start, end);
            boolean isCompressed = dictionaryId != EncodedDocument.PLAIN;
            lacksDictionary |= isCompressed && dictionaries.findDecompressor(dictionaryId) == null;
            return isCompressed;
        }

        @Override
        public List<StoredDocument> getRetainedDocuments() {
            List<StoredDocument> documents = new EncodedList<>(CODEC, bytes, ranges, retainedCount);
            return hasCompressedDocument ? new CompressedDocuments(documents, dictionaries, retainedBytes) : documents;
        }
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
