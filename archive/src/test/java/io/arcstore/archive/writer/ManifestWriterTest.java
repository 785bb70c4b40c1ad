package io.arcstore.archive.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.ObjectNames;
import io.arcstore.archive.format.RestorePoint;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.ArchiveFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ManifestWriterTest {
    private static final long EPOCH = 5;
    private static final long RETENTION_SECONDS = 100;

    @TempDir
    Path directory;

    private final Semaphore completedBases = new Semaphore(0);
    private final List<ManifestWriter> writers = new ArrayList<>();
    private Archive archive;
    private ArchiveSettings settings;
    private FakeHost cluster;

    @BeforeEach
    void createArchive() throws IOException {
        ArchiveLocation location =
                ArchiveLocation.parse(directory.resolve("archive").toUri().toString(), null, Map.of());
        archive = Archive.createOrOpenArchive(location, "cluster");
        settings = ArchiveSettings.define(location, archive.getArchiveId(), RETENTION_SECONDS, 10)
                .withProgress(EPOCH, true);
        cluster = new FakeHost(archive);
        for (int count = 0; count < 5; count++) {
            cluster.splitArc();
        }
        cluster.advanceTime(20);
    }

    @AfterEach
    void stopWriters() {
        writers.forEach(ManifestWriter::stopBase);
        archive.close();
    }

    @Test
    void everyClaimedMomentIsExactAlthoughTheBaseSawSplitsFailuresAndChanges() throws Exception {
        AtomicInteger taskCount = new AtomicInteger();
        cluster.beforeTask = () -> {
            int count = taskCount.incrementAndGet();
            if (count < 6) {
                cluster.splitArc();
            } else if (count == 6) {
                throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the node has crashed");
            }
        };
        ManifestWriter writer = createWriter(EPOCH);

        writer.runRound();
        assertThatThrownBy(() -> archive.planRestore(null)).hasMessageContaining("no complete base");
        completedBases.acquire();
        runRounds(writer, 4);

        Manifest.Base base = getLastSpan().bases().getFirst();
        assertThat(base.endSecond() - base.firstSecond()).isGreaterThan(5);
        assertClaimedMomentsAreExact(1);
    }

    @Test
    void onlyARoundThatBeginsAfterAChangeIsCaughtUpWithIt() throws Exception {
        ManifestWriter writer = createWriter(EPOCH);
        writer.runRound();
        assertThat(writer.getCaughtUpAgeNanos()).isEqualTo(Long.MAX_VALUE);
        completedBases.acquire();
        runRounds(writer, 4);

        cluster.advanceTime(3);
        long changeNanos = System.nanoTime();
        assertThat(System.nanoTime() - changeNanos).isLessThan(writer.getCaughtUpAgeNanos());
        runRounds(writer, 4);

        assertThat(writer.getCaughtUpAgeNanos()).isLessThan(System.nanoTime() - changeNanos);
    }

    @Test
    void retentionKeepsItsMomentsAndTheRestIsDeleted() throws Exception {
        ManifestWriter writer = createWriter(EPOCH);
        runRounds(writer, 80);
        Manifest manifest = archive.findManifest();
        ArchiveCleaner.deleteUnusedObjects(archive.getStore(), manifest);

        assertClaimedMomentsAreExact(1);
        long firstSecond = getLastSpan().bases().getFirst().endSecond();
        assertThat(cluster.getSecond() - firstSecond).isBetween(RETENTION_SECONDS, 3 * RETENTION_SECONDS);
        assertThat(listNames(ObjectNames.BASES).getFirst())
                .startsWith(ObjectNames.formatBaseDirectory(
                        getLastSpan().bases().getFirst().id()))
                .doesNotStartWith(ObjectNames.formatBaseDirectory(1));
        assertThat(listNames(ObjectNames.CHANGES))
                .containsExactlyInAnyOrderElementsOf(getLastSpan().changeFiles().stream()
                        .map(ArchiveFile::name)
                        .toList());
        assertThat(listNames(ObjectNames.MANIFESTS)).hasSize(13);
    }

    @Test
    void changeFilesMoveIntoIndexesAndStillRestore() throws Exception {
        ManifestWriter writer = createWriter(EPOCH);
        runRounds(writer, 2);
        List<ArchiveFile> files = new ArrayList<>();
        long firstSecond = getLastSpan().endSecond();
        cluster.advanceTime(3);
        long endSecond = cluster.getSecond();
        ChangeWriter changeWriter = new ChangeWriter(cluster, EPOCH);
        for (long second = firstSecond; second < endSecond; second++) {
            // Replaying a file again changes nothing.
            for (ArchiveFile file : changeWriter.writeChanges(second, second + 1, List.of("n1"))) {
                files.addAll(Collections.nCopies(300, file));
            }
        }
        ManifestDraft draft = new ManifestDraft(archive.findManifest());
        draft.addChanges(archive, files, endSecond);
        archive.createManifest(draft.toManifest());

        assertThat(getLastSpan().changeIndexes()).hasSize(1);
        assertThat(getLastSpan().changeFiles()).isEmpty();
        assertClaimedMomentsAreExact(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"expiry", "loss", "override"})
    void missingChangesEndTheRestorablePeriodAndStartABase(String cause) throws Exception {
        ManifestWriter writer = createWriter(EPOCH);
        runRounds(writer, 3);
        long endSecond = getLastSpan().endSecond();
        cluster.advanceTime(10);
        switch (cause) {
            case "expiry" -> cluster.expireChanges();
            case "loss" -> cluster.acceptLoss();
            default -> writer = createWriter(EPOCH + 1);
        }
        runRounds(writer, 3);

        assertClaimedMomentsAreExact(2);
        assertThatThrownBy(() -> archive.planRestore(endSecond * ChangeRecord.MICROS_PER_SECOND))
                .hasMessageContaining("cannot restore");
    }

    @Test
    void lossDuringARoundIsNotCoveredByIt() throws Exception {
        ManifestWriter writer = createWriter(EPOCH);
        runRounds(writer, 3);
        Manifest before = archive.findManifest();
        cluster.beforeTask = cluster::acceptLoss;

        assertThatThrownBy(() -> runRounds(writer, 1)).hasMessageContaining("lost changes");
        assertThat(archive.findManifest()).isEqualTo(before);
    }

    @Test
    void retentionKeepsObjectsThatTheArchiveDidNotCreate() throws Exception {
        runRounds(createWriter(EPOCH), 80);
        List<String> foreignNames = List.of("manifests/app.yaml", ObjectNames.formatBaseDirectory(1) + "notes.txt");
        for (String name : foreignNames) {
            archive.getStore().createObject(name, new byte[1], 1);
        }

        ArchiveCleaner.deleteUnusedObjects(archive.getStore(), archive.findManifest());

        assertThat(listNames(ObjectNames.MANIFESTS)).hasSize(14).contains(foreignNames.getFirst());
        assertThat(listNames(ObjectNames.formatBaseDirectory(1))).containsExactly(foreignNames.getLast());
    }

    @Test
    void lastRestorablePeriodOutlivesTheRetentionUntilAnotherExists() throws Exception {
        ManifestWriter writer = createWriter(EPOCH);
        runRounds(writer, 3);
        cluster.advanceTime(500);
        cluster.expireChanges();

        writer.runRound();
        ArchiveCleaner.deleteUnusedObjects(archive.getStore(), archive.findManifest());
        assertClaimedMomentsAreExact(1);

        completedBases.acquire();
        runRounds(writer, 3);
        assertThat(archive.findManifest().spans()).hasSize(1);
        assertClaimedMomentsAreExact(1);
    }

    @Test
    void deposedCoordinatorLosesTheSequenceAndLeavesNoGap() throws Exception {
        ManifestWriter deposed = createWriter(EPOCH);
        runRounds(deposed, 3);
        ManifestWriter successor = createWriter(EPOCH);
        runRounds(successor, 1);

        assertThatThrownBy(() -> runRounds(deposed, 1)).isInstanceOf(FileAlreadyExistsException.class);
        runRounds(deposed, 1);
        assertThatThrownBy(() -> runRounds(successor, 1)).isInstanceOf(FileAlreadyExistsException.class);
        runRounds(successor, 1);
        assertClaimedMomentsAreExact(1);
        assertThatThrownBy(() -> createWriter(EPOCH - 1).runRound()).hasMessageContaining("a later history");
    }

    @Test
    void successorContinuesAPendingBaseFromItsCheckpoint() throws Exception {
        Manifest.Base empty = BaseWriter.createEmptyBase(archive, 1, cluster.getSecond());
        int arcCount = cluster.findCoveringArcs(Interval.ALL).size();
        AtomicReference<Thread> firstThread = new AtomicReference<>();
        cluster.beforeTask = () -> {
            firstThread.compareAndSet(null, Thread.currentThread());
            if (cluster.getBaseTaskCount() >= 2 && firstThread.get().equals(Thread.currentThread())) {
                throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the node has crashed");
            }
        };
        BaseWriter first = new BaseWriter(cluster, archive, EPOCH, empty, Duration.ZERO, completedBases::release);
        first.start();
        while (archive.readIndex(first.getCheckpoint().base().indexName())
                        .files()
                        .size()
                < 2) {
            Thread.sleep(10);
        }
        Manifest.Base partial = first.getCheckpoint().base();
        first.stop();
        firstThread.get().join();
        ManifestDraft draft = new ManifestDraft(new Manifest(0, RootDepths.DEFAULT, List.of(), List.of(), null));
        draft.startSpan(EPOCH, empty.firstSecond());
        draft.setPendingBase(partial);
        archive.createManifest(draft.toManifest());

        runRounds(createWriter(EPOCH), 4);

        assertThat(cluster.getBaseTaskCount()).isEqualTo(arcCount);
        assertClaimedMomentsAreExact(1);
    }

    @Test
    void directoryThatIsNoLongerMountedGetsNoObject() throws Exception {
        ManifestWriter writer = createWriter(EPOCH);
        runRounds(writer, 3);
        Path root = directory.resolve("archive");
        Files.move(root, directory.resolve("unmounted"));

        assertThatThrownBy(() -> runRounds(writer, 1)).hasMessageContaining("holds no archive");
        assertThat(root).doesNotExist();

        Files.move(directory.resolve("unmounted"), root);
        runRounds(writer, 3);
        assertClaimedMomentsAreExact(1);
    }

    @Test
    void momentsOfAnOutageHaveTheIndexesOfTheirTime() throws Exception {
        List<IndexDefinition> original = List.of(createIndex("original"));
        List<IndexDefinition> temporary = List.of(createIndex("original"), createIndex("temporary"));
        List<IndexDefinition> latest = List.of(createIndex("latest"));
        cluster.setIndexes(original);
        runRounds(createWriter(EPOCH), 3);
        cluster.advanceTime(200);
        long temporarySecond = cluster.getSecond();
        cluster.setIndexes(temporary);
        cluster.advanceTime(20);
        long latestSecond = cluster.getSecond();
        cluster.setIndexes(latest);

        runRounds(createWriter(EPOCH), 1);

        assertThat(listIndexes(temporarySecond - 1)).isEqualTo(original);
        assertThat(listIndexes(temporarySecond)).isEqualTo(temporary);
        assertThat(listIndexes(latestSecond - 1)).isEqualTo(temporary);
        assertThat(listIndexes(latestSecond)).isEqualTo(latest);
    }

    private static IndexDefinition createIndex(String name) {
        return new IndexDefinition(name, "users/*", IndexDefinition.Scope.GLOBAL, true, List.of("/" + name));
    }

    private List<IndexDefinition> listIndexes(long second) throws IOException {
        return archive.planRestore(second * ChangeRecord.MICROS_PER_SECOND).indexes();
    }

    private ManifestWriter createWriter(long epoch) {
        writers.add(new ManifestWriter(cluster, archive, settings, epoch, completedBases::release));
        return writers.getLast();
    }

    /** A round that leaves a pending base is followed by the next only once that is complete. */
    private void runRounds(ManifestWriter writer, int roundCount) throws IOException, InterruptedException {
        for (int round = 0; round < roundCount; round++) {
            cluster.advanceTime(5);
            boolean hasBacklog;
            do {
                completedBases.drainPermits();
                hasBacklog = writer.runRound();
                if (writer.findManifest().pendingBase() != null) {
                    completedBases.acquire();
                }
            } while (hasBacklog);
        }
    }

    private Manifest.Span getLastSpan() throws IOException {
        return archive.findManifest().spans().getLast();
    }

    private List<String> listNames(String objectDirectory) throws IOException {
        return archive.getStore().listNames(objectDirectory, "", 1000);
    }

    private void assertClaimedMomentsAreExact(int expectedRangeCount) throws IOException {
        List<Manifest.TimeRange> ranges = archive.findManifest().listRestorableRanges();
        assertThat(ranges).hasSize(expectedRangeCount);
        for (Manifest.TimeRange range : ranges) {
            long stepMicros = (range.lastMicros() - range.firstMicros()) / 20;
            for (long micros = range.firstMicros(); micros < range.lastMicros(); micros += stepMicros) {
                assertThat(replayMoment(micros)).isEqualTo(cluster.computeState(micros));
            }
            assertThat(replayMoment(range.lastMicros())).isEqualTo(cluster.computeState(range.lastMicros()));
        }
    }

    private NavigableMap<Position, Long> replayMoment(long timeMicros) throws IOException {
        RestorePoint point = archive.planRestore(timeMicros);
        NavigableMap<Position, Long> versions = new TreeMap<>();
        // Each file has one block.
        for (ArchiveFile file : point.baseFiles()) {
            archive.openDocuments(file, Interval.ALL)
                    .readNextRecords()
                    .forEach(document -> assertThat(versions.put(document.position(), document.version()))
                            .isNull());
        }
        for (ArchiveFile file : point.changeFiles()) {
            archive.openChanges(file, Interval.ALL).readNextRecords().stream()
                    .filter(change -> change.timeMicros() <= timeMicros)
                    .forEach(change -> FakeHost.applyChange(versions, change));
        }
        return versions;
    }
}
