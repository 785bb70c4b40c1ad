package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.NodeHealth;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.Membership;
import io.arcstore.raft.NodeSpeed;
import io.arcstore.raft.PeerState;
import io.arcstore.raft.RaftHost;
import io.arcstore.raft.RaftMessage;
import io.arcstore.raft.Urgency;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Connects the Raft instance of one replica to the services that all replicas of the node share. */
final class ArcRaftHost implements RaftHost {
    private final ArcReplica replica;
    private final ReplicaRegistry replicas;
    private final NodeContext context;

    ArcRaftHost(ArcReplica replica, ReplicaRegistry replicas, NodeContext context) {
        this.replica = replica;
        this.replicas = replicas;
        this.context = context;
    }

    @Override
    public long getNanos() {
        return context.getNanos();
    }

    @Override
    public RandomGenerator getRandom() {
        return context.random();
    }

    @Override
    public PeerState getPeerState(String nodeId) {
        return context.peers().getState(nodeId, replica.getArcId());
    }

    @Override
    public NodeSpeed getSpeed(String nodeId) {
        return context.peers().getSpeed(nodeId);
    }

    @Override
    public void send(String nodeId, RaftMessage message, Urgency urgency) {
        long payloadBytes = 0;
        if (message instanceof RaftMessage.Append append) {
            for (Entry entry : append.entries()) {
                payloadBytes += entry.getByteCount();
            }
        }
        context.outbox().send(nodeId, new PeerMessage.Consensus(replica.getArcId(), message), payloadBytes, urgency);
    }

    @Override
    public boolean admitCatchUp(long byteCount) {
        return replicas.getEnvironment().admitCatchUp(byteCount);
    }

    @Override
    public void persist(LogSlice slice, Runnable onDurable) {
        replica.getDurable().appendEntries(slice, () -> runUnlessClosed(onDurable));
    }

    @Override
    public void onTermChanged() {
        replica.getDurable().recordHardState();
    }

    @Override
    public void onLateLeaderReplaced(String nodeId) {
        context.counters().increment(Counter.LATE_LEADERS_REPLACED);
        context.peers().recordLateLeader(nodeId);
    }

    @Override
    public void requestSnapshot(String leaderId) {
        replicas.getEnvironment().requestSnapshot(replica, leaderId);
    }

    @Override
    public boolean canLead() {
        NodeHealth health = context.peers().getOwnHealth();
        return !health.isStopping() && !health.isDiskStalled() && !replica.isRebuilding();
    }

    @Override
    public boolean hasApplyBacklog() {
        return replica.hasApplyBacklog();
    }

    @Override
    public boolean isBlockedByDamage() {
        ArcStateMachine machine = replica.findMachine();
        return machine != null && machine.getDamage().isBlockingWrites();
    }

    @Override
    public List<String> getInvolvedNodes() {
        Topology topology = context.topology().get();
        Placement placement = topology.findPlacement(replica.getArcId());
        ArcStateMachine machine = replica.findMachine();
        if (placement != null || machine == null) {
            return placement == null ? List.of() : placement.getInvolvedNodes();
        }
        // The controller has not heard of the split that created this arc, so it cannot have moved it.
        return machine.getArc().owners();
    }

    @Override
    public void confirmInvolvedNodes(Runnable onCurrent) {
        replicas.getEnvironment().confirmTopology(replica.getArcId(), () -> runUnlessClosed(onCurrent));
    }

    @Override
    public @Nullable Membership findPlacedMembership() {
        Placement placement = replica.findPlacement();
        return placement == null
                ? null
                : Membership.createInitial(
                        placement.arc().moveEpoch(), placement.arc().owners());
    }

    @Override
    public boolean canRecoverLostCommits() {
        return replica.getArcId() == Arc.CONTROLLER_ID || RecoveryCommands.isEnabled(context);
    }

    @Override
    public byte @Nullable [] createRecoveryCommand() {
        // The version of the controller is the epoch, and ControllerStore records its recoveries.
        return replica.getArcId() == Arc.CONTROLLER_ID
                ? null
                : Command.CODEC.encode(replica.getRecoveryCommands().createSupported(/* keepsTransaction= */ false));
    }

    @Override
    public List<String> getLostNodes() {
        return replicas.getLostNodes();
    }

    @Override
    public boolean isLogLossAccepted() {
        return replicas.isLogLossAccepted();
    }

    @Override
    public boolean isRollbackAccepted() {
        return replicas.isRollbackAccepted();
    }

    private void runUnlessClosed(Runnable task) {
        if (!replica.isClosed()) {
            task.run();
            replica.markDirty();
        }
    }
}
