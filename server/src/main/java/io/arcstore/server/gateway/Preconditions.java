package io.arcstore.server.gateway;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Mutation;
import io.arcstore.routing.Operation;
import io.arcstore.server.gateway.json.Versions;
import io.arcstore.server.http.ApiRequest;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The conditional headers of a request (RFC 9110, section 13). The entity tag of a document is its quoted version. */
record Preconditions(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
    private static final String ANY_TAG = "*";
    private static final Pattern ENTITY_TAG = Pattern.compile("(W/)?\"[^\"]*\"|[0-9]+");

    static Preconditions parse(ApiRequest request) {
        return new Preconditions(request.findHeader("If-Match"), request.findHeader("If-None-Match"));
    }

    static String formatTag(long version) {
        return "\"" + version + "\"";
    }

    /** Returns whether the only condition is that the document exists, whose violation a write reports as NOT_FOUND. */
    boolean requiresAnyVersion() {
        return ANY_TAG.equals(ifMatch);
    }

    /** Returns the batch that applies {@code operation} under these conditions. */
    List<Operation> guardOperation(Operation operation) {
        if (ifNoneMatch != null) {
            if (ifMatch != null || !ifNoneMatch.equals(ANY_TAG)) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST, "If-None-Match of a write must be '*', without If-Match");
            }
            return List.of(operation.ifAbsent());
        }
        if (ifMatch == null) {
            return List.of(operation);
        }
        if (requiresAnyVersion()) {
            // A patch fails if the document is absent. Otherwise the put or delete after it overwrites its effect.
            return operation.kind() == Mutation.Kind.PATCH
                    ? List.of(operation)
                    : List.of(Operation.patch(operation.coordinate(), new byte[] {'0'}), operation);
        }
        if (!ENTITY_TAG.matcher(ifMatch).matches()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "If-Match of a write must be '*' or one entity tag, such as \"41\"");
        }
        return List.of(operation.ifVersion(Versions.parseVersion(ifMatch.replace("\"", ""))
                .orElseThrow(() -> new ArcstoreException(
                        ErrorCode.CONDITION_FAILED, "If-Match is not the version of any document"))));
    }

    /** Returns whether a read of a document with {@code version} is answered with 304. Throws if If-Match fails. */
    boolean isNotModified(long version) {
        if (ifMatch != null && !containsVersion(ifMatch, version)) {
            throw new ArcstoreException(
                    ErrorCode.CONDITION_FAILED, "If-Match does not name the current version " + version);
        }
        return ifNoneMatch != null && containsVersion(ifNoneMatch.replace("W/", ""), version);
    }

    private static boolean containsVersion(String tags, long version) {
        return tags.equals(ANY_TAG)
                || Arrays.stream(tags.replace("\"", "").split(","))
                        .map(String::strip)
                        .anyMatch(Long.toString(version)::equals);
    }
}
