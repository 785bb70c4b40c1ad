package io.arcstore.cli.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.cli.data.GatewayClient;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Mutation;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Batches and reads, through either the Java client or HTTP. Both report a failure as an {@link ArcstoreException}. */
interface DocumentApi {
    record DocumentDigest(String coordinate, int byteCount, long checksum) {
        static DocumentDigest of(String coordinate, byte[] json) {
            CRC32C checksum = new CRC32C();
            checksum.update(json);
            return new DocumentDigest(coordinate, json.length, checksum.getValue());
        }
    }

    record Selection(
            List<DocumentDigest> documents, @Nullable String cursor) {}

    void writeBatch(List<Operation> operations, String idempotencyKey);

    List<Selection> readPage(String coordinate, List<Subring> subrings);

    record JavaApi(ArcstoreClient client) implements DocumentApi {
        @Override
        public void writeBatch(List<Operation> operations, String idempotencyKey) {
            List<Operation> keyedOperations = new ArrayList<>(operations);
            keyedOperations.set(0, operations.getFirst().withIdempotencyKey(idempotencyKey));
            client.batch(keyedOperations);
        }

        @Override
        public List<Selection> readPage(String coordinate, List<Subring> subrings) {
            return client.read(coordinate, subrings).subrings().stream()
                    .map(subring -> new Selection(
                            subring.documents().stream()
                                    .map(document -> DocumentDigest.of(document.getPath(), document.getJson()))
                                    .toList(),
                            subring.cursor()))
                    .toList();
        }
    }

    record HttpApi(GatewayClient gateway) implements DocumentApi {
        @Override
        public void writeBatch(List<Operation> operations, String idempotencyKey) {
            String body = operations.stream()
                    .map(HttpApi::formatOperation)
                    .collect(Collectors.joining(",", "{\"operations\":[", "]}"));
            postRequest("/v1/batch", body, "Idempotency-Key", idempotencyKey);
        }

        @Override
        public List<Selection> readPage(String coordinate, List<Subring> subrings) {
            String body = subrings.stream()
                    .map(HttpApi::formatSubring)
                    .collect(Collectors.joining(",", "{\"coordinate\":\"" + coordinate + "\",\"subrings\":[", "]}"));
            return parsePage(postRequest("/v1/read", body));
        }

        private String postRequest(String path, String body, String... headers) {
            HttpResponse<String> response = gateway.sendRequest("POST", path, body, headers);
            if (response.statusCode() != 200) {
                String code = JsonMapper.shared()
                        .readTree(response.body())
                        .get("error")
                        .asString();
                throw new ArcstoreException(ErrorCode.valueOf(code), response.body());
            }
            return response.body();
        }

        private static List<Selection> parsePage(String text) {
            List<Selection> selections = new ArrayList<>();
            List<DocumentDigest> documents = new ArrayList<>();
            String coordinate = "";
            try (JsonParser parser = JsonMapper.shared().createParser(text)) {
                for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                    switch (token == JsonToken.PROPERTY_NAME ? parser.currentName() : "") {
                        case "coordinate" -> coordinate = parser.nextStringValue();
                        case "document" -> {
                            parser.nextToken();
                            int start = (int) parser.currentTokenLocation().getCharOffset();
                            int end = (int)
                                    parser.skipChildren().currentLocation().getCharOffset();
                            documents.add(DocumentDigest.of(
                                    coordinate, text.substring(start, end).getBytes(UTF_8)));
                        }
                        case "cursor" -> {
                            selections.add(new Selection(List.copyOf(documents), parser.nextStringValue()));
                            documents.clear();
                        }
                        default -> {}
                    }
                }
            }
            return selections;
        }

        private static String formatOperation(Operation operation) {
            String fields = operation.kind() == Mutation.Kind.DELETE_SUBTREE
                    ? "\"op\":\"delete\",\"recursive\":true"
                    : "\"op\":\"" + operation.kind().name().toLowerCase(Locale.ROOT) + "\",\"document\":"
                            + new String(operation.json(), UTF_8);
            return "{\"coordinate\":\"" + operation.coordinate() + "\"," + fields + "}";
        }

        private static String formatSubring(Subring subring) {
            return "{\"path\":\"%s\",\"depth\":%d,\"limit\":%d,\"order\":\"%s\",\"after\":%s,\"cursor\":%s}"
                    .formatted(
                            subring.path(),
                            subring.depth(),
                            subring.limit(),
                            subring.isDescending() ? "desc" : "asc",
                            subring.after(),
                            subring.cursor() == null ? "null" : '"' + subring.cursor() + '"');
        }
    }
}
