package io.arcstore.raft;

/** What a node currently believes about another. A wrong belief costs time, never safety. */
public enum PeerState {
    /** Reachable, and not slow, for long enough to be given the leadership. */
    STABLE,
    REACHABLE,
    UNREACHABLE,
    /** Unreachable for long enough to be demoted. */
    DEMOTABLE;

    public boolean isReachable() {
        return this == STABLE || this == REACHABLE;
    }
}
