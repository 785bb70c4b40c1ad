package io.arcstore.protocol;

import io.arcstore.model.format.Tag;

/** The reads for which a client uses a connection. See journal/heavy-users.md. */
public enum ReadClass {
    /** Reads of any cost. */
    @Tag(1)
    MIXED,
    /** A read with a large result or a long scan gets TOO_LARGE, and the client repeats it on a {@link #LARGE} connection. */
    @Tag(2)
    SMALL,
    /** Reads that are known to be large or long. */
    @Tag(3)
    LARGE
}
