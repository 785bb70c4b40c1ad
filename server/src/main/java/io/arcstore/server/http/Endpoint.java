package io.arcstore.server.http;

import io.arcstore.model.ArcstoreException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the HTTP API.
 *
 * @param <B> the backend that the handler calls
 * @param path as in the OpenAPI description: a literal, one with a {@link #NAME}, or a prefix followed by {@link #COORDINATE}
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

    /** Stands for one segment. */
    public static final String NAME = "{name}";

    public static final String FEED_READ_PATH = "/v1/feeds/" + NAME + "/read";

    /** The paths whose POST has no effect. */
    private static final Set<String> READ_PATHS =
            Set.of(FEED_READ_PATH, "/v1/read", "/v1/get", "/v1/scan", "/v1/query");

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

    public <C> Endpoint<C> withHandler(Handler<C> newHandler) {
        return new Endpoint<>(method, path, isPublic, maxBodyBytes, queryNames, newHandler);
    }

    public boolean isWrite() {
        return !method.equals(HttpMethod.GET) && !READ_PATHS.contains(path);
    }

    /** Load balancers check health with OPTIONS, so a public endpoint answers it like GET, also with a failure. */
    boolean matchesMethod(HttpMethod requested) {
        return method.equals(requested)
                || (method.equals(HttpMethod.GET)
                        && (requested.equals(HttpMethod.HEAD) || (isPublic && requested.equals(HttpMethod.OPTIONS))));
    }

    boolean matchesPath(String rawPath) {
        if (path.contains(NAME)) {
            return findName(rawPath) != null;
        }
        return path.endsWith(COORDINATE)
                ? rawPath.regionMatches(0, path, 0, getCoordinateOffset())
                : rawPath.equals(path);
    }

    /** Returns the segment of {@code rawPath} that stands for {@link #NAME}, or null if the paths do not match. */
    @Nullable
    String findName(String rawPath) {
        int startIndex = path.indexOf(NAME);
        int slashIndex = rawPath.indexOf('/', startIndex);
        int endIndex = slashIndex < 0 ? rawPath.length() : slashIndex;
        return endIndex >= startIndex
                        && rawPath.regionMatches(0, path, 0, startIndex)
                        && rawPath.substring(endIndex).equals(path.substring(startIndex + NAME.length()))
                ? rawPath.substring(startIndex, endIndex)
                : null;
    }

    int getCoordinateOffset() {
        return path.length() - COORDINATE.length();
    }
}
