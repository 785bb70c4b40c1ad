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
import java.util.function.Consumer;
import java.util.stream.Collectors;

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
        return followCursors("/v1/read", writer -> writer.addString("coordinate", coordinate));
    }

    @Override
    public long getDocuments(List<String> coordinates) throws IOException {
        byte[] body = JsonWriter.toBytes(writer -> writer.addStrings("coordinates", coordinates));
        return JsonApi.summarizePages(sendRequest("POST", "/v1/get", body)).documentCount();
    }

    @Override
    public long countOpenOrders(String coordinate) throws IOException {
        return followCursors(
                "/v1/read",
                writer -> writer.addString("coordinate", coordinate)
                        .addString("select", "count")
                        .addDocument("where", ReadScenarios.IS_OPEN.getBytes(UTF_8)));
    }

    @Override
    public long scanDocuments(String pattern) throws IOException {
        return followCursors("/v1/scan", writer -> writer.addString("pattern", pattern));
    }

    private long followCursors(String path, Consumer<JsonWriter> fields) throws IOException {
        PageSummary page = new PageSummary(0, null);
        long documentCount = 0;
        do {
            String cursor = page.cursor();
            page = JsonApi.summarizePages(sendRequest(
                    "POST", path, JsonWriter.toBytes(fields.andThen(writer -> writer.addString("cursor", cursor)))));
            documentCount += page.documentCount();
        } while (page.cursor() != null);
        return documentCount;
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
