package io.arcstore.raft;

/** How the delays of a node compare with those of its peers, best first. A wrong value costs time, never safety. */
public enum NodeSpeed {
    NORMAL,
    /** The node does not report its delays. One of protocol 4 would return a leadership to a slow preferred leader. */
    UNKNOWN,
    SLOW
}
