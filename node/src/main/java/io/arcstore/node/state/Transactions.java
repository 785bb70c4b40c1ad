package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.format.OptionalField;
import io.arcstore.protocol.Decision;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.TransactionId;
import io.arcstore.protocol.TransactionKey;
import io.arcstore.raft.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of an arc in writes that span arcs. The coordinator arc of a root, which holds the position of the root itself, runs
 * one transaction at a time, so they cannot deadlock. Any other partition starts inside the root, and an arc starts inside
 * one root at most, so it takes part in one transaction at a time.
 *
 * @param lastFinished makes a delayed prepare harmless
 * @param numberOffset separates the transaction numbers of this arc from those in entries that it has lost
 * @param recoveredRoot a root that stays locked here until its next transaction, because its readers may rely on lost seals
 * @param unfinishedCommits at most one for each participant, which must get it before its next prepare
 */
public record Transactions(
        @Nullable Coordinated coordinated,
        @Nullable Prepared prepared,
        @Nullable TransactionId lastFinished,
        @OptionalField(1) long numberOffset,
        @OptionalField(2) @Nullable Position recoveredRoot,
        @OptionalField(3) List<UnfinishedCommit> unfinishedCommits) {
    public static final Transactions NONE = new Transactions(null, null, null, 0, null, List.of());

    /** A transaction on its coordinator arc. Its {@code writes} take effect in order, each atomically. */
    public record Coordinated(
            TransactionId id,
            List<Request.Write> writes,
            @Nullable Decision decision,
            @OptionalField(1) List<Extent> preparedExtents) {
        public boolean isDecided() {
            return decision != null;
        }

        public List<List<Mutation>> getMutations() {
            return writes.stream().map(Request.Write::mutations).toList();
        }
    }

    /**
     * A transaction on a participant. {@code effects} are the puts and deletes of each valid write or, if they include a
     * patch, those writes as they were requested.
     */
    public record Prepared(
            TransactionId id,
            PrepareResult prepareResult,
            List<List<Mutation>> effects,
            @OptionalField(1) List<TransactionKey> keys) {
        boolean hasPatch() {
            return effects.stream().flatMap(List::stream).anyMatch(effect -> effect.kind() == Mutation.Kind.PATCH);
        }
    }

    /** The decision of a closed transaction, which the prepared participant with {@code extent} has not acknowledged. */
    public record UnfinishedCommit(Extent extent, TransactionId id, Decision decision) {}

    public static long countBytes(List<List<Mutation>> writes) {
        return writes.stream().mapToLong(Mutation::countBytes).sum();
    }

    /** Returns whether the partition with {@code extent} takes part in a write of {@code mutations}. */
    public static boolean isAddressed(Extent extent, List<Mutation> mutations) {
        // LockResolver knows no position of its own stripe, so a boundary addresses every stripe.
        return mutations.stream()
                .anyMatch(mutation -> extent.overlaps(mutation.getInterval())
                        || (mutation.kind() == Mutation.Kind.CHECK
                                && extent.interval().contains(mutation.position())
                                && !PositionCodec.isDocumentPosition(mutation.position())));
    }

    /** Returns the size of the mutations that the open transactions hold. */
    public long countBytes() {
        return (coordinated == null ? 0 : countBytes(coordinated.getMutations()))
                + (prepared == null ? 0 : countBytes(prepared.effects()));
    }

    /** If {@code retry} repeats a write of the open transaction, returns it with that write's copy of the mutations. */
    public Request.@Nullable Write shareMutations(Request.Write retry) {
        if (coordinated == null || !retry.isCrossArc()) {
            return null;
        }
        return coordinated.writes().stream()
                .filter(open -> open.id().equals(retry.id()) && open.root().equals(retry.root()))
                .map(open -> new Request.Write(
                        retry.arcId(),
                        retry.arcEpoch(),
                        retry.id(),
                        retry.lowWatermark(),
                        retry.isRetry(),
                        true,
                        retry.root(),
                        open.mutations()))
                .findFirst()
                .orElse(null);
    }

    public boolean isOpen() {
        return coordinated != null || findLockedRoot() != null;
    }

    /** Returns whether no transaction is open, and every participant has finished those that the arc with {@code extent} coordinates. */
    public boolean isIdle(Extent extent) {
        return !isOpen() && findUnfinishedCommit(extent) == null;
    }

    /** All parts of a split inherit the commits, but only the one whose {@code extent} contains the root can finish them. */
    public @Nullable UnfinishedCommit findUnfinishedCommit(Extent extent) {
        return unfinishedCommits.stream()
                .filter(commit -> extent.contains(commit.id().root()))
                .findFirst()
                .orElse(null);
    }

    /** Converts a log index into a number that increases also across a loss of entries. */
    public long toNumber(long index) {
        return numberOffset + index;
    }

    public @Nullable Position findLockedRoot() {
        return prepared == null ? recoveredRoot : prepared.id().root();
    }

    /** Returns whether reads and writes of a root must wait, because a transaction may already be visible elsewhere. */
    public boolean isLocked(long rootHash) {
        Position root = findLockedRoot();
        return root != null && (rootHash == Entry.ALL_KEYS || root.getRootHash() == rootHash);
    }

    boolean isFinished(TransactionId id) {
        return lastFinished != null && lastFinished.root().equals(id.root()) && lastFinished.number() >= id.number();
    }
}
