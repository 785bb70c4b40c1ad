package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Extent;
import io.arcstore.model.Feed;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.node.Node;
import io.arcstore.node.archive.BaseScan;
import io.arcstore.node.capture.ChangeReader;
import io.arcstore.node.capture.ChangeSource;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.verification.history.ObservedChange;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.NodeProcess;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reads what the files of an archive would hold: snapshots of random replicas, and the changes of random seconds. Their claims, on which a restore
 * relies, must agree with a feed. The threads that store those files are outside the simulator.
 */
final class ArchiveSampler {
    /** Stands for an absent document. */
    private static final long NO_VERSION = 0;

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final String feedName;
    private final List<BaseSample> bases = new ArrayList<>();
    private final List<WindowSample> windows = new ArrayList<>();
    private boolean isStopped;

    private record BaseSample(
            String source, Extent extent, long firstSecond, long endSecond, Map<Position, Long> versions) {}

    private record WindowSample(ChangeFilter filter, long firstSecond, long endSecond, List<ChangeId> changes) {}

    private record ChangeId(ChangeRecord.Type type, Position position, long version, long timeMicros) {
        long getSecond() {
            return timeMicros / ChangeRecord.MICROS_PER_SECOND;
        }

        boolean affectsPosition(Position other) {
            return type == ChangeRecord.Type.DELETE_SUBTREE
                    ? Interval.ofSubtree(position).contains(other)
                    : position.equals(other);
        }
    }

    /** The feed with {@code feedName} has all coordinates. */
    ArchiveSampler(SimulatedCluster cluster, RandomSource random, String feedName) {
        this.cluster = cluster;
        this.random = random;
        this.feedName = feedName;
    }

    void start() {
        cluster.getEnvironment().events().schedule(random.drawLogUniform(5 * MILLISECOND, 200 * MILLISECOND), () -> {
            NodeProcess process = random.drawElement(cluster.getNodes()).findProcess();
            if (!isStopped) {
                if (process != null) {
                    process.getLoop().schedule(0, () -> takeSample(process.getEndpoint()));
                }
                start();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    private void takeSample(Node node) {
        Topology topology = node.getTopology();
        Feed feed = topology == null
                ? null
                : topology.getCluster().getChangeConsumers().findFeed(feedName);
        List<ArcReplica> replicas = node.getReplicas().getAll();
        ArcStateMachine machine =
                replicas.isEmpty() ? null : random.drawElement(replicas).findMachine();
        if (isStopped || feed == null || !feed.isStarted() || machine == null) {
            return;
        }
        long second = Math.max(feed.startSecond(), ChangeSource.getResolvedSecond(machine) + random.nextInt(2));
        if (random.drawChance(0.1)) {
            long firstHash = random.nextBoolean() ? 0 : random.nextLong();
            WindowSample window = new WindowSample(
                    new ChangeFilter(firstHash, -1, null, false),
                    Math.max(feed.startSecond(), second - random.nextInt(1, 6)),
                    second,
                    new ArrayList<>());
            ChangeReader reader = node.getArchiveSource().createReader(window.filter(), feed.createdEpoch());
            reader.selectSeconds(window.firstSecond(), window.endSecond());
            readWindow(reader, window, 4);
            return;
        }
        Extent extent = machine.getArc().extent();
        try {
            BaseScan scan = node.getArchiveSource()
                    .openBaseScan(new ArchiveRequest.WriteBaseFile(
                            0, 0, machine.getArc().id(), extent, second));
            String source = "arc " + machine.getArc().id() + " on "
                    + node.getArchiveSource().getNodeId();
            readBase(scan, new BaseSample(source, extent, second, scan.getEndSecond(), new TreeMap<>()));
        } catch (ArcstoreException refusal) {
            cluster.getEnvironment().coverage().increment("archive_scans_refused");
        }
    }

    private void readBase(BaseScan scan, BaseSample sample) {
        scan.readPage(random.nextInt(1, 2000), page -> {
            if (page.isPresent() && !page.get().isEmpty()) {
                page.get().forEach(document -> sample.versions().put(document.position(), document.version()));
                readBase(scan, sample);
                return;
            }
            scan.close();
            page.ifPresent(_ -> bases.add(sample));
        });
    }

    private void readWindow(ChangeReader reader, WindowSample window, int attemptCount) {
        if (reader.getPosition().second() >= window.endSecond()) {
            windows.add(window);
        } else if (attemptCount > 0 && !isStopped) {
            reader.fetchChanges(
                    random.nextInt(1 << 10, 1 << 16),
                    /* advancesIdleArcs= */ true,
                    failure -> {
                        for (ChangeRecord change : reader.takeChanges(Integer.MAX_VALUE, Integer.MAX_VALUE)) {
                            window.changes()
                                    .add(new ChangeId(
                                            change.type(), change.position(), change.version(), change.timeMicros()));
                        }
                        readWindow(reader, window, failure == null ? attemptCount : attemptCount - 1);
                    });
        }
    }

    /** {@code observed} are all changes of the feed, which has no gap, and those of each root in their order. */
    void checkSamples(List<ObservedChange> observed) {
        List<ChangeId> changes = observed.stream()
                .map(change -> new ChangeId(
                        change.type(),
                        cluster.getInspector().getPosition(change.coordinate()),
                        change.version(),
                        change.timeMicros()))
                .toList();
        bases.forEach(sample -> checkBase(sample, changes));
        windows.forEach(window -> checkWindow(window, changes));
        cluster.getEnvironment().coverage().add("archive_scans_checked", bases.size());
        cluster.getEnvironment().coverage().add("archive_windows_checked", windows.size());
    }

    private static void checkWindow(WindowSample window, List<ChangeId> changes) {
        List<ChangeId> expected = changes.stream()
                .filter(change -> change.getSecond() >= window.firstSecond()
                        && change.getSecond() < window.endSecond()
                        && window.filter().getInterval().contains(change.position()))
                .sorted(Comparator.comparingLong(ChangeId::getSecond)
                        .thenComparing(change -> change.position().getRootHash(), Long::compareUnsigned))
                .toList();
        if (!expected.equals(window.changes())) {
            throw new AssertionError("an archive would have " + window + "; expected " + expected);
        }
    }

    /** Each document must be as it was at some moment between the two seconds of the sample. */
    private static void checkBase(BaseSample sample, List<ChangeId> allChanges) {
        List<ChangeId> changes = allChanges.stream()
                .filter(change -> sample.extent().interval().overlaps(Interval.ofSubtree(change.position())))
                .toList();
        Set<Position> positions = new TreeSet<>(sample.versions().keySet());
        changes.stream()
                .map(ChangeId::position)
                .filter(sample.extent()::contains)
                .forEach(positions::add);
        for (Position position : positions) {
            long version = sample.versions().getOrDefault(position, NO_VERSION);
            Set<Long> allowedVersions = new HashSet<>();
            // The feed lacks the state from before its start.
            boolean mayBeInitial = true;
            for (ChangeId change : changes) {
                if (!change.affectsPosition(position)) {
                    continue;
                }
                long newVersion = change.type() == ChangeRecord.Type.PUT ? change.version() : NO_VERSION;
                mayBeInitial &= change.getSecond() >= sample.firstSecond() && version < change.version();
                if (change.getSecond() < sample.firstSecond()) {
                    allowedVersions.clear();
                }
                if (change.getSecond() < sample.endSecond()) {
                    allowedVersions.add(newVersion);
                }
            }
            if (!mayBeInitial && !allowedVersions.contains(version)) {
                throw new AssertionError("a base from " + sample.source() + " has version " + version + " of "
                        + PositionCodec.decodePath(position) + " between the seconds " + sample.firstSecond() + " and "
                        + sample.endSecond() + "; expected one of " + allowedVersions);
            }
        }
    }
}
