package io.arcstore.model;

import io.arcstore.model.format.OptionalField;
import java.util.List;
import java.util.stream.Stream;

/**
 * Identifies the sequence of epochs that led to {@code epoch}. The controller can fork that sequence only by recovering on old
 * disks, so it records each recovery in an epoch of its own, before it serves anything. See journal/forked-histories.md.
 */
public record History(long epoch, List<Recovery> recoveries) {
    /** The recovery id of a history without a recovery. */
    public static final long NO_RECOVERY = 0;

    /**
     * One recovery of the controller, recorded in {@code epoch}.
     *
     * @param id random
     * @param term the Raft term of the controller
     * @param timeMillis the wall clock of the controller. In an override it also exceeds every epoch in the overridden evidence.
     * @param isForced whether an operator has declared this history the valid one
     * @param supersededIds the id of the first recovery of each fork that this history has been proven to supersede since the
     *     previous recovery
     * @param lostNodeIds the nodes that this override has declared lost
     */
    public record Recovery(
            long epoch,
            long id,
            long term,
            long timeMillis,
            boolean isForced,
            @OptionalField(1) List<Long> supersededIds,
            @OptionalField(2) @Since(Feature.LOST_NODES) List<String> lostNodeIds) {
        /** Exceeds the number of epochs or arcs that a controller can lose between two overrides. */
        public static final long MIN_NUMBER_GAP = 1_000_000;

        public Recovery(long epoch, long id, long term, long timeMillis, boolean isForced) {
            this(epoch, id, term, timeMillis, isForced, List.of());
        }

        public Recovery(long epoch, long id, long term, long timeMillis, boolean isForced, List<Long> supersededIds) {
            this(epoch, id, term, timeMillis, isForced, supersededIds, List.of());
        }

        /**
         * Returns the first epoch and the first arc id after this override. {@code timeMillis} separates them from those of an
         * override that was itself lost.
         */
        public long getFirstUnusedNumber() {
            return Math.max(epoch + MIN_NUMBER_GAP, timeMillis);
        }
    }

    /** Returns whether an override after {@code knownEpoch} has declared {@code nodeId} lost. */
    public boolean declaresLostAfter(long knownEpoch, String nodeId) {
        return recoveries.stream()
                .anyMatch(recovery ->
                        recovery.epoch() > knownEpoch && recovery.lostNodeIds().contains(nodeId));
    }

    /** Returns the form for a signature, which a client of release 0.3.1 can return unchanged. */
    public History withoutLostNodeIds() {
        return new History(
                epoch,
                recoveries.stream()
                        .map(old -> new Recovery(
                                old.epoch(),
                                old.id(),
                                old.term(),
                                old.timeMillis(),
                                old.isForced(),
                                old.supersededIds()))
                        .toList());
    }

    public long getRecoveryId() {
        return getRecoveryIdAt(epoch);
    }

    /** Returns whether {@code otherEpoch}, reached after the recovery {@code recoveryId}, is on this history or can follow it. */
    public boolean isConsistentWith(long otherEpoch, long recoveryId) {
        return getRecoveryIdAt(otherEpoch) == recoveryId;
    }

    /** Returns whether neither history is a prefix of the other. */
    public boolean divergesFrom(History other) {
        long commonEpoch = Math.min(epoch, other.epoch);
        return getRecoveryIdAt(commonEpoch) != other.getRecoveryIdAt(commonEpoch);
    }

    /**
     * Returns whether this history diverges from {@code other}, and only this one is declared valid: by an operator or, if neither
     * has an override, by a recorded proof.
     */
    public boolean overrides(History other) {
        return divergesFrom(other)
                && !other.hasOverrideOutside(this)
                && (hasOverrideOutside(other) || (hasSuperseded(other) && !other.hasSuperseded(this)));
    }

    public boolean hasOverrideOutside(History other) {
        return streamRecoveriesOutside(other).anyMatch(Recovery::isForced);
    }

    /** Returns whether {@code id} is that of a recovery of this history, or of a fork that it records as superseded. */
    public boolean listsRecoveryId(long id) {
        return containsRecovery(id) || streamSupersededIds().anyMatch(supersededId -> supersededId == id);
    }

    /** Returns {@link #NO_RECOVERY} if {@code other} has every recovery of this history. */
    public long getFirstRecoveryIdOutside(History other) {
        return streamRecoveriesOutside(other)
                .mapToLong(Recovery::id)
                .findFirst()
                .orElse(NO_RECOVERY);
    }

    boolean hasSuperseded(History other) {
        return streamSupersededIds().anyMatch(other::containsRecovery);
    }

    /** Returns {@link Long#MAX_VALUE} if {@code other} has every recovery of this history. */
    long getFirstRecoveryEpochOutside(History other) {
        return streamRecoveriesOutside(other).mapToLong(Recovery::epoch).min().orElse(Long.MAX_VALUE);
    }

    private long getRecoveryIdAt(long atEpoch) {
        for (int index = recoveries.size() - 1; index >= 0; index--) {
            if (recoveries.get(index).epoch() <= atEpoch) {
                return recoveries.get(index).id();
            }
        }
        return NO_RECOVERY;
    }

    /** Compares ids, because clients of earlier releases drop {@code supersededIds}. */
    private boolean containsRecovery(long id) {
        return recoveries.stream().anyMatch(recovery -> recovery.id() == id);
    }

    private Stream<Long> streamSupersededIds() {
        return recoveries.stream().flatMap(recovery -> recovery.supersededIds().stream());
    }

    private Stream<Recovery> streamRecoveriesOutside(History other) {
        return recoveries.stream().filter(own -> !other.containsRecovery(own.id()));
    }
}
