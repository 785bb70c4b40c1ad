package io.arcstore.model;

import io.arcstore.model.format.Tag;
import java.util.Locale;

/** What a token may do. Each role includes those before it. */
public enum Role {
    /** Reads {@code /metrics}, and no document or coordinate. */
    @Tag(20913)
    METRICS,
    @Tag(20912)
    READ,
    @Tag(23375)
    WRITE,
    @Tag(2203)
    ADMIN;

    /** Returns the name in commands and messages. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
