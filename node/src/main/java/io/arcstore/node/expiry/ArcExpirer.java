package io.arcstore.node.expiry;

import io.arcstore.model.Extent;
import io.arcstore.node.change.ExpiryRows;
import io.arcstore.node.change.ExpiryState;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.write.AdmissionRules;
import io.arcstore.protocol.write.Statement;
import io.arcstore.storage.api.DamagedDataException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The expiry of one extent during one term of its leader. It keeps nothing that the next leader needs: that one scans all rows that are due.
 *
 * <p>Invariant: between scans, no expiry row precedes {@link #firstSecond}, except those that the machine has added since it was asked.
 */
final class ArcExpirer {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Limits an audit to 3,000 rows or 25,000 documents per second. */
    private static final long AUDIT_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final NodeContext context;
    private final ExpiryWriter writer;
    private final ArcLeader leader;
    private final ArcReplica replica;
    private final ArcStateMachine machine;
    private final Extent extent;

    private long firstSecond;
    private boolean isScanning;
    private boolean isAuditing;

    ArcExpirer(NodeContext context, ExpiryWriter writer, ArcLeader leader) {
        this.context = context;
        this.writer = writer;
        this.leader = leader;
        this.replica = leader.getReplica();
        this.machine = leader.getMachine();
        this.extent = machine.getArc().extent();
    }

    boolean isCurrent() {
        return leader.isLeading()
                && machine.equals(replica.findMachine())
                && extent.equals(machine.getArc().extent());
    }

    boolean isAuditing() {
        return isAuditing;
    }

    /** Returns the second in which to call this again, or {@link ExpiryRows#NO_ROW} if it cannot tell yet. */
    long startDueScan() {
        if (isScanning || !canWrite()) {
            return ExpiryRows.NO_ROW;
        }
        firstSecond = Math.min(firstSecond, machine.getExpiry().takeFirstAddedSecond());
        long nowSecond = getNowSecond();
        if (firstSecond > nowSecond) {
            return firstSecond;
        }
        isScanning = true;
        scanPage(new DueScan(extent.interval(), firstSecond, nowSecond), /* isComplete= */ true);
        return ExpiryRows.NO_ROW;
    }

    /** Lost rows delay expiries, so their audit starts even without {@code mayStartRoutineAudit}. */
    void startDueAudit(ExpiryState state, boolean mayStartRoutineAudit) {
        long nowSecond = getNowSecond();
        boolean isRoutineDue = machine.getLastVersion() != state.auditVersion()
                && Math.abs(nowSecond - state.auditSecond()) >= AuditScan.INTERVAL_SECONDS;
        if (!isAuditing && (state.lacksRows() || (isRoutineDue && mayStartRoutineAudit)) && canWrite()) {
            isAuditing = true;
            auditPage(
                    new AuditScan(extent, state.lacksRows(), nowSecond),
                    new ExpiryState(nowSecond, machine.getLastVersion(), state.lossIndex()));
        }
    }

    /** {@code isComplete} says that all earlier pages have been applied. The rows of the others remain for the next scan. */
    private void scanPage(DueScan scan, boolean isComplete) {
        context.store().rows().readRows(extent, scan::readStatements, statements -> {
            if (statements.isEmpty() || !canWrite()) {
                retryScan();
                return;
            }
            writer.runStatements(leader, statements.get(), isApplied -> {
                if (scan.hasMore() && canWrite()) {
                    scanPage(scan, isComplete && isApplied);
                } else if (!scan.hasMore() && isComplete && isApplied) {
                    firstSecond = scan.getNextSecond();
                    isScanning = false;
                } else {
                    retryScan();
                }
            });
        });
    }

    private void retryScan() {
        context.scheduler().schedule(RETRY_DELAY_NANOS, () -> isScanning = false);
    }

    private void auditPage(AuditScan scan, ExpiryState audit) {
        if (!canWrite()) {
            endAudit();
        } else if (scan.hasMore()) {
            context.store()
                    .readSnapshot(
                            DamagedDataException.catchIn(scan::readStatements),
                            statements -> statements.ifPresentOrElse(
                                    found -> repairRows(
                                            found,
                                            () -> context.scheduler()
                                                    .schedule(AUDIT_PAUSE_NANOS, () -> auditPage(scan, audit))),
                                    this::endAudit));
        } else {
            replica.propose(ArcReplica.NO_ROOT_KEY, new Command.RecordExpiryAudit(audit), _ -> endAudit());
        }
    }

    /** Repeats {@code statements} until they are applied, so that a conflict does not restart a long audit. */
    private void repairRows(List<Statement> statements, Runnable onApplied) {
        if (!canWrite()) {
            endAudit();
            return;
        }
        writer.runStatements(leader, statements, isApplied -> {
            if (isApplied) {
                onApplied.run();
            } else {
                context.scheduler().schedule(RETRY_DELAY_NANOS, () -> repairRows(statements, onApplied));
            }
        });
    }

    private void endAudit() {
        context.scheduler().schedule(RETRY_DELAY_NANOS, () -> isAuditing = false);
    }

    private boolean canWrite() {
        return isCurrent()
                && replica.getRaft().canPropose()
                && replica.getIntegrity() == Integrity.INTACT
                && !AdmissionRules.findDesiredFence(replica, machine.getArc()).isClosed();
    }

    private long getNowSecond() {
        return TimeUnit.MILLISECONDS.toSeconds(context.scheduler().getWallClockMillis());
    }
}
