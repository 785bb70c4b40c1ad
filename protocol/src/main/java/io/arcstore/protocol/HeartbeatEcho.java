package io.arcstore.protocol;

/**
 * What the sender of a heartbeat knows of the receiver's past. All values only grow, so a receiver that finds one of them in its own
 * future has been restored from a snapshot of its memory.
 *
 * @param number counts the heartbeats of the sending process
 * @param receiverIncarnation the process to which the other values apply, or 0
 * @param seenNumber the highest {@code number} that the receiver has sent
 * @param acknowledgedNumber the highest {@code seenNumber} that the receiver has sent
 * @param seenSequence the highest {@link LogLineage#durableSequence} that the receiver has sent. It survives a restart of the sender.
 */
public record HeartbeatEcho(
        long number, long receiverIncarnation, long seenNumber, long acknowledgedNumber, long seenSequence) {}
