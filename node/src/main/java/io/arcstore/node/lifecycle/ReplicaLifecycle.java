package io.arcstore.node.lifecycle;

import io.arcstore.model.Arc;
import io.arcstore.node.wal.Checkpointer;
import io.arcstore.node.wal.ReplicaId;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.SharedLog.Verification;
import io.arcstore.node.wal.WalCodec;
import io.arcstore.node.wal.WalRecord;
import io.arcstore.node.wal.WalRecord.ReplicaDescriptor;
import io.arcstore.node.wal.WalRecord.ReplicaDestroyed;
import io.arcstore.node.wal.WalRecord.ReplicasListed;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes every transition of the {@link ReplicaState} of the replicas of a node, and logs what {@link Recovery} needs to know of it.
 *
 * <ul>
 *   <li>A creation is logged before any other record of the replica. That of a child names its split, so it needs no flush.
 *   <li>A destruction is logged only once the store has flushed it, and with it the splits of the replica and the topology that
 *       removed it. Until then the arc cannot return.
 *   <li>An incarnation id outlives its process only with all that the incarnation has acknowledged.
 *   <li>A log outlives its state machine. Its entries go only when a durable state covers them, when their own arc has moved away,
 *       or through {@link #discardEntries}.
 * </ul>
 */
public final class ReplicaLifecycle implements Checkpointer.Source {
    /** The applied index of a replica without a state machine. */
    public static final long NO_STATE = -1;

    /** Damage to records that are older than this affects only their own replicas. */
    private static final long LISTING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The rest of the node. */
    public interface Host {
        /** Returns the applied index of an open replica, or {@link #NO_STATE}. */
        long getAppliedIndex(long arcId);

        long getEpoch();

        long createIncarnationId();

        /** Makes all changes to the document store durable. */
        void flushStore(Runnable onDurable);
    }

    private final SharedLog log;
    private final Host host;
    private final long maxEntryBytes;
    private final Map<Long, DurableReplica> replicas = new LinkedHashMap<>();
    private long lastGeneration = WalCodec.VERSION_2_GENERATION;
    private boolean isFlushing;
    private long entryCountAtListing;
    private long lastListingNanos;

    /** {@code maxEntryBytes} limits the recovered entries in memory. */
    public ReplicaLifecycle(SharedLog log, Host host, long maxEntryBytes) {
        this.log = log;
        this.host = host;
        this.maxEntryBytes = maxEntryBytes;
    }

    /**
     * Replays the log. The caller then opens the replica of each stored state machine.
     *
     * @param storedPositions the applied entry of each state machine in the document store, by arc id
     * @param clusterId that of the stored topology, if there is one
     * @param isOnlyCopy whether the arcs have no other owners, which would supply the end of a truncated log
     */
    public Verification recoverReplicas(
            Map<Long, LogPosition> storedPositions, @Nullable String clusterId, boolean isOnlyCopy) {
        Map<Long, Recovery.RecoveredReplica> recoveredReplicas =
                Recovery.recoverReplicas(storedPositions, log, maxEntryBytes);
        Verification verification = clusterId == null ? Verification.UNKNOWN : log.attachRestartMemory(clusterId);
        recoveredReplicas.forEach((arcId, recovered) -> {
            long incarnationId =
                    verification == Verification.CURRENT && recovered.incarnationId() != ReplicaHistory.NO_INCARNATION
                            ? recovered.incarnationId()
                            : host.createIncarnationId();
            recovered
                    .log()
                    .restoreUnsyncedTerm(
                            log.findRecoveredTerm(recovered.descriptor().id()));
            DurableReplica replica =
                    new DurableReplica(recovered.descriptor(), incarnationId, recovered.log(), recovered.state(), log);
            if (isOnlyCopy && verification == Verification.TRUNCATED) {
                recovered.log().setLostEnd(LogPosition.UNBOUNDED);
            } else if (verification.isBehindWatermark() && arcId != Arc.CONTROLLER_ID) {
                // The epoch shows exactly whether a copy of the controller is old; see SharedLog.getLaterEpoch.
                recovered.log().setOldCopy(true);
            } else {
                replica.predecessorId = recovered.incarnationId();
            }
            replica.disconnectedSlices = recovered.disconnectedAddresses().stream()
                    .<Supplier<LogSlice>>map(address -> () -> log.readSlice(address))
                    .toList();
            replica.areSlicesRetained = recovered.hasEarlierDisconnectedSlices();
            replicas.put(arcId, replica);
            lastGeneration =
                    Math.max(lastGeneration, recovered.descriptor().id().generation());
        });
        // The store may be ahead of the log, which must show that position before the state machine can go.
        replicas.values().stream()
                .filter(replica -> replica.state == ReplicaState.STORED
                        && replica.getLog().getBaseIndex() == replica.getLog().getLastIndex())
                .forEach(DurableReplica::recordSnapshot);
        appendListing();
        log.flush();
        return verification;
    }

    /** Opens the replica of a state machine that is durable in the store: a recovered one, or one of a new cluster. */
    public DurableReplica openStored(long arcId) {
        DurableReplica recovered = replicas.get(arcId);
        return recovered != null && recovered.state == ReplicaState.STORED
                ? openReplica(recovered)
                : createReplica(arcId, null, host.createIncarnationId(), new RaftLog());
    }

    /** Opens a replica that waits for a snapshot. Returns null while the arc awaits its split or the end of its destruction. */
    public @Nullable DurableReplica openEmpty(long arcId) {
        DurableReplica existing = replicas.get(arcId);
        if (existing == null) {
            return createReplica(arcId, null, host.createIncarnationId(), new RaftLog());
        }
        return existing.state == ReplicaState.EMPTY ? openReplica(existing) : null;
    }

    /** Opens the replica of an arc that the split at {@code origin} has created. It continues an earlier log that starts there. */
    public DurableReplica openChild(long arcId, SplitOrigin origin) {
        DurableReplica parent = getReplica(origin.parentArcId());
        DurableReplica existing = replicas.get(arcId);
        if (existing != null
                && existing.getLog().getPosition(origin.position().index()).equals(origin.position())) {
            return openReplica(existing);
        }
        RaftLog childLog = existing == null ? new RaftLog() : existing.getLog().createEmptySuccessor();
        if (parent.getLog().getLostEnd().equals(LogPosition.UNBOUNDED)) {
            // The lost records may include the creation and the entries of this child.
            childLog.setLostEnd(LogPosition.UNBOUNDED);
        }
        childLog.setOldCopy(childLog.isOldCopy() || parent.getLog().isOldCopy());
        // With the parent's incarnation id the child is a voter at once. An earlier child may have used and discarded
        // that id.
        boolean isFirstApplication = origin.position().index() > parent.recoveredCommitIndex;
        DurableReplica child = createReplica(
                arcId, origin, isFirstApplication ? parent.getIncarnationId() : host.createIncarnationId(), childLog);
        child.disconnectedSlices = existing == null ? List.of() : existing.listReadableSlices();
        child.areSlicesRetained =
                existing != null && existing.areSlicesRetained && !existing.disconnectedSlices.isEmpty();
        return child;
    }

    /** Replaces a replica without a state machine by an empty one, which reports its entries as lost. The caller has saved them. */
    public void discardEntries(long arcId) {
        RaftLog successorLog = getReplica(arcId).getLog().createEmptySuccessor();
        createReplica(arcId, null, host.createIncarnationId(), successorLog).state = ReplicaState.EMPTY;
    }

    /** Returns the replicas in every state. */
    public List<DurableReplica> listReplicas() {
        return List.copyOf(replicas.values());
    }

    /** Ends a replica whose state the caller has deleted from the store. */
    public void destroyReplica(long arcId) {
        getReplica(arcId).state = ReplicaState.DESTROYING;
    }

    /** Makes the transitions that wait for no input. {@code isUnplaced} says whether the topology has moved a replica away. */
    public void runMaintenance(long nowNanos, Predicate<DurableReplica> isUnplaced) {
        for (DurableReplica replica : List.copyOf(replicas.values())) {
            if (replica.state == ReplicaState.AWAITING_SPLIT && !isSplitPending(replica)) {
                replica.state = ReplicaState.EMPTY;
            } else if (replica.state == ReplicaState.EMPTY && isUnplaced.test(replica)) {
                replica.state = ReplicaState.DESTROYING;
            }
        }
        finishDestructions();
        if (log.getEntryCount() == entryCountAtListing) {
            lastListingNanos = nowNanos;
        } else if (Math.abs(nowNanos - lastListingNanos) >= LISTING_INTERVAL_NANOS) {
            lastListingNanos = nowNanos;
            appendListing();
        }
    }

    @Override
    public long countUnreplayedBytes() {
        long byteCount = 0;
        for (DurableReplica replica : replicas.values()) {
            RaftLog entries = replica.getLog();
            long startIndex = Math.max(getAppliedIndex(replica), entries.getBaseIndex());
            long endIndex = Math.min(replica.recoveredCommitIndex, entries.getLastIndex());
            byteCount += startIndex < endIndex ? entries.getByteCount(startIndex, endIndex) : 0;
        }
        return byteCount;
    }

    @Override
    public boolean prepareCheckpoint() {
        long unloadedBytes = 0;
        for (DurableReplica replica : listReplicasWithLog()) {
            unloadedBytes += replica.getLog().getUnloadedBytes(getCoveredIndex(replica));
        }
        if (unloadedBytes > maxEntryBytes || replicas.values().stream().anyMatch(DurableReplica::hasUnsavedSlices)) {
            return false;
        }
        listReplicasWithLog().forEach(replica -> replica.getLog().loadCommands());
        return true;
    }

    @Override
    public void appendCheckpoint(boolean isPurge, long maxRetainedBytes) {
        appendListing();
        for (DurableReplica replica : listReplicasWithLog()) {
            long coveredIndex = getCoveredIndex(replica);
            // The spilled entries are in a file that can be damaged.
            long retainedIndex =
                    Math.min(coveredIndex, Math.max(replica.getLog().getSpilledIndex(), replica.purgedIndex));
            boolean isRetained =
                    replica.getLog().getByteCount(retainedIndex, coveredIndex) <= maxRetainedBytes / replicas.size();
            long previousIndex = isRetained ? retainedIndex : coveredIndex;
            replica.appendEntriesAfter(previousIndex);
            if (isPurge) {
                replica.purgedIndex = previousIndex;
            }
        }
    }

    private List<DurableReplica> listReplicasWithLog() {
        return replicas.values().stream()
                .filter(replica -> replica.state != ReplicaState.DESTROYING
                        && replica.getLog().getLastIndex() > 0)
                .toList();
    }

    /** Returns the index after which a checkpoint keeps the entries. Without a state machine, it keeps them all. */
    private long getCoveredIndex(DurableReplica replica) {
        return Math.max(getAppliedIndex(replica), replica.getLog().getBaseIndex());
    }

    private DurableReplica getReplica(long arcId) {
        return Objects.requireNonNull(replicas.get(arcId), () -> "arc " + arcId + " has no replica");
    }

    private long getAppliedIndex(DurableReplica replica) {
        return switch (replica.state) {
            case STORED, OPEN -> host.getAppliedIndex(replica.getId().arcId());
            case AWAITING_SPLIT ->
                Objects.requireNonNull(replica.findOrigin()).position().index();
            case EMPTY, DESTROYING -> NO_STATE;
        };
    }

    /** Returns false once a snapshot or a repair has replaced the state machine that would have applied the split. */
    private boolean isSplitPending(DurableReplica child) {
        SplitOrigin origin = Objects.requireNonNull(child.findOrigin());
        DurableReplica parent = replicas.get(origin.parentArcId());
        long parentIndex = parent == null ? NO_STATE : getAppliedIndex(parent);
        return parentIndex != NO_STATE && parentIndex < origin.position().index();
    }

    private static DurableReplica openReplica(DurableReplica replica) {
        replica.state = ReplicaState.OPEN;
        return replica;
    }

    private DurableReplica createReplica(
            long arcId, @Nullable SplitOrigin origin, long incarnationId, RaftLog raftLog) {
        ReplicaDescriptor descriptor =
                new ReplicaDescriptor(new ReplicaId(arcId, ++lastGeneration), host.getEpoch(), origin);
        DurableReplica replica = new DurableReplica(descriptor, incarnationId, raftLog, ReplicaState.OPEN, log);
        replicas.put(arcId, replica);
        log.append(new WalRecord.ReplicaCreated(replica.createSummary()));
        return replica;
    }

    private void finishDestructions() {
        List<DurableReplica> destroying = replicas.values().stream()
                .filter(replica -> replica.state == ReplicaState.DESTROYING && !replica.hasUnsavedSlices())
                .toList();
        if (isFlushing || destroying.isEmpty()) {
            return;
        }
        isFlushing = true;
        host.flushStore(() -> {
            isFlushing = false;
            for (DurableReplica replica : destroying) {
                if (replica.state == ReplicaState.DESTROYING
                        && replicas.remove(replica.getId().arcId(), replica)) {
                    log.append(new ReplicaDestroyed(replica.getId()));
                }
            }
        });
    }

    private void appendListing() {
        entryCountAtListing = log.getEntryCount();
        log.append(new ReplicasListed(
                replicas.values().stream().map(DurableReplica::createSummary).toList()));
    }
}
