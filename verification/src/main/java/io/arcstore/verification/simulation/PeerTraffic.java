package io.arcstore.verification.simulation;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/** Counts the messages between nodes. A message counts for both its sender and its receiver. */
final class PeerTraffic {
    private final Map<String, Map<String, Long>> countsByNodeAndPeer = new HashMap<>();
    private final Map<String, Long> countsByKind = new TreeMap<>();

    void countMessage(Envelope envelope) {
        if (envelope.message() instanceof PeerMessage message) {
            incrementCount(envelope.senderId(), envelope.receiverId());
            incrementCount(envelope.receiverId(), envelope.senderId());
            countsByKind.merge(message.getClass().getSimpleName(), 1L, Long::sum);
        }
    }

    void resetCounts() {
        countsByNodeAndPeer.clear();
        countsByKind.clear();
    }

    /** Summarizes the message counts of the nodes that have any. */
    LongSummaryStatistics summarizeMessageCounts() {
        return countsByNodeAndPeer.values().stream()
                .mapToLong(counts ->
                        counts.values().stream().mapToLong(Long::longValue).sum())
                .summaryStatistics();
    }

    int getMaxPeerCount() {
        return countsByNodeAndPeer.values().stream().mapToInt(Map::size).max().orElse(0);
    }

    Map<String, Long> getCountsByKind() {
        return countsByKind;
    }

    private void incrementCount(String nodeId, String peerId) {
        countsByNodeAndPeer.computeIfAbsent(nodeId, _ -> new HashMap<>()).merge(peerId, 1L, Long::sum);
    }
}
