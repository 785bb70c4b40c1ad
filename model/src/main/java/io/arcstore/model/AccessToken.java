package io.arcstore.model;

import java.util.List;

/**
 * What a cluster knows about a token. It is part of the topology, and holds no secret.
 *
 * @param digest see {@link TokenText#computeDigest}
 * @param prefixes the subtrees that the token may access; empty for all
 * @param isRevoked a revoked token stays listed, so that a delayed duplicate of its creation cannot restore it
 */
public record AccessToken(String name, String digest, Role role, List<Coordinate> prefixes, boolean isRevoked) {
    /** The permissions of the token that the nodes were started with. */
    public static final AccessToken ROOT = new AccessToken("root", "", Role.ADMIN, List.of(), false);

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

    public ArcstoreException createPrefixRefusal() {
        return new ArcstoreException(
                ErrorCode.FORBIDDEN, "token '" + name + "' is limited to the prefixes " + prefixes);
    }
}
