package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.protocol.ArchiveLag;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.NodeTelemetry.ReadRoot;
import io.arcstore.protocol.TrafficPeriod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The telemetry of all nodes that have answered.
 *
 * @param periods the newest first; empty if no node has telemetry
 * @param readRoots the most frequently read first. Each is a coordinate.
 * @param feedLags that of the slowest shard of each feed that has been read since the start of some node
 * @param archiveLag null unless the coordinator of an archive has answered
 */
public record ClusterTelemetry(
        List<TrafficPeriod> periods,
        List<ReadRoot> readRoots,
        List<FeedLag> feedLags,
        boolean hasArchive,
        @Nullable ArchiveLag archiveLag) {
    private static final int MAX_ROOT_COUNT = 10;
    private static final Comparator<FeedLag> BY_LAG = Comparator.comparingLong(FeedLag::lagSeconds);

    static ClusterTelemetry merge(ClusterStatus status) {
        List<NodeTelemetry> nodes = status.nodes().stream()
                .map(NodeReport::findTelemetry)
                .filter(Objects::nonNull)
                .toList();
        return new ClusterTelemetry(
                mergePeriods(nodes),
                mergeReadRoots(nodes),
                mergeFeedLags(nodes),
                nodes.stream().anyMatch(NodeTelemetry::hasArchive),
                nodes.stream()
                        .map(NodeTelemetry::archiveLag)
                        .filter(Objects::nonNull)
                        .min(Comparator.comparingLong(ArchiveLag::lagSeconds))
                        .orElse(null));
    }

    private static List<TrafficPeriod> mergePeriods(List<NodeTelemetry> nodes) {
        List<TrafficPeriod> sums = new ArrayList<>();
        for (NodeTelemetry node : nodes) {
            for (int age = 0; age < node.periods().size(); age++) {
                if (age == sums.size()) {
                    sums.add(TrafficPeriod.EMPTY);
                }
                sums.set(age, sums.get(age).add(node.periods().get(age)));
            }
        }
        return sums;
    }

    private static List<ReadRoot> mergeReadRoots(List<NodeTelemetry> nodes) {
        return nodes.stream()
                .flatMap(node -> node.readRoots().stream())
                .collect(Collectors.toMap(ReadRoot::root, ReadRoot::readsPerSecond, Double::sum))
                .entrySet()
                .stream()
                .map(entry -> new ReadRoot(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingDouble(ReadRoot::readsPerSecond).reversed())
                .filter(root -> RootNames.findName(root.root()) != null)
                .limit(MAX_ROOT_COUNT)
                .toList();
    }

    /** A consumer that has moved leaves a growing lag on its previous node, so the lowest lag of a shard holds. */
    private static List<FeedLag> mergeFeedLags(List<NodeTelemetry> nodes) {
        return List.copyOf(nodes.stream()
                .flatMap(node -> node.feedLags().stream())
                .collect(Collectors.toMap(
                        lag -> List.of(lag.feedName(), lag.shard()), Function.identity(), BinaryOperator.minBy(BY_LAG)))
                .values()
                .stream()
                .collect(Collectors.toMap(
                        FeedLag::feedName, Function.identity(), BinaryOperator.maxBy(BY_LAG), TreeMap::new))
                .values());
    }
}
