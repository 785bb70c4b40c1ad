package io.arcstore.raft;

/** How long a message may wait to share a frame with later ones. Messages to one node keep their order. */
public enum Urgency {
    IMMEDIATE,
    /** A few milliseconds. */
    SOON,
    /** Until the next heartbeat. */
    DEFERRED
}
