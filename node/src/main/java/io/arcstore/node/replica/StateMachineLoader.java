package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.ResultAdmission;
import io.arcstore.node.state.ResultValues;
import io.arcstore.node.state.Seals;
import io.arcstore.node.state.TransactionRows;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Opens the stored state machines. A process with more memory may have stored more write results than this heap holds, so they
 * are loaded one arc at a time, and those beyond the limit go to temporary files.
 */
final class StateMachineLoader {
    private final NodeContext context;
    private final Map<Long, ArcStateMachine> machines = new LinkedHashMap<>();
    private final ResultAdmission resultAdmission = new ResultAdmission(List.of());
    private @Nullable ArcStateMachine loadingMachine;
    private long valueBytes;

    private StateMachineLoader(NodeContext context) {
        this.context = context;
    }

    /** Returns the state machines by arc id. */
    static Map<Long, ArcStateMachine> loadMachines(NodeContext context, StoredMetadata metadata) {
        StateMachineLoader loader = new StateMachineLoader(context);
        metadata.getValues(MetadataKind.ARC_STATE).forEach(loader::loadState);
        metadata.getValues(MetadataKind.TRANSACTION_ROW).forEach(loader::loadTransactionRow);
        metadata.scanWriteResults(loader::loadResults);
        loader.finishResults();
        for (byte[] value : metadata.getValues(MetadataKind.FROZEN_REPLICA)) {
            ArcStateMachine machine =
                    loader.machines.get(Codec.of(Arc.class).decode(value).id());
            if (machine != null) {
                machine.getDamage().setFrozen(true);
            }
        }
        return loader.machines;
    }

    private void loadState(byte[] value) {
        Codec.Prefix<ArcState> stored = Codec.of(ArcState.class).decodePrefix(value);
        ArcState state = stored.value();
        ArcStateMachine machine =
                new ArcStateMachine(context, state, context.store().createKeyspace(state.arc()));
        machine.loadSeals(Seals.decode(stored.suffix()));
        machines.put(state.arc().id(), machine);
    }

    private void loadTransactionRow(byte[] value) {
        TransactionRows.StoredRow stored = TransactionRows.StoredRow.decode(value);
        ArcStateMachine machine = machines.get(stored.arcId());
        if (machine == null) {
            context.store()
                    .add(
                            new StoreOperation.DeleteMetadata(MetadataKind.TRANSACTION_ROW.createKey(
                                    stored.arcId(), stored.row().id())),
                            0);
        } else {
            machine.getTransactionRows().loadRow(stored.row(), /* isStored= */ true);
        }
    }

    private void loadResults(byte[] key, byte[] chunk) {
        ArcStateMachine machine = machines.get(MetadataKind.getArcId(key));
        if (machine == null) {
            // A split stores the results of its child arcs before their states.
            context.store().add(new StoreOperation.DeleteMetadata(key), 0);
            return;
        }
        if (!machine.equals(loadingMachine)) {
            finishResults();
            loadingMachine = machine;
        }
        machine.getResults().load(chunk, true);
    }

    private void finishResults() {
        if (loadingMachine != null) {
            ResultValues values = loadingMachine.getResults().getValues();
            values.trimValues(context.options().memory().getResultValueBytes() - valueBytes);
            valueBytes += values.getHeapBytes();
            resultAdmission.admitTable(
                    loadingMachine.getResults(),
                    loadingMachine.getState(),
                    context.options().memory().getWriteResultBytes(),
                    context.log()::mapTemporaryFile);
        }
    }
}
