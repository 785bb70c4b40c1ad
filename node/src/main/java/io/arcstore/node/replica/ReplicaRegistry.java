package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.Usage;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.lifecycle.DurableReplica;
import io.arcstore.node.lifecycle.ReplicaLifecycle;
import io.arcstore.node.lifecycle.RetainedRanges;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.ResultMemory;
import io.arcstore.node.store.Keyspace;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.node.wal.Checkpointer;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftMessage;
import io.arcstore.raft.RaftNode;
import io.arcstore.raft.Voter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All replicas of a node. Their documents never overlap in the store.
 *
 * <p>A replica with a state comes only from the creation of the cluster, a split or a snapshot. An empty one is created
 * when a peer addresses an arc that the topology places here, and any replica is deleted when the topology no longer does.
 */
public final class ReplicaRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRegistry.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Thousands of simultaneous elections would delay the heartbeats beyond their timeout, and so start again forever. */
    private static final int MAX_REPLICAS_PER_TICK = 256;

    private static final long LOST_NODES_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final NodeContext context;
    private final ReplicaEnvironment environment;
    private final Long2ObjectLinkedOpenHashMap<ArcReplica> replicas = new Long2ObjectLinkedOpenHashMap<>();
    private final Deque<ArcReplica> dirtyReplicas = new ArrayDeque<>();
    private final PublishedReplicas published = new PublishedReplicas();
    private final ReplicaLifecycle lifecycle;
    private final RetainedRanges retainedRanges;
    private final DeferredTask tickTask;
    private final WriteBudgets writeBudgets;
    private final List<ChangeSetListener> changeSetListeners = new ArrayList<>();
    private final Queue<ArcReplica> tickingReplicas = new ArrayDeque<>();
    private List<String> lostNodes = List.of();
    private boolean isLogLossAccepted;
    private boolean isRollbackAccepted;
    private long lostNodesDeadlineNanos;
    private long logLossDeadlineNanos;

    public ReplicaRegistry(NodeContext context, ReplicaEnvironment environment) {
        this.context = context;
        this.environment = environment;
        this.writeBudgets = new WriteBudgets(context, replicas.values());
        this.lifecycle = new ReplicaLifecycle(
                context.log(), new LifecycleHost(), context.options().memory().retainedLogBytes());
        this.retainedRanges = new RetainedRanges(context.nodeId(), context.store(), this::listReplicaExtents);
        this.tickTask = new DeferredTask(context.scheduler(), TICK_NANOS, this::tick);
    }

    /** Recovers the replicas, and opens those that have a state machine in the store. */
    public void load(StoredMetadata metadata) {
        Map<Long, ArcStateMachine> machines = StateMachineLoader.loadMachines(context, metadata);
        Map<Long, LogPosition> storedPositions = new LinkedHashMap<>();
        machines.forEach((arcId, machine) -> storedPositions.put(arcId, getPosition(machine.getState())));
        Topology topology = context.topology().find();
        SharedLog.Verification verification = lifecycle.recoverReplicas(
                storedPositions,
                topology == null ? null : topology.getClusterId(),
                topology != null && topology.getSettings().replicationFactor() == 1);
        machines.values().forEach(this::addStoredReplica);
        for (String description : context.log().getDamageDescriptions()) {
            LOGGER.error("Log records are lost: {}. Check the disk.", description);
            context.counters().increment(Counter.DAMAGE_DETECTIONS);
        }
        if (!machines.isEmpty()) {
            LOGGER.info(
                    "Recovered {} replicas, {} of them with lost entries. The log {}.",
                    machines.size(),
                    getAll().stream()
                            .filter(replica -> replica.getDurable().hasLostEntries())
                            .count(),
                    switch (verification) {
                        case CURRENT -> "is current, so voters remain voters";
                        case TRUNCATED, REPLACED -> "lacks synced records, so it is damaged or an old copy";
                        case UNKNOWN -> "is not known to be current, so each must be admitted again";
                    });
        }
        retainedRanges.loadRanges(metadata);
    }

    /** Starts a replica on a state that is durable in the store. */
    public void addStoredReplica(ArcStateMachine machine) {
        addReplica(lifecycle.openStored(machine.getArc().id()), machine);
    }

    public Checkpointer.Source getCheckpointSource() {
        return lifecycle;
    }

    public @Nullable ArcReplica find(long arcId) {
        return replicas.get(arcId);
    }

    /** Returns also the replicas that are not open. */
    public List<DurableReplica> listDurableReplicas() {
        return lifecycle.listReplicas();
    }

    public PublishedReplicas getPublished() {
        return published;
    }

    public RetainedRanges getRetainedRanges() {
        return retainedRanges;
    }

    /** Returns whether a snapshot for {@code replica} would replace documents of this node. */
    public boolean hasDocuments(ArcReplica replica) {
        Placement placement = replica.findPlacement();
        return replica.findMachine() != null
                || (placement != null && retainedRanges.overlaps(placement.arc().extent()));
    }

    public WriteBudgets getWriteBudgets() {
        return writeBudgets;
    }

    /** Returns the list to which listeners are added, before the node starts. */
    public List<ChangeSetListener> getChangeSetListeners() {
        return changeSetListeners;
    }

    public List<ArcReplica> getAll() {
        return List.copyOf(replicas.values());
    }

    public ResultMemory getResultMemory() {
        return new ResultMemory(replicas.values().stream()
                .map(ArcReplica::findMachine)
                .filter(Objects::nonNull)
                .map(ArcStateMachine::getResults)
                .toList());
    }

    /** Returns the logical size of the documents of all replicas. */
    public long sumStoredBytes() {
        return replicas.keySet()
                .longStream()
                .map(arcId -> context.store().getUsage(arcId).byteCount())
                .sum();
    }

    /** Returns whether a replica other than that of {@code arc} has documents in its extent. */
    public boolean isOccupiedByOther(Arc arc) {
        return isOccupiedBelowRevision(arc, Long.MAX_VALUE);
    }

    private List<Extent> listReplicaExtents() {
        return replicas.values().stream()
                .map(ArcReplica::findOccupiedArc)
                .filter(Objects::nonNull)
                .map(Arc::extent)
                .toList();
    }

    private boolean isOccupiedBelowRevision(Arc arc, long revision) {
        return replicas.values().stream()
                .map(ArcReplica::findOccupiedArc)
                .anyMatch(other -> other != null
                        && other.id() != arc.id()
                        && other.revision() < revision
                        && other.extent().overlaps(arc.extent()));
    }

    public void onMessage(String senderId, PeerMessage.Consensus consensus) {
        ArcReplica replica = replicas.get(consensus.arcId());
        if (replica == null) {
            // An earlier message of the same frame may have committed the split that creates the arc.
            processDirtyReplicas();
            replica = replicas.get(consensus.arcId());
        }
        if (replica == null
                && (consensus.message() instanceof RaftMessage.Append
                        || consensus.message() instanceof RaftMessage.VoteRequest)) {
            replica = createEmptyReplica(consensus.arcId());
        }
        if (replica != null) {
            replica.onMessage(senderId, consensus.message());
        }
    }

    public void onPeerChanged(String peerId, boolean hasRestarted) {
        for (ArcReplica replica : getAll()) {
            if (getPeerIds(replica).contains(peerId)) {
                replica.getRaft().onPeerChanged(peerId, hasRestarted);
                replica.markDirty();
            }
        }
    }

    public void onTopologyChanged(TopologyDelta delta) {
        for (Placement placement : delta.placements()) {
            ArcReplica replica = replicas.get(placement.arc().id());
            if (replica != null) {
                replica.setPlacement(placement);
            }
        }
        if (delta.cluster() != null) {
            // The leaders act on an override or a finalization.
            getAll().forEach(ArcReplica::markDirty);
        }
        deleteUnplacedReplicas();
    }

    /** Returns the other nodes that a replica exchanges messages with; some perhaps more than once. */
    public List<String> getPeerIds(ArcReplica replica) {
        List<String> peerIds = new ArrayList<>(replica.getRaft().getFollowerIds());
        Placement placement = replica.findPlacement();
        if (placement != null) {
            peerIds.addAll(placement.arc().owners());
            peerIds.addAll(
                    placement.move() == null ? List.of() : placement.move().involvedNodes());
        }
        Membership membership = replica.getRaft().getLog().getMembership();
        if (membership != null) {
            membership.voters().forEach(voter -> peerIds.add(voter.nodeId()));
            membership.outgoing().forEach(voter -> peerIds.add(voter.nodeId()));
        }
        // A leader may be outside the membership, and its loss must be noticed all the same.
        String leaderId = replica.getRaft().getLeaderId();
        if (leaderId != null) {
            peerIds.add(leaderId);
        }
        peerIds.removeIf(context.nodeId()::equals);
        return peerIds;
    }

    /**
     * Returns whether the topology no longer places the replica on this node. A delayed or restored topology can be older than
     * the move that brought the arc back here, and the replica may have acknowledged entries since that move.
     */
    public boolean isUnplaced(ArcReplica replica) {
        return isUnplaced(replica.getDurable(), replica.findPlacement());
    }

    private boolean isUnplaced(DurableReplica replica, @Nullable Placement placement) {
        return placement != null
                && replica.getMinEpoch() <= context.topology().get().getEpoch()
                && !placement.arc().owners().contains(context.nodeId())
                && !placement.getInvolvedNodes().contains(context.nodeId());
    }

    public void declareNodesLost(List<String> nodeIds, boolean acceptsLogLoss) {
        if (acceptsLogLoss) {
            isLogLossAccepted = true;
            logLossDeadlineNanos = context.getNanos() + LOST_NODES_NANOS;
        }
        isRollbackAccepted = true;
        lostNodes = nodeIds;
        lostNodesDeadlineNanos = context.getNanos() + LOST_NODES_NANOS;
        getAll().forEach(ArcReplica::markDirty);
    }

    /** Opens a replica with an empty log for an arc that has no state here, if it can. An override has saved the entries. */
    public @Nullable ArcReplica openWithoutEntries(long arcId) {
        ArcReplica replica = replicas.containsKey(arcId) ? replicas.get(arcId) : createEmptyReplica(arcId);
        if (replica == null) {
            return null;
        }
        deleteReplica(replica);
        lifecycle.discardEntries(arcId);
        return createEmptyReplica(arcId);
    }

    public void processDirtyReplicas() {
        while (!dirtyReplicas.isEmpty()) {
            ArcReplica replica = dirtyReplicas.removeFirst();
            replica.isDirty = false;
            if (!replica.isClosed()) {
                replica.process();
                startTicking(replica);
            }
        }
    }

    /** Deletes replicas that are no longer placed here. */
    public void runMaintenance() {
        deleteUnplacedReplicas();
        if (isLogLossAccepted()) {
            discardUnconnectedLogs();
        }
        retainedRanges.deleteUnplaced(context.topology().get());
        lifecycle.runMaintenance(
                context.getNanos(),
                replica -> isUnplaced(
                        replica,
                        context.topology().get().findPlacement(replica.getId().arcId())));
    }

    public ReplicaEnvironment getEnvironment() {
        return environment;
    }

    public List<String> getLostNodes() {
        return context.getNanos() - lostNodesDeadlineNanos < 0 ? lostNodes : List.of();
    }

    public boolean isRollbackAccepted() {
        return isRollbackAccepted && context.getNanos() - lostNodesDeadlineNanos < 0;
    }

    public boolean isLogLossAccepted() {
        return isLogLossAccepted && context.getNanos() - logLossDeadlineNanos < 0;
    }

    void markDirty(ArcReplica replica) {
        if (!replica.isDirty) {
            replica.isDirty = true;
            dirtyReplicas.addLast(replica);
            context.outbox().requestFlush();
        }
    }

    void startTicking(ArcReplica replica) {
        if (!replica.isTicking) {
            replica.isTicking = true;
            tickingReplicas.add(replica);
            tickTask.request();
        }
    }

    /** Starts the arcs of a split. */
    void addChildArcs(ArcReplica parent, ArcStateMachine parentMachine, List<ArcState> childArcs, Voter leader) {

        Usage parentUsage = context.store().getUsage(parent.getArcId());
        Usage estimate = new Usage(
                parentUsage.documentCount() / (childArcs.size() + 1), parentUsage.byteCount() / (childArcs.size() + 1));
        parentMachine.register(estimate);
        for (ArcState childArc : childArcs) {
            ArcReplica empty = replicas.get(childArc.arc().id());
            if (empty != null) {
                if (empty.findOccupiedArc() != null) {
                    throw new IllegalStateException("arc " + empty.getArcId() + " has documents before arc "
                            + parent.getArcId() + " has split");
                }
                deleteReplica(empty);
            }
            Keyspace keyspace = new Keyspace(
                    childArc.arc().id(),
                    childArc.arc().extent().getKeyPrefix(),
                    parentMachine.getKeyspace().cacheId());
            ArcStateMachine machine = new ArcStateMachine(context, childArc, keyspace);
            machine.getResults().inheritFrom(parentMachine.getResults());
            machine.getResults()
                    .getValues()
                    .inheritFrom(
                            parentMachine.getResults().getValues(),
                            childArc.arc().extent());

            machine.getTransactionRows()
                    .takeRows(parentMachine.getTransactionRows(), childArc.arc().extent());
            machine.loadSeals(parentMachine.getSeals().restrictTo(childArc.arc().extent()));
            machine.register(estimate);
            SplitOrigin origin = new SplitOrigin(parent.getArcId(), getPosition(childArc));
            ArcReplica child = addReplica(lifecycle.openChild(childArc.arc().id(), origin), machine);
            child.getRaft().assumeLeader(leader);
        }
    }

    private @Nullable ArcReplica createEmptyReplica(long arcId) {
        Placement placement = context.topology().get().findPlacement(arcId);
        if (placement == null
                || !placement.getInvolvedNodes().contains(context.nodeId())
                || isOccupiedBelowRevision(placement.arc(), placement.arc().revision())) {
            // An older arc here may still split into this one. A newer one is a child arc that the topology lacks.
            return null;
        }
        DurableReplica durable = lifecycle.openEmpty(arcId);
        return durable == null ? null : register(new ArcReplica(durable, null, this, context));
    }

    private ArcReplica addReplica(DurableReplica durable, ArcStateMachine machine) {
        ArcState state = machine.getState();
        durable.getLog().attachToState(state.appliedIndex(), state.appliedTerm(), state.membership());
        return register(new ArcReplica(durable, machine, this, context));
    }

    private static LogPosition getPosition(ArcState state) {
        return new LogPosition(state.appliedTerm(), state.appliedIndex());
    }

    private ArcReplica register(ArcReplica replica) {
        replicas.put(replica.getArcId(), replica);
        Placement placement = context.topology().get().findPlacement(replica.getArcId());
        if (placement != null) {
            replica.setPlacement(placement);
        }
        replica.markDirty();
        return replica;
    }

    private void deleteUnplacedReplicas() {
        for (ArcReplica replica : getAll()) {
            if (isUnplaced(replica) && replica.isAppliedOrSuspended()) {
                context.counters().increment(Counter.REPLICAS_DELETED);
                deleteReplica(replica);
            }
        }
    }

    /** Drops the logs that no state of their arc connects to, since they prevent an election. The acceptance has saved them. */
    private void discardUnconnectedLogs() {
        for (ArcReplica replica : getAll()) {
            if (replica.findOccupiedArc() == null && replica.getRaft().isBlockedByLogLoss()) {
                openWithoutEntries(replica.getArcId());
            }
        }
    }

    /** The documents stay as a retained range, until a snapshot replaces them or the arc moves away. */
    public void deleteReplica(ArcReplica replica) {
        replicas.remove(replica.getArcId());
        replica.close();
        lifecycle.destroyReplica(replica.getArcId());
    }

    private void tick() {
        for (int count = Math.min(tickingReplicas.size(), MAX_REPLICAS_PER_TICK); count > 0; count--) {
            ArcReplica replica = tickingReplicas.remove();
            replica.isTicking = false;
            if (!replica.isClosed() && replica.tick()) {
                startTicking(replica);
            }
        }
        if (!tickingReplicas.isEmpty()) {
            tickTask.request();
        }
    }

    private final class LifecycleHost implements ReplicaLifecycle.Host {
        @Override
        public long getAppliedIndex(long arcId) {
            return replicas.get(arcId).getRestartIndex();
        }

        @Override
        public long getEpoch() {
            return context.topology().get().getEpoch();
        }

        @Override
        public long createIncarnationId() {
            return RaftNode.createIncarnationId(context.random());
        }

        @Override
        public void flushStore(Runnable onDurable) {
            context.store().flush(onDurable);
        }
    }
}
