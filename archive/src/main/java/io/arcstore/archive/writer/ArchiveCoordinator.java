package io.arcstore.archive.writer;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ChangeRecord;
import io.arcstore.protocol.ArchiveResponse;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one archive current until it is stopped, and retries every failure. It owns the threads for that. Any thread may call it. */
public final class ArchiveCoordinator {
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

    private final ArchiveHost host;
    private final ArchiveSettings settings;
    private final long epoch;
    private final long startSecond = Instant.now().getEpochSecond();
    private final FailureLog failures = new FailureLog("write its changes");
    private final Semaphore earlyRounds = new Semaphore(0);
    private final Thread thread;
    private volatile @Nullable ManifestWriter writer;
    private volatile @Nullable ArchiveCleaner cleaner;

    /** Set before the interrupt, which a library can swallow. */
    private volatile boolean isStopped;

    /** {@code epoch} is the later of the creation of the archive and the last override. The changes of another one do not continue its spans. */
    public ArchiveCoordinator(ArchiveHost host, ArchiveSettings settings, long epoch) {
        this.host = host;
        this.settings = settings;
        this.epoch = epoch;
        this.thread = Thread.ofPlatform().daemon().name("arcstore-archive").unstarted(this::coordinateArchive);
    }

    public void start() {
        thread.start();
    }

    /** Does not wait. A write in progress may still complete. */
    public void stop() {
        isStopped = true;
        thread.interrupt();
    }

    /** Returns whether a coordinator for these arguments would do the same as this one. */
    public boolean hasSettings(ArchiveSettings otherSettings, long otherEpoch) {
        return epoch == otherEpoch
                && settings.equals(otherSettings.withProgress(otherSettings.createdEpoch(), settings.isConfirmed()));
    }

    public ArchiveResponse.Progress getProgress() {
        ManifestWriter currentWriter = writer;
        ArchiveCleaner currentCleaner = cleaner;
        // Read first, so that the manifest is at least as new.
        long caughtUpAgeNanos = currentWriter == null ? Long.MAX_VALUE : currentWriter.getCaughtUpAgeNanos();
        Manifest manifest = currentWriter == null ? null : currentWriter.findManifest();
        List<Manifest.Span> spans = manifest == null ? List.of() : manifest.spans();
        List<ArchiveResponse.Period> periods = manifest == null
                ? List.of()
                : manifest.listRestorableRanges().stream()
                        .map(range -> new ArchiveResponse.Period(
                                range.firstMicros() / ChangeRecord.MICROS_PER_SECOND,
                                range.lastMicros() / ChangeRecord.MICROS_PER_SECOND + 1))
                        .toList();
        long lastSecond = periods.isEmpty() ? startSecond : periods.getLast().endSecond();
        return new ArchiveResponse.Progress(
                settings.createdEpoch(),
                periods,
                !spans.isEmpty()
                        && spans.getLast().epoch() == epoch
                        && spans.getLast().findRestorableRange() != null,
                Math.max(0, Instant.now().getEpochSecond() - lastSecond),
                summarizeBase(spans.stream()
                        .flatMap(span -> span.bases().stream())
                        .reduce((_, later) -> later)
                        .orElse(null)),
                summarizeBase(manifest == null ? null : manifest.pendingBase()),
                Stream.of(
                                failures.findFailure(),
                                currentWriter == null ? null : currentWriter.findBaseFailure(),
                                currentCleaner == null ? null : currentCleaner.findFailure())
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null),
                caughtUpAgeNanos);
    }

    private static ArchiveResponse.@Nullable BaseSummary summarizeBase(Manifest.@Nullable Base base) {
        return base == null
                ? null
                : new ArchiveResponse.BaseSummary(
                        base.firstSecond(), base.endSecond(), base.documentCount(), base.jsonBytes());
    }

    private void coordinateArchive() {
        try {
            while (!isStopped) {
                try (Archive archive = Archive.openArchive(settings)) {
                    writeArchive(archive);
                } catch (IOException | RuntimeException e) {
                    failures.recordFailure(e);
                    Thread.sleep(ROUND_INTERVAL);
                }
            }
        } catch (InterruptedException _) {
            // The next coordinator continues from the manifest.
        }
    }

    private void writeArchive(Archive archive) throws InterruptedException {
        ManifestWriter manifestWriter = new ManifestWriter(host, archive, settings, epoch, earlyRounds::release);
        ArchiveCleaner archiveCleaner = new ArchiveCleaner(archive, settings.retentionSeconds());
        writer = manifestWriter;
        cleaner = archiveCleaner;
        Thread cleanerThread =
                Thread.ofPlatform().daemon().name("arcstore-archive-cleaner").start(archiveCleaner::runPasses);
        try {
            long retryNanos = MIN_RETRY_DELAY.toNanos();
            while (!isStopped) {
                long nextRoundNanos = System.nanoTime();
                try {
                    nextRoundNanos += manifestWriter.runRound() ? 0 : ROUND_INTERVAL.toNanos();
                    failures.recordSuccess();
                    retryNanos = MIN_RETRY_DELAY.toNanos();
                } catch (IOException | RuntimeException e) {
                    failures.recordFailure(e);
                    nextRoundNanos = System.nanoTime() + retryNanos;
                    retryNanos = Math.min(2 * retryNanos, ROUND_INTERVAL.toNanos() / 2);
                }
                var _ = earlyRounds.tryAcquire(nextRoundNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            }
        } finally {
            manifestWriter.stopBase();
            cleanerThread.interrupt();
        }
    }
}
