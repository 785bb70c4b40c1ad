package io.arcstore.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Arc;
import io.arcstore.model.Feature;
import io.arcstore.model.History;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.node.change.CaptureState;
import io.arcstore.node.change.ExpiryState;
import io.arcstore.node.change.IndexState;
import io.arcstore.protocol.ArcLineage;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The stored form of an {@link ArcStateMachine}, without its documents and deduplication entries. */
public record ArcState(
        Arc arc,
        Membership membership,
        long appliedIndex,
        long appliedTerm,
        long lastVersion,
        long evictedIndex,
        long evictedKeyIndex,
        List<Arc> lastSplitChildren,
        Transactions transactions,
        @OptionalField(31) @Since(Feature.CHANGE_SETS) boolean usesChangeSets,
        @OptionalField(32) @Since(Feature.CHANGE_SETS) long lastTimeMicros,

        @OptionalField(35) @Since(Feature.CHANGE_SETS) @Nullable
        KeyRowClock keyRowClock,

        @OptionalField(37) @Since(Feature.CHANGE_SETS) long visibilityStepCount,
        @OptionalField(40) @Since(Feature.FEEDS) @Nullable CaptureState capture,
        @OptionalField(50) @Since(Feature.INDEXES) @Nullable IndexState indexes,
        @OptionalField(60) @Since(Feature.EXPIRY) @Nullable ExpiryState expiry,
        @OptionalField(1) OutcomeTracker.@Nullable State outcomes,
        @OptionalField(7) List<Long> keyTickIndexes,
        @OptionalField(13) long pendingVersionGap,
        @OptionalField(21) long overrideId,

        @OptionalField(25) @Since(Feature.ARC_POSITIONS) @Nullable
        ArcLineage lineage) {
    /** Versions below twice this take 6 bytes in a compressed value. */
    private static final long MIN_INITIAL_VERSION = 1L << 41;

    /** Returns the version at which data arcs start. {@code clusterId} is random, so versions of other clusters do not match. */
    public static long getInitialVersion(String clusterId) {
        long hash = UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getLeastSignificantBits();
        return MIN_INITIAL_VERSION + Math.floorMod(hash, MIN_INITIAL_VERSION);
    }

    /** Returns the state of an arc that is created with the cluster. */
    public static ArcState createInitial(Arc arc, String clusterId) {
        return createWithoutEntries(
                arc, 1, arc.id() == Arc.CONTROLLER_ID ? 1 : getInitialVersion(clusterId), /* expiry= */ null);
    }

    /** Returns the state of an arc that is created again, because no owner has one. */
    public static ArcState createAfterLoss(Arc arc, long lastVersion, boolean mayHaveExpiryTimes) {
        return createWithoutEntries(
                arc, RaftLog.RECREATED_TERM, lastVersion, mayHaveExpiryTimes ? ExpiryState.UNKNOWN : null);
    }

    private static ArcState createWithoutEntries(Arc arc, long term, long lastVersion, @Nullable ExpiryState expiry) {
        return new ArcState(
                arc,
                Membership.createInitial(arc.moveEpoch(), arc.owners()),
                arc.firstIndex(),
                term,
                lastVersion,
                0,
                0,
                List.of(),
                Transactions.NONE,
                /* usesChangeSets= */ false,
                0,
                null,
                0,
                /* capture= */ null,
                /* indexes= */ null,
                expiry,
                arc.id() == Arc.CONTROLLER_ID ? null : OutcomeTracker.State.INITIAL,
                List.of(),
                0,
                History.NO_RECOVERY,
                null);
    }

    public CaptureState getCapture() {
        return capture == null ? CaptureState.INITIAL : capture;
    }

    public KeyRowClock getKeyRowClock() {
        return keyRowClock == null ? KeyRowClock.INITIAL : keyRowClock;
    }

    /** Returns the first states of the child arcs if the last applied entry has split the arc, or else none. */
    public List<ArcState> listNewChildStates(boolean inheritsOutcomes) {
        return lastSplitChildren.stream()
                .filter(child -> child.firstIndex() == appliedIndex)
                .map(child -> new ArcState(
                        child,
                        membership,
                        appliedIndex,
                        appliedTerm,
                        lastVersion,
                        evictedIndex,
                        evictedKeyIndex,
                        List.of(),
                        transactions,
                        usesChangeSets,
                        lastTimeMicros,
                        keyRowClock,
                        visibilityStepCount,
                        capture,
                        indexes,
                        expiry,
                        outcomes == null ? null : outcomes.createChildState(inheritsOutcomes),
                        keyTickIndexes,
                        pendingVersionGap,
                        overrideId,
                        lineage))
                .toList();
    }
}
