package io.arcstore.server.http;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Refuses the headers that narrow a write or change the meaning of its body, and that the server does not implement. */
final class WriteHeaders {
    private static final String MERGE_PATCH_TYPE = "application/merge-patch+json";

    /** Besides its own type, a merge patch may have the types that HTTP clients send by default. */
    private static final Set<String> MERGE_PATCH_TYPES = Set.of(
            MERGE_PATCH_TYPE,
            "",
            "application/json",
            "application/octet-stream",
            "application/x-www-form-urlencoded",
            "text/json",
            "text/plain");

    /** Some clients send their charset as the encoding. */
    private static final Set<String> IDENTITY_ENCODINGS = Set.of("", "identity", "utf-8");

    private WriteHeaders() {}

    /** Throws INVALID_REQUEST for the first header that it would be unsafe to ignore. */
    static void validate(HttpRequest head) {
        for (Map.Entry<String, String> header : head.headers()) {
            validateHeader(head.method(), header.getKey(), header.getValue());
        }
    }

    private static void validateHeader(HttpMethod method, String name, String value) {
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        switch (lowerCaseName) {
            // If-Modified-Since has no meaning on a write, and some clients add it to every request.
            case "if-match", "if-none-match", "if-modified-since" -> {}
            case "content-type" ->
                validateMediaType(method, value.split(";", 2)[0].strip().toLowerCase(Locale.ROOT));
            case "content-encoding" -> {
                if (!IDENTITY_ENCODINGS.contains(value.toLowerCase(Locale.ROOT))) {
                    throw new UnsupportedMediaException(
                            name + " is '" + value + "'; send the body without an encoding");
                }
            }
            case "transfer-encoding" ->
                requireSupported(value.equalsIgnoreCase("chunked"), name, "its only value is 'chunked'");
            case "content-range", "range" ->
                throw createError(name, "a write applies to a whole document, and PATCH changes some of its members");
            case "x-http-method-override", "x-http-method", "x-method-override" ->
                requireSupported(value.equalsIgnoreCase(method.name()), name, "send the method in the request line");
            default ->
                requireSupported(
                        !isCondition(lowerCaseName), name, "the conditions of a write are If-Match and If-None-Match");
        }
    }

    /** Matches the other standard conditions, and misspellings such as {@code If-Version} and {@code IfMatch}. */
    private static boolean isCondition(String lowerCaseName) {
        return lowerCaseName.equals("etag")
                || (lowerCaseName.startsWith("if") && lowerCaseName.matches("if([-_].*|.*match|version|absent)?"));
    }

    private static void validateMediaType(HttpMethod method, String mediaType) {
        if (method.equals(HttpMethod.PATCH) && !MERGE_PATCH_TYPES.contains(mediaType)) {
            throw new UnsupportedMediaException(
                    "Content-Type is '" + mediaType + "'; PATCH takes a JSON Merge Patch, " + MERGE_PATCH_TYPE);
        }
        if (method.equals(HttpMethod.PUT) && mediaType.contains("-patch")) {
            throw new UnsupportedMediaException("Content-Type is '" + mediaType
                    + "', but PUT replaces the whole document; use PATCH or application/json");
        }
    }

    private static void requireSupported(boolean isSupported, String name, String advice) {
        if (!isSupported) {
            throw createError(name, advice);
        }
    }

    private static ArcstoreException createError(String name, String advice) {
        return new ArcstoreException(ErrorCode.INVALID_REQUEST, "the header " + name + " is refused: " + advice);
    }
}
