package io.arcstore.protocol;

import io.arcstore.model.format.OptionalField;
import java.util.List;

/**
 * Messages from one node to another. A frame may be lost, delayed, duplicated or reordered.
 *
 * @param incarnation drawn at random when the sending process starts
 * @param epoch the epoch of the sender's topology
 * @param recoveryId see {@link io.arcstore.model.History#getRecoveryId}
 */
public record PeerFrame(
        String clusterId,
        long incarnation,
        long epoch,
        List<PeerMessage> messages,
        @OptionalField(1) long recoveryId) {
    public PeerFrame withMessages(List<PeerMessage> newMessages) {
        return new PeerFrame(clusterId, incarnation, epoch, newMessages, recoveryId);
    }
}
