package io.arcstore.protocol;

import java.util.List;

/**
 * Messages from one node to another. A frame may be lost, delayed, duplicated or reordered.
 *
 * @param incarnation drawn at random when the sending process starts
 * @param epoch the epoch of the sender's topology
 */
public record PeerFrame(String clusterId, long incarnation, long epoch, List<PeerMessage> messages) {}
