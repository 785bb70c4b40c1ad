package io.arcstore.verification.faults;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.RestorePoint;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Interval;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.verification.history.FeedChecker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code arcstore restore} for random moments of the archive of a run. During the faults it restores a random root and the {@link Ledger} into
 * the same cluster, and repeats each command until it succeeds. At the end it restores whole moments into new clusters.
 *
 * <p>Each result must equal the {@link ArchiveReplay} of its moment, which {@link ArchiveCheck} compares with the recorded changes, and must have
 * each transfer of the ledger whole or not at all.
 */
final class RestoreCheck implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final String ROOT_TARGET = "restored/root";
    private static final int WHOLE_RESTORE_COUNT = 2;

    /** The root is drawn from a sixteenth of the root hashes. */
    private static final long SAMPLE_HASH_MASK = -1L >>> 4;

    private final ClusterProcesses processes;
    private final ArcstoreClient client;
    private final Workload workload;
    private final Findings findings;
    private final List<Moment> keptMoments = new ArrayList<>();
    private CompletableFuture<Void> thread = CompletableFuture.completedFuture(null);
    private int momentCount;
    private volatile boolean isStopped;

    /** Has a moment compared with the recorded changes. */
    @FunctionalInterface
    interface MomentListener {
        void addMoment(Archive archive, long timeMicros, Interval hashes) throws IOException;
    }

    /** {@code directory} has hard links to the objects of the archive, so the moment outlasts its short retention. */
    private record Moment(Path directory, RestorePoint point) {
        Archive openArchive() throws IOException {
            return Archive.openArchive(ArchiveLocation.parse(directory.toUri().toString(), null, Map.of()));
        }

        String[] createArguments(String... options) {
            String time =
                    Instant.EPOCH.plus(point.timeMicros(), ChronoUnit.MICROS).toString();
            return Stream.concat(
                            Stream.of("restore", directory.toUri().toString(), "--as-of", time), Stream.of(options))
                    .toArray(String[]::new);
        }
    }

    /** {@code valueHash} stands for the text. A document with an expiry time can be deleted before it is compared. */
    private record Content(int valueHash, long expiresAt) {
        static Content ofDocument(StoredDocument document) {
            return new Content(Arrays.hashCode(document.json()), document.expiresAt());
        }
    }

    RestoreCheck(ClusterProcesses processes, ArcstoreClient client, Workload workload, Findings findings) {
        this.processes = processes;
        this.client = client;
        this.workload = workload;
        this.findings = findings;
    }

    void startRestores(Path archiveDirectory, MomentListener listener) {
        thread = workload.startThread(() -> {
            while (!isStopped) {
                Waits.sleep(RETRY_DELAY);
                try {
                    Moment moment = linkRandomMoment(archiveDirectory);
                    if (moment != null) {
                        restorePrefixes(moment, listener);
                        keepOrDelete(moment);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        });
    }

    /** Returns once no restore writes. The faults have ended, so the last one must succeed. */
    void stopRestores() {
        isStopped = true;
        thread.join();
    }

    @Override
    public void close() {
        isStopped = true;
    }

    void checkWholeRestores(MomentListener listener) throws IOException {
        int basePort = 1
                + processes.getClientOptions().seeds().stream()
                        .mapToInt(seed -> URI.create("tcp://" + seed).getPort())
                        .max()
                        .orElseThrow();
        for (Moment moment : keptMoments) {
            Path directory = Path.of(moment.directory() + "-cluster");
            try (Archive archive = moment.openArchive();
                    ClusterProcesses target =
                            new ClusterProcesses(processes.getLauncher(), directory, Capabilities.NONE, findings)) {
                listener.addMoment(archive, moment.point().timeMicros(), Interval.ALL);
                target.startCluster(List.of(), 1, basePort);
                target.runLauncher(moment.createArguments()).requireSuccess();
                try (ArcstoreClient targetClient = ArcstoreClient.connect(target.getClientOptions())) {
                    compareDocuments(
                            moment,
                            replayMoment(archive, moment, Interval.ALL),
                            exportDocuments(targetClient, null, ""));
                    checkLedger(targetClient, Ledger.COLLECTION, "a whole restore");
                }
                findings.incrementCount("restores of a whole archive");
            }
            DiskFaults.deletePath(directory);
        }
    }

    /** Returns null if the archive has no moment yet, or has deleted one of its objects meanwhile. */
    private @Nullable Moment linkRandomMoment(Path archiveDirectory) throws IOException {
        Path directory = archiveDirectory.resolveSibling("moment-" + ++momentCount);
        CommandResult links =
                CommandResult.runCommand(List.of("cp", "-al", archiveDirectory.toString(), directory.toString()));
        try (Archive archive =
                Archive.openArchive(ArchiveLocation.parse(directory.toUri().toString(), null, Map.of()))) {
            Manifest manifest = archive.findManifest();
            List<Manifest.TimeRange> ranges = manifest == null ? List.of() : manifest.listRestorableRanges();
            if (links.isSuccess() && !ranges.isEmpty()) {
                Manifest.TimeRange range =
                        ranges.get(ThreadLocalRandom.current().nextInt(ranges.size()));
                RestorePoint point = archive.planRestore(
                        ThreadLocalRandom.current().nextLong(range.firstMicros(), range.lastMicros() + 1));
                if (Stream.concat(point.baseFiles().stream(), point.changeFiles().stream())
                        .allMatch(file -> file.recordCount() == 0 || Files.exists(directory.resolve(file.name())))) {
                    return new Moment(directory, point);
                }
            }
        } catch (NoSuchFileException e) {
            findings.incrementCount("copies of the archive that lacked a listed object");
        }
        DiskFaults.deletePath(directory);
        return null;
    }

    /** Each moment has the same chance to be kept. */
    private void keepOrDelete(Moment moment) throws IOException {
        keptMoments.add(moment);
        if (keptMoments.size() > WHOLE_RESTORE_COUNT) {
            int index =
                    Math.min(WHOLE_RESTORE_COUNT, ThreadLocalRandom.current().nextInt(momentCount));
            DiskFaults.deletePath(keptMoments.remove(index).directory());
        }
    }

    private void restorePrefixes(Moment moment, MomentListener listener) throws IOException {
        try (Archive archive = moment.openArchive()) {
            long firstHash = ThreadLocalRandom.current().nextLong() & ~SAMPLE_HASH_MASK;
            Interval hashes = new ChangeFilter(firstHash, firstHash | SAMPLE_HASH_MASK, null, false).getInterval();
            Map<String, Content> sample = replayMoment(archive, moment, hashes);
            List<String> paths = sample.keySet().stream()
                    .filter(path -> path.matches("(users|sellers)/.*"))
                    .toList();
            if (!paths.isEmpty()) {
                listener.addMoment(archive, moment.point().timeMicros(), hashes);
                String root = RootDepths.DEFAULT
                        .getRoot(Coordinate.parse(
                                paths.get(ThreadLocalRandom.current().nextInt(paths.size()))))
                        .toString();
                sample.keySet().removeIf(path -> !FeedChecker.isUnder(path, root));
                restorePrefix(moment, root, ROOT_TARGET, sample, "--exact");
            }

            Map<String, Content> ledger = new HashMap<>();
            for (String root : workload.getLedger().getRoots()) {
                ledger.putAll(replayMoment(
                        archive,
                        moment,
                        Interval.ofRootHash(PositionCodec.encode(Coordinate.parse(root), RootDepths.DEFAULT))));
            }
            String target = "restored-" + momentCount;
            restorePrefix(moment, Ledger.COLLECTION, target, ledger);
            workload.runBesideLoad(() -> checkLedger(client, target, "a restore under faults"));
        }
    }

    private void restorePrefix(
            Moment moment, String prefix, String target, Map<String, Content> expected, String... options) {
        String[] arguments = moment.createArguments(
                Stream.concat(Stream.of("--prefix", prefix, "--into", target), Stream.of(options))
                        .toArray(String[]::new));
        AtomicReference<CommandResult> result = new AtomicReference<>();
        while (true) {
            boolean isLast = isStopped;
            workload.runBesideLoad(() -> result.set(processes.runLauncher(arguments)));
            CommandResult last = Objects.requireNonNull(result.get());
            findings.incrementCount(last.isSuccess() ? "restores of a prefix" : "restores that failed");
            findings.addCount("restores that resumed", last.standardError().contains("Resuming") ? 1 : 0);
            findings.addCount(
                    "restores that repeated a task", last.standardError().contains("Retrying a task") ? 1 : 0);
            // The run can have ended although the command did not learn that.
            if (last.isSuccess() || last.standardError().contains("is not empty")) {
                break;
            } else if (isLast) {
                last.requireSuccess();
            }
            findings.logEvent("restore: " + last.standardError().strip().lines().reduce("", (_, line) -> line));
            Waits.sleep(RETRY_DELAY);
        }
        workload.runBesideLoad(() -> compareDocuments(moment, expected, exportDocuments(client, target, prefix)));
    }

    private void checkLedger(ArcstoreClient source, String collection, String description) {
        Map<String, Long> amounts = new HashMap<>();
        for (String root : workload.getLedger().getRoots()) {
            String copy = collection + root.substring(Ledger.COLLECTION.length());
            amounts.putAll(Waits.retryUntilSuccess(
                    "a restored ledger",
                    () -> exportValues(source, copy, root, document -> Ledger.parseAmount(document.json()))));
        }
        workload.getLedger().checkAmounts(description, amounts, /* isOneMoment= */ true);
    }

    private void compareDocuments(Moment moment, Map<String, Content> expected, Map<String, Content> restored) {
        long nowSeconds = Instant.now().getEpochSecond() + 1;
        Stream.concat(expected.keySet().stream(), restored.keySet().stream())
                .distinct()
                .forEach(path -> {
                    Content content = expected.get(path);
                    boolean mayHaveExpired = content != null
                            && content.expiresAt() != ExpiryTimes.NEVER
                            && content.expiresAt() <= nowSeconds;
                    findings.checkPromise(
                            Promise.RESTORE,
                            Objects.equals(content, restored.get(path))
                                    || (mayHaveExpired && !restored.containsKey(path)),
                            () -> path + " of " + moment.point().timeMicros() + " was restored as " + restored.get(path)
                                    + "; expected " + content);
                });
    }

    private static Map<String, Content> replayMoment(Archive archive, Moment moment, Interval hashes)
            throws IOException {
        Map<String, Content> documents = new HashMap<>();
        ArchiveReplay.replayPoint(archive, moment.point(), hashes, Content::ofDocument)
                .forEach((position, content) -> documents.put(PositionCodec.decodePath(position), content));
        return documents;
    }

    private static Map<String, Content> exportDocuments(ArcstoreClient source, @Nullable String target, String prefix) {
        return Waits.retryUntilSuccess(
                "the restored documents", () -> exportValues(source, target, prefix, Content::ofDocument));
    }

    /** Returns the documents below {@code target} by the coordinates that they had below {@code prefix}. */
    private static <T> Map<String, T> exportValues(
            ArcstoreClient source, @Nullable String target, String prefix, Function<StoredDocument, T> converter) {
        Map<String, T> values = new HashMap<>();
        source.export(
                target,
                document -> values.put(
                        prefix + document.getPath().substring(target == null ? 0 : target.length()),
                        converter.apply(document.stored())));
        return values;
    }
}
