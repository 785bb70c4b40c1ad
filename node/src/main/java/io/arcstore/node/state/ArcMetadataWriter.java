package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;

/** Writes the metadata of one {@link ArcStateMachine} into the batch that holds its documents, so that a restart finds both at one index. */
final class ArcMetadataWriter {
    private final ArcStateMachine machine;
    private final BufferedStore store;
    private final long arcId;
    private boolean isScheduled;
    private boolean isDeleted;

    ArcMetadataWriter(ArcStateMachine machine, BufferedStore store) {
        this.machine = machine;
        this.store = store;
        this.arcId = machine.getArc().id();
    }

    /** The state is encoded once for each batch, just before its submission. */
    void scheduleStore() {
        if (!isScheduled) {
            isScheduled = true;
            store.runBeforeSubmit(this::storeState);
        }
    }

    void storeFrozen() {
        store.add(createFrozenChange(), 0);
    }

    void deleteState() {
        isDeleted = true;
        store.add(new StoreOperation.UntrackUsage(arcId), 0);
        machine.getResults().deleteChunks(store, arcId, Long.MAX_VALUE);
        storeTransactionRows();
        store.add(new StoreOperation.DeleteMetadata(MetadataKind.ARC_STATE.createKey(arcId, 0)), 0);
    }

    /** See {@link ArcStateMachine#prepareStore}. It covers the same metadata as {@link #storeState}. */
    List<StoreOperation.MetadataChange> prepareStore() {
        machine.getResults().storeChanges(store, arcId);
        List<StoreOperation.MetadataChange> changes = new ArrayList<>(List.of(createStatePut(), createFrozenChange()));
        changes.addAll(machine.getTransactionRows().takeStoreChanges(arcId));
        return changes;
    }

    private void storeState() {
        isScheduled = false;
        if (!isDeleted) {
            StoreOperation.PutMetadata put = createStatePut();
            store.add(put, put.value().length);
            machine.getResults().storeChanges(store, arcId);
            storeTransactionRows();
        }
    }

    private void storeTransactionRows() {
        for (StoreOperation.MetadataChange change : machine.getTransactionRows().takeStoreChanges(arcId)) {
            store.add(change, change instanceof StoreOperation.PutMetadata put ? put.value().length : 0);
        }
    }

    private StoreOperation.PutMetadata createStatePut() {
        return new StoreOperation.PutMetadata(
                MetadataKind.ARC_STATE.createKey(arcId, 0),
                machine.getSeals().appendTo(Codec.of(ArcState.class).encode(machine.getState())));
    }

    private StoreOperation.MetadataChange createFrozenChange() {
        byte[] key = MetadataKind.FROZEN_REPLICA.createKey(arcId, 0);
        return machine.getDamage().isFrozen()
                ? new StoreOperation.PutMetadata(key, Codec.of(Arc.class).encode(machine.getArc()))
                : new StoreOperation.DeleteMetadata(key);
    }
}
