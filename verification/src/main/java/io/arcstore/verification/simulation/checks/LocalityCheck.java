package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks by the request counters of the nodes that a read contacts only the owners of its root (P3). */
final class LocalityCheck {
    private static final List<String> READ_COUNTERS = List.of("reads", "read_confirmations");

    private record CallKey(String callerId, long callId) {}

    private final SimulatedCluster cluster;
    private final Set<CallKey> pendingPartitionReads = new HashSet<>();
    private int pendingRequestCount;

    private LocalityCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Starts to track the reads in progress. No fault may be active until the last {@link #checkRead}. */
    static LocalityCheck attachTo(SimulatedCluster cluster) {
        LocalityCheck check = new LocalityCheck(cluster);
        cluster.getNetwork().addObserver(check::observeMessage);
        cluster.getNetwork().addCallObserver(_ -> {
            check.pendingRequestCount++;
            return _ -> check.pendingRequestCount--;
        });
        return check;
    }

    private void observeMessage(Envelope envelope) {
        if (envelope.message() instanceof PeerMessage.Call call
                && call.request() instanceof PartitionRequest.ReadPartition) {
            pendingPartitionReads.add(new CallKey(envelope.senderId(), call.callId()));
        } else if (envelope.message() instanceof PeerMessage.CallReply reply) {
            pendingPartitionReads.remove(new CallKey(envelope.receiverId(), reply.callId()));
        }
    }

    /** {@code client} has read {@code query} before, and is the only source of load. */
    void checkRead(SimulatedClient client, SubringQuery query) {
        cluster.waitUntil(
                "the hedged attempts of earlier reads have ended",
                () -> pendingRequestCount == 0 && pendingPartitionReads.isEmpty());
        Topology topology = cluster.getTopology();
        client.getProcess().getRouter().adoptTopology(topology);
        Map<String, Long> countsBefore = countReads();
        client.read(List.of(query)).awaitValue();
        Map<String, Long> changedCounts = countReads();
        changedCounts.entrySet().removeAll(countsBefore.entrySet());
        if (cluster.getTopology().getEpoch() != topology.getEpoch()
                || topology.getPlacements().stream().anyMatch(Placement::isChanging)) {
            return;
        }
        Interval subtree = Interval.ofSubtree(cluster.getInspector().getPosition(query.coordinate()));
        List<String> owners = topology.getArcIndex().findOverlapping(subtree).stream()
                .flatMap(arc -> arc.owners().stream())
                .distinct()
                .toList();
        cluster.getEnvironment().coverage().increment("local_reads_checked");
        if (!owners.containsAll(changedCounts.keySet())
                || changedCounts.size() <= topology.getSettings().replicationFactor() / 2) {
            throw new AssertionError("P3: a read of " + query.coordinate() + " contacted " + changedCounts.keySet()
                    + "; expected a majority of " + owners);
        }
    }

    private Map<String, Long> countReads() {
        Map<String, Long> counts = new TreeMap<>();
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning()) {
                counts.put(
                        node.getId(),
                        node.getProcess().getStatus().counters().stream()
                                .filter(counter -> READ_COUNTERS.contains(counter.name()))
                                .mapToLong(CounterValue::value)
                                .sum());
            }
        }
        counts.values().removeIf(count -> count == 0);
        return counts;
    }
}
