package io.arcstore.protocol;

import io.arcstore.model.format.Tag;

/** The requests for which a client uses a connection. See journal/heavy-users.md. */
public enum RequestClass {
    /** Requests of any cost. */
    @Tag(1)
    MIXED,
    /** A read with a large result or a long scan gets TOO_LARGE, as does a write that must read a large document. The client repeats it on a {@link #LARGE} connection. */
    @Tag(2)
    SMALL,
    /** Requests that are known to be expensive. */
    @Tag(3)
    LARGE
}
