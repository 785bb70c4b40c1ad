package io.arcstore.server.http;

import io.arcstore.model.ArcstoreException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the HTTP API.
 *
 * @param <B> the backend that the handler calls
 * @param path as in the OpenAPI description: a literal, or a prefix followed by {@link #COORDINATE}
 * @param isPublic whether the operation needs no token
 * @param queryNames the query parameters that it accepts
 */
public record Endpoint<B>(
        HttpMethod method,
        String path,
        boolean isPublic,
        int maxBodyBytes,
        List<String> queryNames,
        Handler<B> handler) {
    public static final String COORDINATE = "{coordinate}";

    /** Serves a complete request without blocking. It may throw an {@link ArcstoreException}, or fail with one. */
    public interface Handler<B> {
        CompletableFuture<Reply> handleRequest(B backend, ApiRequest request);
    }

    public static <B> Endpoint<B> of(HttpMethod method, String path, Handler<B> handler) {
        return new Endpoint<>(method, path, false, 0, List.of(), handler);
    }

    public static <B> Endpoint<B> ofPublic(String path, Handler<B> handler) {
        return new Endpoint<>(HttpMethod.GET, path, true, 0, List.of(), handler);
    }

    public Endpoint<B> withMaxBodyBytes(int byteCount) {
        return new Endpoint<>(method, path, isPublic, byteCount, queryNames, handler);
    }

    public Endpoint<B> withQueryNames(String... names) {
        return new Endpoint<>(method, path, isPublic, maxBodyBytes, List.of(names), handler);
    }

    public boolean isWrite() {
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
