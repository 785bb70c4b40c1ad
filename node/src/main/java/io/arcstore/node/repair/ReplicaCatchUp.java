package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.AppliedOutcomes;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.protocol.Response;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.RaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a damaged replica apply its log by the outcomes of another replica, before a salvage or a skipped split would discard that
 * log. Its puts can be the last intact copies.
 */
final class ReplicaCatchUp {
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private ReplicaCatchUp() {}

    static @Nullable AppliedOutcomes findAppliedOutcomes(ArcStateMachine machine) {
        if (!machine.getOutcomes().hasCompleteOutcomes()) {
            return null;
        }
        ArcState state = machine.getState();
        return new AppliedOutcomes(
                new LogPosition(state.appliedTerm(), state.appliedIndex()),
                state.arc().splitEpoch(),
                machine.getOutcomes().listUnloggedAfter(0));
    }

    /** Has no effect unless the log of {@code replica} has every entry up to the applied one of {@code source}. */
    static void beginCatchUp(ArcReplica replica, AppliedOutcomes source) {
        ArcStateMachine machine = replica.findMachine();
        RaftLog log = replica.getRaft().getLog();
        long lastIndex = source.applied().index();
        if (machine == null
                || !machine.getOutcomes().hasCompleteOutcomes()
                || machine.getOutcomes().isCatchUpIndex(lastIndex)
                || log.getTerm(lastIndex) != source.applied().term()) {
            return;
        }
        List<EntryOutcome> outcomes = new ArrayList<>(source.unloggedOutcomes());
        for (long index = machine.getAppliedIndex() + 1; index <= lastIndex; index++) {
            if (UnappliedWrites.decodeCommand(log.getEntry(index)) instanceof Command.RecordOutcomes record) {
                outcomes.addAll(record.outcomes());
            }
        }
        machine.getOutcomes().beginCatchUp(lastIndex, outcomes);
        replica.observeCommit(lastIndex, source.applied().term());
    }

    static void onRequest(
            NodeContext context, @Nullable ArcReplica replica, AppliedOutcomes source, Consumer<Response> responder) {
        if (replica == null) {
            responder.accept(new Response.Done());
        } else {
            beginCatchUp(replica, source);
            respondAfterCatchUp(context, replica, -1, responder);
        }
    }

    private static void respondAfterCatchUp(
            NodeContext context, ArcReplica replica, long previousIndex, Consumer<Response> responder) {
        ArcStateMachine machine = replica.findMachine();
        if (machine == null || !machine.isCatchingUp()) {
            context.store().flush(() -> responder.accept(new Response.Done()));
            return;
        }
        long appliedIndex = machine.getAppliedIndex();
        if (appliedIndex == previousIndex) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE,
                    "node " + context.nodeId() + " cannot apply entry " + (appliedIndex + 1) + " of arc "
                            + replica.getArcId()));
        } else {
            replica.await(
                    () -> !machine.isCatchingUp(),
                    context.getNanos() + PROGRESS_TIMEOUT_NANOS,
                    () -> respondAfterCatchUp(context, replica, appliedIndex, responder));
        }
    }
}
