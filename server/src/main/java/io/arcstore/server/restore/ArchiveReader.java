package io.arcstore.server.restore;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.FileCursor;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveFile;
import io.arcstore.protocol.RestoreRequest;
import io.arcstore.server.bulk.PartTasks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** Reads the documents of one task from an archive, as they were at its moment. */
public record ArchiveReader(
        Archive archive, RestoreRequest.StartTask request, RestoreMapping mapping, RestoreService.ReadPacer pacer) {
    /** A root needs one block of each change file, so the latency of the store limits it. A range needs memory for each reader. */
    private static final int ROOT_READER_COUNT = 32;

    private static final int RANGE_READER_COUNT = 8;

    /** Fewer bytes are not worth a turn of the event loop. */
    private static final int MIN_PACED_BYTES = 16 << 10;

    /** Reads all changes before it passes the first document to {@code consumer}. */
    public void readDocuments(Path temporaryDirectory, Consumer<StoredDocument> consumer) throws IOException {
        Interval interval = request.task().interval();
        try (StateMerger merger = new StateMerger(temporaryDirectory)) {
            List<ArchiveFile> changeFiles = request.changeFiles();
            PartTasks.runAll(
                    changeFiles.size(),
                    Interval.ofRootHash(interval.start()).encloses(interval) ? ROOT_READER_COUNT : RANGE_READER_COUNT,
                    index -> addChanges(archive.openChanges(changeFiles.get(index), interval), merger));
            for (ArchiveFile file : request.baseFiles()) {
                merger.addSortedRun(
                        file.extent().interval().start(), openBaseFile(archive.openDocuments(file, interval)));
            }
            merger.mergeDocuments(consumer);
        }
    }

    /** A subtree delete outside the prefix can be that of an ancestor. */
    private boolean addChanges(FileCursor<ChangeRecord> cursor, StateMerger merger) throws IOException {
        for (var changes = cursor.readNextRecords(); !changes.isEmpty(); changes = cursor.readNextRecords()) {
            awaitTurn(changes.stream().mapToLong(ChangeRecord::countBytes).sum());
            for (ChangeRecord change : changes) {
                if (change.timeMicros() <= request.timeMicros()
                        && (change.type() == ChangeRecord.Type.DELETE_SUBTREE
                                || mapping.isSelected(change.position()))) {
                    merger.addChange(change);
                }
            }
        }
        return true;
    }

    private StateMerger.ChangeCursor openBaseFile(FileCursor<StoredDocument> cursor) {
        Deque<StoredDocument> documents = new ArrayDeque<>();
        return () -> {
            if (documents.isEmpty()) {
                documents.addAll(cursor.readNextRecords());
                awaitTurn(documents.stream()
                        .mapToLong(StoredDocument::getByteCount)
                        .sum());
            }
            return documents.isEmpty() ? null : StateMerger.convertToPut(documents.remove());
        };
    }

    private void awaitTurn(long byteCount) throws InterruptedIOException {
        if (byteCount < MIN_PACED_BYTES) {
            return;
        }
        CountDownLatch turn = new CountDownLatch(1);
        pacer.submitTask(byteCount, turn::countDown);
        try {
            turn.await();
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the task was abandoned");
        }
    }
}
