package io.arcstore.protocol;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The secondary intents that can change the result of the scan with {@code scanIndex}. See journal/pages-beside-intents.md.
 *
 * @param coveredInterval the first part of the scan, in which the result and {@code intents} are complete
 * @param needsRemainder whether the rest of the scan must be read to learn if it selects a document
 */
public record IntentOverlay(int scanIndex, Interval coveredInterval, boolean needsRemainder, List<Intent> intents) {
    /** Stands for the document of a {@link DeferredPut} in a merged result. */
    private static final byte[] DEFERRED_JSON = new byte[0];

    /**
     * The changes of one intent in the covered interval. Its primary is named by its arc, because the reader may not be permitted to see
     * the position.
     *
     * @param primarySplitEpoch the arc had the primary in this epoch, and so in every earlier one
     * @param puts as the scan would return them, but without a version
     * @param deletes they precede the puts, and include each put that the scan does not select
     */
    public record Intent(
            long id,
            long primaryArcId,
            long primarySplitEpoch,
            List<StoredDocument> puts,
            List<DeferredPut> deferredPuts,
            List<Interval> deletes) {
        public boolean hasPrimaryOf(Intent other) {
            return primaryArcId == other.primaryArcId && primarySplitEpoch == other.primarySplitEpoch;
        }
    }

    /** A put without its document. A hot partition has many more puts than a page can use, and most of them are not visible yet. */
    public record DeferredPut(Position position, int jsonBytes) {}

    /** The scan continues with {@code remainder}, unless that is null and {@code result} is all that the partition had to return. */
    public record Merged(ScanResult result, @Nullable Scan remainder) {}

    public static long countBytes(Interval delete) {
        return ScanLimit.DOCUMENT_OVERHEAD_BYTES
                + (long) delete.start().bytes().length
                + delete.end().bytes().length;
    }

    @SuppressWarnings("ReferenceEquality")
    public static boolean isDeferred(StoredDocument document) {
        return document.json() == DEFERRED_JSON;
    }

    public int countDeletes() {
        return intents.stream().mapToInt(intent -> intent.deletes().size()).sum();
    }

    public long countBytes() {
        long byteCount = 0;
        for (Intent intent : intents) {
            for (StoredDocument put : intent.puts()) {
                byteCount += ScanLimit.getReplyBytes(put);
            }
            for (DeferredPut put : intent.deferredPuts()) {
                byteCount += ScanLimit.DOCUMENT_OVERHEAD_BYTES + put.position().bytes().length;
            }
            for (Interval delete : intent.deletes()) {
                byteCount += countBytes(delete);
            }
        }
        return byteCount;
    }

    /** Applies the intents that have a key in {@code versionsByIntentId} to {@code stored}, the result of {@code scan}. It can exceed the limit. */
    public Merged mergeWith(Scan scan, ScanResult stored, Map<Long, Long> versionsByIntentId) {
        NavigableMap<Position, StoredDocument> documents = new TreeMap<>();
        stored.documents().forEach(document -> documents.put(document.position(), document));
        List<Interval> deletes = new ArrayList<>();
        for (Intent intent : intents) {
            if (versionsByIntentId.containsKey(intent.id())) {
                long version = versionsByIntentId.getOrDefault(intent.id(), 0L);
                deletes.addAll(intent.deletes());
                for (Interval delete : intent.deletes()) {
                    documents.subMap(delete.start(), delete.end()).clear();
                }
                for (StoredDocument put : intent.puts()) {
                    documents.put(put.position(), put.withVersion(version));
                }
                for (DeferredPut put : intent.deferredPuts()) {
                    documents.put(put.position(), new StoredDocument(put.position(), version, DEFERRED_JSON));
                }
            }
        }
        List<StoredDocument> merged =
                List.copyOf((scan.isDescending() ? documents.descendingMap() : documents).values());
        if (!needsRemainder && !isShortened(scan, stored, documents)) {
            return new Merged(new ScanResult(merged, stored.hasMore(), stored.suspension()), null);
        }
        Interval rest = findRest(scan, deletes);
        return rest.isEmpty()
                ? new Merged(new ScanResult(merged, false), null)
                : new Merged(new ScanResult(merged, true), scan.withInterval(rest));
    }

    /** Returns whether {@code merged} has room for documents that the limit or the size of {@code stored} has excluded. */
    private static boolean isShortened(Scan scan, ScanResult stored, Map<Position, StoredDocument> merged) {
        if (!stored.hasMore() || stored.suspension() != null) {
            return false;
        }
        boolean hasStoppedForSize = stored.documents().size() < scan.limit();
        for (StoredDocument document : stored.documents()) {
            StoredDocument replacement = merged.get(document.position());
            if (replacement == null || (hasStoppedForSize && replacement.getByteCount() < document.getByteCount())) {
                return true;
            }
        }
        return false;
    }

    /** Skips a deleted subtree that extends beyond the covered interval. Its node has ended it at the first put of the same intent. */
    private Interval findRest(Scan scan, List<Interval> deletes) {
        Interval whole = scan.interval();
        Position boundary = scan.isDescending() ? coveredInterval.start() : coveredInterval.end();
        for (Interval delete : deletes) {
            boundary =
                    scan.isDescending() ? Position.min(boundary, delete.start()) : Position.max(boundary, delete.end());
        }
        return scan.isDescending() ? new Interval(whole.start(), boundary) : new Interval(boundary, whole.end());
    }
}
