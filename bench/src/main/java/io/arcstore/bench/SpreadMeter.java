package io.arcstore.bench;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.protocol.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;

/** Sums the writes that each node applies, from the counters of its replicas, which restart when an arc splits or moves. */
final class SpreadMeter {
    private final Interval seller;
    private final Map<String, Long> sellerWrites = new HashMap<>();
    private final Map<String, Long> allWrites = new HashMap<>();
    private ClusterStatus previous;

    SpreadMeter(Position seller, ClusterStatus start) {
        this.seller = Interval.ofSubtree(seller);
        this.previous = start;
    }

    /** Ignores a status that lacks a node, whose replicas would look new in the next one. */
    void addSample(ClusterStatus status) {
        if (!status.nodes().stream().allMatch(NodeReport::isReachable)) {
            return;
        }
        Map<String, Long> previousCounts = new HashMap<>();
        for (NodeReport node : previous.nodes()) {
            node.getReplicas().forEach(replica -> previousCounts.put(createKey(node, replica), replica.writeCount()));
        }
        for (NodeReport node : status.nodes()) {
            for (ReplicaStatus replica : node.getReplicas()) {
                long startCount = previousCounts.getOrDefault(createKey(node, replica), 0L);
                long count = replica.writeCount() - (startCount <= replica.writeCount() ? startCount : 0);
                allWrites.merge(node.member().id(), count, Long::sum);
                sellerWrites.merge(node.member().id(), replica.arc().extent().overlaps(seller) ? count : 0, Long::sum);
            }
        }
        previous = status;
    }

    GiantSellerReport.Spread summarize() {
        List<Arc> partitions = previous.topology().getArcIndex().findOverlapping(seller);
        LongSummaryStatistics ofSeller =
                sellerWrites.values().stream().collect(Collectors.summarizingLong(count -> count));
        LongSummaryStatistics ofAll = allWrites.values().stream().collect(Collectors.summarizingLong(count -> count));
        return new GiantSellerReport.Spread(
                partitions.size(),
                partitions.stream().filter(arc -> arc.extent().stripe() != null).count(),
                partitions.stream()
                        .flatMap(arc -> arc.owners().stream())
                        .distinct()
                        .count(),
                (double) ofSeller.getMax()
                        * previous.topology().getSettings().replicationFactor()
                        / (double) ofSeller.getSum(),
                ofAll.getMax() / ofAll.getAverage());
    }

    private static String createKey(NodeReport node, ReplicaStatus replica) {
        return replica.arc().id() + " " + node.member().id();
    }
}
