package io.arcstore.node.topology;

import io.arcstore.model.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of the tree over all members that one node sends epochs to. The first node of every machine precedes the second
 * of any, so that the nodes that relay do not share the CPU and the network of a few machines.
 *
 * @param topNodeIds the nodes that receive an epoch from the controller
 * @param childNodeIds the nodes to which this node relays an epoch
 */
record BroadcastTree(List<String> topNodeIds, List<String> childNodeIds) {
    /** Reaches 1,000 members in four hops. */
    private static final int FAN_OUT = 6;

    static BroadcastTree create(List<Member> members, String nodeId) {
        Map<String, Integer> countsByMachine = new HashMap<>();
        Map<String, Integer> ranksByNode = new HashMap<>();
        members.forEach(
                member -> ranksByNode.put(member.id(), countsByMachine.merge(member.machine(), 1, Integer::sum)));
        List<String> nodeIds = members.stream()
                .map(Member::id)
                .sorted(Comparator.comparing(ranksByNode::get))
                .toList();
        int index = nodeIds.indexOf(nodeId);
        return new BroadcastTree(
                listChildren(nodeIds, -1, nodeId), index < 0 ? List.of() : listChildren(nodeIds, index, nodeId));
    }

    private static List<String> listChildren(List<String> nodeIds, int parentIndex, String excludedId) {
        return nodeIds.stream()
                .skip((parentIndex + 1L) * FAN_OUT)
                .limit(FAN_OUT)
                .filter(childId -> !childId.equals(excludedId))
                .toList();
    }
}
