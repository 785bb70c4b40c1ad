package io.arcstore.controller;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Fence;
import io.arcstore.model.History;
import io.arcstore.model.Member;
import io.arcstore.model.Move;
import io.arcstore.model.Placement;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.ArcLimit;
import io.arcstore.protocol.ControllerRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The next epoch while it is being edited. Every edit of a row keeps the invariants of {@link Placement}. */
final class TopologyDraft {
    /** Every node decodes, stores and relays an epoch on its event loop, so a larger change is spread over several. */
    static final int MAX_ROWS = 512;

    private final Topology base;
    private final Map<Long, Placement> changedRows = new TreeMap<>();
    private final ClusterState.Builder cluster;
    private long nextArcId;
    private long spareArcCount;
    private boolean supersedesEarlierRequests;

    TopologyDraft(Topology base) {
        this.base = base;
        cluster = new ClusterState.Builder(base.getCluster());
    }

    /** Returns the topology without the edits. */
    Topology getBase() {
        return base;
    }

    long getEpoch() {
        return base.getEpoch() + 1;
    }

    Placement getRow(long arcId) {
        return Objects.requireNonNullElseGet(changedRows.get(arcId), () -> base.getPlacement(arcId));
    }

    boolean isEmpty() {
        return changedRows.isEmpty() && !isClusterChanged();
    }

    /** Returns whether further rows should wait for the next epoch. */
    boolean isFull() {
        return changedRows.size() >= MAX_ROWS;
    }

    TopologyDelta toDelta() {
        return new TopologyDelta(
                base.getClusterId(),
                base.getEpoch(),
                getEpoch(),
                isClusterChanged() ? getCluster() : null,
                List.copyOf(changedRows.values()));
    }

    /** Returns the cluster state with the edits. */
    ClusterState getCluster() {
        return cluster.build().withUpdatedEpoch(getEpoch());
    }

    /** Throws CONDITION_FAILED if this draft has an effect and the cluster state has changed after {@code requestEpoch}. */
    void requireCurrentRequest(long requestEpoch) {
        if (!isEmpty()) {
            requireCurrentEpoch(base, requestEpoch);
        }
    }

    /** Throws CONDITION_FAILED if the request names an epoch, and the cluster state of {@code topology} has changed after it. */
    static void requireCurrentEpoch(Topology topology, long requestEpoch) {
        if (requestEpoch != ControllerRequest.ANY_EPOCH && topology.getCluster().updatedEpoch() > requestEpoch) {
            throw createStaleRequestError(topology, requestEpoch);
        }
    }

    /** Counts as a change of the cluster state even without an effect, so that no earlier request takes effect later. */
    void supersedeEarlierRequests() {
        supersedesEarlierRequests = true;
    }

    static ArcstoreException createStaleRequestError(Topology topology, long requestEpoch) {
        return new ArcstoreException(
                ErrorCode.CONDITION_FAILED,
                "the request relies on epoch " + requestEpoch
                        + ", but the members, the settings or the drain state changed in epoch "
                        + topology.getCluster().updatedEpoch());
    }

    /** Applies {@code edit} to components of the cluster state on which no other depends. */
    void editCluster(Consumer<ClusterState.Builder> edit) {
        edit.accept(cluster);
    }

    void setSettings(ClusterSettings newSettings) {
        cluster.settings = newSettings;
    }

    /** Replaces the members, which leaves a backlog until the planner has dealt with the difference. */
    void setMembers(List<Member> newMembers) {
        cluster.isRebalancing |= !newMembers.equals(cluster.members);

        cluster.joiningNodeIds = newMembers.stream()
                .filter(member -> !member.isLeaving())
                .filter(member -> cluster.joiningNodeIds.contains(member.id()) || isAddedOrReweighted(member))
                .map(Member::id)
                .toList();
        cluster.members = List.copyOf(newMembers);
    }

    /** Returns whether the base topology lacks {@code member} or has it with another weight. */
    boolean isAddedOrReweighted(Member member) {
        Member previous = base.findMember(member.id());
        return previous == null || member.weight() != previous.weight();
    }

    void setTokens(List<AccessToken> newTokens) {
        cluster.tokens = List.copyOf(newTokens);
    }

    /** Never lowers a version, so a delayed finalization cannot undo a later one. */
    void raiseVersion(ClusterVersion target) {
        ClusterVersion current = base.getCluster().getVersion();
        cluster.version = new ClusterVersion(
                Math.max(current.enabled(), target.enabled()), Math.max(current.required(), target.required()));
    }

    void setRebalancing(boolean newIsRebalancing) {
        cluster.isRebalancing = newIsRebalancing;
        if (!cluster.isRebalancing) {
            cluster.joiningNodeIds = List.of();
        }
    }

    void banMember(String nodeId) {
        cluster.removedAddresses = Stream.concat(
                        cluster.removedAddresses.stream(),
                        cluster.members.stream()
                                .filter(member -> member.id().equals(nodeId))
                                .map(Member::address))
                .toList();
        cluster.members = cluster.members.stream()
                .filter(member -> !member.id().equals(nodeId))
                .toList();
        cluster.removedNodeIds = joinDistinct(cluster.removedNodeIds, List.of(nodeId));
    }

    void addDrainedNodes(List<String> nodeIds) {
        cluster.drainedNodeIds = joinDistinct(cluster.drainedNodeIds, nodeIds);
    }

    void clearDrainedNodes() {
        cluster.drainedNodeIds = List.of();
    }

    /** Returns whether the drain state asks for the opposite of the fence that {@code row} has requested. */
    boolean needsFenceChange(Placement row) {
        return row.getTargetFence().isClosed()
                ? cluster.drainedNodeIds.isEmpty()
                : !cluster.drainedNodeIds.isEmpty() && requiresFence(row.arc().id(), row.getInvolvedNodes());
    }

    /**
     * Adopts a reported descriptor unless the row has that revision, and clears the placement operations that it has completed. The
     * {@code childArcs} of a completed split are added in the same epoch, so that the rows always cover every position.
     */
    void foldDescriptor(Arc arc, List<Arc> childArcs) {
        Placement row = getRow(arc.id());
        if (arc.revision() <= row.arc().revision()) {
            return;
        }
        Move move = row.move() != null && row.move().epoch() > arc.moveEpoch() ? row.move() : null;
        Split split = row.split() != null && row.split().epoch() > arc.splitEpoch() ? row.split() : null;
        putRow(new Placement(getEpoch(), arc, row.preferredLeader(), row.desiredFence(), move, split));
        // The reported fence can come from an epoch that the controller has lost.
        boolean isClosed = row.getTargetFence().isClosed();
        requestFence(arc.id(), isClosed);
        if (arc.splitEpoch() > row.arc().splitEpoch()) {
            for (Arc childArc : childArcs) {
                putRow(new Placement(getEpoch(), childArc, row.preferredLeader(), row.desiredFence(), null, null));
                requestFence(childArc.id(), isClosed);
            }
        }
    }

    void requestFence(long arcId, boolean isClosed) {
        Placement row = getRow(arcId);
        if (row.getTargetFence().isClosed() != isClosed) {
            Fence fence = new Fence(Math.max(getEpoch(), row.getTargetFence().epoch() + 1), isClosed);
            putRow(new Placement(getEpoch(), row.arc(), row.preferredLeader(), fence, row.move(), row.split()));
        }
    }

    /**
     * Requests a move, which supersedes a pending one. If the arc would gain a replica on a drained node and has not
     * reported a closed fence, it requests the fence instead and returns false.
     */
    boolean requestMove(long arcId, List<String> targetOwners) {
        Placement row = getRow(arcId);
        if (row.split() != null) {
            throw new IllegalStateException("cannot move arc " + arcId + " during " + row.split());
        }
        List<String> gainedNodes = targetOwners.stream()
                .filter(nodeId -> !row.getInvolvedNodes().contains(nodeId))
                .toList();
        if (requiresFence(arcId, gainedNodes) && (!row.getTargetFence().isClosed() || row.isFencePending())) {
            requestFence(arcId, true);
            return false;
        }
        List<String> supersededNodes =
                row.move() == null ? List.of() : row.move().involvedNodes();
        Move move = new Move(getEpoch(), List.copyOf(targetOwners), joinDistinct(supersededNodes, targetOwners));
        String leader = targetOwners.contains(row.preferredLeader()) ? row.preferredLeader() : targetOwners.getFirst();
        putRow(new Placement(getEpoch(), row.arc(), leader, row.desiredFence(), move, null));
        return true;
    }

    /** Sets the preferred leader, if {@code nodeId} is one of the target owners. */
    void preferLeader(long arcId, String nodeId) {
        Placement row = getRow(arcId);
        if (!row.preferredLeader().equals(nodeId) && row.getTargetOwners().contains(nodeId)) {
            putRow(new Placement(getEpoch(), row.arc(), nodeId, row.desiredFence(), row.move(), row.split()));
        }
    }

    /** Requests the split that {@code factory} creates for this epoch and for the next unused arc ids, unless it exceeds the {@link ArcLimit}. */
    void requestSplit(long arcId, SplitFactory factory) {
        Placement row = getRow(arcId);
        if (row.isChanging() || arcId == Arc.CONTROLLER_ID) {
            throw new IllegalStateException("cannot split " + row);
        }
        if (nextArcId == 0) {
            nextArcId = findNextArcId();
            spareArcCount = ArcLimit.countSpareArcs(base);
        }
        Split split = factory.createSplit(getEpoch(), nextArcId);
        if (split.getReservedIdCount() > spareArcCount) {
            return;
        }
        spareArcCount -= split.getReservedIdCount();
        nextArcId += split.getReservedIdCount();
        putRow(new Placement(getEpoch(), row.arc(), row.preferredLeader(), row.desiredFence(), null, split));
    }

    /** An id that a completed split reserved but did not use never named an arc, so it may be reserved again. */
    private long findNextArcId() {
        History.Recovery override = base.getCluster().findLastOverride();
        long arcId = override == null ? 1 : override.getFirstUnusedNumber();
        for (Placement row : base.getPlacements()) {
            arcId = Math.max(arcId, row.arc().id() + 1);
            if (row.split() != null) {
                arcId = Math.max(arcId, row.split().firstArcId() + row.split().getReservedIdCount());
            }
        }
        return arcId;
    }

    /** Returns whether an arc with replicas on {@code nodeIds} must refuse writes. */
    private boolean requiresFence(long arcId, List<String> nodeIds) {
        return arcId != Arc.CONTROLLER_ID && !Collections.disjoint(cluster.drainedNodeIds, nodeIds);
    }

    private void putRow(Placement row) {
        changedRows.put(row.arc().id(), row);
    }

    /** Returns whether two states differ at most in their epochs, as they do after a request that was refused or had no effect. */
    static boolean isEquivalent(ClusterState first, ClusterState second) {
        return first.updatedEpoch() == second.updatedEpoch()
                || first.withUpdatedEpoch(second.updatedEpoch()).equals(second);
    }

    private boolean isClusterChanged() {
        return supersedesEarlierRequests || !cluster.build().equals(base.getCluster());
    }

    private static List<String> joinDistinct(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }

    /** A split whose epoch and arc ids are not yet assigned. */
    interface SplitFactory {
        Split createSplit(long epoch, long firstArcId);
    }
}
