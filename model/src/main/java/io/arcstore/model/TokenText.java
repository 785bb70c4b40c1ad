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
 *
 * <p>Since release 0.4.0 the secret starts with a digest of the cluster id, and a checksum that tells it from a wholly random one. Gateways
 * of earlier releases accept that form too.
 */
public final class TokenText {
    private static final Pattern FORMAT = Pattern.compile("arc_([0-9]{1,18})_[0-9a-f]{64}");
    private static final Pattern SECRET_FORMAT = Pattern.compile("[0-9a-f]{64}");

    private static final int TAG_LENGTH = 8;

    private TokenText() {}

    /** Replaces the first 64 of the 256 random bits of {@code secret}. */
    public static String bindToCluster(String secret, String clusterId) {
        String randomPart = secret.substring(2 * TAG_LENGTH);
        return computeTag(clusterId) + computeTag(randomPart) + randomPart;
    }

    /** Returns whether {@code text} is an issued token that names a cluster, and not {@code clusterId}. */
    public static boolean isOfOtherCluster(String text, String clusterId) {
        String secret = getSecret(text);
        return isIssuedToken(text)
                && secret.startsWith(computeTag(secret.substring(2 * TAG_LENGTH)), TAG_LENGTH)
                && !secret.startsWith(computeTag(clusterId));
    }

    private static String computeTag(String text) {
        return computeSha256(text).substring(0, TAG_LENGTH);
    }

    private static String getSecret(String text) {
        return text.substring(text.lastIndexOf('_') + 1);
    }

    public static String formatToken(long epoch, String secret) {
        return "arc_" + epoch + "_" + secret;
    }

    /** Returns the SHA-256 of a secret, or of the secret in a token. A secret with 192 random bits or more needs no salt. */
    public static String computeDigest(String text) {
        return computeSha256(getSecret(text));
    }

    /** Returns the SHA-256 of {@code secret} in hexadecimal. */
    public static String computeSha256(String secret) {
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

    /** Returns whether {@code text} has the form of a generated root token: a secret without an epoch. */
    public static boolean isGeneratedRootToken(String text) {
        return SECRET_FORMAT.matcher(text).matches();
    }

    /** Returns whether {@code text} has the form of an issued token. */
    public static boolean isIssuedToken(String text) {
        return FORMAT.matcher(text).matches();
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
        String digest = computeDigest(text);
        return requireEpoch(parseEpoch(text), topology).getCluster().tokens().stream()
                .filter(token -> token.digest().equals(digest) && !token.isRevoked())
                .findFirst()
                .orElseThrow(TokenText::createRefusal);
    }

    /** Returns {@code topology}, or throws UNAVAILABLE if it is older than {@code tokenEpoch}. */
    public static Topology requireEpoch(long tokenEpoch, @Nullable Topology topology) {
        if (topology == null || topology.getEpoch() < tokenEpoch) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE,
                    "the token names epoch " + tokenEpoch
                            + ", which this process has not seen; it is new, or belongs to another cluster");
        }
        return topology;
    }

    public static ArcstoreException createRefusal() {
        return new ArcstoreException(
                ErrorCode.UNAUTHENTICATED, "the token is not valid for this cluster, or was revoked");
    }
}
