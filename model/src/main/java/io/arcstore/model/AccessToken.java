package io.arcstore.model;

import io.arcstore.model.format.OptionalField;
import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What a cluster knows about a token. It is part of the topology, and holds no secret.
 *
 * @param digest see {@link TokenText#computeDigest}
 * @param prefixes the subtrees that the token may access; empty for all
 * @param isRevoked a revoked token stays listed, so that a delayed duplicate of its creation cannot restore it
 * @param createdAtMillis Unix time, or {@link #NO_TIME} if it was created without {@link Feature#TOKEN_EXPIRY}
 * @param expiresAtMillis the Unix time from which it is refused, or {@link #NO_TIME}
 */
public record AccessToken(
        String name,
        String digest,
        Role role,
        List<Coordinate> prefixes,
        boolean isRevoked,
        @OptionalField(1) @Since(Feature.TOKEN_EXPIRY) long createdAtMillis,
        @OptionalField(2) @Since(Feature.TOKEN_EXPIRY) long expiresAtMillis) {
    public static final long NO_TIME = 0;

    /** The permissions of the token that the nodes were started with. */
    public static final AccessToken ROOT = new AccessToken("root", "", Role.ADMIN, List.of(), false);

    public AccessToken(String name, String digest, Role role, List<Coordinate> prefixes, boolean isRevoked) {
        this(name, digest, role, prefixes, isRevoked, NO_TIME, NO_TIME);
    }

    public boolean hasExpiry() {
        return expiresAtMillis != NO_TIME;
    }

    public boolean isExpired(long nowMillis) {
        return hasExpiry() && nowMillis >= expiresAtMillis;
    }

    /** Returns this token, or throws UNAUTHENTICATED if it has expired. It reads {@code clockMillis} only if the token can expire. */
    public AccessToken requireUnexpired(LongSupplier clockMillis) {
        if (hasExpiry() && isExpired(clockMillis.getAsLong())) {
            throw new ArcstoreException(
                    ErrorCode.UNAUTHENTICATED,
                    "token '" + name + "' expired at " + Instant.ofEpochMilli(expiresAtMillis));
        }
        return this;
    }

    /** Throws FORBIDDEN unless the token has at least {@code requiredRole}. */
    public void requireRole(Role requiredRole) {
        if (role.compareTo(requiredRole) < 0) {
            throw new ArcstoreException(
                    ErrorCode.FORBIDDEN,
                    "token '" + name + "' has the role " + role.getName() + "; the request needs "
                            + requiredRole.getName());
        }
    }

    /** Throws FORBIDDEN unless the token has at least {@code requiredRole} and no prefixes. */
    public void requireClusterWide(Role requiredRole) {
        requireRole(requiredRole);
        if (!prefixes.isEmpty()) {
            throw createPrefixRefusal();
        }
    }

    /** Throws FORBIDDEN unless the token may access the subtree of {@code coordinate}. */
    public void requireSubtree(Coordinate coordinate) {
        if (!prefixes.isEmpty()
                && prefixes.stream()
                        .noneMatch(prefix ->
                                coordinate.getPrefix(prefix.segments().size()).equals(prefix))) {
            throw createPrefixRefusal();
        }
    }

    /** Returns whether the token covers any part of the subtree of {@code coordinate}. */
    public boolean overlapsSubtree(Coordinate coordinate) {
        return prefixes.isEmpty()
                || prefixes.stream().anyMatch(prefix -> {
                    int segmentCount = Math.min(
                            prefix.segments().size(), coordinate.segments().size());
                    return prefix.segments()
                            .subList(0, segmentCount)
                            .equals(coordinate.segments().subList(0, segmentCount));
                });
    }

    /** Throws FORBIDDEN unless the token may access every coordinate that matches {@code pattern}. */
    public void requirePattern(CoordinatePattern pattern) {
        Coordinate prefix = pattern.findLiteralPrefix();
        if (prefix != null) {
            requireSubtree(prefix);
        } else if (!prefixes.isEmpty()) {
            throw createPrefixRefusal();
        }
    }

    public ArcstoreException createPrefixRefusal() {
        return new ArcstoreException(
                ErrorCode.FORBIDDEN, "token '" + name + "' is limited to the prefixes " + prefixes);
    }
}
