package io.arcstore.archive.writer;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.FileIndex;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.ObjectNames;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.ArchiveFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The successor of a manifest. Only its last span changes, apart from the retention. */
final class ManifestDraft {
    /** Bounds the size of a manifest, which is written every few seconds. */
    private static final int MAX_CHANGE_FILE_COUNT = 512;

    private final Manifest previous;
    private final List<Manifest.IndexSet> indexSets;
    private final List<Manifest.Span> spans;
    private Manifest.@Nullable Base pendingBase;
    private long retentionSeconds;

    ManifestDraft(Manifest previous) {
        this.previous = previous;
        this.indexSets = new ArrayList<>(previous.indexSets());
        this.spans = new ArrayList<>(previous.spans());
        this.pendingBase = previous.pendingBase();
    }

    Manifest toManifest() {
        return new Manifest(
                getSequence(),
                previous.rootDepths(),
                List.copyOf(indexSets),
                List.copyOf(spans),
                pendingBase,
                retentionSeconds);
    }

    long getSequence() {
        return previous.sequence() + 1;
    }

    Manifest.Span getLastSpan() {
        return spans.getLast();
    }

    Manifest.@Nullable Base findPendingBase() {
        return pendingBase;
    }

    void setPendingBase(Manifest.Base base) {
        pendingBase = base;
    }

    /** Abandons the pending base, and the last span unless that restores something. */
    void startSpan(long epoch, long firstSecond) {
        spans.removeIf(span -> span.findRestorableRange() == null);
        spans.add(new Manifest.Span(epoch, firstSecond, firstSecond, List.of(), List.of(), List.of()));
        pendingBase = null;
    }

    void completeBase(Manifest.Base base) {
        Manifest.Span span = spans.removeLast();
        spans.add(new Manifest.Span(
                span.epoch(),
                span.firstSecond(),
                span.endSecond(),
                concatLists(span.bases(), List.of(base)),
                span.changeIndexes(),
                span.changeFiles()));
        pendingBase = null;
    }

    /** Extends the last span to {@code endSecond}. {@code files} have all changes of the new seconds. */
    void addChanges(Archive archive, List<ArchiveFile> files, long endSecond) throws IOException {
        Manifest.Span span = spans.getLast();
        List<ArchiveFile> changeFiles = concatLists(span.changeFiles(), files);
        List<Manifest.ChangeIndex> changeIndexes = span.changeIndexes();
        if (changeFiles.size() >= MAX_CHANGE_FILE_COUNT) {
            Manifest.ChangeIndex index = new Manifest.ChangeIndex(
                    ObjectNames.createChangeName(endSecond),
                    changeFiles.stream()
                            .mapToLong(ArchiveFile::firstSecond)
                            .min()
                            .orElseThrow(),
                    endSecond);
            archive.createIndex(index.name(), new FileIndex(changeFiles, List.of()));
            changeIndexes = concatLists(changeIndexes, List.of(index));
            changeFiles = List.of();
        }
        spans.set(
                spans.size() - 1,
                new Manifest.Span(
                        span.epoch(), span.firstSecond(), endSecond, span.bases(), changeIndexes, changeFiles));
    }

    /** Records that the cluster has {@code definitions} from {@code firstSecond} on. No earlier call has had a later second. */
    void setIndexes(long firstSecond, List<IndexDefinition> definitions) {
        if (!definitions.equals(
                indexSets.isEmpty() ? List.of() : indexSets.getLast().definitions())) {
            indexSets.add(new Manifest.IndexSet(firstSecond, definitions));
        }
    }

    /** Drops what no moment of the retention needs. The latest restorable moment stays, however old it is. */
    void applyRetention(long nowSecond, long newRetentionSeconds) {
        retentionSeconds = newRetentionSeconds;
        long oldestSecond = nowSecond - retentionSeconds;
        while (spans.getFirst().endSecond() <= oldestSecond
                && spans.stream().skip(1).anyMatch(span -> span.findRestorableRange() != null)) {
            spans.removeFirst();
        }
        spans.replaceAll(span -> dropOldBases(span, Math.min(oldestSecond, span.endSecond() - 1)));
        while (indexSets.size() > 1
                && indexSets.get(1).firstSecond() <= spans.getFirst().firstSecond()) {
            indexSets.removeFirst();
        }
    }

    private static Manifest.Span dropOldBases(Manifest.Span span, long oldestSecond) {
        List<Manifest.Base> bases = span.bases();
        while (bases.size() > 1 && bases.get(1).endSecond() <= oldestSecond) {
            bases = bases.subList(1, bases.size());
        }
        long firstSecond =
                bases.isEmpty() ? span.firstSecond() : bases.getFirst().firstSecond();
        return new Manifest.Span(
                span.epoch(),
                firstSecond,
                span.endSecond(),
                List.copyOf(bases),
                span.changeIndexes().stream()
                        .filter(index -> index.endSecond() > firstSecond)
                        .toList(),
                span.changeFiles().stream()
                        .filter(file -> file.endSecond() > firstSecond)
                        .toList());
    }

    private static <T> List<T> concatLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
