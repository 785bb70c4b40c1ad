package io.arcstore.server.security;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The HTTP {@code Authorization} header. */
public final class BearerHeader {
    private static final String SCHEME = "Bearer ";

    private BearerHeader() {}

    /** Returns the token in {@code authorization}, or throws UNAUTHENTICATED. */
    public static String parseToken(@Nullable String authorization) {
        String token = findToken(authorization);
        if (token == null) {
            throw new ArcstoreException(
                    ErrorCode.UNAUTHENTICATED, "the request lacks the header 'Authorization: Bearer TOKEN'");
        }
        return token;
    }

    public static @Nullable String findToken(@Nullable String authorization) {
        return authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? authorization.substring(SCHEME.length()).strip()
                : null;
    }
}
