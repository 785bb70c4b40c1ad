package io.arcstore.protocol;

import io.arcstore.model.format.OptionalField;
import java.util.List;

/**
 * Messages from one node to another. A frame may be lost, delayed, duplicated or reordered.
 *
 * @param incarnation drawn at random when the sending process starts
 * @param epoch the epoch of the sender's topology
 * @param recoveryId see {@link io.arcstore.model.History#getRecoveryId}
 * @param sentMicros the monotonic clock of the sender, or {@link #NO_TIME}
 */
public record PeerFrame(
        String clusterId,
        long incarnation,
        long epoch,
        List<PeerMessage> messages,
        @OptionalField(1) long recoveryId,
        @OptionalField(2) long sentMicros) {
    /** Marks a frame whose delay says nothing about its sender, or one from a node of protocol 4. */
    public static final long NO_TIME = 0;

    public PeerFrame withMessages(List<PeerMessage> newMessages) {
        return new PeerFrame(clusterId, incarnation, epoch, newMessages, recoveryId, sentMicros);
    }

    /** Returns a frame without a time, since it may queue behind other bulk data. */
    public PeerFrame withBulkMessages(List<PeerMessage> bulkMessages) {
        return new PeerFrame(clusterId, incarnation, epoch, bulkMessages, recoveryId, NO_TIME);
    }
}
