package io.arcstore.model.access;

import java.util.Locale;

/** What a token may do. Each role includes those before it. */
public enum Role {
    READ,
    WRITE,
    ADMIN;

    /** Returns the name in commands and messages. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
