package io.arcstore.model;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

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
        requirePrefix(prefix -> false);
    }

    /** Throws FORBIDDEN unless the token may access the subtree of {@code coordinate}. */
    public void requireSubtree(Coordinate coordinate) {
        requirePrefix(prefix -> coordinate.getPrefix(prefix.segments().size()).equals(prefix));
    }

    /** Throws FORBIDDEN unless {@code interval} lies in one subtree that the token may access. */
    public void requireInterval(Interval interval) {
        requirePrefix(prefix -> {
            // The descendants of a prefix above the root share its encoded segments, but not its hash.
            byte[] bytes = PositionCodec.encode(prefix, RootDepths.DEFAULT).bytes();
            Position subtree = new Position(ByteBuffer.wrap(bytes)
                    .putLong(interval.start().getRootHash())
                    .array());
            return interval.start().startsWith(subtree) && interval.end().startsWith(subtree);
        });
    }

    private void requirePrefix(Predicate<Coordinate> enclosesRequest) {
        if (!prefixes.isEmpty() && prefixes.stream().noneMatch(enclosesRequest)) {
            throw new ArcstoreException(
                    ErrorCode.FORBIDDEN, "token '" + name + "' is limited to the prefixes " + prefixes);
        }
    }
}
