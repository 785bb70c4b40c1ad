package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the HTTP API.
 *
 * @param path as in the OpenAPI description: a literal, or a prefix followed by {@link #COORDINATE}
 * @param isPublic whether the operation needs no token
 * @param queryNames the query parameters that it accepts
 */
record Endpoint(
        HttpMethod method, String path, boolean isPublic, int maxBodyBytes, List<String> queryNames, Handler handler) {
    static final String COORDINATE = "{coordinate}";

    /** Serves a complete request without blocking. It may throw an {@link ArcstoreException}, or fail with one. */
    interface Handler {
        CompletableFuture<Reply> handleRequest(ArcstoreClient client, ApiRequest request);
    }

    static Endpoint of(HttpMethod method, String path, Handler handler) {
        return new Endpoint(method, path, false, 0, List.of(), handler);
    }

    static Endpoint ofPublic(String path, Handler handler) {
        return new Endpoint(HttpMethod.GET, path, true, 0, List.of(), handler);
    }

    Endpoint withMaxBodyBytes(int byteCount) {
        return new Endpoint(method, path, isPublic, byteCount, queryNames, handler);
    }

    Endpoint withQueryNames(String... names) {
        return new Endpoint(method, path, isPublic, maxBodyBytes, List.of(names), handler);
    }

    boolean isWrite() {
        return !method.equals(HttpMethod.GET) && !path.equals("/v1/read");
    }

    boolean matchesPath(String rawPath) {
        return path.endsWith(COORDINATE)
                ? rawPath.regionMatches(0, path, 0, getCoordinateOffset())
                : rawPath.equals(path);
    }

    int getCoordinateOffset() {
        return path.length() - COORDINATE.length();
    }
}
