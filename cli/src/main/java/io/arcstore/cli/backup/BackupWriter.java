package io.arcstore.cli.backup;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.routing.CapturedArc;
import io.arcstore.server.bulk.PartTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Copies a cluster to a backup directory. Each part is one snapshot of an interval that contains only whole roots. If no
 * arc has changed by the time that the last part is complete, the parts together are one snapshot as well.
 *
 * @param progressListener receives each change of the number of copied documents, on any thread
 */
public record BackupWriter(
        ArcstoreClient client, BackupDirectory directory, int parallelism, LongConsumer progressListener) {
    private record Part(
            Interval interval,
            List<CapturedArc> arcs,
            long documentCount,
            boolean hasExpiryTimes,
            String checksumLine) {}

    public Manifest writeBackup() throws IOException {
        try (var _ = directory.lockEmptyDirectory()) {
            return writeFiles();
        }
    }

    private Manifest writeFiles() throws IOException {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        Topology topology = client.fetchTopology();
        List<Interval> intervals = planIntervals(topology.getArcIndex().findOverlapping(Interval.ALL));
        PartCapturer capturer = new PartCapturer(client);
        List<Part> parts = PartTasks.runWithRetries(
                client,
                intervals.size(),
                parallelism,
                index -> writePart(capturer, intervals.get(index), directory.getPartFile(index)));
        AtomicBoolean hasChanged = new AtomicBoolean();
        PartTasks.runWithRetries(
                client,
                parts.size(),
                parallelism,
                index -> !hasChanged.get() && hasChanged.compareAndSet(false, hasChanged(parts.get(index))));
        Manifest manifest = new Manifest(
                topology.getClusterId(),
                startTime.toString(),
                topology.getSettings().rootDepths(),
                parts.size(),
                parts.stream().mapToLong(Part::documentCount).sum(),
                VersionRange.findLastVersion(parts.stream().map(Part::arcs).toList()),
                !hasChanged.get(),
                parts.stream().anyMatch(Part::hasExpiryTimes),
                topology.getCluster().getIndexCatalog().listDefinitions());
        directory.commitBackup(manifest, parts.stream().map(Part::checksumLine).toList(), parallelism);
        return manifest;
    }

    /** Cuts the positions where the arcs start, except that a split root gets one interval for all its partitions. */
    static List<Interval> planIntervals(List<Arc> arcs) {
        Set<Position> boundaries = new TreeSet<>(List.of(Position.MIN, Position.MAX));
        for (Arc arc : arcs) {
            Position start = arc.extent().interval().start();
            long hash = start.getRootHash();
            boundaries.add(Position.fromHash(hash));
            if (start.bytes().length > Position.HASH_BYTES) {
                boundaries.add(Position.fromHash(hash + 1));
            }
        }
        List<Position> sorted = List.copyOf(boundaries);
        return IntStream.range(1, sorted.size())
                .mapToObj(index -> new Interval(sorted.get(index - 1), sorted.get(index)))
                .toList();
    }

    private Part writePart(PartCapturer capturer, Interval interval, Path file) throws IOException {
        List<CapturedArc> arcs = capturer.capturePart(interval);
        PartCopy copy = new PartCopy(client, interval, arcs, progressListener);
        try {
            String checksumLine = copy.writeFile(file);
            return new Part(interval, arcs, copy.getDocumentCount(), copy.hasExpiryTimes(), checksumLine);
        } catch (ArcstoreException failure) {
            arcs.stream().map(CapturedArc::nodeId).distinct().forEach(capturer::recordFailure);
            throw failure;
        }
    }

    /** Every write raises the last version of its arc, and the partitions of a split inherit it. An intent is a write in progress. */
    private boolean hasChanged(Part part) {
        return part.arcs().stream().anyMatch(CapturedArc::hasWriteIntent)
                || client.captureInterval(part.interval(), /* isRetained= */ false).stream()
                        .anyMatch(current -> part.arcs().stream()
                                .anyMatch(copied -> copied.arc()
                                                .extent()
                                                .overlaps(current.arc().extent())
                                        && copied.lastVersion() != current.lastVersion()));
    }
}
