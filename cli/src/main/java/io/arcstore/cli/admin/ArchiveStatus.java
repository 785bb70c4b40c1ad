package io.arcstore.cli.admin;

import io.arcstore.cli.console.DurationText;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.Topology;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ArchiveResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What {@code arcstore archive} reports.
 *
 * @param settings null if the cluster writes no archive
 * @param progress null also if no node coordinates it at the moment
 */
record ArchiveStatus(@Nullable ArchiveSettings settings, ArchiveResponse.@Nullable Progress progress) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    static ArchiveStatus fetchStatus(ArcstoreClient client) {
        Topology topology = ControllerCalls.fetchLatestTopology(client);
        ArchiveSettings settings = topology.getCluster().getChangeConsumers().archive();
        if (settings == null) {
            return new ArchiveStatus(null, null);
        }
        return new ArchiveStatus(
                settings,
                topology.getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes().stream()
                        .map(nodeId ->
                                client.callNodeAsync(nodeId, new ArchiveRequest.GetArchiveProgress(), CALL_TIMEOUT))
                        .toList()
                        .stream()
                        .map(CompletableFuture::join)
                        .filter(ArchiveResponse.Progress.class::isInstance)
                        .map(ArchiveResponse.Progress.class::cast)
                        .filter(progress -> progress.createdEpoch() == settings.createdEpoch())
                        .max(Comparator.comparingLong(ArchiveStatus::getEndSecond))
                        .orElse(null));
    }

    /** Returns the end of the last restorable period, or 0. */
    long getEndSecond() {
        return progress == null ? 0 : getEndSecond(progress);
    }

    /** Returns the latest restorable time, or null. */
    @Nullable
    String findLastTime() {
        return getEndSecond() == 0 ? null : formatLastTime(getEndSecond());
    }

    /** Returns whether every change is restorable that was acknowledged {@code ageNanos} before this status was requested. */
    boolean hasChangesUpTo(long ageNanos) {
        return progress != null && progress.caughtUpAgeNanos() <= ageNanos;
    }

    boolean isRestorable() {
        return progress != null && progress.isRestorable();
    }

    @Nullable
    String findFailure() {
        if (settings == null) {
            return null;
        }
        return progress == null ? "no node coordinates the archive at the moment" : progress.failure();
    }

    void writeFields(JsonWriter json) {
        json.addString("state", getState());
        if (settings != null) {
            json.addString("url", settings.location().url())
                    .addBoolean("is_encrypted", settings.isEncrypted())
                    .addLong("retention_seconds", settings.retentionSeconds())
                    .addLong("max_lag_seconds", settings.maxLagSeconds())
                    .addString("failure", findFailure());
        }
        if (progress != null) {
            json.addLong("lag_seconds", progress.lagSeconds())
                    .addObjects(
                            "restorable",
                            progress.restorablePeriods(),
                            period -> json.addString("from", formatFirstTime(period))
                                    .addString("to", formatLastTime(period.endSecond())));
            addBase(json, "last_base", progress.lastBase());
            addBase(json, "pending_base", progress.pendingBase());
        }
    }

    String formatText() {
        if (settings == null) {
            return "The cluster writes no archive.";
        }
        List<String> lines = new ArrayList<>();
        lines.add("Archive:    " + settings.location().url() + (settings.isEncrypted() ? ", encrypted" : ""));
        lines.add("State:      " + getState() + (findFailure() == null ? "" : "; " + findFailure()));
        lines.add("Retention:  " + formatDuration(settings.retentionSeconds()));
        if (progress != null) {
            lines.add("Lag:        " + formatDuration(progress.lagSeconds()));
            progress.restorablePeriods()
                    .forEach(period -> lines.add(
                            "Restorable: " + formatFirstTime(period) + " to " + formatLastTime(period.endSecond())));
            if (progress.lastBase() != null) {
                lines.add("Last base:  " + describeBase(progress.lastBase()));
            }
            if (progress.pendingBase() != null) {
                lines.add("Next base:  " + describeBase(progress.pendingBase()) + " so far");
            }
        }
        return String.join("\n", lines);
    }

    private String getState() {
        if (settings == null) {
            return "stopped";
        }
        if (findFailure() != null) {
            return "failing";
        }
        return isRestorable() ? "running" : "starting";
    }

    private static long getEndSecond(ArchiveResponse.Progress progress) {
        return progress.restorablePeriods().isEmpty()
                ? 0
                : progress.restorablePeriods().getLast().endSecond();
    }

    private static void addBase(JsonWriter json, String name, ArchiveResponse.@Nullable BaseSummary base) {
        if (base != null) {
            json.addObject(
                    name,
                    fields -> fields.addString(
                                    "start_time",
                                    Instant.ofEpochSecond(base.firstSecond()).toString())
                            .addLong("document_count", base.documentCount())
                            .addLong("json_bytes", base.jsonBytes()));
        }
    }

    private static String describeBase(ArchiveResponse.BaseSummary base) {
        return Instant.ofEpochSecond(base.firstSecond()) + ", " + base.documentCount() + " documents, "
                + String.format(Locale.ROOT, "%.1f MB of JSON", base.jsonBytes() / 1e6);
    }

    private static String formatFirstTime(ArchiveResponse.Period period) {
        return Instant.ofEpochSecond(period.firstSecond()).toString();
    }

    private static String formatLastTime(long endSecond) {
        return Instant.ofEpochSecond(endSecond).minusNanos(1000).toString();
    }

    private static String formatDuration(long seconds) {
        return DurationText.formatDuration(Duration.ofSeconds(seconds));
    }
}
