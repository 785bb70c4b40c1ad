package io.arcstore.node.topology;

import io.arcstore.controller.ControllerHost;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Feature;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftHost;
import io.arcstore.raft.RaftLog;
import io.arcstore.storage.api.DamagedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the topology as documents of the controller's arc, so that the controller is replicated, recovered and moved by
 * the same code as any data. One document is the header, whose version is the epoch; one more holds each placement.
 */
public final class ControllerStore {
    private static final Position HEADER_POSITION = createPosition(-1);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final TopologyService topologyService;
    /** The Raft term for which the stored topology is loaded or being loaded. */
    private long raftTerm;

    /** A replica that adopts the state of another one skips entries, so the topology is then loaded again. */
    private @Nullable ArcStateMachine loadedMachine;

    private long loadCount;
    private boolean isLoaded;
    private boolean isPublishing;

    /** The last epoch whose commit is logged, or 0 until this process has seen the first, which comes from its disk. */
    private long persistedEpoch;

    public ControllerStore(NodeContext context, ReplicaRegistry replicas, TopologyService topologyService) {
        this.topologyService = topologyService;
        this.context = context;
        this.replicas = replicas;
    }

    /** Returns the documents with which the arc is created. */
    public static List<StoredDocument> createInitialDocuments(Topology topology) {
        return createMutations(topology, topology.getDeltaSince(0)).stream()
                .map(put -> new StoredDocument(put.position(), topology.getEpoch(), put.json()))
                .toList();
    }

    /** Returns the highest epoch in the state or the log of a {@code replica} of the controller. */
    static long getLoggedEpoch(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        return listUnappliedWrites(replica).stream()
                .mapToLong(write -> write.id().sequence())
                .reduce(machine == null ? 0 : machine.getLastVersion(), Math::max);
    }

    /** Returns the rows of the epochs after {@code baseEpoch} that a {@code replica} of the controller has logged and not applied. */
    static List<Placement> listLoggedPlacements(ArcReplica replica, long baseEpoch) {
        return listUnappliedWrites(replica).stream()
                .filter(write -> write.id().sequence() > baseEpoch)
                .flatMap(write -> write.mutations().stream())
                .filter(put -> !put.position().equals(HEADER_POSITION))
                .map(put -> Codec.of(Placement.class).decode(put.json()))
                .toList();
    }

    /** The sequence in the id of each write is its epoch. */
    private static List<Request.Write> listUnappliedWrites(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        RaftLog log = replica.getRaft().getLog();
        List<Request.Write> writes = new ArrayList<>();
        long appliedIndex = machine == null ? log.getBaseIndex() : machine.getAppliedIndex();
        for (long index = appliedIndex + 1; index <= log.getLastIndex(); index++) {
            byte[] command = log.getEntry(index).command();
            if (command.length > 0 && Command.CODEC.decode(command) instanceof Command.ApplyWrite apply) {
                writes.add(apply.write());
            }
        }
        return writes;
    }

    /**
     * Keeps the committed epochs available through a power cut, after which the other members may lack those since their last flush.
     * An owner stores its commit index, and publishes what it has applied while the controller waits for another one.
     */
    void preserveCommittedEpochs() {
        ArcReplica replica = replicas.find(Arc.CONTROLLER_ID);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null || machine == null || !context.topology().isEnabled(Feature.PROVISIONAL_RECOVERY)) {
            return;
        }
        if (persistedEpoch != 0 && machine.getLastVersion() > persistedEpoch) {
            replica.getRaft().persistAfter(replica.getRaft().getLog().getLastIndex());
        }
        persistedEpoch = machine.getLastVersion();
        if (!isPublishing
                && machine.getLastVersion() > context.topology().get().getEpoch()
                && !replica.getRaft().getAwaitedNodes().isEmpty()) {
            isPublishing = true;
            readTopology(whole -> {
                isPublishing = false;
                whole.ifPresent(topologyService::onUpdate);
            });
        }
    }

    /** See {@link ControllerHost#getControllerTerm}. */
    public long getControllerTerm() {
        ArcReplica replica = findLeadingReplica();
        return isLoaded && replica != null && isLoadCurrent(replica) ? loadCount : 0;
    }

    /** Loads the stored topology if this node has become the leader of the controller. */
    public void loadIfLeading() {
        ArcReplica replica = findLeadingReplica();
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        boolean isRecordPending = isLoaded && replica != null && hasUnrecordedDecision();
        if (replica == null
                || machine == null
                || !replica.isApplied()
                || (isLoadCurrent(replica) && !isRecordPending)) {
            return;
        }
        raftTerm = replica.getRaft().getTerm();
        loadedMachine = machine;
        isLoaded = false;
        long load = ++loadCount;
        readTopology(whole -> {
            if (whole.isPresent()) {
                context.topology().adopt(whole.get());
                recordRecovery(replica, machine, whole.get().epoch(), load);
            } else {
                finishLoad(load, false);
            }
        });
    }

    /** Yields the applied topology, or nothing if its documents are damaged. */
    private void readTopology(Consumer<Optional<TopologyDelta>> callback) {
        List<Scan> scans = List.of(Scan.ofInterval(Arc.CONTROLLER_EXTENT.interval()));
        context.store()
                .readSnapshot(
                        DamagedDataException.catchIn(view -> {
                            List<StoredDocument> documents = ScanExecutor.runScans(view, 0, scans, Long.MAX_VALUE)
                                    .getFirst()
                                    .documents();
                            return TopologyCache.decodeTopology(
                                    documents.stream().map(StoredDocument::json).toList());
                        }),
                        callback);
    }

    /** See {@link ControllerHost#commit}. */
    public void commit(TopologyDelta delta, Consumer<Boolean> onComplete) {
        Topology current = context.topology().get();
        if (getControllerTerm() == 0
                || delta.baseEpoch() != current.getEpoch()
                || !context.topology().isEnabled(delta)) {
            context.scheduler().defer(() -> onComplete.accept(false));
        } else {
            proposeEpoch(delta, createMutations(current.apply(delta), delta), onComplete);
        }
    }

    /**
     * Commits a {@link History.Recovery} if restarted nodes have voted since the last one, which raises the term by a gap, or
     * for an override or a superseded fork. The first election of a cluster needs none. If the members knew a later epoch than
     * {@code storedEpoch}, that is stored too.
     */
    private void recordRecovery(ArcReplica replica, ArcStateMachine machine, long storedEpoch, long load) {
        Topology current = context.topology().get();
        long lastEpoch = Math.max(current.getEpoch(), machine.getLastVersion());
        List<History.Recovery> recoveries = current.getCluster().recoveries();
        long recordedTerm = recoveries.isEmpty()
                ? RaftHost.RECOVERY_TERM_GAP
                : recoveries.getLast().term();
        HistoryGuard guard = topologyService.getHistoryGuard();
        boolean isDue = raftTerm - recordedTerm >= RaftHost.RECOVERY_TERM_GAP
                || storedEpoch < lastEpoch
                || hasUnrecordedDecision();
        if (!isDue || load != loadCount) {
            finishLoad(load, true);
            return;
        }
        History.Recovery recovery = new History.Recovery(
                lastEpoch + 1,
                context.random().nextLong(1, Long.MAX_VALUE),
                raftTerm,
                guard.isOverridden()
                        ? guard.computeOverrideTimeMillis()
                        : context.scheduler().getWallClockMillis(),
                guard.isOverridden(),
                topologyService.getHistoryGuard().getSupersededForks().listUnrecordedIds(),
                guard.isOverridden() && context.topology().isEnabled(Feature.LOST_NODES)
                        ? replicas.getLostNodes()
                        : List.of());
        ClusterState cluster = current.getCluster().withRecovery(recovery);
        long nextEpoch = cluster.updatedEpoch();
        TopologyDelta delta =
                new TopologyDelta(current.getClusterId(), current.getEpoch(), nextEpoch, cluster, List.of());
        if (storedEpoch < nextEpoch - 1 && replica.getRaft().canPropose()) {
            replica.propose(Entry.ALL_KEYS, new Command.AdvanceVersion(Arc.CONTROLLER_EXTENT, nextEpoch - 1), _ -> {});
        }
        Topology next = current.apply(delta);
        proposeEpoch(
                delta,
                createMutations(next, next.getDeltaSince(storedEpoch)),
                isCommitted -> finishLoad(load, isCommitted));
    }

    private boolean hasUnrecordedDecision() {
        return topologyService.getHistoryGuard().isOverridden()
                || !topologyService
                        .getHistoryGuard()
                        .getSupersededForks()
                        .listUnrecordedIds()
                        .isEmpty();
    }

    /** After a failure, the next maintenance loads again. */
    private void finishLoad(long load, boolean isSuccessful) {
        if (load == loadCount) {
            isLoaded = isSuccessful;
            loadedMachine = isSuccessful ? loadedMachine : null;
        }
    }

    private void proposeEpoch(TopologyDelta delta, List<Mutation> mutations, Consumer<Boolean> onComplete) {
        ArcReplica replica = findLeadingReplica();
        if (replica == null || !replica.getRaft().canPropose()) {
            context.scheduler().defer(() -> onComplete.accept(false));
            return;
        }
        // Entries of this leader that are not applied yet may change the epoch of the arc, but never its positions.
        RequestId id = new RequestId(context.random().nextLong(), delta.epoch());
        Request.Write write = new Request.Write(
                Arc.CONTROLLER_ID, Long.MAX_VALUE, id, Long.MAX_VALUE, false, false, Position.MAX, mutations);
        replica.propose(
                Entry.ALL_KEYS, new Command.ApplyWrite(context.scheduler().getWallClockMillis(), write), outcome -> {
                    boolean isCommitted = outcome instanceof Outcome.Applied;
                    if (isCommitted) {
                        context.topology().adopt(delta);
                        topologyService.broadcast(delta);
                    }
                    onComplete.accept(isCommitted);
                });
    }

    private boolean isLoadCurrent(ArcReplica replica) {
        return replica.getRaft().getTerm() == raftTerm && Objects.equals(replica.findMachine(), loadedMachine);
    }

    private @Nullable ArcReplica findLeadingReplica() {
        ArcReplica replica = replicas.find(Arc.CONTROLLER_ID);
        return replica != null && replica.getRaft().isEstablishedLeader() ? replica : null;
    }

    private static List<Mutation> createMutations(Topology next, TopologyDelta delta) {
        List<Mutation> mutations = new ArrayList<>();
        mutations.add(
                new Mutation(Mutation.Kind.PUT, HEADER_POSITION, TopologyCache.encodeHeader(next), delta.baseEpoch()));
        for (Placement placement : delta.placements()) {
            mutations.add(new Mutation(
                    Mutation.Kind.PUT,
                    createPosition(placement.arc().id()),
                    TopologyCache.encodePlacement(placement),
                    Mutation.ANY_VERSION));
        }
        return mutations;
    }

    private static Position createPosition(long arcId) {
        byte[] prefix = Position.MAX.bytes();
        return new Position(ByteBuffer.allocate(prefix.length + Long.BYTES)
                .put(prefix)
                .putLong(arcId + 1)
                .array());
    }
}
