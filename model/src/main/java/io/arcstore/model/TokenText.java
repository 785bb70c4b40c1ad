package io.arcstore.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The text of an issued token: {@code arc_EPOCH_SECRET}. The epoch is that of its creation, so a process whose topology is
 * older knows that it cannot judge the token yet.
 */
public final class TokenText {
    private static final Pattern FORMAT = Pattern.compile("arc_([0-9]{1,18})_[0-9a-f]{64}");

    private TokenText() {}

    public static String formatToken(long epoch, String secret) {
        return "arc_" + epoch + "_" + secret;
    }

    /** Returns the SHA-256 of a secret, or of the secret in a token. A random 256-bit secret needs no salt. */
    public static String computeDigest(String text) {
        String secret = text.substring(text.lastIndexOf('_') + 1);
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException failure) {
            throw new IllegalStateException(failure);
        }
    }

    /** Compares in a time that depends only on the length of {@code presented}. */
    public static boolean isEqual(String presented, String expected) {
        return MessageDigest.isEqual(
                presented.getBytes(StandardCharsets.UTF_8), expected.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the epoch in {@code text}, or throws UNAUTHENTICATED. */
    public static long parseEpoch(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw createRefusal();
        }
        return Long.parseLong(matcher.group(1));
    }

    /** Returns the token of {@code text}. Throws UNAUTHENTICATED, or UNAVAILABLE if {@code topology} is too old to tell. */
    public static AccessToken resolveToken(String text, @Nullable Topology topology) {
        long epoch = parseEpoch(text);
        if (topology == null || topology.getEpoch() < epoch) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE,
                    "the token names epoch " + epoch
                            + ", which this process has not seen; it is new, or belongs to another cluster");
        }
        String digest = computeDigest(text);
        return topology.getCluster().tokens().stream()
                .filter(token -> token.digest().equals(digest) && !token.isRevoked())
                .findFirst()
                .orElseThrow(TokenText::createRefusal);
    }

    private static ArcstoreException createRefusal() {
        return new ArcstoreException(
                ErrorCode.UNAUTHENTICATED, "the token is not valid for this cluster, or was revoked");
    }
}
