package io.arcstore.storage.api;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The expected documents and damaged intervals of one key prefix. */
public record DamageModel(NavigableMap<Position, StoredDocument> documents, IntervalSet marks) {
    /** Stands for a {@link DamagedDataException} in a list of versions. */
    public static final long DAMAGED = -1;

    public static final long ABSENT = -2;

    public DamageModel() {
        this(new TreeMap<>(), new IntervalSet());
    }

    public void applyOperation(StoreOperation operation) {
        switch (operation) {
            case StoreOperation.PutDocument put -> {
                deleteInterval(Interval.ofDocument(put.document().position()));
                documents.put(put.document().position(), put.document());
            }
            case StoreOperation.DeleteDocument deletion -> deleteInterval(Interval.ofDocument(deletion.position()));
            case StoreOperation.DeleteInterval deletion -> deleteInterval(deletion.interval());
            case StoreOperation.MarkDamaged mark -> marks.add(mark.interval());
            default -> throw new IllegalArgumentException("operation " + operation + " changes no position");
        }
    }

    /** Returns what {@link #scanVersions} must return. */
    public List<Long> predictScan(Interval interval, boolean isDescending) {
        List<Interval> damaged = marks.intersect(interval);
        Interval readable = damaged.isEmpty()
                ? interval
                : isDescending
                        ? new Interval(damaged.getLast().end(), interval.end())
                        : new Interval(interval.start(), damaged.getFirst().start());
        var inside = documents.subMap(readable.start(), true, readable.end(), false);
        List<Long> versions = new ArrayList<>();
        (isDescending ? inside.reversed() : inside).values().forEach(document -> versions.add(document.version()));
        if (!damaged.isEmpty()) {
            versions.add(DAMAGED);
        }
        return versions;
    }

    /** Returns what {@link #findVersion} must return. */
    public long predictLookup(Position position) {
        List<Long> versions = predictScan(Interval.ofDocument(position), false);
        return versions.isEmpty() ? ABSENT : versions.getFirst();
    }

    public static long findVersion(StoreView view, int keyPrefix, Position position) {
        try {
            StoredDocument document = view.findDocument(keyPrefix, position);
            return document == null ? ABSENT : document.version();
        } catch (DamagedDataException _) {
            return DAMAGED;
        }
    }

    /** Scans {@code interval} after a skip to {@code boundary}, unless that is null. */
    public static List<Long> scanVersions(
            StoreView view, int keyPrefix, Interval interval, boolean isDescending, Position boundary) {
        List<Long> versions = new ArrayList<>();
        try (DocumentCursor cursor = view.openCursor(keyPrefix, interval, isDescending)) {
            if (boundary != null) {
                cursor.skipTo(boundary);
            }
            while (cursor.advance() != null) {
                versions.add(cursor.getDocument().version());
            }
        } catch (DamagedDataException _) {
            versions.add(DAMAGED);
        }
        return versions;
    }

    public static List<Interval> listMarks(StoreView view, int keyPrefix, Interval interval) {
        List<Interval> marks = new ArrayList<>();
        Interval mark;
        for (Interval rest = interval;
                !rest.isEmpty() && (mark = view.findDamagedInterval(keyPrefix, rest)) != null;
                rest = new Interval(mark.end(), interval.end())) {
            marks.add(mark);
        }
        return marks;
    }

    private void deleteInterval(Interval interval) {
        documents.subMap(interval.start(), interval.end()).clear();
        marks.remove(interval);
    }
}
