package io.arcstore.controller;

import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ChangeConsumers;
import org.jspecify.annotations.Nullable;

/** Starts, confirms and stops the archive. Each edit is idempotent. */
final class ArchiveEdits {
    private ArchiveEdits() {}

    /** The archive that is being written only takes the new credentials and durations. */
    static void startArchive(TopologyDraft draft, ArchiveSettings settings) {
        settings.checkLimits();
        ChangeConsumers consumers = draft.getBase().getCluster().getChangeConsumers();
        ArchiveSettings current = consumers.archive();
        if (current != null) {
            current.requireUrl(settings.location().url());
        }
        if (current == null || current.archiveId() != settings.archiveId()) {
            setArchive(draft, draft.getEpoch(), settings.withProgress(draft.getEpoch(), false));
        } else {
            setArchive(
                    draft,
                    current.maxLagSeconds() == settings.maxLagSeconds() ? consumers.epoch() : draft.getEpoch(),
                    settings.withProgress(current.createdEpoch(), current.isConfirmed()));
        }
    }

    static void confirmArchive(TopologyDraft draft, long createdEpoch) {
        ChangeConsumers consumers = draft.getBase().getCluster().getChangeConsumers();
        ArchiveSettings current = consumers.archive();
        if (current != null && current.createdEpoch() == createdEpoch) {
            setArchive(draft, consumers.epoch(), current.withProgress(createdEpoch, true));
        }
    }

    static void stopArchive(TopologyDraft draft, long createdEpoch) {
        ArchiveSettings current =
                draft.getBase().getCluster().getChangeConsumers().archive();
        if (current != null && current.createdEpoch() == createdEpoch) {
            setArchive(draft, draft.getEpoch(), null);
        }
    }

    private static void setArchive(TopologyDraft draft, long epoch, @Nullable ArchiveSettings archive) {
        ChangeConsumers consumers = draft.getBase().getCluster().getChangeConsumers();
        ChangeConsumers edited = new ChangeConsumers(epoch, consumers.feeds(), archive);
        if (!edited.equals(consumers)) {
            draft.editCluster(cluster -> cluster.changeConsumers = edited);
        }
    }
}
