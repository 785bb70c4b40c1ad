package io.arcstore.model;

import org.jspecify.annotations.Nullable;

/**
 * An index of one cluster.
 *
 * @param id random, so that the entries and cursors of a deleted index do not fit a new one with its name
 * @param buildEpoch the epoch that has started its last build. All arcs build a global index again after one has accepted a loss.
 * @param lossDigest of the accepted losses of all arcs that preceded that build of a global index, or 0 for none
 * @param readyEpoch the epoch that has found it complete in all arcs, or 0
 * @param failure why its build has failed, or null
 */
public record Index(
        IndexDefinition definition,
        long id,
        long buildEpoch,
        long lossDigest,
        long readyEpoch,
        @Nullable String failure) {
    public Index(IndexDefinition definition, long id, long readyEpoch, @Nullable String failure) {
        this(definition, id, 0, 0, readyEpoch, failure);
    }

    public Index withOutcome(long newReadyEpoch, @Nullable String newFailure) {
        return new Index(definition, id, buildEpoch, lossDigest, newReadyEpoch, newFailure);
    }

    public boolean isGlobal() {
        return definition.scope() == IndexDefinition.Scope.GLOBAL;
    }

    /** Only a ready index answers queries. A failed one has no entries, and stays listed until it is deleted. */
    public enum State {
        BUILDING,
        READY,
        FAILED
    }

    public State getState() {
        return failure != null ? State.FAILED : readyEpoch == 0 ? State.BUILDING : State.READY;
    }

    public String getName() {
        return definition.name();
    }
}
