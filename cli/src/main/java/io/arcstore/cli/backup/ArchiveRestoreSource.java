package io.arcstore.cli.backup;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.FileCursor;
import io.arcstore.archive.format.RestorePoint;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveFile;
import io.arcstore.protocol.RestoreRequest;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.server.bulk.PartTasks;
import io.arcstore.server.restore.ArchiveReader;
import io.arcstore.server.restore.RestoreMapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Restores one moment of an archive. The command reads only the lists of its files, and the nodes read those. */
public final class ArchiveRestoreSource implements RestoreSource {
    /** The JSON that a task restores, and that is repeated if its node fails. */
    private static final long TASK_BYTES = 256 << 20;

    /** Smaller tasks keep all nodes busy with a small archive. */
    private static final long MIN_TASK_BYTES = 4 << 20;

    private static final int MIN_TASKS_PER_WORKER = 4;

    /** Each task reads a block of every change file that it overlaps, so it should restore more than this for each. */
    private static final long TASK_BYTES_PER_CHANGE_FILE = 256 << 10;

    /** Keeps the request of a task well below the limit of a frame. */
    private static final int CHANGE_FILES_PER_TASK = 20_000;

    private static final double HASH_COUNT = 0x1p64;

    private final ArcstoreClient client;
    private final Archive archive;
    private final ArchiveLocation location;
    private final @Nullable Long requestedMicros;
    private final int tasksPerNode;
    private @Nullable RestorePoint point;

    /** {@code requestedMicros} is null for the latest moment. */
    public ArchiveRestoreSource(
            ArcstoreClient client,
            Archive archive,
            ArchiveLocation location,
            @Nullable Long requestedMicros,
            int tasksPerNode) {
        this.client = client;
        this.archive = archive;
        this.location = location;
        this.requestedMicros = requestedMicros;
        this.tasksPerNode = tasksPerNode;
    }

    /** Reads every file of {@code point} in this process, and returns the number of their records. */
    public static long verifyFiles(Archive archive, RestorePoint point, int parallelism, LongConsumer progressListener)
            throws IOException {
        List<ArchiveFile> baseFiles = selectFiles(point.baseFiles(), Interval.ALL);
        List<Long> counts =
                PartTasks.runAll(baseFiles.size() + point.changeFiles().size(), parallelism, index -> {
                    FileCursor<?> cursor = index < baseFiles.size()
                            ? archive.openDocuments(baseFiles.get(index), Interval.ALL)
                            : archive.openChanges(point.changeFiles().get(index - baseFiles.size()), Interval.ALL);
                    long recordCount = 0;
                    for (int count = cursor.readNextRecords().size();
                            count > 0;
                            count = cursor.readNextRecords().size()) {
                        progressListener.accept(count);
                        recordCount += count;
                    }
                    return recordCount;
                });
        return counts.stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public String getIdentity() {
        return archive.getArchiveId() + " " + requestedMicros;
    }

    @Override
    public Description openSource(@Nullable Long resumedMicros) throws IOException {
        if (!client.fetchTopology().isEnabled(Feature.RESTORE_RUNS)) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "this cluster cannot restore an archive before its upgrade is finalized");
        }
        RestorePoint planned = archive.planRestore(resumedMicros != null ? resumedMicros : requestedMicros);
        point = planned;
        return new Description(
                archive.getClusterId(),
                planned.rootDepths(),
                planned.timeMicros(),
                planned.lastVersion(),
                planned.indexes());
    }

    @Override
    public boolean isVerified() {
        return false;
    }

    /** Consecutive results lie far apart, so that concurrent tasks write to different arcs, and the completed ones form few intervals. */
    @Override
    public List<Interval> planIntervals(Interval interval, IntervalSet completed) {
        if (!interval.equals(Interval.ALL)) {
            return List.of(interval);
        }
        int workerCount =
                tasksPerNode * client.fetchTopology().getCluster().members().size();
        int taskCount = countTasks(workerCount);
        long hashesPerTask = Long.divideUnsigned(-1, taskCount);
        int tasksPerWorker = Math.ceilDiv(taskCount, workerCount);
        IntervalSet remaining = IntervalSet.copyOf(List.of(Interval.ALL));
        completed.toList().forEach(remaining::remove);
        return IntStream.range(0, taskCount)
                .boxed()
                .sorted(Comparator.comparingInt(index -> index % tasksPerWorker))
                .map(index -> new Interval(
                        Position.fromHash(index * hashesPerTask),
                        index == taskCount - 1 ? Position.MAX : Position.fromHash((index + 1) * hashesPerTask)))
                .flatMap(range -> remaining.intersect(range).stream())
                .toList();
    }

    @Override
    public void runTasks(List<RestoreTask> tasks, TaskListener listener) throws IOException {
        new NodeTasks(client, this::createRequest, listener).runTasks(tasks, tasksPerNode);
    }

    @Override
    public void readDocuments(RestoreTask task, Consumer<StoredDocument> consumer) throws IOException {
        RestoreMapping mapping = new RestoreMapping(
                task.selection(), Objects.requireNonNull(point).rootDepths());
        new ArchiveReader(archive, createRequest(task), mapping, (_, read) -> read.run())
                .readDocuments(Path.of(System.getProperty("java.io.tmpdir")), consumer);
    }

    private int countTasks(int workerCount) {
        RestorePoint files = Objects.requireNonNull(point);
        long jsonBytes = Stream.concat(files.baseFiles().stream(), files.changeFiles().stream())
                .mapToLong(ArchiveFile::jsonBytes)
                .sum();
        double bytesPerTask = files.changeFiles().stream()
                .mapToDouble(file ->
                        getHashShare(file.extent().interval()) * Math.min(TASK_BYTES_PER_CHANGE_FILE, file.jsonBytes()))
                .sum();
        long sizedCount = Math.max(
                (long) Math.ceil(jsonBytes / Math.max(TASK_BYTES, bytesPerTask)),
                files.changeFiles().size() / CHANGE_FILES_PER_TASK);
        return Math.toIntExact(
                Math.max(sizedCount, Math.clamp(jsonBytes / MIN_TASK_BYTES, 1, MIN_TASKS_PER_WORKER * workerCount)));
    }

    private static double getHashShare(Interval interval) {
        return 2.0 * ((interval.end().getRootHash() >>> 1) - (interval.start().getRootHash() >>> 1)) / HASH_COUNT;
    }

    private RestoreRequest.StartTask createRequest(RestoreTask task) {
        RestorePoint files = Objects.requireNonNull(point);
        return new RestoreRequest.StartTask(
                ThreadLocalRandom.current().nextLong(),
                task,
                location,
                files.timeMicros(),
                selectFiles(files.baseFiles(), task.interval()),
                selectFiles(files.changeFiles(), task.interval()));
    }

    private static List<ArchiveFile> selectFiles(List<ArchiveFile> files, Interval interval) {
        return files.stream()
                .filter(file ->
                        file.recordCount() > 0 && file.extent().interval().overlaps(interval))
                .toList();
    }
}
