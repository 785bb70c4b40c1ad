package io.arcstore.node.repair;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.Mutation;
import io.arcstore.raft.LogPosition;
import io.arcstore.storage.api.SavedFiles.Origin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mutation that is to be saved, and the entry or the open transaction that holds it. */
record LoggedMutation(Mutation mutation, Origin origin, long expiresAt) {
    LoggedMutation(Mutation mutation, Origin origin) {
        this(mutation, origin, ExpiryTimes.NEVER);
    }

    /** Returns the writes of {@code command}, each mutation with {@code origin}. */
    static List<List<LoggedMutation>> listWrites(@Nullable Command command, Origin origin) {
        return command instanceof Command.ApplyChangeSet(ChangeSet changeSet)
                ? List.of(convertChanges(changeSet.listOwnOrIntentChanges(), origin))
                : attachOrigin(UnappliedWrites.listWrites(command), origin);
    }

    /**
     * Returns the writes of {@code command}, the entry at {@code position}.
     *
     * @param transactions those of {@code arcId}. Without them, the number of a transaction that the arc begins is unknown.
     */
    static List<List<LoggedMutation>> listWrites(
            long arcId, LogPosition position, @Nullable Command command, @Nullable Transactions transactions) {
        long transactionNumber = switch (command) {
            case Command.PrepareTransaction prepare -> prepare.id().number();
            case Command.BeginTransaction _ when transactions != null -> transactions.toNumber(position.index());
            case Command.ApplyChangeSet(ChangeSet changeSet) -> getTransactionNumber(changeSet.findIntent());
            case null, default -> 0;
        };
        return listWrites(command, Origin.ofEntry(arcId, position.term(), position.index(), transactionNumber));
    }

    /** Returns the writes of the open transactions and of the intents. The state does not keep the positions of their entries. */
    static List<List<LoggedMutation>> listOpenWrites(ArcStateMachine machine) {
        long arcId = machine.getArc().id();
        Transactions open = machine.getTransactions();
        List<List<LoggedMutation>> writes = new ArrayList<>();
        if (open.coordinated() != null) {
            writes.addAll(attachOrigin(
                    open.coordinated().getMutations(),
                    Origin.ofEntry(arcId, 0, 0, open.coordinated().id().number())));
        }
        if (open.prepared() != null) {
            writes.addAll(attachOrigin(
                    open.prepared().effects(),
                    Origin.ofEntry(arcId, 0, 0, open.prepared().id().number())));
        }
        for (TransactionRow.Intent intent : machine.getTransactionRows().listIntents()) {
            writes.add(convertChanges(intent.changes(), Origin.ofEntry(arcId, 0, 0, getTransactionNumber(intent))));
        }
        return writes;
    }

    /** Returns a positive number that all intents of one attempt share, and that is exact as a double; or 0 for no intent. */
    private static long getTransactionNumber(TransactionRow.@Nullable Intent intent) {
        return intent == null ? 0 : (intent.attempt().id() >>> (Long.SIZE - Double.PRECISION)) | 1;
    }

    private static List<LoggedMutation> convertChanges(List<Change> changes, Origin origin) {
        return changes.stream()
                .filter(Change.DocumentChange.class::isInstance)
                .map(change -> new LoggedMutation(
                        ChangeSet.toMutations(List.of(change)).getFirst(),
                        origin,
                        ((Change.DocumentChange) change).expiresAt()))
                .toList();
    }

    private static List<List<LoggedMutation>> attachOrigin(List<List<Mutation>> writes, Origin origin) {
        return writes.stream()
                .map(write -> write.stream()
                        .map(mutation -> new LoggedMutation(mutation, origin))
                        .toList())
                .toList();
    }
}
