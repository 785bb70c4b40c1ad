package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.IndexScope;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the results of one scan over the partitions of a root, and asks for only as many partitions as its limit needs. */
final class ScanMerger {
    /** A stripe is asked for its expected share of the limit, plus this many standard deviations. */
    private static final int SHARE_DEVIATIONS = 4;

    /** For a count it selects keys, because the numbers of stripes that end at different positions could not be added. */
    private final Scan scan;

    private final boolean isCount;
    private final Comparator<Position> order;

    /** In the order in which the scan enters them. */
    private final List<Arc> unreadPartitions = new ArrayList<>();

    /** The rest of the scan of each stripe that has more than the share that it was asked for. */
    private final Map<Long, Scan> remainders = new HashMap<>();

    private final List<StoredDocument> documents = new ArrayList<>();

    /** The earliest point after which documents exist that a partition did not return, or that were discarded. */
    private @Nullable Position truncation;

    /** Those of all partitions. One that is the {@link #truncation} becomes that of the result. */
    private final Map<Position, ScanResult.Suspension> suspensions = new HashMap<>();

    private int stepCount;

    ScanMerger(Scan scan, List<Arc> partitions) {
        this.isCount = scan.countsDocuments();
        this.scan = isCount ? scan.withSelection(scan.getSelection().withOutput(Selection.Output.KEYS)) : scan;
        this.order = scan.isDescending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
        for (Arc partition : partitions) {
            if (partition.extent().overlaps(scan.getDocumentInterval())) {
                unreadPartitions.add(partition);
            }
        }
        sortUnreadPartitions();
    }

    /**
     * Returns the partitions to read next, or none if the result is known. Steps grow, so that empty partitions cost few of them.
     * A step has as many partitions as there are stripes, not counting those that are expected to be empty.
     */
    List<Arc> takeNextPartitions(Predicate<Arc> isExpectedEmpty) {
        List<Arc> next = new ArrayList<>();
        if (unreadPartitions.isEmpty()) {
            return next;
        }
        Position entryPoint = getEntryPoint(unreadPartitions.get(0));
        if (endsBefore(unreadPartitions.get(0)) || countBefore(entryPoint) > scan.limit()) {
            return next;
        }
        int minCount = Math.max(1, stepCount);
        int count = 0;
        while (!unreadPartitions.isEmpty()
                && (count < minCount || getEntryPoint(unreadPartitions.get(0)).equals(entryPoint))) {
            Arc partition = unreadPartitions.remove(0);
            next.add(partition);
            if (!isExpectedEmpty.test(partition)) {
                Stripe stripe = partition.extent().stripe();
                minCount = Math.max(minCount, stripe == null ? 1 : stripe.count());
                count++;
            }
        }
        stepCount++;
        return next;
    }

    Scan getScan() {
        return scan;
    }

    Scan clipScan(Arc partition) {
        Scan remainder = remainders.get(partition.id());
        if (remainder != null) {
            return remainder;
        }
        if (scan.index() != null) {
            return scan;
        }
        Stripe stripe = partition.extent().stripe();
        Interval interval = scan.interval().intersect(partition.extent().interval());
        double share =
                (scan.limit() + 1.0) / (stripe == null || partition.extent().encloses(interval) ? 1 : stripe.count());
        int limit = (int) Math.min(scan.limit(), Math.ceil(share + SHARE_DEVIATIONS * Math.sqrt(share)));
        return scan.withInterval(interval).withLimit(limit);
    }

    /** Like {@link #clipScan}, without the positions beyond the end of the result. Requires that it does not {@link #endsBefore} {@code partition}. */
    Scan clipScanToResult(Arc partition) {
        Scan part = clipScan(partition);
        if (truncation == null) {
            return part;
        }
        Interval interval = part.interval();
        return part.withInterval(
                scan.isDescending()
                        ? new Interval(Position.max(interval.start(), truncation), interval.end())
                        : new Interval(interval.start(), Position.min(interval.end(), truncation)));
    }

    boolean isTruncated() {
        return truncation != null;
    }

    boolean isSuspended() {
        return !suspensions.isEmpty();
    }

    /** Ends a scan that has not started, and that may pass many keys, with an empty result that has more. */
    void deferIfLong() {
        boolean mayBeLong = scan.selection() != null || scan.maxSegmentCount() < Limits.MAX_COORDINATE_SEGMENTS;
        if (mayBeLong && stepCount == 0 && !unreadPartitions.isEmpty()) {
            truncateAt(getStartPoint(scan));
        }
    }

    /** Adds a result with its visible intents, which have up to {@code deleteCount} deletes, and asks for its remainder in a later step. */
    void addMergedResult(Arc partition, IntentOverlay.Merged merged, int deleteCount) {
        Scan remainder = merged.remainder();
        if (remainder == null) {
            addResult(partition, merged.result());
            return;
        }
        documents.addAll(merged.result().documents());
        // The remainder can have as many deleted documents, and with a limit of 0 it would pass none of them.
        addRemainder(
                partition, remainder.withLimit((int) Math.min(Integer.MAX_VALUE, scan.limit() + 1L + deleteCount)));
    }

    /** Returns the positions of the deferred puts in the result, which must be complete. */
    List<Position> listDeferredPositions() {
        trimDocuments(Long.MAX_VALUE);
        return documents.stream()
                .filter(IntentOverlay::isDeferred)
                .map(StoredDocument::position)
                .toList();
    }

    void completeDeferredDocuments(Function<Position, StoredDocument> documentFinder) {
        documents.replaceAll(document -> IntentOverlay.isDeferred(document)
                ? documentFinder.apply(document.position()).withVersion(document.version())
                : document);
    }

    boolean hasRemainder(Arc partition) {
        return remainders.containsKey(partition.id());
    }

    /** With the puts of intents, {@code result} can exceed the limit of its scan. */
    void addResult(Arc partition, ScanResult result) {
        documents.addAll(result.documents());
        Scan part = clipScan(partition);
        ScanResult.Suspension suspension = result.suspension();
        IndexScope index = part.index();
        if (suspension != null && index != null && index.stopsAtOtherPartitions()) {
            // The rest is needed only if the entries that have stopped it were stale.
            addRemainder(partition, part.continueAfter(suspension.boundary()).withIndex(index.withoutEarlyStop()));
        } else if (suspension != null) {
            suspensions.put(suspension.boundary(), suspension);
            truncateAt(suspension.boundary());
        } else if (result.hasMore()
                && part.limit() < scan.limit()
                && result.documents().size() >= part.limit()) {
            addRemainder(partition, getLastPosition(result));
        } else if (result.hasMore()) {
            Position end = result.documents().isEmpty()
                    ? getEntryPoint(partition)
                    : getStartPoint(scan.continueAfter(getLastPosition(result)));
            truncateAt(end);
        }
    }

    /**
     * Discards the documents that are not in the result so far, which stops at the first document that starts after
     * {@code maxBytes}. Returns the bytes that remain.
     */
    long trimDocuments(long maxBytes) {
        documents.sort(Comparator.comparing(StoredDocument::position, order));
        int maxCount = Math.min(scan.limit(), truncation == null ? documents.size() : countBefore(truncation));
        int count = 0;
        long byteCount = 0;
        for (; count < maxCount && byteCount < maxBytes; count++) {
            byteCount += ScanLimit.getReplyBytes(documents.get(count));
        }
        if (count < documents.size()) {
            Position discarded = documents.get(count).position();
            truncateAt(scan.isDescending() ? discarded.getSuccessor() : discarded);
            documents.subList(count, documents.size()).clear();
        }
        return byteCount;
    }

    /** Returns the result, which stops at the first document that starts after {@code maxBytes}. */
    ScanResult createResult(long maxBytes) {
        trimDocuments(maxBytes);
        ScanResult.Suspension suspension = suspensions.get(truncation);
        if (!isCount) {
            return new ScanResult(List.copyOf(documents), truncation != null, suspension);
        } else if (suspension != null) {
            return new ScanResult(List.of(), true, suspension, documents.size());
        }
        Position lastPosition =
                documents.isEmpty() ? null : documents.get(documents.size() - 1).position();
        return ScanResult.ofCount(scan, documents.size(), lastPosition, truncation != null);
    }

    /** Returns whether the result ends before the scan enters {@code partition}. */
    boolean endsBefore(Arc partition) {
        return truncation != null && order.compare(truncation, getEntryPoint(partition)) <= 0;
    }

    /** Returns the bytes of the documents that the scan passes before it enters {@code partition}. */
    long sumBytesBefore(Arc partition) {
        return streamBefore(getEntryPoint(partition))
                .mapToLong(ScanLimit::getReplyBytes)
                .sum();
    }

    private void addRemainder(Arc partition, Position lastPosition) {
        addRemainder(
                partition, scan.withInterval(clipScan(partition).interval()).continueAfter(lastPosition));
    }

    private void addRemainder(Arc partition, Scan remainder) {
        remainders.put(partition.id(), remainder);
        unreadPartitions.add(partition);
        sortUnreadPartitions();
    }

    private void sortUnreadPartitions() {
        unreadPartitions.sort((first, second) -> order.compare(getEntryPoint(first), getEntryPoint(second)));
    }

    private void truncateAt(Position point) {
        if (truncation == null || order.compare(point, truncation) < 0) {
            truncation = point;
        }
    }

    /** Counts the documents that the scan passes before it reaches the boundary {@code point}. */
    private int countBefore(Position point) {
        return (int) streamBefore(point).count();
    }

    private Stream<StoredDocument> streamBefore(Position point) {
        return documents.stream().filter(document -> document.position().isBefore(point) != scan.isDescending());
    }

    private Position getEntryPoint(Arc partition) {
        Scan remainder = remainders.get(partition.id());
        if (remainder != null || scan.index() != null) {
            return getStartPoint(clipScan(partition));
        }
        Interval interval = scan.interval().intersect(partition.extent().interval());
        return scan.isDescending() ? interval.end() : interval.start();
    }

    private static Position getLastPosition(ScanResult result) {
        return result.documents().get(result.documents().size() - 1).position();
    }

    private static Position getStartPoint(Scan part) {
        return part.isDescending() ? part.interval().end() : part.interval().start();
    }
}
