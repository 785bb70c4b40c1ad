package io.arcstore.verification.faults;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.FileCursor;
import io.arcstore.archive.format.RestorePoint;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveFile;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Computes the documents of a moment from an archive, in memory and without the code of a restore. */
final class ArchiveReplay {
    private ArchiveReplay() {}

    /** Returns what {@code converter} keeps of each document in {@code hashes}, which consists of whole root hashes. */
    static <T> NavigableMap<Position, T> replayPoint(
            Archive archive, RestorePoint point, Interval hashes, Function<StoredDocument, T> converter)
            throws IOException {
        NavigableMap<Position, T> documents = new TreeMap<>();
        for (ArchiveFile file : point.baseFiles()) {
            readRecords(archive.openDocuments(file, hashes), document -> {
                if (!file.extent().contains(document.position())
                        || documents.put(document.position(), converter.apply(document)) != null) {
                    throw new AssertionError(file + " must not have " + document.position());
                }
            });
        }
        for (ArchiveFile file : point.changeFiles()) {
            readRecords(archive.openChanges(file, hashes), change -> {
                if (change.timeMicros() > point.timeMicros()) {
                    return;
                }
                Position position = change.position();
                documents.remove(position);
                if (change.type() == ChangeRecord.Type.DELETE_SUBTREE) {
                    documents.subMap(position, position.getSubtreeEnd()).clear();
                } else if (change.json() != null) {
                    documents.put(
                            position,
                            converter.apply(
                                    new StoredDocument(position, change.version(), change.json(), change.expiresAt())));
                }
            });
        }
        return documents;
    }

    private static <R> void readRecords(FileCursor<R> cursor, Consumer<R> consumer) throws IOException {
        for (List<R> records = cursor.readNextRecords(); !records.isEmpty(); records = cursor.readNextRecords()) {
            records.forEach(consumer);
        }
    }
}
