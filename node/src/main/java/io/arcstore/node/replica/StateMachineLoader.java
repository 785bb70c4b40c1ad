package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.DeduplicationTable;
import io.arcstore.node.state.Seals;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.wire.Codec;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Opens the stored state machines. A process with more memory may have stored more write results than this heap holds, so they
 * are loaded one arc at a time, and those beyond the limit go to temporary files.
 */
final class StateMachineLoader {
    private final NodeContext context;
    private final Map<Long, ArcStateMachine> machines = new LinkedHashMap<>();
    private @Nullable DeduplicationTable loadingResults;
    private long availableBytes;

    private StateMachineLoader(NodeContext context) {
        this.context = context;
        this.availableBytes = context.options().memory().getWriteResultBytes();
    }

    /** Returns the state machines by arc id. */
    static Map<Long, ArcStateMachine> loadMachines(NodeContext context, StoredMetadata metadata) {
        StateMachineLoader loader = new StateMachineLoader(context);
        metadata.getValues(MetadataKind.ARC_STATE).forEach(loader::loadState);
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

    private void loadResults(byte[] chunk, long arcId) {
        ArcStateMachine machine = machines.get(arcId);
        if (machine != null) {
            if (!machine.getResults().equals(loadingResults)) {
                finishResults();
                loadingResults = machine.getResults();
            }
            machine.getResults().load(chunk, true);
        }
    }

    private void finishResults() {
        if (loadingResults == null) {
            return;
        }
        if (loadingResults.getByteCount() > availableBytes) {
            loadingResults.spillTo(context.log()::mapTemporaryFile);
        } else {
            availableBytes -= loadingResults.getByteCount();
        }
    }
}
