package io.arcstore.cli.security;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates the secrets of tokens. */
public final class Secrets {
    private static final int SECRET_BYTES = 32;

    private Secrets() {}

    /** Returns 256 random bits as the 64 hexadecimal digits that {@code TokenText} expects. */
    public static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }
}
