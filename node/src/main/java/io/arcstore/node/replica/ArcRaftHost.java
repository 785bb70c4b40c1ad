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
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Connects the Raft instance of one replica to the services that all replicas of the node share. */
final class ArcRaftHost implements RaftHost {
    /** A node with a slow link or a starved CPU uses less of a core. */
    private static final double MIN_BUSY_UTILIZATION = 0.65;

    private static final int MIN_BUSY_ENTRIES = 64;

    /** Longer than a node stays slow after its last delay. */
    private static final long BUSY_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ArcReplica replica;
    private final ReplicaRegistry replicas;
    private final NodeContext context;
    private long busyEndNanos;

    ArcRaftHost(ArcReplica replica, ReplicaRegistry replicas, NodeContext context) {
        this.replica = replica;
        this.replicas = replicas;
        this.context = context;
        this.busyEndNanos = context.getNanos();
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

    /** A node that the load of this arc make slow keeps it. A successor would be as slow, and has not compiled the code of a leader. */
    @Override
    public NodeSpeed getSpeed(String nodeId) {
        NodeSpeed speed = context.peers().getSpeed(nodeId);
        boolean isCausedByArc = nodeId.equals(context.nodeId())
                && context.scheduler().getUtilization() >= MIN_BUSY_UTILIZATION
                && updateBusyState();
        return isCausedByArc && speed == NodeSpeed.SLOW ? NodeSpeed.NORMAL : speed;
    }

    /** Returns whether the arc has recently had many writes or transactions in progress. */
    private boolean updateBusyState() {
        ArcStateMachine machine = replica.findMachine();
        if (machine != null
                && (machine.getTransactionRows().isBusy()
                        || replica.getRaft().getLog().getLastIndex() - machine.getAppliedIndex() >= MIN_BUSY_ENTRIES)) {
            busyEndNanos = context.getNanos() + BUSY_RETENTION_NANOS;
        }
        return context.getNanos() - busyEndNanos < 0;
    }

    @Override
    public void send(String nodeId, RaftMessage message, Urgency urgency) {
        replica.getPublisher().publishLog();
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
    public void confirmInvolvedNodes(List<String> voterIds, Runnable onCurrent) {
        replicas.getEnvironment().confirmTopology(replica.getArcId(), voterIds, () -> runUnlessClosed(onCurrent));
    }

    @Override
    public long getAutoRecoveryDelayNanos() {
        return TimeUnit.MILLISECONDS.toNanos(
                context.topology().get().getCluster().autoRecoveryDelayMillis());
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
    public byte @Nullable [] createRecoveryCommand() {
        // The version of the controller is the epoch, and ControllerStore records its recoveries.
        return replica.getArcId() == Arc.CONTROLLER_ID
                ? null
                : Command.CODEC.encode(replica.getRecoveryCommands().createCommand(/* keepsTransaction= */ false));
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
