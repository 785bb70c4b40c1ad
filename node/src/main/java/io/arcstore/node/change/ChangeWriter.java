package io.arcstore.node.change;

import io.arcstore.model.Extent;
import io.arcstore.model.row.Row;
import io.arcstore.node.store.BufferedRows;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;

/** Adds the changes of committed entries to the open batch of the store. */
public final class ChangeWriter {
    private ChangeWriter() {}

    /** The patches of {@code changeSet} have been through a {@link PatchResolver}. */
    public static void writeChanges(ChangeSet changeSet, BufferedStore store, Keyspace keyspace, Extent extent) {
        for (Change change : changeSet.changes()) {
            switch (change) {
                case Change.Put put -> store.putDocument(keyspace, put.toDocument(changeSet.version()));
                case Change.Patch _ -> {} // Its document is lost or marked as damaged, and stays so.
                case Change.Delete delete -> store.deleteDocument(keyspace, delete.position());
                case Change.DeleteSubtree delete ->
                    store.deleteInRoot(
                            keyspace, delete.position(), delete.getInterval().intersect(extent.interval()));
                case Change.PutRow(Row row) when PreviousDocuments.isPreviousDocument(row) -> {}
                case Change.GlobalEntryChange _ -> {}
                case Change.RowChange row -> writeRow(row, store.rows());
            }
        }
    }

    static void writeRow(Change.RowChange change, BufferedRows rows) {
        switch (change) {
            case Change.PutRow put -> rows.putRow(put.row());
            case Change.DeleteRow delete -> rows.deleteRow(delete.key());
        }
    }
}
