package io.arcstore.server.http;

import io.arcstore.model.ErrorCode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps a request line to an endpoint. */
final class Router {
    /** Only HTTP has this error, so it is no {@link ErrorCode}. */
    private static final String UNKNOWN_ROUTE = "UNKNOWN_ROUTE";

    private static final Pattern ORIGIN = Pattern.compile("^https?://[^/?#]*/?", Pattern.CASE_INSENSITIVE);

    private Router() {}

    /** Accepts the origin form and the absolute form (RFC 9112, section 3.2). */
    static QueryStringDecoder parseTarget(String target) {
        return new QueryStringDecoder(
                target.startsWith("/") ? target : ORIGIN.matcher(target).replaceFirst("/"));
    }

    static <B> @Nullable Endpoint<B> findEndpoint(HttpApplication<B> application, HttpMethod method, String path) {
        for (Endpoint<B> endpoint : application.getEndpoints()) {
            if (endpoint.matchesPath(path) && endpoint.matchesMethod(method)) {
                return endpoint;
            }
        }
        return null;
    }

    /** Returns the reply to a request for which {@link #findEndpoint} has no result. */
    static Reply createRefusal(HttpApplication<?> application, HttpMethod method, String path) {
        String allowedMethods = application.getEndpoints().stream()
                .filter(endpoint -> endpoint.matchesPath(path))
                .map(endpoint -> endpoint.method().name())
                .collect(Collectors.joining(", "));
        if (allowedMethods.isEmpty()) {
            return Reply.ofError(
                    HttpResponseStatus.NOT_FOUND,
                    UNKNOWN_ROUTE,
                    "no route has the path " + path + "; " + application.describeRoutes());
        }
        return Reply.ofError(
                        ErrorCode.INVALID_REQUEST, "method " + method + " is not allowed; expected " + allowedMethods)
                .withStatus(HttpResponseStatus.METHOD_NOT_ALLOWED)
                .withHeader("Allow", allowedMethods);
    }
}
