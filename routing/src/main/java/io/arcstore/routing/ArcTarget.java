package io.arcstore.routing;

/** Which replica of an arc can answer a request. */
public enum ArcTarget {
    /** Any voting owner. The request must have no effect, because it is hedged. */
    ANY_OWNER,
    LEADER
}
