package io.arcstore.server.gateway.json;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.model.ZoneOutage;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ArchiveLag;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.TrafficPeriod;
import io.arcstore.server.health.ArcCounts;
import io.arcstore.server.health.ClusterHealth;
import io.arcstore.server.health.ClusterTelemetry;
import io.arcstore.server.health.SlowNodes;
import io.arcstore.server.health.StatusSummary;
import java.util.OptionalDouble;

/** Adds the fields of the status to a JSON object. Of the fields that release 0.4.0 has added, an unknown one is null. */
public final class StatusFields {
    private StatusFields() {}

    public static void addStatus(JsonWriter writer, ClusterHealth health) {
        ClusterStatus status = health.status();
        addHealth(writer, health);
        writer.addLong("epoch", status.getEpoch())
                .addString("cluster_id", status.topology().getClusterId())
                .addBoolean("is_draining", status.isDraining())
                .addBoolean("is_upgrade_pending", status.isUpgradePending())
                .addLong("backlog_records", health.summary().backlog().getTotalRecords())
                .addObject(
                        "migration",
                        migration -> migration
                                .addBoolean("is_pending", health.migration().isPending())
                                .addBoolean(
                                        "is_backlog_exact",
                                        health.summary().backlog().isExact())
                                .addLong("moving_arc_count", health.migration().movingArcCount())
                                .addLong("copied_records", health.migration().copiedRecords())
                                .addStrings("blockers", health.migration().blockers()))
                .addStrings("drained_nodes", status.topology().getCluster().drainedNodeIds())
                .addStrings("maintenance_nodes", status.topology().getCluster().listMaintenanceNodeIds())
                .addStrings(
                        "down_zones",
                        StatusSummary.findZoneOutages(status).stream()
                                .map(ZoneOutage::zone)
                                .toList())
                .addObjects("nodes", status.nodes(), node -> addNode(writer, node, health));
        addTelemetry(writer, health.telemetry());
        addRoots(writer, health);
        addWaits(writer, health.summary());
    }

    /** Adds the traffic of the last five minutes, the newest period first. */
    public static void addHistory(JsonWriter writer, ClusterHealth health) {
        writer.addObjects("traffic_history", health.telemetry().periods(), period -> addTraffic(writer, period));
    }

    private static void addHealth(JsonWriter writer, ClusterHealth health) {
        ArcCounts arcs = health.arcs();
        writer.addString("health", health.getState().getName())
                .addObjects(
                        "problems",
                        health.problems(),
                        problem -> writer.addString("kind", problem.kind().getName())
                                .addString("severity", problem.severity().getName())
                                .addString("message", problem.message())
                                .addStrings("nodes", problem.nodeIds()))
                .addLong("arc_count", arcs.totalCount())
                .addLong("underreplicated_arc_count", arcs.underreplicatedCount())
                .addLong("unavailable_arc_count", arcs.unavailableCount())
                .addLong("unseparated_arc_count", arcs.unseparatedCount())
                .addBoolean("is_controller_available", arcs.isControllerAvailable());
    }

    private static void addTelemetry(JsonWriter writer, ClusterTelemetry telemetry) {
        writer.addLong("page_budget_ms", LatencyHistogram.PAGE_BUDGET_MICROS / 1000);
        if (telemetry.periods().isEmpty()) {
            writer.addNull("traffic");
        } else {
            writer.addObject(
                    "traffic",
                    traffic -> addTraffic(traffic, telemetry.periods().getFirst()));
        }
        writer.addObjects(
                "feeds",
                telemetry.feedLags(),
                lag -> writer.addString("name", lag.feedName())
                        .addLong("lag_seconds", lag.lagSeconds())
                        .addLong("retention_seconds", lag.retentionSeconds()));
        ArchiveLag lag = telemetry.archiveLag();
        if (!telemetry.hasArchive()) {
            writer.addNull("archive");
        } else if (lag == null) {
            writer.addObject(
                    "archive", archive -> archive.addNull("lag_seconds").addNull("is_failing"));
        } else {
            writer.addObject(
                    "archive",
                    archive ->
                            archive.addLong("lag_seconds", lag.lagSeconds()).addBoolean("is_failing", lag.isFailing()));
        }
    }

    private static void addTraffic(JsonWriter writer, TrafficPeriod period) {
        writer.addLong("duration_ms", period.durationMillis());
        addRate(writer, "reads_per_second", period, period.reads().countAll());
        addRate(writer, "writes_per_second", period, period.writes().countAll());
        addRate(writer, "refusals_per_second", period, period.refusalCount());
        addRate(writer, "failures_per_second", period, period.calls().failureCount());
        addQuantile(writer, "page_p50_ms", period.calls().pages(), 0.5);
        addQuantile(writer, "page_p99_ms", period.calls().pages(), 0.99);
        addQuantile(writer, "write_p50_ms", period.calls().writes(), 0.5);
        addQuantile(writer, "write_p99_ms", period.calls().writes(), 0.99);
    }

    private static void addRate(JsonWriter writer, String name, TrafficPeriod period, long count) {
        writer.addDouble(name, Math.rint(10 * period.toRate(count)) / 10);
    }

    private static void addQuantile(JsonWriter writer, String name, LatencyHistogram histogram, double quantile) {
        OptionalDouble millis = histogram.estimateQuantileMillis(quantile);
        millis.ifPresentOrElse(value -> writer.addDouble(name, value), () -> writer.addNull(name));
    }

    private static void addRoots(JsonWriter writer, ClusterHealth health) {
        ClusterStatus status = health.status();
        writer.addObjects(
                        "most_read_roots",
                        health.telemetry().readRoots(),
                        read -> addRoot(writer, status, read.root())
                                .addLong("reads_per_second", Math.round(read.readsPerSecond())))
                .addObjects(
                        "hottest_roots",
                        status.roots().hottest(),
                        hot -> addRoot(writer, status, hot.root())
                                .addLong("writes_per_second", Math.round(hot.writesPerSecond())))
                .addObjects(
                        "largest_roots",
                        status.roots().largest(),
                        large -> addRoot(writer, status, large.root())
                                .addLong("document_count", large.usage().documentCount())
                                .addLong("stored_bytes", large.usage().byteCount()));
    }

    private static JsonWriter addRoot(JsonWriter writer, ClusterStatus status, Position root) {
        return writer.addString("root", PositionCodec.decode(root).toString())
                .addLong("arc_count", status.topology().countArcs(root));
    }

    private static void addWaits(JsonWriter writer, StatusSummary summary) {
        writer.addObjects(
                        "resume_blockers",
                        summary.resumeBlockers(),
                        blocker -> writer.addString("node", blocker.node()).addString("reason", blocker.reason()))
                .addStrings("staleness_evidence", summary.stalenessEvidence())
                .addObjects(
                        "waiting_arcs",
                        summary.awaitedNodesByArc().entrySet(),
                        arc -> writer.addLong("id", arc.getKey()).addStrings("awaited_nodes", arc.getValue()))
                .addObjects(
                        "arcs_awaiting_controller",
                        summary.arcsAwaitingController(),
                        arcId -> writer.addLong("id", arcId))
                .addObjects("arcs_with_log_loss", summary.arcsWithLogLoss(), arcId -> writer.addLong("id", arcId));
    }

    private static void addNode(JsonWriter writer, NodeReport node, ClusterHealth health) {
        Member member = node.member();
        Usage usage = node.getUsage();
        Topology topology = health.status().topology();
        writer.addString("id", member.id())
                .addString("address", member.address())
                .addString("zone", member.zone())
                .addDouble("weight", member.weight())
                .addString("version", node.getVersion())
                .addString("state", health.summary().getState(node))
                .addBoolean("is_disk_full", StatusSummary.isDiskFull(node))
                .addBoolean("is_reachable", node.isReachable())
                .addBoolean("is_leaving", member.isLeaving())
                .addLong("epoch", node.getEpoch())
                .addLong("backlog_records", health.summary().backlog().getRecords(member.id()))
                .addLong("document_count", usage.documentCount())
                .addLong("stored_bytes", usage.byteCount())
                .addLong("replica_count", StatusSummary.countReplicas(node))
                .addLong("leader_count", StatusSummary.countLeaders(node))
                .addLong("recovering_replica_count", StatusSummary.countRecoveringReplicas(node, topology))
                .addLong("damaged_replica_count", StatusSummary.countDamagedReplicas(node));
        Boolean isSlow = health.findSlowness(node);
        SlowNodes.Cause cause = health.slowNodes().get(member.id());
        (isSlow == null ? writer.addNull("is_slow") : writer.addBoolean("is_slow", isSlow))
                .addString("slow_cause", cause == null ? null : cause.getName());
        NodeTelemetry telemetry = node.findTelemetry();
        TrafficPeriod traffic = telemetry == null ? TrafficPeriod.EMPTY : telemetry.getRecentTraffic();
        addQuantile(writer, "read_p99_ms", traffic.reads(), 0.99);
        addQuantile(writer, "write_p99_ms", traffic.writes(), 0.99);
        writer.addObject("counters", counters -> node.getCounters().forEach(counters::addLong));
    }
}
