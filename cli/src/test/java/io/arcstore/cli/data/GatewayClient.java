package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.options.ClusterFile;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the gateway or a node of a local cluster with a token. */
public final class GatewayClient implements AutoCloseable {
    private final HttpClient http;
    private final String url;
    private final String token;

    public GatewayClient(ClusterFile cluster) {
        this(cluster.gateway(), cluster.token());
    }

    public GatewayClient(String url, String token) {
        this(url, token, HttpClient.newBuilder());
    }

    public GatewayClient(String url, String token, HttpClient.Builder builder) {
        this.http = builder.proxy(HttpClient.Builder.NO_PROXY)
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        this.url = url;
        this.token = token;
    }

    static String encodePath(String coordinate) {
        return URLEncoder.encode(coordinate, UTF_8).replace("+", "%20").replace("%2F", "/");
    }

    /** {@code headers} alternates names and values. */
    public HttpResponse<String> sendRequest(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + token);
        return http.sendAsync(
                        (headers.length == 0 ? request : request.headers(headers)).build(),
                        HttpResponse.BodyHandlers.ofString())
                .join();
    }

    /** Asserts the status 200, and returns the body. */
    String fetchText(String method, String path, String body, String... headers) {
        HttpResponse<String> response = sendRequest(method, path, body, headers);
        assertThat(response.statusCode()).as(response::body).isEqualTo(200);
        return response.body();
    }

    public JsonNode fetchJson(String method, String path, String body, String... headers) {
        return JsonMapper.shared().readTree(fetchText(method, path, body, headers));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
