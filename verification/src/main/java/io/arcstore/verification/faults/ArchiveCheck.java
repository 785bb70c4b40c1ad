package io.arcstore.verification.faults;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.RestorePoint;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.verification.history.ObservedChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Writes an archive during a run, with a retention that makes it write bases and delete objects throughout. It replays random moments that the
 * manifest claims. At the end those must agree with the changes of the feed, which {@link FeedMirror} has compared with the history, and the latest
 * moment must equal the export.
 */
final class ArchiveCheck implements AutoCloseable {
    private static final Duration RETENTION = Duration.ofSeconds(20);
    private static final Duration MAX_LAG = Waits.PROGRESS_TIMEOUT.plusMinutes(1);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(4);

    /** A sample has a sixteenth of the root hashes. */
    private static final long SAMPLE_HASH_MASK = -1L >>> 4;

    private final ArcstoreClient client;
    private final Workload workload;
    private final ArchiveLocation location;
    private final boolean fillsDisks;
    private final @Nullable RestoreCheck restores;
    private final Findings findings;
    private final List<Sample> samples = new CopyOnWriteArrayList<>();
    private final Set<Long> baseIds = new HashSet<>();
    private @Nullable Archive archive;
    private CompletableFuture<Void> thread = CompletableFuture.completedFuture(null);
    private boolean isInterrupted;
    private volatile boolean isStopped;

    private record Fingerprint(long version, int valueHash) {
        static Fingerprint ofDocument(StoredDocument document) {
            return new Fingerprint(
                    document.version(), RootHistory.decodeValue(document.json()).hashCode());
        }
    }

    private record Sample(long timeMicros, Interval hashes, NavigableMap<Position, Fingerprint> documents) {}

    ArchiveCheck(
            ArcstoreClient client,
            Workload workload,
            Path directory,
            boolean fillsDisks,
            @Nullable RestoreCheck restores,
            Findings findings) {
        this.restores = restores;
        this.client = client;
        this.workload = workload;
        this.location = ArchiveLocation.parse(directory.toAbsolutePath().toUri().toString(), null, Map.of());
        this.fillsDisks = fillsDisks;
        this.findings = findings;
    }

    /** Has no effect on a cluster without archives, or a second time. The feed must have started. */
    void startArchive(Topology topology) throws IOException {
        if (archive != null || !topology.isEnabled(Feature.ARCHIVES)) {
            return;
        }
        Archive created = Archive.createOrOpenArchive(location, topology.getClusterId());
        archive = created;
        ArchiveSettings settings =
                ArchiveSettings.define(location, created.getArchiveId(), RETENTION.toSeconds(), MAX_LAG.toSeconds());
        Waits.retryUntilSuccess(
                "the start of an archive",
                () -> client.callController(
                                new ControllerRequest.StartArchive(settings, ControllerRequest.ANY_EPOCH),
                                Duration.ofSeconds(10))
                        .requireType(ControllerResponse.Committed.class));
        if (restores != null) {
            restores.startRestores(Path.of(URI.create(location.url())), this::addSample);
        }
        thread = workload.startThread(() -> {
            while (!isStopped) {
                Waits.sleep(SAMPLE_INTERVAL);
                takeSample(created);
            }
        });
    }

    /** Every write has ended. {@code changes} are all of the feed, or null if it has lost some. */
    void stopAndCheck(@Nullable List<ObservedChange> changes) throws IOException {
        isStopped = true;
        thread.join();
        Archive written = archive;
        if (written == null) {
            return;
        }
        if (restores != null) {
            restores.checkWholeRestores(this::addSample);
        }
        long endMicros = (Instant.now().getEpochSecond() + 1) * ChangeRecord.MICROS_PER_SECOND;
        Waits.waitUntilEmpty("the archive", () -> {
            List<Manifest.TimeRange> ranges = readRanges(written);
            return !ranges.isEmpty() && ranges.getLast().lastMicros() >= endMicros
                    ? List.of()
                    : List.of("it restores only " + ranges);
        });
        NavigableMap<Position, Fingerprint> exported = Waits.retryUntilSuccess("an export", this::exportDocuments);
        Sample latest = Objects.requireNonNull(replayMoment(written, null, Interval.ALL));
        compareDocuments(latest, exported, Set.of());
        if (changes != null) {
            samples.forEach(sample -> checkSample(sample, changes, exported));
            findings.addCount("archive moments checked", samples.size());
        }
        findings.addCount("archive bases", baseIds.size());
        findings.checkPromise(
                Promise.ARCHIVE,
                !isInterrupted
                        || fillsDisks
                        || Waits.retryUntilSuccess("the topology", client::fetchTopology)
                                        .getCluster()
                                        .findLastOverride()
                                != null,
                () -> "the archive has a gap without a cause");
    }

    @Override
    public void close() {
        isStopped = true;
    }

    private List<Manifest.TimeRange> readRanges(Archive written) {
        try {
            Manifest manifest = written.findManifest();
            if (manifest == null) {
                return List.of();
            }
            isInterrupted |= manifest.spans().size() > 1;
            manifest.spans().forEach(span -> span.bases().forEach(base -> baseIds.add(base.id())));
            return manifest.listRestorableRanges();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addSample(Archive copy, long timeMicros, Interval hashes) throws IOException {
        samples.add(Objects.requireNonNull(replayMoment(copy, timeMicros, hashes)));
    }

    private void takeSample(Archive written) {
        List<Manifest.TimeRange> ranges = readRanges(written);
        if (ranges.isEmpty()) {
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Manifest.TimeRange range = ranges.get(random.nextInt(ranges.size()));
        long firstHash = random.nextLong() & ~SAMPLE_HASH_MASK;
        // The bounds are where an error of one second would show.
        long timeMicros = switch (random.nextInt(4)) {
            case 0 -> range.firstMicros();
            case 1 -> range.lastMicros();
            default -> random.nextLong(range.firstMicros(), range.lastMicros() + 1);
        };
        try {
            Sample sample = replayMoment(
                    written,
                    timeMicros,
                    new ChangeFilter(firstHash, firstHash | SAMPLE_HASH_MASK, null, false).getInterval());
            if (sample != null) {
                samples.add(sample);
            }
        } catch (IOException | AssertionError e) {
            findings.addViolation(Promise.ARCHIVE, "cannot replay " + timeMicros + ": " + e);
        }
    }

    /** Returns null if the moment has left the retention meanwhile. */
    private static @Nullable Sample replayMoment(Archive written, @Nullable Long timeMicros, Interval hashes)
            throws IOException {
        for (RestorePoint previous = null; ; ) {
            RestorePoint point;
            try {
                point = written.planRestore(timeMicros);
            } catch (ArcstoreException e) {
                return null;
            }
            try {
                return new Sample(
                        point.timeMicros(),
                        hashes,
                        ArchiveReplay.replayPoint(written, point, hashes, Fingerprint::ofDocument));
            } catch (NoSuchFileException e) {
                if (point.equals(previous)) {
                    throw e;
                }
                previous = point;
            }
        }
    }

    /** A document that only a later change has replaced is unknown, but must be older than that change. */
    private void checkSample(
            Sample sample, List<ObservedChange> changes, NavigableMap<Position, Fingerprint> exported) {
        Interval hashes = sample.hashes();
        NavigableMap<Position, Fingerprint> expected = new TreeMap<>(exported.subMap(hashes.start(), hashes.end()));
        TreeSet<Position> positions = new TreeSet<>(expected.keySet());
        positions.addAll(sample.documents().keySet());
        Set<Position> knownPositions = new HashSet<>();
        Set<Position> unknownPositions = new HashSet<>();
        for (ObservedChange change : changes) {
            Position position = PositionCodec.encode(Coordinate.parse(change.coordinate()), RootDepths.DEFAULT);
            if (!hashes.contains(position)) {
                continue;
            }
            positions.add(position);
            Position end = change.type() == ChangeRecord.Type.DELETE_SUBTREE
                    ? position.getSubtreeEnd()
                    : position.getSuccessor();
            for (Position affected : positions.subSet(position, end)) {
                if (change.timeMicros() <= sample.timeMicros()) {
                    knownPositions.add(affected);
                    expected.compute(
                            affected,
                            (_, _) -> change.value() == null
                                    ? null
                                    : new Fingerprint(
                                            change.version(), change.value().hashCode()));
                } else if (!knownPositions.contains(affected) && unknownPositions.add(affected)) {
                    Fingerprint restored = sample.documents().get(affected);
                    findings.checkPromise(
                            Promise.ARCHIVE,
                            restored == null || restored.version() < change.version(),
                            () -> "the moment " + sample.timeMicros() + " has " + restored + " before " + change);
                }
            }
        }
        compareDocuments(sample, expected, unknownPositions);
    }

    private void compareDocuments(Sample sample, Map<Position, Fingerprint> expected, Set<Position> unknownPositions) {
        Set<Position> positions = new HashSet<>(expected.keySet());
        positions.addAll(sample.documents().keySet());
        positions.removeAll(unknownPositions);
        positions.forEach(position -> findings.checkPromise(
                Promise.ARCHIVE,
                Objects.equals(sample.documents().get(position), expected.get(position)),
                () -> PositionCodec.decodePath(position) + " is "
                        + sample.documents().get(position) + " at " + sample.timeMicros() + "; expected "
                        + expected.get(position)));
    }

    private NavigableMap<Position, Fingerprint> exportDocuments() {
        NavigableMap<Position, Fingerprint> documents = new TreeMap<>();
        client.export(
                null,
                document -> documents.put(document.stored().position(), Fingerprint.ofDocument(document.stored())));
        return documents;
    }
}
