package io.arcstore.archive.writer;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.ObjectNames;
import io.arcstore.archive.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes objects that neither a published manifest nor any later one needs. Base ids and first seconds only rise, so an old manifest yields a
 * subset of those, and a deposed coordinator can do no harm. It uses the manifest of its previous pass, which gives a restore time to finish.
 */
final class ArchiveCleaner {
    private static final int PAGE_SIZE = 1000;
    private static final int PASSES_PER_RETENTION = 8;
    private static final long MAX_INTERVAL_SECONDS = 3600;

    /** A reader lists the newest manifest, and then reads it. */
    private static final int KEPT_MANIFEST_COUNT = 12;

    /** Follows every name that the archive creates. */
    private static final String END_OF_DIRECTORY = "~";

    private final Archive archive;
    private final Duration interval;
    private final FailureLog failures = new FailureLog("delete old objects");

    ArchiveCleaner(Archive archive, long retentionSeconds) {
        this.archive = archive;
        this.interval =
                Duration.ofSeconds(Math.clamp(retentionSeconds / PASSES_PER_RETENTION, 1, MAX_INTERVAL_SECONDS));
    }

    @Nullable
    String findFailure() {
        return failures.findFailure();
    }

    /** Returns once the thread is interrupted. */
    void runPasses() {
        try {
            while (true) {
                try {
                    Manifest manifest = archive.findManifest();
                    Thread.sleep(interval);
                    if (manifest != null) {
                        archive.checkHeader();
                        deleteUnusedObjects(archive.getStore(), manifest);
                    }
                    failures.recordSuccess();
                } catch (IOException | RuntimeException e) {
                    failures.recordFailure(e);
                    Thread.sleep(
                            Math.min(interval.toMillis(), Duration.ofMinutes(1).toMillis()));
                }
            }
        } catch (InterruptedException _) {
            // The next coordinator deletes the rest.
        }
    }

    static void deleteUnusedObjects(ObjectStore store, Manifest manifest) throws IOException, InterruptedException {
        if (manifest.sequence() > KEPT_MANIFEST_COUNT) {
            deleteRange(
                    store,
                    ObjectNames.MANIFESTS,
                    ObjectNames.formatManifestName(manifest.sequence() - KEPT_MANIFEST_COUNT),
                    ObjectNames.MANIFESTS + END_OF_DIRECTORY);
        }
        TreeSet<Long> baseIds = new TreeSet<>();
        Stream.concat(
                        manifest.spans().stream().flatMap(span -> span.bases().stream()),
                        Stream.ofNullable(manifest.pendingBase()))
                .forEach(base -> baseIds.add(base.id()));
        String startAfter = "";
        for (long baseId : baseIds) {
            String directory = ObjectNames.formatBaseDirectory(baseId);
            deleteRange(store, ObjectNames.BASES, startAfter, directory);
            startAfter = directory + END_OF_DIRECTORY;
        }
        long startSecond = 0;
        for (Manifest.Span span : manifest.spans()) {
            deleteRange(
                    store,
                    ObjectNames.CHANGES,
                    ObjectNames.formatChangeBound(startSecond),
                    ObjectNames.formatChangeBound(span.firstSecond()));
            startSecond = span.endSecond();
        }
    }

    /** Both bounds are exclusive. */
    private static void deleteRange(ObjectStore store, String directory, String startAfter, String end)
            throws IOException, InterruptedException {
        for (String position = startAfter; ; ) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            List<String> names = store.listNames(directory, position, PAGE_SIZE).stream()
                    .filter(name -> name.compareTo(end) < 0)
                    .toList();
            store.deleteObjects(
                    names.stream().filter(ObjectNames::isCreatedName).toList());
            if (names.size() < PAGE_SIZE) {
                return;
            }
            position = names.getLast();
        }
    }
}
