package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.Usage;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.DeferredTask;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.Keyspace;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.node.wal.Checkpointer;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.raft.Replica;
import io.arcstore.raft.Voter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * All replicas of a node. Their documents never overlap in the store.
 *
 * <p>A replica with a state comes only from the creation of the cluster, a split or a snapshot. An empty one is created
 * when a peer addresses an arc that the topology places here, and any replica is deleted when the topology no longer does.
 */
public final class ReplicaSet implements Checkpointer.Source {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long LOST_NODES_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final NodeContext context;
    private final ReplicaEnvironment environment;
    private final Long2ObjectLinkedOpenHashMap<ArcReplica> replicas = new Long2ObjectLinkedOpenHashMap<>();
    private final Deque<ArcReplica> dirtyReplicas = new ArrayDeque<>();
    private final UnclaimedLogs unclaimedLogs = new UnclaimedLogs();
    private final DeferredTask tickTask;
    private final WriteBudgets writeBudgets;
    private List<ArcReplica> tickingReplicas = new ArrayList<>();
    private List<String> lostNodes = List.of();
    private long lostNodesDeadlineNanos;

    public ReplicaSet(NodeContext context, ReplicaEnvironment environment) {
        this.context = context;
        this.environment = environment;
        this.writeBudgets = new WriteBudgets(context, replicas.values());
        this.tickTask = new DeferredTask(context.scheduler(), TICK_NANOS, this::tick);
    }

    /** Opens the stored replicas. Each is a new instance, and so has no vote until the others admit it. */
    public void load(StoredMetadata metadata) {
        Map<Long, ArcStateMachine> machines = StateMachineLoader.loadMachines(context, metadata);
        Map<Long, Long> appliedIndexes = new HashMap<>();
        machines.forEach((arcId, machine) -> appliedIndexes.put(arcId, machine.getAppliedIndex()));
        unclaimedLogs.addLogs(
                context.log().replay(appliedIndexes, context.options().memory().retainedLogBytes()));
        machines.values().forEach(machine -> addReplica(machine, Replica.createToken(context.random())));

        for (byte[] value : metadata.getValues(MetadataKind.PARTIAL_SNAPSHOT)) {
            Arc arc = Codec.of(Arc.class).decode(value);
            ArcStateMachine.deleteDocuments(context.store(), arc);
        }
    }

    /** Starts a replica on a state that is in the store, with its stored log if there is one. */
    public ArcReplica addReplica(ArcStateMachine machine, long token) {
        ArcState state = machine.getState();
        RaftLog log = unclaimedLogs.claimLog(state.arc().id());
        log.attachToState(state.appliedIndex(), state.appliedTerm(), state.membership());
        ArcReplica replica = new ArcReplica(state.arc().id(), token, log, machine, this, context);
        unclaimedLogs.trackReplay(replica);
        return register(replica);
    }

    public @Nullable ArcReplica find(long arcId) {
        return replicas.get(arcId);
    }

    public WriteBudgets getWriteBudgets() {
        return writeBudgets;
    }

    public List<ArcReplica> getAll() {
        return List.copyOf(replicas.values());
    }

    /** Returns whether a replica other than that of {@code arc} has documents in its extent. */
    public boolean isOccupiedByOther(Arc arc) {
        return isOccupiedBelowRevision(arc, Long.MAX_VALUE);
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
        Placement placement = replica.findPlacement();
        Membership membership = replica.getRaft().getLog().getMembership();
        return placement != null
                && (membership == null
                        || membership.epoch() <= context.topology().get().getEpoch())
                && !placement.arc().owners().contains(context.nodeId())
                && !placement.getInvolvedNodes().contains(context.nodeId());
    }

    public void declareNodesLost(List<String> nodeIds) {
        lostNodes = nodeIds;
        lostNodesDeadlineNanos = context.getNanos() + LOST_NODES_NANOS;
        getAll().forEach(ArcReplica::markDirty);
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
        unclaimedLogs.discardIfReplayed();
    }

    @Override
    public boolean prepareCheckpoint() {
        long unloadedBytes = 0;
        for (ArcReplica replica : replicas.values()) {
            ArcStateMachine machine = replica.findMachine();
            unloadedBytes +=
                    replica.getRaft().getLog().getUnloadedBytes(machine == null ? 0 : machine.getAppliedIndex());
        }
        if (!unclaimedLogs.isEmpty()
                || unloadedBytes > context.options().memory().retainedLogBytes()) {
            return false;
        }
        replicas.values().forEach(replica -> replica.getRaft().getLog().loadCommands());
        return true;
    }

    @Override
    public void appendCheckpoint(long maxRetainedBytes) {
        context.counters().increment(Counter.CHECKPOINTS);
        for (ArcReplica replica : replicas.values()) {
            ArcStateMachine machine = replica.findMachine();
            RaftLog log = replica.getRaft().getLog();
            if (machine != null) {
                boolean isRetained =
                        log.getByteCount(0, machine.getAppliedIndex()) <= maxRetainedBytes / replicas.size();
                replica.getRaft().persistAfter(isRetained ? log.getBaseIndex() : machine.getAppliedIndex());
            }
        }
    }

    ReplicaEnvironment getEnvironment() {
        return environment;
    }

    List<String> getLostNodes() {
        return context.getNanos() - lostNodesDeadlineNanos < 0 ? lostNodes : List.of();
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

    /** Starts the arcs of a split. They keep the token of the parent, so they inherit its seat if it has one. */
    void addPieces(ArcReplica parent, ArcStateMachine parentMachine, List<ArcState> pieces, Voter leader) {

        Usage parentUsage = context.store().getUsage(parent.getArcId());
        Usage estimate = new Usage(
                parentUsage.documentCount() / (pieces.size() + 1), parentUsage.byteCount() / (pieces.size() + 1));
        parentMachine.register(estimate);
        for (ArcState piece : pieces) {
            ArcReplica empty = replicas.get(piece.arc().id());
            if (empty != null) {
                if (empty.findOccupiedArc() != null) {
                    throw new IllegalStateException("arc " + empty.getArcId() + " has documents before arc "
                            + parent.getArcId() + " has split");
                }
                deleteReplica(empty);
            }
            Keyspace keyspace = new Keyspace(
                    piece.arc().id(),
                    piece.arc().extent().getLane(),
                    parentMachine.getKeyspace().cacheId());
            ArcStateMachine machine = new ArcStateMachine(context, piece, keyspace);
            machine.getResults().copyFrom(parentMachine.getResults());
            machine.loadSeals(parentMachine.getSeals().restrictTo(piece.arc().extent()));
            machine.register(estimate);
            addReplica(machine, parent.getRaft().getSelf().token()).getRaft().assumeLeader(leader);
        }
    }

    private @Nullable ArcReplica createEmptyReplica(long arcId) {
        Placement placement = context.topology().get().findPlacement(arcId);
        if (placement == null
                || !placement.getInvolvedNodes().contains(context.nodeId())
                || isOccupiedBelowRevision(placement.arc(), placement.arc().revision())) {
            // An older arc here may still split into this one. A newer one is a piece that the topology lacks.
            return null;
        }
        return register(
                new ArcReplica(arcId, Replica.createToken(context.random()), new RaftLog(), null, this, context));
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
            if (isUnplaced(replica) && replica.isApplied()) {
                context.counters().increment(Counter.REPLICAS_DELETED);
                deleteReplica(replica);
            }
        }
    }

    private void deleteReplica(ArcReplica replica) {
        replicas.remove(replica.getArcId());
        replica.close();
    }

    private void tick() {
        List<ArcReplica> ticked = tickingReplicas;
        tickingReplicas = new ArrayList<>();
        for (ArcReplica replica : ticked) {
            replica.isTicking = false;
            if (!replica.isClosed() && replica.tick()) {
                startTicking(replica);
            }
        }
    }
}
