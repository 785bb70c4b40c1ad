package io.arcstore.server.gateway.json;

import io.arcstore.client.ClusterStatus;
import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Adds the arc table, joined with the reports of the replicas, to the status. */
public final class ArcFields {
    private ArcFields() {}

    private record ReplicaReport(String nodeId, ReplicaStatus status) {}

    public static void addArcs(JsonWriter writer, ClusterStatus status) {
        Map<Long, List<ReplicaReport>> reportsByArc = status.nodes().stream()
                .flatMap(node -> node.getReplicas().stream()
                        .map(replica -> new ReplicaReport(node.member().id(), replica)))
                .collect(Collectors.groupingBy(report -> report.status().arc().id()));
        List<Placement> placements = status.topology().getPlacements().stream()
                .filter(placement -> placement.arc().id() != Arc.CONTROLLER_ID)
                .toList();
        writer.addObjects("arcs", placements, placement -> {
            Arc arc = placement.arc();
            Interval interval = arc.extent().interval();
            writer.addLong("id", arc.id())
                    .addDouble("start", toFraction(interval.start()))
                    .addDouble("end", toFraction(interval.end()))
                    .addStrings("owners", arc.owners());
            addReports(writer, placement, reportsByArc.getOrDefault(arc.id(), List.of()));
        });
    }

    private static void addReports(JsonWriter writer, Placement placement, List<ReplicaReport> reports) {
        String leader = null;
        Map<String, Long> bytesByNode = new HashMap<>();
        for (ReplicaReport report : reports) {
            bytesByNode.put(report.nodeId(), report.status().usage().byteCount());
            if (report.nodeId().equals(report.status().leader())) {
                leader = report.nodeId();
            }
        }
        writer.addString("leader", leader)
                .addStrings(
                        "reporting_nodes",
                        reports.stream().map(ReplicaReport::nodeId).toList())
                .addLong("stored_bytes", bytesByNode.values().stream().reduce(0L, Math::max))
                .addLong(
                        "reads",
                        reports.stream()
                                .mapToLong(report -> report.status().readCount())
                                .sum())
                .addLong(
                        "writes",
                        reports.stream()
                                .mapToLong(report -> report.status().writeCount())
                                .reduce(0, Math::max));
        if (placement.move() != null) {
            List<String> targets = placement.getTargetOwners();
            writer.addStrings("target_owners", targets)
                    .addLong(
                            "copied_bytes",
                            targets.stream()
                                    .mapToLong(target -> bytesByNode.getOrDefault(target, 0L))
                                    .min()
                                    .orElse(0));
        }
    }

    /** Maps the hash of {@code position} to the interval from 0 to 1, with seven decimal places. */
    private static double toFraction(Position position) {
        return Math.rint(Math.scalb((double) (position.getRootHash() >>> 11), -53) * 1e7) / 1e7;
    }
}
