package io.arcstore.node.snapshot;

import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.DeduplicationTable;
import io.arcstore.node.state.Seals;
import io.arcstore.protocol.wire.Codec;

/** A state machine without its documents, as it is sent. {@code deduplicationTable} comes from {@link DeduplicationTable#encode}. */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotHeader(ArcState state, byte[] deduplicationTable, Seals seals) {
    public static byte[] encodeMachine(ArcStateMachine machine) {
        return Codec.of(SnapshotHeader.class)
                .encode(new SnapshotHeader(
                        machine.getState(), machine.getResults().encode(), machine.getSeals()));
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
        return machine;
    }
}
