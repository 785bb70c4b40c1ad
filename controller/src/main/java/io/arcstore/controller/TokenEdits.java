package io.arcstore.controller;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Role;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Creates and revokes access tokens. Both are idempotent, in any order of duplicates. */
final class TokenEdits {
    private static final int MAX_TOKENS = 1000;
    private static final int MAX_REVOKED_TOKENS = 200;
    private static final int MAX_PREFIXES = 16;

    /** All tokens are in one record, which each change logs and sends whole, outside the memory budgets of a node. */
    private static final int MAX_TOTAL_PREFIX_BYTES = 2 << 20;

    private static final int SEGMENT_OVERHEAD_BYTES = 32;

    private TokenEdits() {}

    static void createToken(TopologyDraft draft, AccessToken token) {
        validateToken(token);
        List<AccessToken> tokens = new ArrayList<>(draft.getBase().getCluster().tokens());
        if (tokens.stream().anyMatch(other -> other.digest().equals(token.digest()))) {
            return;
        }
        List<String> names = tokens.stream()
                .filter(other -> !other.isRevoked())
                .map(AccessToken::name)
                .toList();
        if (names.contains(token.name()) || token.name().equals(AccessToken.ROOT.name())) {
            throw AdminEdits.createRefusal("a token named '" + token.name() + "' already exists");
        }
        if (names.size() >= MAX_TOKENS) {
            throw AdminEdits.createRefusal("the cluster has " + MAX_TOKENS + " tokens, which is the limit");
        }
        tokens.add(token);
        // A set from an earlier release can exceed the limit, and must still accept a token without prefixes.
        if (!token.prefixes().isEmpty()) {
            validateTotalPrefixSize(tokens);
        }
        draft.setTokens(tokens);
    }

    static void revokeToken(TopologyDraft draft, String digest) {
        List<AccessToken> tokens = new ArrayList<>(draft.getBase().getCluster().tokens());
        for (AccessToken token : List.copyOf(tokens)) {
            if (token.digest().equals(digest) && !token.isRevoked()) {
                tokens.remove(token);
                // One prefix stays, because an empty list stands for all coordinates.
                List<Coordinate> prefixes = token.prefixes().stream().limit(1).toList();
                tokens.add(new AccessToken(token.name(), digest, token.role(), prefixes, true));
            }
        }
        List<AccessToken> revoked =
                tokens.stream().filter(AccessToken::isRevoked).toList();
        if (revoked.size() > MAX_REVOKED_TOKENS) {
            tokens.remove(revoked.getFirst());
        }
        draft.setTokens(tokens);
    }

    private static void validateTotalPrefixSize(List<AccessToken> tokens) {
        long byteCount = tokens.stream()
                .filter(token -> !token.isRevoked())
                .flatMap(token -> token.prefixes().stream())
                .flatMap(prefix -> prefix.segments().stream())
                .mapToLong(segment -> segment.getBytes(StandardCharsets.UTF_8).length + SEGMENT_OVERHEAD_BYTES)
                .sum();
        if (byteCount > MAX_TOTAL_PREFIX_BYTES) {
            throw AdminEdits.createRefusal("the prefixes of all tokens would have " + byteCount + " bytes, including "
                    + SEGMENT_OVERHEAD_BYTES + " per segment; the limit is " + MAX_TOTAL_PREFIX_BYTES
                    + "; revoke tokens or use shorter prefixes");
        }
    }

    private static void validateToken(AccessToken token) {
        if (!token.name().matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
            throw AdminEdits.createRefusal(
                    "a token name has 1 to 64 ASCII letters, digits, '.', '_' or '-', and starts with a letter or digit");
        }
        if (!token.digest().matches("[0-9a-f]{64}") || token.isRevoked()) {
            throw AdminEdits.createRefusal("a new token has a hexadecimal SHA-256 digest and is not revoked");
        }
        int maxPrefixCount = token.role() == Role.ADMIN || token.role() == Role.METRICS ? 0 : MAX_PREFIXES;
        if (token.prefixes().size() > maxPrefixCount) {
            throw AdminEdits.createRefusal("the token has " + token.prefixes().size()
                    + " prefixes; the limit for the role " + token.role().getName() + " is " + maxPrefixCount);
        }
    }
}
