package io.arcstore.controller;

import io.arcstore.model.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The tree over all members that carries epochs and status queries from the controller, and reports to it. The leader of
 * the controller is the root, and also keeps its position as a member, so a failover changes only the top edges.
 *
 * <p>The first node of every machine precedes the second of any, so that the relays do not share the CPU and the network
 * of a few machines.
 */
public final class MemberTree {
    /** The children of a node. It reaches 1,000 members in four hops. */
    public static final int DEFAULT_FAN_OUT = 6;

    private static final int ROOT_INDEX = -1;

    private final List<String> nodeIds;
    private final int fanOut;

    public MemberTree(List<Member> members, int fanOut) {
        Map<String, Integer> countsByMachine = new HashMap<>();
        Map<String, Integer> ranksByNode = new HashMap<>();
        members.forEach(
                member -> ranksByNode.put(member.id(), countsByMachine.merge(member.machine(), 1, Integer::sum)));
        this.nodeIds = members.stream()
                .map(Member::id)
                .sorted(Comparator.comparing(ranksByNode::get))
                .toList();
        this.fanOut = fanOut;
    }

    /** Returns the children of a member, or none for any other node. */
    public List<String> listChildren(String nodeId) {
        int index = nodeIds.indexOf(nodeId);
        return index < 0 ? List.of() : streamChildren(index).toList();
    }

    /** Returns the children of the root, and those that {@code leaderId} has as a member. */
    public List<String> listLeaderChildren(String leaderId) {
        return Stream.concat(streamChildren(ROOT_INDEX), listChildren(leaderId).stream())
                .filter(childId -> !childId.equals(leaderId))
                .toList();
    }

    /** Returns the relays between a member and the root, its parent first. Any other node has none. */
    public List<String> listAncestors(String nodeId) {
        List<String> ancestorIds = new ArrayList<>();
        for (int index = nodeIds.indexOf(nodeId); index >= fanOut; index = getParentIndex(index)) {
            ancestorIds.add(nodeIds.get(getParentIndex(index)));
        }
        return ancestorIds;
    }

    /** Returns the highest number of relays between a member and the root. */
    int getRelayDepth() {
        int depth = 0;
        for (int index = nodeIds.size() - 1; index >= fanOut; index = getParentIndex(index)) {
            depth++;
        }
        return depth;
    }

    private int getParentIndex(int index) {
        return index / fanOut - 1;
    }

    private Stream<String> streamChildren(int parentIndex) {
        return nodeIds.stream().skip((parentIndex + 1L) * fanOut).limit(fanOut);
    }
}
