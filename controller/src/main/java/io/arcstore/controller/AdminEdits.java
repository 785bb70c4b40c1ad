package io.arcstore.controller;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.ArcLimit;
import io.arcstore.model.planner.MemberValidator;
import io.arcstore.protocol.ControllerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Validates an operator's change of the members or settings, and applies it to a draft. Applying a change twice equals
 * applying it once. A change that cannot be met throws {@link ArcstoreException} with the reason.
 */
final class AdminEdits {
    private static final Pattern NAME = Pattern.compile("\\P{Cntrl}{1,255}");
    private static final Pattern ADDRESS = Pattern.compile("\\S{1,255}:[1-9][0-9]{0,4}");
    private static final double MIN_WEIGHT = 0.001;
    private static final double MAX_WEIGHT = 1_000_000;
    private static final long MIN_MIGRATION_BYTES_PER_SECOND = 1024;
    private static final long MIN_ARC_BYTES = 1024;
    private static final long MIN_REBUILD_DELAY_MILLIS = 1000;
    private static final long MIN_AUTO_RECOVERY_DELAY_MILLIS = 1000;

    private AdminEdits() {}

    static void changeMembers(
            TopologyDraft draft, ControllerRequest.MemberChange change, Supplier<Set<String>> failedNodeIds) {
        Topology topology = draft.getBase();
        List<Member> members = new ArrayList<>(topology.getCluster().members());
        switch (change) {
            case ControllerRequest.AddNodes add -> addNodes(topology, members, add);
            case ControllerRequest.RemoveNodes remove ->
                removeNodes(topology, members, remove.nodeIds(), failedNodeIds.get());
            case ControllerRequest.ReplaceNode replace -> replaceNode(topology, members, replace, failedNodeIds.get());
            case ControllerRequest.SetWeight set -> setWeight(topology, members, set.nodeId(), set.weight());
        }
        draft.setMembers(members);
        int defaultFactor = ClusterSettings.DEFAULT.replicationFactor();
        if (topology.getSettings().isUnreplicatedByDefault()
                && countStayingNodes(topology.getCluster().members()) < defaultFactor
                && countStayingNodes(members) >= defaultFactor) {
            draft.setSettings(topology.getSettings().withReplicationFactor(defaultFactor));
        }
        ArcLimit.validateChange(topology, draft.getCluster());
    }

    static void changeSettings(TopologyDraft draft, ControllerRequest.ChangeSettings change) {
        ClusterSettings current = draft.getBase().getSettings();
        int replicationFactor = Objects.requireNonNullElse(change.replicationFactor(), current.replicationFactor());
        if (replicationFactor != current.replicationFactor()) {
            MemberValidator.validateReplicationFactor(
                    replicationFactor, draft.getBase().getCluster().members());
            draft.setRebalancing(true);
        }
        draft.setSettings(new ClusterSettings(
                replicationFactor,
                current.rootDepths(),
                chooseSetting(
                        "migration rate in bytes per second",
                        change.migrationBytesPerSecond(),
                        current.migrationBytesPerSecond(),
                        MIN_MIGRATION_BYTES_PER_SECOND),
                chooseSetting("maximum arc size in bytes", change.maxArcBytes(), current.maxArcBytes(), MIN_ARC_BYTES),
                chooseSetting(
                        "rebuild delay in milliseconds",
                        change.rebuildDelayMillis(),
                        current.rebuildDelayMillis(),
                        MIN_REBUILD_DELAY_MILLIS),
                current.replicasPerNode(),
                current.isReplicationFactorExplicit() || change.replicationFactor() != null));
        Long delayMillis = change.autoRecoveryDelayMillis();
        if (delayMillis != null) {
            if (delayMillis != 0 && delayMillis < MIN_AUTO_RECOVERY_DELAY_MILLIS) {
                throw createRefusal("the auto recovery delay in milliseconds is " + delayMillis
                        + "; expected 0, or at least " + MIN_AUTO_RECOVERY_DELAY_MILLIS);
            }
            draft.editCluster(cluster -> cluster.autoRecoveryDelayMillis = delayMillis);
        }
        ArcLimit.validateChange(draft.getBase(), draft.getCluster());
    }

    static ArcstoreException createRefusal(String message) {
        return new ArcstoreException(ErrorCode.INVALID_REQUEST, message);
    }

    private static void addNodes(Topology topology, List<Member> members, ControllerRequest.AddNodes add) {
        if (add.clusterId() != null && !add.clusterId().equals(topology.getClusterId())) {
            throw createRefusal("the data directory belongs to cluster " + add.clusterId() + ", not to cluster "
                    + topology.getClusterId());
        }
        for (Member added : add.members()) {
            validateMember(added);
            if (isRemoved(topology, added.id())) {
                throw createRefusal("node " + added.id()
                        + " was removed and cannot join again; a new node needs another id and another data directory");
            }
            Member existing = members.stream()
                    .filter(member ->
                            member.id().equals(added.id()) || member.address().equals(added.address()))
                    .findFirst()
                    .orElse(null);
            if (existing == null) {
                members.add(added);
            } else if (!existing.id().equals(added.id())) {
                throw createRefusal("address " + added.address() + " is in use by node " + existing.id());
            } else if (!existing.address().equals(added.address())) {
                throw createRefusal("node id " + added.id() + " is in use by the member at " + existing.address());
            }
        }
    }

    private static void removeNodes(
            Topology topology, List<Member> members, List<String> nodeIds, Set<String> failedNodeIds) {
        if (nodeIds.isEmpty()) {
            throw createRefusal("nodeIds is empty; expected at least one node to remove");
        }
        int replicationFactor = topology.getSettings().replicationFactor();
        for (String nodeId : nodeIds) {
            if (!isRemoved(topology, nodeId)) {
                Member member = topology.getMember(nodeId);
                putMember(members, member, member.weight(), true);
            }
        }
        long nodeCount = countStayingNodes(members);
        String prefix = "removing " + String.join(", ", nodeIds) + " would leave too few ";
        if (nodeCount < replicationFactor) {
            throw createRefusal(prefix + "nodes: " + nodeCount + " for a replication factor of " + replicationFactor
                    + "; add a node first");
        }
        ZoneSeparation.validateRemoval(
                topology.getCluster().members(), members, failedNodeIds, replicationFactor, prefix);
        long liveCount = countLiveStayingNodes(members, failedNodeIds);
        if (liveCount < replicationFactor
                && liveCount < countLiveStayingNodes(topology.getCluster().members(), failedNodeIds)) {
            throw createRefusal(prefix + "running nodes: " + liveCount + " for a replication factor of "
                    + replicationFactor + "; start a stopped node or add a node first");
        }
    }

    private static void replaceNode(
            Topology topology, List<Member> members, ControllerRequest.ReplaceNode replace, Set<String> failedNodeIds) {
        if (replace.oldNodeId().equals(replace.newNodeId())) {
            throw createRefusal("node " + replace.oldNodeId() + " cannot replace itself");
        }
        removeNodes(topology, members, List.of(replace.oldNodeId()), failedNodeIds);
        Member replacement = topology.getMember(replace.newNodeId());
        Member replaced = topology.findMember(replace.oldNodeId());
        setWeight(topology, members, replacement.id(), replaced == null ? replacement.weight() : replaced.weight());
    }

    private static void setWeight(Topology topology, List<Member> members, String nodeId, double weight) {
        validateWeight(weight);
        Member member = topology.getMember(nodeId);
        if (member.isLeaving()) {
            throw createRefusal("node " + nodeId + " is being removed");
        }
        putMember(members, member, weight, false);
    }

    private static void putMember(List<Member> members, Member old, double weight, boolean isLeaving) {
        Member updated = new Member(old.id(), old.address(), old.zone(), old.machine(), weight, isLeaving);
        members.replaceAll(member -> member.id().equals(old.id()) ? updated : member);
    }

    private static long countStayingNodes(List<Member> members) {
        return members.stream().filter(member -> !member.isLeaving()).count();
    }

    private static long countLiveStayingNodes(List<Member> members, Set<String> failedNodeIds) {
        return members.stream()
                .filter(member -> !member.isLeaving() && !failedNodeIds.contains(member.id()))
                .count();
    }

    private static boolean isRemoved(Topology topology, String nodeId) {
        return topology.getCluster().removedNodeIds().contains(nodeId);
    }

    private static void validateMember(Member member) {
        for (String name : List.of(member.id(), member.zone(), member.machine())) {
            if (!NAME.matcher(name).matches()) {
                throw createRefusal("the id, zone and machine of a node must have 1 to 255 characters and no control"
                        + " character, but one is '" + name + "'");
            }
        }
        if (!ADDRESS.matcher(member.address()).matches()) {
            throw createRefusal("address is '" + member.address() + "'; expected HOST:PORT");
        }
        if (member.isLeaving()) {
            throw createRefusal("node " + member.id() + " cannot join with isLeaving set");
        }
        validateWeight(member.weight());
    }

    private static void validateWeight(double weight) {
        if (Double.isNaN(weight) || weight < MIN_WEIGHT || weight > MAX_WEIGHT) {
            throw createRefusal("weight is " + weight + "; expected " + MIN_WEIGHT + " to " + (long) MAX_WEIGHT);
        }
    }

    private static long chooseSetting(String name, @Nullable Long requested, long current, long minimum) {
        if (requested != null && requested < minimum) {
            throw createRefusal("the " + name + " is " + requested + "; expected at least " + minimum);
        }
        return requested == null ? current : requested;
    }
}
