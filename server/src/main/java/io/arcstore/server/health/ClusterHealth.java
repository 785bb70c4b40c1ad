package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one judgement of a cluster, which the command line, the HTTP API, the dashboard and the metrics of a gateway all show.
 *
 * @param slowNodes by node id
 * @param problems the most severe first
 */
public record ClusterHealth(
        ClusterStatus status,
        StatusSummary summary,
        ArcCounts arcs,
        Map<String, SlowNodes.Cause> slowNodes,
        ClusterTelemetry telemetry,
        MigrationState migration,
        List<Problem> problems) {
    /** Follows from the most severe problem. */
    public enum State {
        HEALTHY,
        DEGRADED,
        UNAVAILABLE;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static ClusterHealth compute(ClusterStatus status) {
        StatusSummary summary = StatusSummary.compute(status);
        ArcCounts arcs = ArcCounts.compute(status, summary);
        ClusterHealth findings = new ClusterHealth(
                status,
                summary,
                arcs,
                SlowNodes.findCauses(status),
                ClusterTelemetry.merge(status),
                MigrationState.compute(status, summary, arcs),
                List.of());
        List<Problem> problems = new ArrayList<>(new DataProblems(findings).findAll());
        problems.addAll(new ServiceProblems(findings).findAll());
        return findings.addProblems(problems);
    }

    public ClusterHealth addProblems(List<Problem> others) {
        return new ClusterHealth(
                status,
                summary,
                arcs,
                slowNodes,
                telemetry,
                migration,
                Stream.concat(problems.stream(), others.stream())
                        .sorted(Comparator.comparing(Problem::severity))
                        .toList());
    }

    public State getState() {
        return problems.isEmpty()
                ? State.HEALTHY
                : switch (problems.getFirst().severity()) {
                    case UNAVAILABLE -> State.UNAVAILABLE;
                    case DEGRADED -> State.DEGRADED;
                    case WARNING, NOTICE -> State.HEALTHY;
                };
    }

    /** Returns null if {@code node} has not answered, or runs a release without measurements. */
    public @Nullable Boolean findSlowness(NodeReport node) {
        return node.findTelemetry() == null
                ? null
                : slowNodes.containsKey(node.member().id());
    }
}
