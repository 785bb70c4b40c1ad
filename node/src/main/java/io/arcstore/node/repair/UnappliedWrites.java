package io.arcstore.node.repair;

import io.arcstore.model.IntervalSet;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the positions that the unapplied entries of a replica may change. Every other position has the same content before and
 * after those entries, so two replicas at different applied indexes can exchange it.
 */
final class UnappliedWrites {
    private UnappliedWrites() {}

    /** {@code log} must hold the entries up to {@code lastIndex}. */
    static IntervalSet collectIntervals(ArcStateMachine machine, RaftLog log, long lastIndex) {
        IntervalSet written = new IntervalSet();
        if (lastIndex > machine.getAppliedIndex()) {
            Consumer<List<Mutation>> collector = mutations -> mutations.stream()
                    .filter(mutation -> mutation.kind() != Mutation.Kind.CHECK)
                    .forEach(mutation -> written.add(mutation.getInterval()));
            forEachOpenWrite(machine, collector);
            for (long index = machine.getAppliedIndex() + 1; index <= lastIndex; index++) {
                Command command = decodeCommand(log.getEntry(index));
                listWrites(command).forEach(collector);
                if (command instanceof Command.RecordSalvage salvage) {
                    salvage.lostIntervals().forEach(written::add);
                }
            }
        }
        return written;
    }

    /** Visits the writes of the open transactions. */
    private static void forEachOpenWrite(ArcStateMachine machine, Consumer<List<Mutation>> visitor) {
        Transactions open = machine.getTransactions();
        if (open.coordinated() != null) {
            open.coordinated().getMutations().forEach(visitor);
        }
        if (open.prepared() != null) {
            open.prepared().effects().forEach(visitor);
        }
    }

    static @Nullable Command decodeCommand(Entry entry) {
        return entry.command().length == 0 ? null : Command.CODEC.decode(entry.command());
    }

    /** The decision and the finish of a transaction write only what its beginning and its preparation name. */
    static List<List<Mutation>> listWrites(@Nullable Command command) {
        return switch (command) {
            case null -> List.of();
            case Command.ApplyChangeSet apply -> List.of(apply.changeSet().listMutations());
            case Command.ApplyWrite apply -> List.of(apply.write().mutations());
            case Command.BeginTransaction begin ->
                begin.writes().stream().map(Request.Write::mutations).toList();
            case Command.PrepareTransaction prepare -> prepare.writes();
            case Command.DecideTransaction _,
                    Command.EnableChangeSets _,
                    Command.ConfigureCapture _,
                    Command.ConfigureIndexes _,
                    Command.AdvanceIndexes _,
                    Command.RecordExpiryAudit _,
                    Command.FinishTransaction _,
                    Command.ForgetTransaction _,
                    Command.BeginUnsealing _,
                    Command.SealInterval _,
                    Command.InvalidateSeals _,
                    Command.RemoveSeals _,
                    Command.AdvanceVersion _,
                    Command.RecoverArc _,
                    Command.SetFence _,
                    Command.SplitArc _,
                    Command.EvictResults _,
                    Command.TrimResults _,
                    Command.TickKeyClock _,
                    Command.RecordOutcomes _,
                    Command.RecordSalvage _,
                    Command.BeginComparison _ -> List.of();
        };
    }
}
