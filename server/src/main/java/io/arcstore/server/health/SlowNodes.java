package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.NodeDelays.RoundTrip;
import io.arcstore.protocol.NodeTelemetry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes that cause delays. A node compares itself with most of its peers, so with two slow zones of three none of
 * their nodes finds itself slow. Here each delay is first attributed to one node, and then compared with the lower quartile of
 * the cluster. See journal/health-and-dashboard.md.
 */
public final class SlowNodes {
    private static final long PAUSE_MARGIN_MICROS = 15_000;
    private static final long DISK_MARGIN_MICROS = 20_000;
    private static final long NETWORK_MARGIN_MICROS = 8_000;
    private static final int SLOW_RATIO = 4;

    /** Bounds the triangles of a node, whose number is quadratic. */
    private static final int MAX_PEER_COUNT = 24;

    /** In the order in which they are tested, since pauses also lengthen syncs and round trips. */
    public enum Cause {
        PAUSES("their processes pause or lack CPU time"),
        DISK("their disks sync slowly"),
        NETWORK("their round trips are long");

        private final String description;

        Cause(String description) {
            this.description = description;
        }

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }

        String getDescription() {
            return description;
        }
    }

    private final Map<String, NodeDelays> delaysByNodeId = new LinkedHashMap<>();
    private final Map<String, Map<String, Long>> roundTripMicros = new HashMap<>();
    private final Map<String, Cause> causes = new LinkedHashMap<>();

    private SlowNodes(ClusterStatus status) {
        for (NodeReport node : status.nodes()) {
            NodeTelemetry telemetry = node.findTelemetry();
            if (telemetry != null) {
                delaysByNodeId.put(node.member().id(), telemetry.delays());
                roundTripMicros.put(
                        node.member().id(),
                        telemetry.delays().roundTrips().stream()
                                .collect(Collectors.toMap(RoundTrip::peerId, RoundTrip::micros, Math::max)));
            }
        }
    }

    static Map<String, Cause> findCauses(ClusterStatus status) {
        SlowNodes search = new SlowNodes(status);
        search.addOutliers(Cause.PAUSES, PAUSE_MARGIN_MICROS, NodeDelays::loopLagMicros);
        // A node without writes has no sync time.
        search.addOutliers(
                Cause.DISK, DISK_MARGIN_MICROS, delays -> delays.syncMicros() == 0 ? null : delays.syncMicros());
        search.addOutliers(Cause.NETWORK, NETWORK_MARGIN_MICROS, search::estimateLinkMicros);
        search.addOwnVerdicts();
        return search.causes;
    }

    /** {@code getMicros} returns null for a node without a measurement. */
    private void addOutliers(Cause cause, long marginMicros, Function<NodeDelays, @Nullable Long> getMicros) {
        Map<String, Long> microsByNodeId = new LinkedHashMap<>();
        delaysByNodeId.forEach((nodeId, delays) -> {
            Long micros = causes.containsKey(nodeId) ? null : getMicros.apply(delays);
            if (micros != null) {
                microsByNodeId.put(nodeId, micros);
            }
        });
        List<Long> sortedMicros = microsByNodeId.values().stream().sorted().toList();
        microsByNodeId.forEach((nodeId, micros) -> {
            long referenceMicros = sortedMicros.get((sortedMicros.size() - 1) / 4);
            if (micros > Math.max(referenceMicros + marginMicros, SLOW_RATIO * referenceMicros)) {
                causes.put(nodeId, cause);
            }
        });
    }

    /**
     * Returns the part of its round trips that a node causes itself. In a triangle of nodes that is half of its two round trips minus
     * the third, and the owners of each arc form one.
     */
    private @Nullable Long estimateLinkMicros(NodeDelays delays) {
        List<RoundTrip> links = delays.roundTrips().stream()
                .filter(link -> causes.get(link.peerId()) != Cause.PAUSES)
                .limit(MAX_PEER_COUNT)
                .toList();
        List<Long> estimates = new ArrayList<>();
        for (RoundTrip first : links) {
            for (RoundTrip second : links) {
                Long oppositeMicros =
                        roundTripMicros.getOrDefault(first.peerId(), Map.of()).get(second.peerId());
                if (oppositeMicros != null) {
                    estimates.add(Math.max(0, first.micros() + second.micros() - oppositeMicros) / 2);
                }
            }
        }
        estimates.sort(null);
        return estimates.isEmpty() ? null : estimates.get(estimates.size() / 2);
    }

    /** A node also notices rare delays, such as those of lost packets. Its verdict holds unless its slow peers explain it. */
    private void addOwnVerdicts() {
        Map<String, Cause> attributed = Map.copyOf(causes);
        delaysByNodeId.forEach((nodeId, delays) -> {
            long slowPeerCount = delays.roundTrips().stream()
                    .filter(link -> attributed.containsKey(link.peerId()))
                    .count();
            if (delays.isSlow() && 2 * slowPeerCount < delays.roundTrips().size()) {
                causes.putIfAbsent(nodeId, delays.syncMicros() > DISK_MARGIN_MICROS ? Cause.DISK : Cause.NETWORK);
            }
        });
    }
}
