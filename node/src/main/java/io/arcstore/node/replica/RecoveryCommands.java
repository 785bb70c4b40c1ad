package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.raft.Entry;
import java.util.Objects;

/**
 * Creates the entry with which an arc continues after it may have lost committed entries.
 *
 * <p>Invariant: once the topology of a leader records an operator's override, its log has such an entry before any further command.
 * The state of the arc stores the id of that override, so this holds across restarts, elections and splits.
 */
public final class RecoveryCommands {
    private static final int FORMAT_VERSION = 6;

    /** Exceeds the number of lost writes. A random addition separates two recoveries of which one was itself lost. */
    private static final long MIN_VERSION_GAP = 1L << 40;

    private static final long MAX_VERSION_GAP = 1L << 44;

    private final ArcReplica replica;
    private final NodeContext context;

    /** The term and the override of the last created entry, which may not be applied yet. */
    private long proposedTerm;

    private long proposedOverrideId;

    RecoveryCommands(ArcReplica replica, NodeContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** Returns whether every replica can apply a {@link Command.RecoverArc}, and what follows from one. */
    public static boolean isEnabled(NodeContext context) {
        return context.topology().getVersion().enabled() >= FORMAT_VERSION;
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
        if (replica.getArcId() != Arc.CONTROLLER_ID
                && replica.getRaft().canPropose()
                && !replica.isInSalvage()
                && isEnabled(context)) {
            replica.propose(Entry.ALL_KEYS, createSupported(/* keepsTransaction= */ true), _ -> {});
        }
    }

    /** The caller appends the result to the log, and {@link #isEnabled} must hold. */
    Command createSupported(boolean keepsTransaction) {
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
                keepsTransaction);
    }

    private long getOverrideId() {
        History.Recovery override = context.topology().get().getCluster().findLastOverride();
        return override == null ? History.NO_RECOVERY : override.id();
    }
}
