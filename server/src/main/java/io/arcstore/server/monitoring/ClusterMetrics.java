package io.arcstore.server.monitoring;

import io.arcstore.client.NodeReport;
import io.arcstore.model.Member;
import io.arcstore.server.health.ArcCounts;
import io.arcstore.server.health.ClusterHealth;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The metrics of the whole cluster. They are the figures of its status. */
public final class ClusterMetrics {
    private ClusterMetrics() {}

    /** Without {@code health}, the state is unknown and the other metrics are absent. */
    public static MetricSamples collectMetrics(@Nullable ClusterHealth health) {
        MetricSamples samples = new MetricSamples().addFlag(Metric.CLUSTER_HEALTH, health == null, "unknown");
        for (ClusterHealth.State state : ClusterHealth.State.values()) {
            samples.addFlag(Metric.CLUSTER_HEALTH, health != null && health.getState() == state, state.getName());
        }
        if (health == null) {
            return samples;
        }
        ArcCounts arcs = health.arcs();
        samples.addValue(Metric.CLUSTER_UNDERREPLICATED_ARCS, arcs.underreplicatedCount())
                .addValue(Metric.CLUSTER_UNAVAILABLE_ARCS, arcs.unavailableCount())
                .addValue(Metric.CLUSTER_UNSEPARATED_ARCS, arcs.unseparatedCount())
                .addFlag(Metric.CLUSTER_CONTROLLER_AVAILABLE, arcs.isControllerAvailable());
        health.problems().stream()
                .collect(Collectors.groupingBy(
                        problem -> List.of(
                                problem.kind().getName(), problem.severity().getName()),
                        Collectors.counting()))
                .forEach((labels, count) ->
                        samples.addValue(Metric.CLUSTER_PROBLEMS, count, labels.toArray(String[]::new)));
        for (NodeReport node : health.status().nodes()) {
            Member member = node.member();
            samples.addFlag(Metric.CLUSTER_NODE_UP, node.isReachable(), member.id(), member.zone());
            Boolean isSlow = health.findSlowness(node);
            if (isSlow != null) {
                samples.addFlag(Metric.CLUSTER_NODE_SLOW, isSlow, member.id(), member.zone());
            }
        }
        return samples;
    }
}
