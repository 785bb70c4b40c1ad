package io.arcstore.model;

/** Why a request failed. After a write, only {@link #OUTCOME_UNKNOWN} means that it may have been applied. */
public enum ErrorCode {
    INVALID_COORDINATE,
    INVALID_DOCUMENT,
    INVALID_REQUEST,
    NOT_LOCAL,
    UNAUTHENTICATED,
    FORBIDDEN,
    NOT_FOUND,
    CONDITION_FAILED,
    TOO_LARGE,
    OVERLOADED,
    DRAINING,
    UNAVAILABLE,
    OUTCOME_UNKNOWN,
    DISK_FULL,
    RESUME_REFUSED,
    /** Native protocol only: the arc has changed since the epoch of the request. */
    STALE_EPOCH,
    /** Native protocol only: the node does not own the arc, or does not lead it. */
    NOT_OWNER,
    /** Native protocol only: the arc has evicted results newer than the floor index of the write. */
    STALE_FLOOR,
    /** Native protocol only: the arc holds the first mutation of the write, but not all of them. */
    SPANS_ARCS
}
