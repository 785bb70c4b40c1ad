package io.arcstore.model;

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
     * @param timeMillis the wall clock of the controller, which orders no histories
     * @param isForced whether an operator has declared this history the valid one
     */
    public record Recovery(long epoch, long id, long term, long timeMillis, boolean isForced) {
        /** Exceeds the number of epochs or arcs that a controller can lose between two overrides. */
        private static final long MIN_NUMBER_GAP = 1_000_000;

        /**
         * Returns the first epoch and the first arc id after this override. {@code timeMillis} separates them from those of an
         * override that was itself lost.
         */
        public long getFirstUnusedNumber() {
            return Math.max(epoch + MIN_NUMBER_GAP, timeMillis);
        }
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

    /** Returns whether this history diverges from {@code other}, and an operator has declared only this one valid. */
    public boolean overrides(History other) {
        return divergesFrom(other) && hasOverrideOutside(other) && !other.hasOverrideOutside(this);
    }

    boolean hasOverrideOutside(History other) {
        return streamRecoveriesOutside(other).anyMatch(Recovery::isForced);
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

    private Stream<Recovery> streamRecoveriesOutside(History other) {
        return recoveries.stream().filter(own -> !other.recoveries.contains(own));
    }
}
