package io.arcstore.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the gateway, on one persistent connection. */
record HttpApi(ClusterFile cluster, HttpClient http) implements JsonApi {
    private static final String DOCUMENTS = "/v1/documents/";

    @Override
    public void putDocument(String coordinate, byte[] json) throws IOException {
        sendRequest("PUT", DOCUMENTS + coordinate, json);
    }

    @Override
    public void patchDocument(String coordinate, byte[] patch) throws IOException {
        sendRequest("PATCH", DOCUMENTS + coordinate, patch);
    }

    @Override
    public byte[] getDocument(String coordinate) throws IOException {
        return sendRequest("GET", DOCUMENTS + coordinate, new byte[0]);
    }

    @Override
    public void deleteSubtree(String coordinate) throws IOException {
        sendRequest("DELETE", DOCUMENTS + coordinate + "?recursive=true", new byte[0]);
    }

    @Override
    public void putBatch(List<Operation> puts) throws IOException {
        String body = puts.stream()
                .map(put -> "{\"op\":\"put\"," + JsonApi.formatFields(put) + "}")
                .collect(Collectors.joining(",", "{\"operations\":[", "]}"));
        sendRequest("POST", "/v1/batch", body.getBytes(UTF_8));
    }

    @Override
    public long readSubtree(String coordinate) throws IOException {
        long documentCount = 0;
        String cursor = null;
        do {
            PageSummary page = JsonApi.summarizePages(fetchPage(coordinate, cursor));
            documentCount += page.documentCount();
            cursor = page.cursor();
        } while (cursor != null);
        return documentCount;
    }

    private byte[] fetchPage(String coordinate, @Nullable String cursor) throws IOException {
        return sendRequest(
                "POST",
                "/v1/read",
                JsonWriter.toBytes(
                        writer -> writer.addString("coordinate", coordinate).addString("cursor", cursor)));
    }

    private byte[] sendRequest(String method, String path, byte[] body) throws IOException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(cluster.gateway() + path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .header("Authorization", "Bearer " + cluster.token())
                .build();
        HttpResponse<byte[]> response =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
        if (response.statusCode() != 200) {
            throw new IOException(method + " " + path + " failed: " + new String(response.body(), UTF_8));
        }
        return response.body();
    }
}
