package io.arcstore.node.replica;

import io.arcstore.model.Placement;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import java.util.Objects;

/** Creates the entry with which an arc continues after it may have lost committed entries. */
public final class RecoveryCommands {
    private static final int FORMAT_VERSION = 6;

    /** Exceeds the number of lost writes. A random addition separates two recoveries of which one was itself lost. */
    private static final long MIN_VERSION_GAP = 1L << 40;

    private static final long MAX_VERSION_GAP = 1L << 44;

    private RecoveryCommands() {}

    /** Returns whether every replica can apply a {@link Command.RecoverArc}, and what follows from one. */
    public static boolean isEnabled(NodeContext context) {
        return context.topology().getVersion().enabled() >= FORMAT_VERSION;
    }

    /** Returns a {@link Command.RecoverArc} or, before the finalization of an upgrade, only its jump of the versions. */
    static Command createSupported(ArcReplica replica, NodeContext context) {
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        long versionGap = context.random().nextLong(MIN_VERSION_GAP, MAX_VERSION_GAP);
        if (!isEnabled(context)) {
            return new Command.AdvanceVersion(machine.getArc().extent(), machine.getLastVersion() + versionGap);
        }
        Placement placement = replica.findPlacement();
        return new Command.RecoverArc(
                placement == null ? machine.getArc() : placement.arc(),
                versionGap,
                context.scheduler().getWallClockMillis());
    }
}
