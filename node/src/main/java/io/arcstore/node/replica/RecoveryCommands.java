package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.Feature;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftLog;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Creates the entry with which an arc continues after it may have lost committed entries.
 *
 * <p>Invariant: once the topology of a leader records an operator's override, its log has such an entry before any further command.
 * The state of the arc stores the id of that override, so this holds across restarts, elections and splits.
 */
public final class RecoveryCommands {

    /** Exceeds the number of lost writes. A random addition separates two recoveries of which one was itself lost. */
    private static final long MIN_VERSION_GAP = 1L << 40;

    private static final long MAX_VERSION_GAP = 1L << 44;

    private final ArcReplica replica;
    private final NodeContext context;
    private final BooleanSupplier hasOperatorConsent;

    /** The term and the override of the last created entry, which may not be applied yet. */
    private long proposedTerm;

    private long proposedOverrideId;

    /** {@code hasOperatorConsent} tells whether {@code cluster recover} has just run on this node. */
    RecoveryCommands(ArcReplica replica, NodeContext context, BooleanSupplier hasOperatorConsent) {
        this.hasOperatorConsent = hasOperatorConsent;
        this.replica = replica;
        this.context = context;
    }

    /** On the leader of a data arc: proposes the entry if the arc has none for the last override. */
    void proposeAfterOverride() {
        long overrideId = getOverrideId();
        ArcStateMachine machine = replica.findMachine();
        if (overrideId != History.NO_RECOVERY
                && machine != null
                && machine.getOverrideId() != overrideId
                && (proposedOverrideId != overrideId
                        || proposedTerm != replica.getRaft().getTerm())) {
            proposeIfLeading();
        }
    }

    /** Proposes the entry if this replica leads a data arc and can log it. */
    public void proposeIfLeading() {
        if (replica.getArcId() != Arc.CONTROLLER_ID && replica.getRaft().canPropose() && !replica.isInSalvage()) {
            replica.propose(Entry.ALL_KEYS, createCommand(/* keepsTransaction= */ true), _ -> {});
        }
    }

    /** The caller appends the result to the log. */
    Command createCommand(boolean keepsTransaction) {
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        long versionGap = context.random().nextLong(MIN_VERSION_GAP, MAX_VERSION_GAP);
        proposedTerm = replica.getRaft().getTerm();
        proposedOverrideId = getOverrideId();
        Placement placement = replica.findPlacement();
        return new Command.RecoverArc(
                placement == null ? machine.getArc() : placement.arc(),
                versionGap,
                context.scheduler().getWallClockMillis(),
                proposedOverrideId,
                keepsTransaction,
                isLossAccepted(machine));
    }

    /** Only an operator can have an arc created again. */
    private boolean isLossAccepted(ArcStateMachine machine) {
        return context.topology().isEnabled(Feature.ARC_POSITIONS)
                && (hasOperatorConsent.getAsBoolean()
                        || machine.getOverrideId() != getOverrideId()
                        || machine.getAppliedTerm() == RaftLog.RECREATED_TERM);
    }

    private long getOverrideId() {
        History.Recovery override = context.topology().get().getCluster().findLastOverride();
        return override == null ? History.NO_RECOVERY : override.id();
    }
}
