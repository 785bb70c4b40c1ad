package io.arcstore.model.planner;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The working copy of the arc table. It starts from the target owners of pending moves and tracks sizes and peers. */
final class Layout {
    private static final int MAX_PEERS_PER_FOLLOWER = 16;

    final List<PlannedNode> nodes = new ArrayList<>();
    final List<PlannedNode> eligibleNodes;
    /** Ordered by arc id, so the controller's arc is first. */
    final List<PlannedArc> arcs = new ArrayList<>();

    final int replicationFactor;
    final int maxPeerCount;
    final HotspotRule writeRule;

    private final Map<String, PlannedNode> nodesById = new HashMap<>();
    private final Map<List<PlannedNode>, Copyset> unpinnedCopysets = new HashMap<>();
    private int changeCount;

    Layout(Topology topology, PlanInput input) {
        replicationFactor = topology.getSettings().replicationFactor();
        maxPeerCount = MAX_PEERS_PER_FOLLOWER * Math.max(1, replicationFactor - 1);
        List<Member> members = topology.getCluster().members();
        List<String> maintenanceNodeIds = topology.getCluster().listMaintenanceNodeIds();
        Map<String, Integer> zoneIndexes = new HashMap<>();
        Map<String, Integer> machineIndexes = new HashMap<>();
        for (Member member : members) {
            int zone = zoneIndexes.computeIfAbsent(member.zone(), name -> nodes.size());
            int machine = machineIndexes.computeIfAbsent(member.machine(), name -> nodes.size());
            PlannedNode node = new PlannedNode(
                    nodes.size(),
                    members.size(),
                    member,
                    zone,
                    machine,
                    maintenanceNodeIds.contains(member.id()),
                    input);
            nodes.add(node);
            nodesById.put(member.id(), node);
        }
        eligibleNodes = nodes.stream().filter(node -> node.isEligible).toList();

        List<Placement> placements = new ArrayList<>(topology.getPlacements());
        placements.sort(Comparator.comparingLong(placement -> placement.arc().id()));
        ArcSizes sizes = new ArcSizes(placements, input.loads());
        List<ArcLoad> loads = placements.stream()
                .map(placement -> sizes.getLoad(placement.arc()))
                .toList();
        writeRule = new HotspotRule(loads, ArcLoad::writesPerSecond, replicationFactor, nodes.size());
        for (int index = 0; index < placements.size(); index++) {
            Placement placement = placements.get(index);
            addArc(placement, loads.get(index), sizes.getSize(placement.arc()));
        }
        assignTargetSizes();
    }

    PlannedNode getNode(String nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId), () -> "node " + nodeId + " is not a member");
    }

    List<Member> getRemainingMembers() {
        return nodes.stream()
                .map(node -> node.member)
                .filter(member -> !member.isLeaving())
                .toList();
    }

    /** Returns how often owners have been changed. */
    int getChangeCount() {
        return changeCount;
    }

    /** Moves one replica. The preferred leadership moves with it. */
    void moveReplica(PlannedArc arc, PlannedNode donor, PlannedNode receiver) {
        List<PlannedNode> owners = new ArrayList<>(Arrays.asList(arc.copyset.owners));
        owners.set(owners.indexOf(donor), receiver);
        if (arc.leader.index == donor.index) {
            arc.leader = receiver;
        }
        setOwners(arc, owners);
    }

    void setOwners(PlannedArc arc, List<PlannedNode> owners) {
        Copyset previous = arc.copyset;
        previous.removeArc(arc);
        updateOwners(arc, -1);
        if (previous.arcs.isEmpty()) {
            for (PlannedNode owner : previous.owners) {
                owner.copysets.remove(previous);
            }
        }
        arc.copyset = findCopyset(owners, previous.isPinned);
        attachArc(arc);
        changeCount++;
    }

    private void addArc(Placement placement, ArcLoad load, double size) {
        boolean isPinned = placement.split() != null
                || placement.arc().id() == Arc.CONTROLLER_ID
                || ArcSizes.isPartition(placement.arc())
                || writeRule.isHot(load);
        List<PlannedNode> owners = new ArrayList<>();
        placement.getTargetOwners().forEach(ownerId -> owners.add(getNode(ownerId)));
        PlannedNode leader = nodesById.getOrDefault(placement.preferredLeader(), owners.get(0));
        PlannedArc arc = new PlannedArc(placement, load, size, findCopyset(owners, isPinned), leader);
        arcs.add(arc);
        attachArc(arc);
    }

    private Copyset findCopyset(List<PlannedNode> owners, boolean isPinned) {
        List<PlannedNode> key = new ArrayList<>(owners);
        key.sort(Comparator.comparingInt(node -> node.index));
        return isPinned
                ? new Copyset(key, true)
                : unpinnedCopysets.computeIfAbsent(key, sorted -> new Copyset(sorted, false));
    }

    private static void attachArc(PlannedArc arc) {
        if (arc.copyset.arcs.isEmpty()) {
            for (PlannedNode owner : arc.copyset.owners) {
                owner.copysets.add(arc.copyset);
            }
        }
        arc.copyset.addArc(arc);
        updateOwners(arc, 1);
    }

    private static void updateOwners(PlannedArc arc, int sign) {
        for (PlannedNode owner : arc.copyset.owners) {
            owner.size += sign * arc.size;
            owner.byteCount += sign * arc.getBytes();
            for (PlannedNode peer : arc.copyset.owners) {
                if (peer.index != owner.index) {
                    owner.addSharedArcs(peer, sign);
                }
            }
        }
    }

    private void assignTargetSizes() {
        double totalSize = arcs.stream().mapToDouble(arc -> arc.size).sum();
        List<Member> members = nodes.stream()
                .filter(node -> !node.isEvacuating)
                .map(node -> node.member)
                .toList();
        Map<String, Double> shares = ReplicaShares.computeShares(members, replicationFactor);
        for (PlannedNode node : nodes) {
            node.targetSize = totalSize * shares.getOrDefault(node.getId(), 0.0);
            node.initialSize = node.size;
        }
    }
}
