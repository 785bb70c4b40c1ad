package io.arcstore.archive.writer;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.FileBuilder;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveFile;
import io.arcstore.protocol.ArchiveRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the tasks of a coordinator. It keeps no state, so a task can be repeated on any node. */
public final class ArchiveWorker {
    /** How long a coordinator waits for a task. */
    public static final Duration TASK_TIMEOUT = Duration.ofSeconds(90);

    /** How many tasks of a base a node gets at once. One reads while the other compresses or uploads. */
    public static final int BASE_TASKS_PER_NODE = 2;

    /** The heap of the changes of one file. */
    static final int CHANGE_FILE_BYTES = 8 << 20;

    private static final int BASE_FILE_BYTES = 4 << 20;
    private static final int BASE_FILE_JSON_BYTES = 32 << 20;

    /** Ends a file early on a slow node, so that its task meets the timeout. */
    private static final Duration BASE_FILE_DURATION = Duration.ofSeconds(15);

    private ArchiveWorker() {}

    /** Returns files that are durable in {@code archive}. */
    public static List<ArchiveFile> runTask(ArchiveHost host, Archive archive, ArchiveRequest.Task task)
            throws IOException, InterruptedException {
        archive.checkHeader();
        return switch (task) {
            case ArchiveRequest.WriteChangeFiles changes -> writeChangeFiles(host, archive, changes);
            case ArchiveRequest.WriteBaseFile base -> List.of(writeBaseFile(host, archive, base));
        };
    }

    private static List<ArchiveFile> writeChangeFiles(
            ArchiveHost host, Archive archive, ArchiveRequest.WriteChangeFiles task)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TASK_TIMEOUT.toNanos();
        ChangeFilter filter = new ChangeFilter(task.firstHash(), task.lastHash(), null, false);
        ArchiveHost.ChangeStream stream =
                host.openChanges(task.createdEpoch(), filter, task.firstSecond(), task.endSecond());
        List<ArchiveFile> files = new ArrayList<>();
        List<ChangeRecord> buffer = new ArrayList<>();
        long bufferedBytes = 0;
        for (List<ChangeRecord> changes = stream.readChanges(); changes != null; changes = stream.readChanges()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new ArcstoreException(ErrorCode.UNAVAILABLE, "writing the changes has exceeded " + TASK_TIMEOUT);
            }
            for (ChangeRecord change : changes) {
                if (change.type() == ChangeRecord.Type.GAP) {
                    throw new ArcstoreException(ErrorCode.UNAVAILABLE, "an arc has lost changes");
                }
                buffer.add(change);
                bufferedBytes += change.countBytes();
                if (bufferedBytes >= CHANGE_FILE_BYTES) {
                    files.add(archive.createChangeFile(buffer, filter.getInterval()));
                    buffer.clear();
                    bufferedBytes = 0;
                }
            }
        }
        if (!buffer.isEmpty()) {
            files.add(archive.createChangeFile(buffer, filter.getInterval()));
        }
        return files;
    }

    /** The extent of the result is the part of that of {@code task} which the file covers. */
    private static ArchiveFile writeBaseFile(ArchiveHost host, Archive archive, ArchiveRequest.WriteBaseFile task)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + BASE_FILE_DURATION.toNanos();
        FileBuilder<StoredDocument> builder = archive.startBaseFile(task.baseId());
        Interval interval = task.extent().interval();
        Position end = interval.end();
        long endSecond;
        try (ArchiveHost.DocumentStream stream = host.openDocuments(task)) {
            endSecond = stream.getEndSecond();
            for (var documents = stream.readDocuments(); !documents.isEmpty(); documents = stream.readDocuments()) {
                for (StoredDocument document : documents) {
                    builder.addRecord(document);
                }
                if (builder.getByteCount() >= BASE_FILE_BYTES
                        || builder.getJsonBytes() >= BASE_FILE_JSON_BYTES
                        || System.nanoTime() - deadlineNanos >= 0) {
                    end = documents.getLast().position().getSuccessor();
                    break;
                }
            }
        }
        return builder.storeFile(
                new Extent(new Interval(interval.start(), end), task.extent().stripe()), task.firstSecond(), endSecond);
    }
}
