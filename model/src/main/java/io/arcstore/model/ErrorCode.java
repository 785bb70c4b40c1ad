package io.arcstore.model;

import io.arcstore.model.format.Tag;

/** Why a request failed. After a write, only {@link #OUTCOME_UNKNOWN} means that it may have been applied. */
public enum ErrorCode {
    @Tag(17401)
    INVALID_COORDINATE,
    @Tag(14996)
    INVALID_DOCUMENT,
    @Tag(24822)
    INVALID_REQUEST,
    @Tag(23533)
    NOT_LOCAL,
    @Tag(20300)
    UNAUTHENTICATED,
    @Tag(21615)
    FORBIDDEN,
    @Tag(8744)
    NOT_FOUND,
    @Tag(41530)
    CONDITION_FAILED,
    @Tag(6711)
    TOO_LARGE,
    @Tag(49382)
    OVERLOADED,
    @Tag(54857)
    DRAINING,
    @Tag(13465)
    UNAVAILABLE,
    @Tag(10574)
    OUTCOME_UNKNOWN,
    @Tag(27310)
    DISK_FULL,
    @Tag(28133)
    RESUME_REFUSED,
    /** The request needs a key range that is damaged on every owner. */
    @Tag(1300)
    DATA_DAMAGED,
    /** The changes at the cursor of a feed are no longer retained. */
    @Tag(8401)
    @Since(Feature.FEEDS)
    CURSOR_EXPIRED,
    /** Another document has the values that a write gives its own in a unique index. */
    @Tag(9120)
    @Since(Feature.GLOBAL_INDEXES)
    UNIQUE_VIOLATION,

    /** Native protocol only: the arc has changed since the epoch of the request. */
    @Tag(1719)
    STALE_EPOCH,
    /** Native protocol only: the node does not own the arc, or does not lead it. */
    @Tag(18311)
    NOT_OWNER,
    /** Native protocol only: the arc has evicted results newer than the low watermark of the write. */
    @Tag(51463)
    STALE_FLOOR,
    /** Native protocol only: the arc holds the first mutation of the write, but not all of them. */
    @Tag(5655)
    SPANS_ARCS,
    /** Native protocol only: a read got no memory in time. A client retries it, and reports {@link #OVERLOADED} at its timeout. */
    @Tag(31907)
    NO_READ_MEMORY
}
