package io.arcstore.node.wal;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record of the shared log. */
public sealed interface WalRecord {
    /** Starts a generation, and ends any earlier one of the arc. */
    @Tag(1)
    record ReplicaCreated(ReplicaSummary summary) implements WalRecord {}

    /** {@code lostEnd} is that of {@link io.arcstore.raft.RaftLog#getLostEnd}, and likewise {@code isOldCopy}. */
    @Tag(2)
    record HardStateChanged(
            ReplicaId id,
            long incarnationId,
            long term,
            LogPosition lostEnd,
            @OptionalField(1) boolean isOldCopy) implements WalRecord {}

    @Tag(3)
    record EntriesAppended(ReplicaId id, LogSlice slice) implements WalRecord {}

    /** The state at {@code position} is durable in the document store, and the entries continue from there. */
    @Tag(4)
    record SnapshotInstalled(ReplicaId id, LogPosition position) implements WalRecord {}

    /** The deletion of the replica is durable in the document store, and so are its splits. */
    @Tag(5)
    record ReplicaDestroyed(ReplicaId id) implements WalRecord {}

    /** Describes every replica. After damage to earlier records, it shows which replicas have lost nothing. */
    @Tag(6)
    record ReplicasListed(List<ReplicaSummary> replicas) implements WalRecord {}

    /** Ends append number {@code sequence} of the process that drew {@code nonce}. For {@code laterEpoch}, see {@link SharedLog#getLaterEpoch}. {@code lineageId} is 0 if it equals {@code nonce}. */
    @Tag(7)
    record AppendEnded(
            long nonce,
            long sequence,
            @OptionalField(1) long laterEpoch,
            @OptionalField(2) long lineageId,
            @OptionalField(3) List<LineageObservation> observations)
            implements WalRecord {}

    /** The last admitted process of one lineage of a peer, and the last append that it has synced. */
    record LineageObservation(String peerId, long lineageId, long incarnation, long sequence) {}

    /** The committed entry at {@code position} in the log of {@code parentArcId}. */
    record SplitOrigin(long parentArcId, LogPosition position) {}

    /**
     * What is fixed when a replica is created.
     *
     * @param epoch the placement epoch at the creation, so that an older topology does not destroy the replica
     * @param origin the split that created the replica, if one did
     */
    record ReplicaDescriptor(
            ReplicaId id, long epoch, @Nullable SplitOrigin origin) {}

    record ReplicaSummary(ReplicaDescriptor descriptor, HardStateChanged hardState, LogPosition logEnd) {}
}
