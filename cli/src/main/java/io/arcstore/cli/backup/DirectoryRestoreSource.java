package io.arcstore.cli.backup;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.server.bulk.PartTasks;
import io.arcstore.server.bulk.ThrottledWriter;
import io.arcstore.server.restore.RangeRestorer;
import io.arcstore.server.restore.RestoreMapping;
import io.arcstore.server.restore.StateMerger;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Restores a backup directory through the process of the command, with one task for each part. */
public final class DirectoryRestoreSource implements RestoreSource {
    private final ArcstoreClient client;
    private final BackupDirectory directory;
    private final Manifest manifest;
    private final int parallelism;
    private final WriteStarter writeStarter;

    /**
     * The parts that have documents, by the root hash of their first record. An arc that was split during the backup can be copied out of order,
     * so the positions from one key to the next lie in its part or in the next.
     */
    private final NavigableMap<Position, Path> partsByStart = new TreeMap<>();

    /** Starts a write of the command when that is allowed. */
    @FunctionalInterface
    public interface WriteStarter {
        CompletableFuture<Long> startWrite(Supplier<CompletableFuture<Long>> write);
    }

    /** {@code manifest} is the result of {@link BackupDirectory#verifyBackup}. */
    public DirectoryRestoreSource(
            ArcstoreClient client,
            BackupDirectory directory,
            Manifest manifest,
            int parallelism,
            WriteStarter writeStarter) {
        this.client = client;
        this.directory = directory;
        this.manifest = manifest;
        this.parallelism = parallelism;
        this.writeStarter = writeStarter;
    }

    @Override
    public String getIdentity() {
        return new String(JsonWriter.toBytes(manifest::writeFields), StandardCharsets.UTF_8);
    }

    @Override
    public Description openSource(@Nullable Long resumedMicros) throws IOException {
        partsByStart.putAll(directory.indexParts(manifest));
        return new Description(
                manifest.clusterId(), manifest.rootDepths(), 0, manifest.lastVersion(), manifest.indexes());
    }

    @Override
    public boolean isVerified() {
        return true;
    }

    @Override
    public List<Interval> planIntervals(Interval interval, IntervalSet completed) {
        return partsByStart.keySet().stream()
                .map(start -> new Interval(
                                start, Objects.requireNonNullElse(partsByStart.higherKey(start), Position.MAX))
                        .intersect(interval))
                .filter(part -> !part.isEmpty() && !completed.intersect(part).equals(List.of(part)))
                .toList();
    }

    @Override
    public void runTasks(List<RestoreTask> tasks, TaskListener listener) throws IOException {
        if (tasks.isEmpty()) {
            return;
        }
        long restoreId = tasks.getFirst().restoreId();
        ThrottledWriter writer = new ThrottledWriter(
                batch -> writeStarter.startWrite(() -> BulkWriters.writeRestoreBatch(client, restoreId, batch)));
        PartTasks.runWithRetries(client, tasks.size(), parallelism, index -> {
            RestoreCounts counts = runTask(tasks.get(index), writer, listener);
            listener.completeTask(tasks.get(index), counts);
            return counts;
        });
    }

    @Override
    public void readDocuments(RestoreTask task, Consumer<StoredDocument> consumer) throws IOException {
        RestoreMapping mapping = new RestoreMapping(task.selection(), manifest.rootDepths());
        Position start =
                Objects.requireNonNull(partsByStart.floorKey(task.interval().start()));
        if (mapping.hasPrefix() || mapping.isCompared(task.phase())) {
            readInOrder(
                    partsByStart.tailMap(start).values().stream().limit(2).toList(),
                    task.interval(),
                    mapping,
                    consumer);
        } else {
            PartFormat.readPart(
                    Objects.requireNonNull(partsByStart.get(start)), manifest.rootDepths(), consumer::accept);
        }
    }

    private RestoreCounts runTask(RestoreTask task, ThrottledWriter writer, TaskListener listener) throws IOException {
        RangeRestorer restorer = new RangeRestorer(
                task, manifest.rootDepths(), cursor -> client.exportPageAsync(null, cursor), writer::writeBatch);
        AtomicLong reportedCount = new AtomicLong();
        Consumer<StoredDocument> consumer = document -> {
            restorer.addDocument(document);
            reportedCount.incrementAndGet();
            listener.addDocumentCount(1);
        };
        try {
            readDocuments(task, consumer);
            return restorer.finishRange();
        } catch (ArcstoreException failure) {
            listener.addDocumentCount(-reportedCount.get());
            throw failure;
        }
    }

    private void readInOrder(
            List<Path> files, Interval interval, RestoreMapping mapping, Consumer<StoredDocument> consumer)
            throws IOException {
        try (StateMerger sorter = new StateMerger(Path.of(System.getProperty("java.io.tmpdir")))) {
            for (Path file : files) {
                PartFormat.readPart(file, manifest.rootDepths(), document -> {
                    if (interval.contains(document.position()) && mapping.isSelected(document.position())) {
                        sorter.addChange(StateMerger.convertToPut(document));
                    }
                });
            }
            sorter.mergeDocuments(consumer);
        }
    }
}
