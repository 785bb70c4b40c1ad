package io.arcstore.verification.faults;

import io.arcstore.bench.driver.HttpHistory;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends each HTTP request to a random node, and after a 421 to a random owner. It returns the history that it has seen. */
final class NodeHttpSender {
    private static final int STATUS_MISDIRECTED = 421;

    private final HttpClient httpClient;
    private final ArcstoreClient client;
    private final Findings findings;
    private final HttpHistory history = new HttpHistory();

    NodeHttpSender(HttpClient httpClient, ArcstoreClient client, Findings findings) {
        this.httpClient = httpClient;
        this.client = client;
        this.findings = findings;
    }

    /** Uses only the path and the query of the URI of {@code request}. A lost connection is an {@link ArcstoreException}. */
    CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest request) {
        Topology topology = client.findTopology();
        if (topology == null) {
            return CompletableFuture.failedFuture(
                    new ArcstoreException(ErrorCode.UNAVAILABLE, "the client knows no node yet"));
        }
        String url = "http://" + drawElement(topology.getCluster().members()).address();
        return sendToNode(url, request, ThreadLocalRandom.current().nextInt(4) == 0)
                .thenCompose(response -> {
                    if (response.statusCode() != STATUS_MISDIRECTED) {
                        return CompletableFuture.completedFuture(response);
                    }
                    findings.incrementCount("HTTP 421");
                    List<JsonNode> owners = JsonMapper.shared()
                            .readTree(response.body())
                            .required("owners")
                            .valueStream()
                            .toList();
                    return sendToNode(drawElement(owners).asString(), request, /* isForwarded= */ true);
                });
    }

    private CompletableFuture<HttpResponse<String>> sendToNode(String url, HttpRequest request, boolean isForwarded) {
        URI target = request.uri();
        HttpRequest addressed = HttpRequest.newBuilder(request, (_, _) -> true)
                .uri(URI.create(
                        url + target.getRawPath() + (target.getRawQuery() == null ? "" : "?" + target.getRawQuery())))
                .header(HttpHistory.HEADER, history.getHeader())
                .header("Arcstore-Forward", Boolean.toString(isForwarded))
                .build();
        return httpClient
                .sendAsync(addressed, HttpResponse.BodyHandlers.ofString())
                .handle((response, failure) -> {
                    if (failure == null) {
                        history.recordResponse(response.headers()
                                .firstValue(HttpHistory.HEADER)
                                .orElse(null));
                        return response;
                    }
                    boolean hasNoEffect = failure.getCause() instanceof ConnectException
                            || failure.getCause() instanceof HttpConnectTimeoutException
                            || request.method().equals("GET")
                            || target.getPath().equals("/v1/read");
                    throw new ArcstoreException(
                            hasNoEffect ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN, url + ": " + failure);
                });
    }

    private static <T> T drawElement(List<T> elements) {
        return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
    }
}
