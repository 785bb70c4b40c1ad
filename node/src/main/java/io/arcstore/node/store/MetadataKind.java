package io.arcstore.node.store;

import java.nio.ByteBuffer;

/** The kinds of metadata in the document store. A key is the prefix of its kind, an arc id and a sequence number. */
public enum MetadataKind {
    /** The header of the topology at (0, 0), and each placement at (its arc id, 1). */
    TOPOLOGY(1),
    ARC_STATE(2),
    /** Results of writes, by the highest log index among them. */
    WRITE_RESULTS(3),
    /** The descriptor of a snapshot whose documents are only partly stored or, with a negative id, of a retained range. */
    PARTIAL_SNAPSHOT(4),
    /** The descriptor of a replica that a salvage has frozen. */
    FROZEN_REPLICA(5),
    /** The first topology of each cluster whose creation a node without a cluster is prepared for. */
    PREPARED_TOPOLOGY(10),
    /** The evidence that the disks of the cluster are old copies, at (0, 0). */
    HISTORY_EVIDENCE(11),
    /** The epoch at which arcs of this node have recovered without the controller, at (0, 0). */
    PROVISIONAL_EPOCH(12),
    /** The owners with which a replica must be reconciled, after the rollback of a peer. */
    REPLICA_DISPUTE(14),

    /** An intent or a commit row, by its id. */
    TRANSACTION_ROW(20);

    final byte prefix;

    MetadataKind(int prefix) {
        this.prefix = (byte) prefix;
    }

    public static long getArcId(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    public byte[] createKey(long arcId, long sequence) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(prefix)
                .putLong(arcId)
                .putLong(sequence)
                .array();
    }
}
