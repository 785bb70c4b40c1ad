package io.arcstore.archive.writer;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.writer.ArchiveHost.ArcSurvey;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.ArchiveFile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes one manifest in each round. A round that fails at any step leaves at most unused objects. One thread runs the rounds. */
final class ManifestWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestWriter.class);

    /** How much of a base a crash of the coordinator can cost. */
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(20);

    private final ArchiveHost host;
    private final Archive archive;
    private final ArchiveSettings settings;
    private final long epoch;
    private final Runnable onBaseComplete;
    private final ChangeWriter changeWriter;
    private volatile @Nullable Manifest manifest;
    private volatile @Nullable BaseWriter baseWriter;

    /** The {@link System#nanoTime} at the start of the last round that has published all changes in a restorable span. */
    private volatile @Nullable Long caughtUpNanos;

    /** Whether {@link #manifest} was the newest one at the end of the last round. */
    private boolean isManifestCurrent;

    /** {@code epoch} is the {@link Manifest.Span#epoch} of the spans that it writes */
    ManifestWriter(ArchiveHost host, Archive archive, ArchiveSettings settings, long epoch, Runnable onBaseComplete) {
        this.host = host;
        this.archive = archive;
        this.settings = settings;
        this.epoch = epoch;
        this.onBaseComplete = onBaseComplete;
        this.changeWriter = new ChangeWriter(host, settings.createdEpoch());
    }

    /** Returns the newest manifest that it has read or written. Any thread may call it. */
    @Nullable
    Manifest findManifest() {
        return manifest;
    }

    /** Any thread may call it. */
    @Nullable
    String findBaseFailure() {
        BaseWriter writer = baseWriter;
        return writer == null ? null : writer.findFailure();
    }

    /** Returns the age up to which every acknowledged change is restorable, or {@link Long#MAX_VALUE}. Any thread may call it. */
    long getCaughtUpAgeNanos() {
        Long nanos = caughtUpNanos;
        return nanos == null ? Long.MAX_VALUE : System.nanoTime() - nanos;
    }

    void stopBase() {
        BaseWriter writer = baseWriter;
        if (writer != null) {
            writer.stop();
            baseWriter = null;
        }
    }

    /** Returns whether the next round should follow at once. */
    boolean runRound() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        archive.checkHeader();
        Manifest current = loadManifest();
        ArcSurvey survey = host.surveyArcs(settings.createdEpoch(), 0);
        ManifestDraft draft = new ManifestDraft(current);
        String interruption = findInterruption(current, survey);
        boolean hasBacklog = false;
        if (interruption == null) {
            followPendingBase(current);
            takeCheckpoint(draft);
            hasBacklog = addChanges(draft, survey);
        } else {
            stopBase();
            startSpan(draft, current, survey);
        }
        if (isBaseDue(draft)) {
            draft.setPendingBase(BaseWriter.createEmptyBase(
                    archive, draft.getSequence(), draft.getLastSpan().endSecond()));
        }
        draft.applyRetention(survey.clockSecond(), settings.retentionSeconds());
        Manifest next = draft.toManifest();
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        isManifestCurrent = false;
        archive.createManifest(next);
        manifest = next;
        isManifestCurrent = true;
        if (interruption == null && !hasBacklog && next.spans().getLast().findRestorableRange() != null) {
            caughtUpNanos = startNanos;
        }
        if (interruption != null) {
            LOGGER.info(
                    "The archive at {} starts a new base at {}, because {}.",
                    settings.location(),
                    Instant.ofEpochSecond(draft.getLastSpan().firstSecond()),
                    interruption);
        }
        followPendingBase(next);
        return hasBacklog;
    }

    private Manifest loadManifest() throws IOException {
        Manifest current = manifest;
        if (current == null || !isManifestCurrent) {
            current = archive.findManifest();
            if (current == null) {
                current = new Manifest(0, host.getTopology().getSettings().rootDepths(), List.of(), List.of(), null);
            }
            manifest = current;
            isManifestCurrent = true;
        }
        if (!current.spans().isEmpty() && current.spans().getLast().epoch() > epoch) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the archive has a later history of this cluster, from epoch "
                            + current.spans().getLast().epoch() + "; start an archive at another URL");
        }
        return current;
    }

    /** Returns why the last span cannot be continued, or null. */
    private @Nullable String findInterruption(Manifest current, ArcSurvey survey) {
        Manifest.Span span = current.spans().isEmpty() ? null : current.spans().getLast();
        if (span == null || span.epoch() != epoch) {
            return epoch == settings.createdEpoch() ? "it was started" : "the cluster was recovered";
        }
        // Not only in the new seconds: a repair may have deleted earlier change rows.
        if (survey.gapSecond() >= span.firstSecond()) {
            return "an arc has lost changes";
        }
        return survey.retainedSecond() > span.endSecond() ? "it fell behind the changes that the arcs keep" : null;
    }

    private void startSpan(ManifestDraft draft, Manifest current, ArcSurvey survey) throws InterruptedException {
        if (survey.completeSecond() == 0) {
            throw createUnresolvedFailure();
        }
        host.confirmArchive(settings.createdEpoch());
        long firstSecond = Math.max(
                Math.max(survey.completeSecond(), survey.gapSecond() + 1),
                current.spans().isEmpty() ? 0 : current.spans().getLast().endSecond());
        if (host.surveyArcs(settings.createdEpoch(), firstSecond).resolvedSecond() < firstSecond) {
            throw createUnresolvedFailure();
        }
        draft.startSpan(epoch, firstSecond);
        draft.setIndexes(firstSecond, listCurrentIndexes());
    }

    /** Returns whether resolved changes remain. */
    private boolean addChanges(ManifestDraft draft, ArcSurvey survey) throws IOException, InterruptedException {
        Manifest.Span span = draft.getLastSpan();
        // A change or a base whose time is ahead of the clocks must not wait for them.
        long targetSecond = Math.max(
                Math.max(survey.clockSecond(), survey.newestSecond() + 1),
                span.bases().isEmpty() ? 0 : span.bases().getLast().endSecond() + 1);
        if (targetSecond <= span.endSecond()) {
            return false;
        }
        ArcSurvey resolved = host.surveyArcs(settings.createdEpoch(), targetSecond);
        long endSecond = Math.min(targetSecond, resolved.resolvedSecond());
        if (endSecond <= span.endSecond()) {
            throw createUnresolvedFailure();
        }
        List<ArchiveFile> files = List.of();
        if (resolved.newestSecond() >= span.endSecond()) {
            endSecond = Math.min(endSecond, span.endSecond() + changeWriter.getWindowSeconds());
            files = changeWriter.writeChanges(span.endSecond(), endSecond, resolved.leaderIds());
            resolved = host.surveyArcs(settings.createdEpoch(), 0);
        }
        if (resolved.gapSecond() >= span.firstSecond()) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "an arc has lost changes");
        }
        draft.addChanges(archive, files, endSecond);
        for (Manifest.IndexSet indexSet : host.listIndexHistory()) {
            if (indexSet.firstSecond() >= span.endSecond() && indexSet.firstSecond() < endSecond) {
                draft.setIndexes(indexSet.firstSecond(), indexSet.definitions());
            }
        }
        boolean hasBacklog = endSecond < targetSecond;
        if (!hasBacklog) {
            // The history can lack a change, or have it in another window if the clock of this node is wrong.
            draft.setIndexes(endSecond - 1, listCurrentIndexes());
        }
        return hasBacklog;
    }

    private List<IndexDefinition> listCurrentIndexes() {
        return host.getTopology().getCluster().getIndexCatalog().listDefinitions();
    }

    private void takeCheckpoint(ManifestDraft draft) {
        BaseWriter writer = baseWriter;
        if (writer != null) {
            BaseWriter.Checkpoint checkpoint = writer.getCheckpoint();
            if (checkpoint.isComplete()) {
                draft.completeBase(checkpoint.base());
            } else {
                draft.setPendingBase(checkpoint.base());
            }
        }
    }

    private boolean isBaseDue(ManifestDraft draft) {
        Manifest.Span span = draft.getLastSpan();
        return draft.findPendingBase() == null
                && (span.bases().isEmpty()
                        || (span.endSecond() > span.bases().getLast().endSecond()
                                && span.endSecond() - span.bases().getLast().firstSecond()
                                        >= settings.getBaseIntervalSeconds()));
    }

    /** Writes exactly the base that {@code published} has as pending. */
    private void followPendingBase(Manifest published) {
        Manifest.Base pending = published.pendingBase();
        BaseWriter writer = baseWriter;
        if (writer != null && pending != null && writer.getCheckpoint().base().id() == pending.id()) {
            return;
        }
        stopBase();
        if (pending != null) {
            writer = new BaseWriter(
                    host, archive, settings.createdEpoch(), pending, CHECKPOINT_INTERVAL, onBaseComplete);
            baseWriter = writer;
            writer.start();
        }
    }

    private static ArcstoreException createUnresolvedFailure() {
        return new ArcstoreException(ErrorCode.UNAVAILABLE, "an arc has a transaction that is not finished");
    }
}
