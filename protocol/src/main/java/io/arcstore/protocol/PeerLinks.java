package io.arcstore.protocol;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The links between nodes. One counts as cut if the node at either end reports the other as unreachable. */
record PeerLinks(Map<String, List<String>> unreachableIdsByNodeId) {
    static PeerLinks collect(Collection<Response.NodeStatus> statuses) {
        Map<String, List<String>> unreachableIds = new HashMap<>();
        statuses.forEach(status -> unreachableIds.put(status.nodeId(), status.unreachablePeerIds()));
        return new PeerLinks(unreachableIds);
    }

    /** Returns whether a majority of {@code owners} satisfies {@code isLive} and has no cut link among its nodes. */
    boolean hasConnectedMajority(List<String> owners, Predicate<String> isLive) {
        return hasClique(owners.stream().filter(isLive).toList(), owners.size() / 2 + 1);
    }

    private boolean hasClique(List<String> nodeIds, int size) {
        if (size == 0 || nodeIds.size() < size) {
            return size == 0;
        }
        String firstId = nodeIds.get(0);
        List<String> otherIds = nodeIds.subList(1, nodeIds.size());
        List<String> neighborIds = otherIds.stream()
                .filter(otherId -> reaches(firstId, otherId) && reaches(otherId, firstId))
                .toList();
        return hasClique(neighborIds, size - 1) || hasClique(otherIds, size);
    }

    private boolean reaches(String nodeId, String peerId) {
        return !unreachableIdsByNodeId.getOrDefault(nodeId, List.of()).contains(peerId);
    }
}
