package io.arcstore.verification.simulation.environment;

import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An import that collects its content on the heap. */
final class SimulatedImport implements DocumentImport {
    private final long arcId;
    private final int keyPrefix;
    private final SimulatedDisk disk;
    private final Consumer<List<StoreOperation>> committer;
    private final List<StoreOperation> puts = new ArrayList<>();
    private List<StoreOperation.MetadataChange> completion = List.of();

    SimulatedImport(long arcId, int keyPrefix, SimulatedDisk disk, Consumer<List<StoreOperation>> committer) {
        this.arcId = arcId;
        this.keyPrefix = keyPrefix;
        this.disk = disk;
        this.committer = committer;
    }

    @Override
    public void append(List<StoredDocument> documents, boolean isLast, Runnable onAppended) {
        for (StoredDocument document : documents) {
            puts.add(new StoreOperation.PutDocument(arcId, keyPrefix, document));
        }
        disk.loop.post(disk.drawLatency(), onAppended);
    }

    @Override
    public void appendRows(List<Row> rows, Runnable onAppended) {
        rows.forEach(row -> puts.add(new StoreOperation.PutRow(row)));
        disk.loop.post(disk.drawLatency(), onAppended);
    }

    @Override
    public boolean isOutOfSpace() {
        return disk.isFull();
    }

    @Override
    public void commit() {
        committer.accept(listCommitOperations());
    }

    /** The file stays, as it can after a crash that follows the abort. */
    @Override
    public void abort() {}

    long getArcId() {
        return arcId;
    }

    void setCompletion(List<StoreOperation.MetadataChange> changes) {
        completion = changes;
    }

    List<StoreOperation> listCommitOperations() {
        List<StoreOperation> operations = new ArrayList<>(puts);
        operations.addAll(completion);
        operations.add(new StoreOperation.CancelImport(arcId));
        return operations;
    }
}
