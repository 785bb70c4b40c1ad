package io.arcstore.node.snapshot;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.DeduplicationTable;
import io.arcstore.node.state.Seals;
import io.arcstore.protocol.wire.Codec;
import java.util.List;

/** A state machine without its documents, as it is sent. {@code deduplicationTable} comes from {@link DeduplicationTable#encode}. */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotHeader(
        ArcState state,
        byte[] deduplicationTable,
        Seals seals,
        @OptionalField(1) @Since(Feature.CHANGE_SETS) List<TransactionRow> transactionRows) {
    public static byte[] encodeMachine(ArcStateMachine machine) {
        return encodeMachine(machine, machine.getResults().encode());
    }

    static byte[] encodeWithoutResults(ArcStateMachine machine) {
        return encodeMachine(machine, ChunkContent.NO_RESULTS);
    }

    private static byte[] encodeMachine(ArcStateMachine machine, byte[] results) {
        return Codec.of(SnapshotHeader.class)
                .encode(new SnapshotHeader(
                        machine.getState(),
                        results,
                        machine.getSeals(),
                        machine.getTransactionRows().listRows()));
    }

    /** Returns a machine that is neither stored nor attached to a replica. */
    public static ArcStateMachine decodeMachine(NodeContext context, byte[] encoded) {
        SnapshotHeader header = Codec.of(SnapshotHeader.class).decode(encoded);
        ArcStateMachine machine = new ArcStateMachine(
                context,
                header.state(),
                context.store().createKeyspace(header.state().arc()));
        machine.getResults().load(header.deduplicationTable(), false);
        machine.loadSeals(header.seals());
        header.transactionRows().forEach(row -> machine.getTransactionRows().loadRow(row, /* isStored= */ false));
        return machine;
    }
}
