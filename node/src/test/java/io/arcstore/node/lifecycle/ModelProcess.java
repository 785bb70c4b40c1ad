package io.arcstore.node.lifecycle;

import io.arcstore.node.wal.Checkpointer;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.RaftLog;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * One start of a node: the real lifecycle, shared log and checkpointer, with state machines that hold only their applied position.
 * The key of an entry is the id of the arc that it splits off, or {@link #WRITE_KEY}.
 */
final class ModelProcess implements ReplicaLifecycle.Host {
    static final long WRITE_KEY = -1;

    /** Admits one entry, so that a recovery leaves the others on disk. */
    private static final long MAX_ENTRY_BYTES = 100;

    final ModelDisk disk;
    final SharedLog log;
    final ReplicaLifecycle lifecycle;
    final Checkpointer checkpointer;
    final Map<Long, DurableReplica> openReplicas = new TreeMap<>();
    final Map<Long, LogPosition> appliedPositions;

    private final LongSupplier uniqueNumbers;

    ModelProcess(ModelDisk disk, LongSupplier uniqueNumbers) {
        this.disk = disk;
        this.uniqueNumbers = uniqueNumbers;
        log = new SharedLog(disk, disk, uniqueNumbers.getAsLong(), () -> 0, () -> {}, Long.MAX_VALUE);
        lifecycle = new ReplicaLifecycle(log, this, MAX_ENTRY_BYTES);
        checkpointer = new Checkpointer(log, disk, disk::requestFlush, lifecycle, () -> 0, 0);
        appliedPositions = new TreeMap<>(disk.getStore());
        lifecycle.recoverReplicas(disk.getStore(), "cluster", false);
        disk.getStore().forEach((arcId, position) -> attachState(lifecycle.openStored(arcId), position));
    }

    void attachState(DurableReplica replica, LogPosition position) {
        replica.getLog().alignToState(position.index(), position.term());
        openReplicas.put(replica.getId().arcId(), replica);
        appliedPositions.put(replica.getId().arcId(), position);
    }

    /** Applies the entries of {@code arcId} up to {@code commitIndex}, each as one batch of the store. */
    void applyEntries(long arcId, long commitIndex) {
        DurableReplica replica = openReplicas.get(arcId);
        RaftLog raftLog = replica.getLog();
        for (long index = getAppliedIndex(arcId) + 1; index <= commitIndex; index++) {
            Entry entry = raftLog.getEntry(index);
            LogPosition position = new LogPosition(entry.term(), index);
            attachState(replica, position);
            if (entry.key() != WRITE_KEY) {
                replica.appendEntries(raftLog.getSlice(raftLog.getLastIndex(), 0), () -> {});
                attachState(lifecycle.openChild(entry.key(), new SplitOrigin(arcId, position)), position);
            }
            disk.writeStore(appliedPositions);
        }
    }

    @Override
    public long getAppliedIndex(long arcId) {
        return appliedPositions.containsKey(arcId) ? appliedPositions.get(arcId).index() : ReplicaLifecycle.NO_STATE;
    }

    @Override
    public long getEpoch() {
        return 1;
    }

    @Override
    public long createIncarnationId() {
        return uniqueNumbers.getAsLong();
    }

    @Override
    public void flushStore(Runnable onDurable) {
        disk.requestFlush(onDurable);
    }
}
