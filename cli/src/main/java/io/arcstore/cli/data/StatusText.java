package io.arcstore.cli.data;

import io.arcstore.cli.console.Table;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Member;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.TrafficPeriod;
import io.arcstore.server.health.ClusterHealth;
import io.arcstore.server.health.StatusSummary;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.StringJoiner;

/** The status as lines and tables. */
final class StatusText {
    private static final String UNKNOWN = "-";

    private StatusText() {}

    static String formatStatus(ClusterHealth health) {
        ClusterStatus status = health.status();
        StringJoiner lines = new StringJoiner("\n");
        lines.add("Epoch " + status.getEpoch() + ", migration backlog "
                + (health.summary().backlog().isExact() ? "" : "at least ")
                + health.summary().backlog().getTotalRecords() + " records");
        lines.add("Cluster id: " + status.topology().getClusterId());
        lines.add("Health: " + health.getState().getName());
        health.problems().forEach(problem -> lines.add(problem.message()));
        health.telemetry().periods().stream()
                .findFirst()
                .map(TrafficPeriod::calls)
                .filter(calls -> calls.pages().countAll() + calls.writes().countAll() > 0)
                .ifPresent(calls -> lines.add("Clients measure a p99 of " + formatP99(calls.pages())
                        + " ms for pages and " + formatP99(calls.writes()) + " ms for writes"));
        return lines + "\n\n" + formatNodes(health) + formatRoots(health);
    }

    private static Table formatNodes(ClusterHealth health) {
        Table table = new Table(
                "NODE",
                "ADDRESS",
                "ZONE",
                "WEIGHT",
                "STATE",
                "EPOCH",
                "REPLICAS",
                "LEADERS",
                "DOCUMENTS",
                "BYTES",
                "BACKLOG",
                "READS",
                "WRITES",
                "VERSION",
                "READ P99 MS",
                "WRITE P99 MS");
        for (NodeReport node : health.status().nodes()) {
            Member member = node.member();
            NodeTelemetry telemetry = node.findTelemetry();
            TrafficPeriod traffic = telemetry == null ? TrafficPeriod.EMPTY : telemetry.getRecentTraffic();
            table.addRow(
                    member.id(),
                    member.address(),
                    member.zone(),
                    member.weight(),
                    health.summary().getState(node),
                    formatReported(node, node.getEpoch()),
                    formatReported(node, StatusSummary.countReplicas(node)),
                    formatReported(node, StatusSummary.countLeaders(node)),
                    formatReported(node, node.getUsage().documentCount()),
                    formatReported(node, node.getUsage().byteCount()),
                    formatReported(node, health.summary().backlog().getRecords(member.id())),
                    formatReported(node, node.getCounters().getOrDefault("reads", 0L)),
                    formatReported(node, node.getCounters().getOrDefault("writes", 0L)),
                    Objects.requireNonNullElse(node.getVersion(), UNKNOWN),
                    formatP99(traffic.reads()),
                    formatP99(traffic.writes()));
        }
        return table;
    }

    private static Object formatReported(NodeReport node, long value) {
        return node.isReachable() ? value : UNKNOWN;
    }

    private static String formatP99(LatencyHistogram histogram) {
        OptionalDouble millis = histogram.estimateQuantileMillis(0.99);
        return millis.isEmpty() ? UNKNOWN : String.format(Locale.ROOT, "%.1f", millis.getAsDouble());
    }

    private static String formatRoots(ClusterHealth health) {
        Topology topology = health.status().topology();
        ControllerResponse.RootRanking roots = health.status().roots();
        Table mostRead = new Table("MOST READ ROOT", "READS/S", "ARCS");
        health.telemetry()
                .readRoots()
                .forEach(read -> mostRead.addRow(
                        PositionCodec.decode(read.root()),
                        Math.round(read.readsPerSecond()),
                        topology.countArcs(read.root())));
        Table hottest = new Table("HOTTEST ROOT", "WRITES/S", "ARCS");
        roots.hottest()
                .forEach(hot -> hottest.addRow(
                        PositionCodec.decode(hot.root()),
                        Math.round(hot.writesPerSecond()),
                        topology.countArcs(hot.root())));
        Table largest = new Table("LARGEST ROOT", "DOCUMENTS", "BYTES", "ARCS");
        roots.largest()
                .forEach(large -> largest.addRow(
                        PositionCodec.decode(large.root()),
                        large.usage().documentCount(),
                        large.usage().byteCount(),
                        topology.countArcs(large.root())));
        return (health.telemetry().readRoots().isEmpty() ? "" : "\n\n" + mostRead)
                + (roots.hottest().isEmpty() ? "" : "\n\n" + hottest)
                + (roots.largest().isEmpty() ? "" : "\n\n" + largest);
    }
}
