package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanFilter;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import io.arcstore.protocol.wire.ReplyBytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates the secondary intents of a partition into the {@link IntentOverlay} of the result of one scan. Any thread may use it. */
public final class OverlayBuilder {
    private final Scan scan;
    private final ScanResult stored;
    private final List<SelectedChanges> selectedChanges = new ArrayList<>();

    /** The part of the scan that {@link #stored} has passed, up to the first unresolved patch. */
    private final Interval scannedInterval;

    private final boolean endsAtPatch;

    /** The first unresolved patch in the order of the scan. */
    private @Nullable Position firstPatch;

    private int changeCount;
    private int putCount;
    private long jsonBytes;

    /** The changes of {@code intent} in the whole interval of the scan. */
    private record SelectedChanges(TransactionRow.Intent intent, List<StoredDocument> puts, List<Interval> deletes) {}

    /** {@code result} replaces the stored one, because it ends with the covered interval of {@code overlay}. */
    public record Built(ScanResult result, IntentOverlay overlay) {}

    public OverlayBuilder(Scan scan, ScanResult stored, List<TransactionRow.Intent> intents) {
        this.scan = scan;
        this.stored = stored;
        ScanFilter filter = scan.createFilter();
        for (TransactionRow.Intent intent : IndexIntents.translateIntents(intents, scan, stored)) {
            selectChanges(intent, filter);
        }
        Interval passed = selectedChanges.isEmpty() ? scan.interval() : findScannedInterval();
        this.endsAtPatch = firstPatch != null && passed.contains(firstPatch);
        this.scannedInterval = firstPatch != null && endsAtPatch ? getIntervalBefore(firstPatch) : passed;
    }

    /** Returns whether one of {@code intents}, which are null if they are unknown, could change one of the {@code results} of {@code scans}. */
    public static boolean isAnyAffected(
            List<Scan> scans, List<ScanResult> results, @Nullable List<TransactionRow.Intent> intents) {
        if (intents == null || intents.isEmpty()) {
            return intents == null;
        }
        for (int index = 0; index < scans.size(); index++) {
            if (new OverlayBuilder(scans.get(index), results.get(index), intents).isAffected()) {
                return true;
            }
        }
        return false;
    }

    /** A put beyond the scanned interval changes nothing, since the result has more anyway. A delete there can remove all the rest. */
    public boolean isAffected() {
        if (endsAtPatch || mayPatchDelete()) {
            return true;
        }
        for (SelectedChanges changes : selectedChanges) {
            if (!changes.deletes().isEmpty()
                    || changes.puts().stream().anyMatch(put -> scannedInterval.contains(put.position()))) {
                return true;
            }
        }
        return false;
    }

    /**
     * The result and the overlay together stop at the first position after {@code stopBytes}, but not before their first.
     *
     * @param mayDeferPuts whether the reader is far from the byte limit of a reply, so that it can merge without the documents
     */
    public Built buildOverlay(int scanIndex, long stopBytes, boolean mayDeferPuts, Function<Position, Arc> arcFinder) {
        Position lastPosition = estimateMaxBytes() < stopBytes ? null : findLastPosition(stopBytes);
        Interval covered = lastPosition == null ? scannedInterval : scan.getIntervalThrough(lastPosition);
        boolean defersPuts = mayDeferPuts
                && scan.index() == null
                && putCount > scan.limit()
                && scan.getSelection().fields() == null
                && scan.getSelection().output() == Selection.Output.DOCUMENTS;
        boolean hasLaterDelete = mayPatchDelete();
        List<IntentOverlay.Intent> intents = new ArrayList<>();
        Arc primary = null;
        for (SelectedChanges changes : selectedChanges) {
            List<StoredDocument> puts = selectDocuments(changes.puts(), covered);
            List<Interval> deletes = new ArrayList<>();
            for (Interval delete : changes.deletes()) {
                hasLaterDelete |= !covered.encloses(delete);
                if (covered.overlaps(delete)) {
                    deletes.add(endBeforeLaterPuts(delete, changes.puts(), covered));
                }
            }
            if (!puts.isEmpty() || !deletes.isEmpty()) {
                TransactionRow.Intent intent = changes.intent();
                if (primary == null || !primary.extent().contains(intent.primary())) {
                    primary = arcFinder.apply(intent.primary());
                }
                intents.add(new IntentOverlay.Intent(
                        intent.id(),
                        primary.id(),
                        primary.splitEpoch(),
                        defersPuts ? List.of() : puts,
                        defersPuts ? deferPuts(puts) : List.of(),
                        deletes));
            }
        }
        boolean isCut = lastPosition != null || endsAtPatch;
        boolean needsRemainder = isCut || (hasLaterDelete && stored.suspension() == null);
        return new Built(
                isCut ? new ScanResult(selectDocuments(stored.documents(), covered), true) : stored,
                new IntentOverlay(scanIndex, covered, needsRemainder, intents));
    }

    private void selectChanges(TransactionRow.Intent intent, ScanFilter filter) {
        SelectedChanges selected = null;
        for (Change change : intent.changes()) {
            if (change instanceof Change.DocumentChange documentChange
                    && overlapsScan(documentChange)
                    && filter.findSkipBoundary(documentChange.position()) == null) {
                if (selected == null) {
                    selected = new SelectedChanges(intent, new ArrayList<>(1), new ArrayList<>());
                    selectedChanges.add(selected);
                }
                addChange(documentChange, filter, selected);
            }
        }
    }

    private void addChange(Change.DocumentChange change, ScanFilter filter, SelectedChanges selected) {
        if (change instanceof Change.Patch) {
            if (firstPatch == null || change.position().isBefore(firstPatch) != scan.isDescending()) {
                firstPatch = change.position();
            }
            return;
        }
        StoredDocument document = change instanceof Change.Put put ? filter.apply(put.toDocument(0)) : null;
        if (document == null) {
            selected.deletes().add(change.getInterval().intersect(scan.interval()));
        } else {
            selected.puts().add(document);
            putCount++;
            jsonBytes += document.json().length;
        }
        changeCount++;
    }

    /** Returns whether an unresolved patch may remove its document from the result, by no longer matching. */
    private boolean mayPatchDelete() {
        return firstPatch != null && !scan.getSelection().where().isEmpty();
    }

    private boolean overlapsScan(Change.DocumentChange change) {
        return change instanceof Change.DeleteSubtree
                ? change.getInterval().overlaps(scan.interval())
                : scan.interval().contains(change.position());
    }

    private long estimateMaxBytes() {
        return ReplyBytes.sumResults(List.of(stored))
                + jsonBytes
                + changeCount * (long) (ScanLimit.MAX_DOCUMENT_REPLY_BYTES - Limits.MAX_DOCUMENT_BYTES);
    }

    private static List<IntentOverlay.DeferredPut> deferPuts(List<StoredDocument> puts) {
        List<IntentOverlay.DeferredPut> deferred = new ArrayList<>(puts.size());
        for (StoredDocument put : puts) {
            deferred.add(new IntentOverlay.DeferredPut(put.position(), put.json().length));
        }
        return deferred;
    }

    private Interval findScannedInterval() {
        if (!stored.hasMore()) {
            return scan.interval();
        } else if (stored.suspension() != null) {
            return scan.getIntervalThrough(stored.suspension().boundary());
        } else if (!stored.documents().isEmpty()) {
            return scan.getIntervalThrough(stored.documents().getLast().position());
        }
        Position start =
                scan.isDescending() ? scan.interval().end() : scan.interval().start();
        return new Interval(start, start);
    }

    private Interval getIntervalBefore(Position position) {
        return scan.isDescending()
                ? new Interval(position.getSuccessor(), scan.interval().end())
                : new Interval(scan.interval().start(), position);
    }

    /** Returns the position after which the reply must stop for its size, or null if the whole scanned interval fits. */
    private @Nullable Position findLastPosition(long stopBytes) {
        NavigableMap<Position, Long> byteCounts = new TreeMap<>(
                scan.isDescending() ? Comparator.<Position>reverseOrder() : Comparator.<Position>naturalOrder());
        List<StoredDocument> documents = new ArrayList<>(stored.documents());
        for (SelectedChanges changes : selectedChanges) {
            documents.addAll(selectDocuments(changes.puts(), scannedInterval));
            // A stop at the start of the scan would pass no document, and a subtree delete there would cause it again.
            changes.deletes().stream()
                    .filter(delete -> scannedInterval.start().isBefore(delete.start())
                            && scannedInterval.contains(delete.start()))
                    .forEach(delete -> byteCounts.merge(delete.start(), IntentOverlay.countBytes(delete), Long::sum));
        }
        documents.forEach(
                document -> byteCounts.merge(document.position(), ScanLimit.getReplyBytes(document), Long::sum));
        long byteCount = 0;
        for (Position position : byteCounts.navigableKeySet()) {
            byteCount += byteCounts.getOrDefault(position, 0L);
            if (byteCount >= stopBytes) {
                return byteCounts.higherKey(position) == null ? null : position;
            }
        }
        return null;
    }

    /** The reader skips what {@code delete} has beyond {@code covered}, so that must not include one of the {@code puts} of its intent. */
    private Interval endBeforeLaterPuts(Interval delete, List<StoredDocument> puts, Interval covered) {
        if (covered.encloses(delete)) {
            return delete;
        }
        Interval ended = delete;
        for (StoredDocument put : puts) {
            if (ended.contains(put.position()) && !covered.contains(put.position())) {
                ended = scan.isDescending()
                        ? new Interval(put.position().getSuccessor(), ended.end())
                        : new Interval(ended.start(), put.position());
            }
        }
        return ended;
    }

    private static List<StoredDocument> selectDocuments(List<StoredDocument> documents, Interval interval) {
        List<StoredDocument> selected = new ArrayList<>(documents);
        selected.removeIf(document -> !interval.contains(document.position()));
        return selected;
    }
}
