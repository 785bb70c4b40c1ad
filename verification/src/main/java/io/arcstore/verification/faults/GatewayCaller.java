package io.arcstore.verification.faults;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.Operation;
import io.arcstore.verification.history.SubringQuery;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends calls through the HTTP gateway or the HTTP API of the nodes, with conditions as headers, and records them. No fault hits the gateway. */
final class GatewayCaller implements TransactionSender, AutoCloseable {
    private static final String NAME = "gateway";
    private static final int STATUS_OK = 200;
    private static final int STATUS_NOT_FOUND = 404;
    private static final JsonMapper MAPPER = JsonMapper.shared();

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final @Nullable NodeHttpSender nodes;
    private final URI gateway;
    private final String token;
    private final RecordingClient recorder;
    private final Findings findings;

    GatewayCaller(URI gateway, String token, boolean usesNodes, RecordingClient client, Findings findings) {
        this.nodes = usesNodes ? new NodeHttpSender(httpClient, client.client(), findings) : null;
        this.gateway = gateway;
        this.token = token;
        this.recorder = new RecordingClient(NAME, client.client(), findings);
        this.findings = findings;
    }

    boolean usesNodes() {
        return nodes != null;
    }

    CompletableFuture<?> sendRandomCall(RootHistory root, RandomGenerator random) {
        CallGenerator generator = new CallGenerator(root, random);
        int percentile = random.nextInt(100);
        if (percentile < 35) {
            return readPage(root, generator.drawRead());
        }
        if (percentile < 50) {
            return getDocument(root, generator.drawCoordinate());
        }
        if (percentile < 60) {
            return writeIfPresent(
                    root, random.nextInt(4) == 0 ? Mutation.delete(generator.drawCoordinate()) : generator.drawPut());
        }
        List<Mutation> mutations = generator.drawWrite();
        HttpRequest.Builder request =
                mutations.size() == 1 && mutations.getFirst().kind() != Mutation.Kind.CHECK
                        ? createWrite(mutations.getFirst())
                        : createBatch("batch", mutations);
        return recorder.recordWrite(
                root, mutations, () -> sendRequest(request).thenApply(response -> parseVersion(parseBody(response))));
    }

    @Override
    public CompletableFuture<Answer> sendRequest(Request request) {
        HttpRequest.Builder builder =
                createBatch(request.isTransaction() ? "transaction" : "batch", request.mutations());
        if (request.idempotencyKey() != null) {
            builder.header("Idempotency-Key", request.idempotencyKey());
        }
        return sendRequest(builder).thenApply(response -> parseAnswer(parseBody(response)));
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    /** The model has no such condition, but an empty patch also fails if and only if the document is absent. */
    private CompletableFuture<?> writeIfPresent(RootHistory root, Mutation mutation) {
        HttpRequest.Builder request = createWrite(mutation).header("If-Match", "*");
        return recorder.recordWrite(
                root,
                List.of(Mutation.patch(mutation.coordinate(), "{}"), mutation),
                () -> sendRequest(request).thenApply(response -> {
                    if (response.statusCode() == 412) {
                        throw new ArcstoreException(ErrorCode.NOT_FOUND, response.body());
                    }
                    return parseVersion(parseBody(response));
                }));
    }

    private HttpRequest.Builder createWrite(Mutation mutation) {
        String query = mutation.kind() == Mutation.Kind.DELETE_RECURSIVE ? "?recursive=true" : "";
        HttpRequest.Builder request = createRequest("documents/" + mutation.coordinate() + query);
        if (mutation.ifAbsent()) {
            request.header("If-None-Match", "*");
        } else if (mutation.ifVersion() != 0) {
            request.header("If-Match", "\"" + mutation.ifVersion() + "\"");
        }
        String value = mutation.value();
        return value == null
                ? request.DELETE()
                : request.method(
                        mutation.kind().name(), HttpRequest.BodyPublishers.ofByteArray(RootHistory.encodeValue(value)));
    }

    private HttpRequest.Builder createBatch(String path, List<Mutation> mutations) {
        ObjectNode body = MAPPER.createObjectNode();
        ArrayNode operations = body.putArray("operations");
        for (Mutation mutation : mutations) {
            ObjectNode operation = operations.addObject().put("coordinate", mutation.coordinate());
            switch (mutation.kind()) {
                case PUT -> operation.put("op", "put");
                case PATCH -> operation.put("op", "patch");
                case DELETE -> operation.put("op", "delete");
                case DELETE_RECURSIVE -> operation.put("op", "delete").put("recursive", true);
                case CHECK -> operation.put("op", "check");
                case GET -> operation.put("op", "get");
                case INCREMENT -> addIncrement(operation, Objects.requireNonNull(mutation.increment()));
            }
            if (mutation.predicate() != null) {
                addPredicate(operation, mutation.predicate());
            }
            if (mutation.value() != null) {
                operation.set("document", MAPPER.readTree(RootHistory.encodeValue(mutation.value())));
            }
            if (mutation.ifAbsent()) {
                operation.put("if_absent", true);
            } else if (mutation.ifVersion() != 0) {
                operation.put("if_version", Long.toString(mutation.ifVersion()));
            }
        }
        return createRequest(path).POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    }

    private static void addIncrement(ObjectNode operation, Mutation.Increment increment) {
        operation
                .put("op", "increment")
                .put("field", "/" + increment.member())
                .put("by", increment.amount())
                .put("min", increment.min())
                .put("max", increment.max())
                .put("create_if_absent", increment.createsDocument());
    }

    private static void addPredicate(ObjectNode operation, Mutation.Predicate predicate) {
        if (predicate.equals(Mutation.Predicate.DOCUMENT_EXISTS)) {
            operation.put("if_exists", true);
            return;
        }
        ObjectNode fields = operation
                .putArray("if")
                .addObject()
                .put("field", "/" + predicate.member())
                .put("op", predicate.operator().name().toLowerCase(Locale.ROOT));
        if (predicate.operator() == FieldPredicate.Operator.EXISTS) {
            fields.put("value", true);
        } else {
            fields.put("value", predicate.value());
        }
    }

    private static Answer parseAnswer(JsonNode body) {
        List<Operation.Result> results = new ArrayList<>();
        for (int index = 0; index < body.required("results").size(); index++) {
            JsonNode result = body.required("results").get(index);
            JsonNode value = result.has("value") ? result.get("value") : result.get("document");
            if (value != null) {
                results.add(new Operation.Result(
                        index, parseVersion(result), RootHistory.decodeValue(MAPPER.writeValueAsBytes(value))));
            }
        }
        return new Answer(parseVersion(body), results);
    }

    private CompletableFuture<?> getDocument(RootHistory root, String coordinate) {
        HistoryRecorder.PendingRead read = root.getRecorder().invokeGet(NAME, coordinate);
        return sendRequest(createRequest("documents/" + coordinate))
                .thenAccept(response -> {
                    if (response.statusCode() == STATUS_NOT_FOUND) {
                        read.recordAbsent();
                        return;
                    }
                    requireSuccess(response);
                    String tag = response.headers().firstValue("ETag").orElseThrow();
                    read.recordResults(List.of(List.of(root.observeDocument(
                            coordinate,
                            Long.parseLong(tag.replace("\"", "")),
                            response.body().getBytes(StandardCharsets.UTF_8)))));
                })
                .exceptionally(failure -> recordReadFailure(List.of(SubringQuery.ofDocument(coordinate)), failure));
    }

    private CompletableFuture<?> readPage(RootHistory root, List<SubringQuery> queries) {
        ObjectNode body = MAPPER.createObjectNode().put("coordinate", root.getCoordinate());
        ArrayNode subrings = body.putArray("subrings");
        RecordingClient.toSubrings(root, queries)
                .forEach(subring -> subrings.addObject()
                        .put("path", subring.path())
                        .put("depth", subring.depth())
                        .put("limit", subring.limit())
                        .put("order", subring.isDescending() ? "desc" : "asc")
                        .put("after", subring.after())
                        .put("before", subring.before()));
        HistoryRecorder.PendingRead read = root.getRecorder().invokeRead(NAME, queries);
        return sendRequest(createRequest("read").POST(HttpRequest.BodyPublishers.ofString(body.toString())))
                .thenAccept(response -> read.recordResults(parseBody(response)
                        .required("subrings")
                        .valueStream()
                        .map(subring -> observeDocuments(root, subring))
                        .toList()))
                .exceptionally(failure -> recordReadFailure(queries, failure));
    }

    private static List<ObservedDocument> observeDocuments(RootHistory root, JsonNode subring) {
        return subring.required("documents")
                .valueStream()
                .map(document -> root.observeDocument(
                        document.required("coordinate").asString(),
                        parseVersion(document),
                        MAPPER.writeValueAsBytes(document.required("document"))))
                .toList();
    }

    private Void recordReadFailure(List<SubringQuery> queries, Throwable failure) {
        recorder.recordReadFailure(queries, failure);
        return null;
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(gateway.resolve("/v1/" + path))
                .header("Authorization", "Bearer " + token)
                .timeout(Duration.ofMinutes(1));
    }

    private CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder builder) {
        HttpRequest request = builder.build();
        String condition = request.headers()
                .firstValue("If-Match")
                .map(tag -> tag.equals("*") ? " If-Match: *" : " If-Match: version")
                .or(() -> request.headers().firstValue("If-None-Match").map(_ -> " If-None-Match: *"))
                .orElse("");
        return (nodes != null && ThreadLocalRandom.current().nextInt(5) > 0
                        ? nodes.sendRequest(request)
                        : httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
                .thenApply(response -> {
                    findings.incrementCount("HTTP " + response.statusCode() + condition);
                    return response;
                });
    }

    private static JsonNode parseBody(HttpResponse<String> response) {
        requireSuccess(response);
        return MAPPER.readTree(response.body());
    }

    private static void requireSuccess(HttpResponse<String> response) {
        if (response.statusCode() != STATUS_OK) {
            JsonNode error = MAPPER.readTree(response.body());
            throw new ArcstoreException(
                    ErrorCode.valueOf(error.required("error").asString()),
                    response.body(),
                    error.has("operation_index")
                            ? OptionalInt.of(error.get("operation_index").asInt())
                            : OptionalInt.empty());
        }
    }

    private static long parseVersion(JsonNode object) {
        return Long.parseLong(object.required("version").asString());
    }
}
