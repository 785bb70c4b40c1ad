package io.arcstore.archive.writer;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.FileIndex;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.ObjectNames;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.protocol.ArchiveFile;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ArchiveResponse;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Distributes one base over the owners of its arcs, a file at a time, on a thread of its own. What remains is a list of extents, which name no
 * arc, so a move, a split or a crash costs only the files in progress.
 *
 * <p>Invariant: the files, the running tasks and the waiting ones cover all positions exactly once.
 */
final class BaseWriter {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final ArchiveHost host;
    private final Archive archive;
    private final long createdEpoch;
    private final Duration checkpointInterval;
    private final Runnable onComplete;
    private final FailureLog failures = new FailureLog("write a base");
    private final Thread thread;
    private final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();
    private final List<ArchiveFile> files = new ArrayList<>();
    private final Deque<Task> waitingTasks = new ArrayDeque<>();
    private final Map<String, List<Task>> runningTasksByNodeId = new HashMap<>();
    private final Map<String, Long> failureNanosByNodeId = new HashMap<>();

    /** Orders the nodes by their last task, so that a retry goes to another owner. */
    private final Map<String, Long> lastStartNumbers = new HashMap<>();

    /** The remaining extents whose arcs must be looked up, at {@link #nextLookupNanos}. */
    private final List<Extent> unassignedExtents = new ArrayList<>();

    private volatile Checkpoint checkpoint;
    private boolean isLoaded;
    private long endSecond;
    private long startCount;
    private long nextLookupNanos = System.nanoTime();
    private long nextCheckpointNanos;

    /** A state whose objects are durable. */
    record Checkpoint(Manifest.Base base, boolean isComplete) {}

    private record Task(Arc arc, Extent extent) {}

    private record Completion(String nodeId, Task task, Response response) {}

    /** Continues {@code base}, which a manifest has as pending. */
    BaseWriter(
            ArchiveHost host,
            Archive archive,
            long createdEpoch,
            Manifest.Base base,
            Duration checkpointInterval,
            Runnable onComplete) {
        this.host = host;
        this.archive = archive;
        this.createdEpoch = createdEpoch;
        this.checkpointInterval = checkpointInterval;
        this.nextCheckpointNanos = System.nanoTime() + checkpointInterval.toNanos();
        this.onComplete = onComplete;
        this.checkpoint = new Checkpoint(base, false);
        this.endSecond = base.endSecond();
        this.thread = Thread.ofPlatform().daemon().name("arcstore-archive-base").unstarted(this::writeBase);
    }

    /** Stores the index of a base that lacks everything. */
    static Manifest.Base createEmptyBase(Archive archive, long baseId, long firstSecond) throws IOException {
        String indexName = ObjectNames.createBaseName(baseId);
        archive.createIndex(indexName, new FileIndex(List.of(), List.of(new Extent(Interval.ALL, null))));
        return new Manifest.Base(baseId, indexName, firstSecond, firstSecond, 0, 0);
    }

    void start() {
        thread.start();
    }

    void stop() {
        thread.interrupt();
    }

    Checkpoint getCheckpoint() {
        return checkpoint;
    }

    @Nullable
    String findFailure() {
        return failures.findFailure();
    }

    private void writeBase() {
        try {
            while (!checkpoint.isComplete()) {
                try {
                    runStep();
                } catch (IOException | RuntimeException e) {
                    failures.recordFailure(e);
                    Thread.sleep(RETRY_DELAY);
                }
            }
            onComplete.run();
        } catch (InterruptedException _) {
            // The next coordinator continues from the manifest.
        }
    }

    private void runStep() throws IOException, InterruptedException {
        if (!isLoaded) {
            FileIndex index = archive.readIndex(checkpoint.base().indexName());
            files.addAll(index.files());
            unassignedExtents.addAll(index.remainingExtents());
            isLoaded = true;
        }
        assignExtents();
        startTasks();
        boolean isComplete = unassignedExtents.isEmpty() && waitingTasks.isEmpty() && runningTasksByNodeId.isEmpty();
        if (isComplete || System.nanoTime() - nextCheckpointNanos >= 0) {
            nextCheckpointNanos = System.nanoTime() + checkpointInterval.toNanos();
            storeCheckpoint();
        }
        Completion completion = isComplete ? null : completions.poll(RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS);
        if (completion != null) {
            finishTask(completion);
        }
    }

    private void assignExtents() throws InterruptedException {
        if (unassignedExtents.isEmpty() || System.nanoTime() - nextLookupNanos < 0) {
            return;
        }
        nextLookupNanos = System.nanoTime() + RETRY_DELAY.toNanos();
        for (Iterator<Extent> extents = unassignedExtents.iterator(); extents.hasNext(); ) {
            List<Task> tasks = divideExtent(extents.next());
            if (tasks == null) {
                failures.recordFailure(
                        new ArcstoreException(ErrorCode.UNAVAILABLE, "the arcs of a split are not all known yet"));
            } else {
                waitingTasks.addAll(tasks);
                extents.remove();
            }
        }
    }

    /** Returns null while the arcs that this node knows are older than {@code extent}, or leave a gap. */
    private @Nullable List<Task> divideExtent(Extent extent) throws InterruptedException {
        List<Arc> arcs = host.findCoveringArcs(extent.interval());
        if (arcs == null
                || (extent.stripe() != null
                        && arcs.stream().anyMatch(arc -> arc.extent().stripe() == null))) {
            return null;
        }
        return arcs.stream()
                .filter(arc -> arc.extent().overlaps(extent))
                .map(arc -> new Task(
                        arc,
                        new Extent(
                                arc.extent().interval().intersect(extent.interval()),
                                arc.extent().stripe())))
                .toList();
    }

    private void startTasks() {
        long nowNanos = System.nanoTime();
        failureNanosByNodeId.values().removeIf(nanos -> nowNanos - nanos >= RETRY_DELAY.toNanos());
        int freeCount = host.getTopology().getCluster().members().size() * ArchiveWorker.BASE_TASKS_PER_NODE
                - runningTasksByNodeId.values().stream().mapToInt(List::size).sum();
        for (Iterator<Task> tasks = waitingTasks.iterator(); tasks.hasNext() && freeCount > 0; ) {
            Task task = tasks.next();
            String nodeId = task.arc().owners().stream()
                    .filter(owner -> countTasks(owner) < ArchiveWorker.BASE_TASKS_PER_NODE
                            && !failureNanosByNodeId.containsKey(owner))
                    .min(Comparator.comparingInt(this::countTasks)
                            .thenComparingLong(owner -> lastStartNumbers.getOrDefault(owner, 0L)))
                    .orElse(null);
            if (nodeId != null) {
                tasks.remove();
                startTask(nodeId, task);
                freeCount--;
            }
        }
    }

    private int countTasks(String nodeId) {
        return runningTasksByNodeId.getOrDefault(nodeId, List.of()).size();
    }

    private void startTask(String nodeId, Task task) {
        Manifest.Base base = checkpoint.base();
        runningTasksByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(task);
        lastStartNumbers.put(nodeId, ++startCount);
        var _ = host.callNode(
                        nodeId,
                        new ArchiveRequest.WriteBaseFile(
                                createdEpoch, base.id(), task.arc().id(), task.extent(), base.firstSecond()),
                        ArchiveWorker.TASK_TIMEOUT)
                .thenAccept(response -> completions.add(new Completion(nodeId, task, response)));
    }

    private void finishTask(Completion completion) {
        Task task = completion.task();
        runningTasksByNodeId.computeIfPresent(completion.nodeId(), (_, tasks) -> {
            tasks.remove(task);
            return tasks.isEmpty() ? null : tasks;
        });
        ArchiveFile file;
        try {
            file = completion
                    .response()
                    .requireType(ArchiveResponse.WrittenFiles.class)
                    .files()
                    .getFirst();
        } catch (RuntimeException e) {
            failures.recordFailure(e);
            failureNanosByNodeId.put(completion.nodeId(), System.nanoTime());
            unassignedExtents.add(task.extent());
            return;
        }
        failures.recordSuccess();
        endSecond = Math.max(endSecond, file.endSecond());
        if (file.recordCount() > 0) {
            files.add(file);
        }
        Interval rest = new Interval(
                file.extent().interval().end(), task.extent().interval().end());
        if (!rest.isEmpty()) {
            // At the end of the queue, so that all arcs advance alike and no large one remains for a single node.
            waitingTasks.addLast(
                    new Task(task.arc(), new Extent(rest, task.extent().stripe())));
        }
    }

    private void storeCheckpoint() throws IOException {
        List<Extent> remainingExtents = Stream.concat(
                        unassignedExtents.stream(),
                        Stream.concat(
                                        waitingTasks.stream(),
                                        runningTasksByNodeId.values().stream().flatMap(List::stream))
                                .map(Task::extent))
                .toList();
        Manifest.Base previous = checkpoint.base();
        long documentCount = files.stream().mapToLong(ArchiveFile::recordCount).sum();
        if (documentCount == previous.documentCount() && !remainingExtents.isEmpty()) {
            return;
        }
        files.sort(Comparator.comparing(file -> file.extent().interval().start()));
        String indexName = ObjectNames.createBaseName(previous.id());
        archive.createIndex(indexName, new FileIndex(files, remainingExtents));
        checkpoint = new Checkpoint(
                new Manifest.Base(
                        previous.id(),
                        indexName,
                        previous.firstSecond(),
                        endSecond,
                        documentCount,
                        files.stream().mapToLong(ArchiveFile::jsonBytes).sum()),
                remainingExtents.isEmpty());
    }
}
