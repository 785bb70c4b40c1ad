package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The OpenAPI description and the files of the dashboard. They hold no cluster data, so they need no token. */
final class StaticEndpoints {
    /** Trusted Types make the browser refuse any assignment of text as HTML. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'";

    private StaticEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints() {
        return List.of(
                createDescriptionEndpoint(),
                createEndpoint("/", "dashboard.html", "text/html; charset=utf-8"),
                createEndpoint("/dashboard.css", "dashboard.css", "text/css; charset=utf-8"),
                createScriptEndpoint("dashboard.js"),
                createScriptEndpoint("dashboard-charts.js"),
                createScriptEndpoint("dashboard-elements.js"),
                createScriptEndpoint("dashboard-nodes.js"),
                createScriptEndpoint("dashboard-panels.js"));
    }

    private static Endpoint<ArcstoreClient> createScriptEndpoint(String resourceName) {
        return createEndpoint("/" + resourceName, resourceName, "text/javascript; charset=utf-8");
    }

    static <B> Endpoint<B> createDescriptionEndpoint() {
        return createEndpoint("/openapi.json", "openapi.json", Reply.JSON_TYPE);
    }

    private static <B> Endpoint<B> createEndpoint(String path, String resourceName, String contentType) {
        try (InputStream resource = StaticEndpoints.class.getResourceAsStream(resourceName)) {
            Reply reply = Reply.ofBytes(
                            contentType,
                            Objects.requireNonNull(resource, resourceName).readAllBytes())
                    .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
            return Endpoint.ofPublic(path, (_, _) -> CompletableFuture.completedFuture(reply));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
