package io.arcstore.verification.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.Selection;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Operation;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.ScanQuery;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import io.arcstore.server.gateway.json.FeedFields;
import io.arcstore.server.gateway.json.QueryRequest;
import io.arcstore.server.gateway.json.ResultFields;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The driver of the Java client; see clients/conformance/driver.py. It lists and appends as an application would, with loops of its own. */
public final class JavaDriver {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private static @Nullable ArcstoreClient connectedClient;

    private JavaDriver() {}

    public static void main(String[] arguments) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line; (line = input.readLine()) != null; ) {
            System.out.writeBytes(JSON.writeValueAsBytes(createReply(JSON.readTree(line))));
            System.out.println();
        }
    }

    private static Map<String, Object> createReply(JsonNode command) {
        try {
            return Collections.singletonMap("result", runCommand(command));
        } catch (ArcstoreException failure) {
            Map<String, Object> reply = new HashMap<>();
            reply.put("code", failure.getCode().name());
            reply.put("message", String.valueOf(failure.getMessage()));
            failure.getOperationIndex().ifPresent(index -> reply.put("operation_index", index));
            return reply;
        }
    }

    private static @Nullable Object runCommand(JsonNode command) {
        String coordinate = command.path("coordinate").asString("");
        return switch (command.get("call").asString()) {
            case "connect" -> connectClient(command.get("settings"));
            case "get" ->
                getClient().get(coordinate).map(JavaDriver::formatDocument).orElse(null);
            case "read_feed" -> readFeed(coordinate, command.path("options"));
            case "follow_feed" -> followFeed(coordinate, command.path("options"));
            case "read" -> readPage(coordinate, command.get("subrings"));
            case "get_many" ->
                getClient()
                        .getMany(command.get("coordinate")
                                .valueStream()
                                .map(JsonNode::asString)
                                .toList())
                        .stream()
                        .map(found -> found.map(JavaDriver::formatDocument).orElse(null))
                        .toList();
            case "count" -> getClient().count(coordinate, parseSubring(command.path("options")));
            case "scan" ->
                StreamSupport.stream(
                                getClient()
                                        .scan(parseScan(coordinate, command.path("options")))
                                        .spliterator(),
                                false)
                        .map(JavaDriver::formatDocument)
                        .toList();
            case "scan_page" -> scanPage(parseScan(coordinate, command.path("options")));
            case "query" ->
                StreamSupport.stream(
                                getClient()
                                        .query(parseQuery(coordinate, command.path("options")))
                                        .spliterator(),
                                false)
                        .map(JavaDriver::formatDocument)
                        .toList();
            case "query_page" -> {
                QueryPage page = getClient().queryPage(parseQuery(coordinate, command.path("options")));
                yield JSON.readTree(JsonWriter.toBytes(writer -> ResultFields.addQueryPage(writer, page)));
            }
            case "query_count" -> getClient().count(parseQuery(coordinate, command.path("options")));
            case "list" -> listDocuments(coordinate, command.path("options"));
            case "append" -> appendElement(coordinate, command.get("element"));
            case "batch" -> executeOperations(command.get("operations"), command, getClient()::executeBatch);
            case "transaction" ->
                executeOperations(command.get("operations"), command, getClient()::executeTransaction);
            case "increment" ->
                JSON.valueToTree(executeOperations(List.of(command), command, getClient()::executeBatch))
                        .at("/results/0");
            case "parallel" ->
                command
                        .get("commands")
                        .valueStream()
                        .map(each -> CompletableFuture.supplyAsync(() -> createReply(each), Thread::startVirtualThread))
                        .toList()
                        .stream()
                        .map(CompletableFuture::join)
                        .toList();
            default -> executeOperations(List.of(command), command, getClient()::executeBatch);
        };
    }

    private static IndexQuery parseQuery(String index, JsonNode options) {
        ObjectNode request = JSON.createObjectNode().put("index", index);
        options.forEachEntry((name, value) -> request.set(name.equals("page_size") ? "limit" : name, value));
        return QueryRequest.parse(JSON.writeValueAsBytes(request));
    }

    private static Object readFeed(String name, JsonNode options) {
        FeedPage page = getClient()
                .readFeed(new ChangeRequest.ReadFeed(
                        name,
                        options.path("shard").asInt(0),
                        options.path("cursor").stringValue(null),
                        options.path("limit").asInt(ChangeRequest.ReadFeed.DEFAULT_LIMIT),
                        1000 * options.path("wait_seconds").asLong(0)));
        return JSON.readTree(JsonWriter.toBytes(writer -> FeedFields.addPage(writer, page)));
    }

    private static Object followFeed(String name, JsonNode options) {
        List<Object> events = new ArrayList<>();
        Iterator<ChangeRecord> changes = getClient()
                .followFeed(name, 0, options.path("cursor").stringValue(null))
                .setPageSize(options.get("page_size").asInt())
                .setCursorListener(events::add)
                .iterator();
        for (int index = 0; index < options.get("count").asInt(); index++) {
            ChangeRecord change = changes.next();
            events.add(JSON.readTree(
                    JsonWriter.toBytes(writer -> FeedFields.addChange(writer, change, /* hasPrevious= */ true))));
        }
        return events;
    }

    private static ArcstoreClient getClient() {
        return Objects.requireNonNull(connectedClient);
    }

    private static @Nullable Object connectClient(JsonNode settings) {
        if (connectedClient != null) {
            connectedClient.close();
        }
        List<String> seeds =
                settings.get("seeds").valueStream().map(JsonNode::asString).toList();
        connectedClient = ArcstoreClient.open(
                ClientOptions.of(seeds, settings.get("token").asString()));
        return null;
    }

    private static Object readPage(String coordinate, JsonNode subrings) {
        List<Subring> selections =
                subrings.valueStream().map(JavaDriver::parseSubring).toList();
        List<Object> results = new ArrayList<>();
        for (SubringResult result : getClient().read(coordinate, selections).subrings()) {
            Map<String, Object> fields = new HashMap<>();
            fields.put("path", result.path());
            fields.put("cursor", result.cursor());
            if (result.count() != null) {
                fields.put("count", result.count());
            }
            fields.put(
                    "documents",
                    result.documents().stream().map(JavaDriver::formatDocument).toList());
            results.add(fields);
        }
        return Map.of("subrings", results);
    }

    private static Object listDocuments(String coordinate, JsonNode options) {
        Subring subring =
                parseSubring(options).withLimit(options.path("page_size").asInt(1000));
        List<Object> documents = new ArrayList<>();
        do {
            SubringResult result =
                    getClient().read(coordinate, List.of(subring)).subrings().get(0);
            result.documents().forEach(document -> documents.add(formatDocument(document)));
            subring = subring.withCursor(result.cursor());
        } while (subring.cursor() != null);
        return documents;
    }

    private static Object appendElement(String coordinate, JsonNode element) {
        while (true) {
            Optional<Document> current = getClient().get(coordinate);
            ArrayNode elements = current.map(found -> (ArrayNode) JSON.readTree(found.getJson()))
                    .orElseGet(JSON::createArrayNode)
                    .add(element);
            Operation put = Operation.put(coordinate, JSON.writeValueAsBytes(elements))
                    .withExpiresAt(current.map(Document::findExpiresAt).orElse(null));
            try {
                long version = getClient()
                        .write(current.isPresent() ? put.ifVersion(current.get().getVersion()) : put.ifAbsent());
                return Map.of("coordinate", coordinate, "version", Long.toString(version), "document", elements);
            } catch (ArcstoreException failure) {
                if (failure.getCode() != ErrorCode.CONDITION_FAILED) {
                    throw failure;
                }
            }
        }
    }

    private static Object executeOperations(
            Iterable<JsonNode> commands, JsonNode call, Function<List<Operation>, WriteResult> executor) {
        JsonNode options = call.path("options");
        List<Operation> operations = new ArrayList<>();
        commands.forEach(command -> operations.add(parseOperation(command)));
        if (options.has("idempotency_key")) {
            operations.set(
                    0,
                    operations
                            .get(0)
                            .withIdempotencyKey(options.get("idempotency_key").asString()));
        }
        WriteResult result = executor.apply(operations);
        List<Object> results = new ArrayList<>();
        commands.forEach(command -> results.add(formatResult(command, result, results.size())));
        return Map.of("version", Long.toString(result.version()), "results", results);
    }

    private static Object formatResult(JsonNode command, WriteResult result, int index) {
        String version = Long.toString(result.version());
        return switch (command.get("call").asString()) {
            case "increment" -> Map.of("version", version, "value", result.getCounterValue(index));
            case "get" ->
                result.findDocument(index)
                        .<Object>map(found -> JSON.readTree(
                                JsonWriter.toBytes(writer -> writer.addString("version", Long.toString(found.version()))
                                        .addExpiryTime(found.expiresAt())
                                        .addDocument("document", found.json()))))
                        .orElse(Map.of());
            case "check", "delete" -> Map.of();
            default -> Map.of("version", version);
        };
    }

    private static Operation parseIncrement(String coordinate, JsonNode command) {
        JsonNode options = command.path("options");
        Operation increment = Operation.increment(
                coordinate,
                command.get("field").asString(),
                command.get("amount").asDecimal());
        increment = options.has("min") ? increment.withMin(options.get("min").asDecimal()) : increment;
        increment = options.has("max") ? increment.withMax(options.get("max").asDecimal()) : increment;
        return options.has("create_if_absent") ? increment.createIfAbsent() : increment;
    }

    private static Operation parseOperation(JsonNode command) {
        String coordinate = command.get("coordinate").asString();
        byte[] json = JSON.writeValueAsBytes(command.get("document"));
        JsonNode options = command.path("options");
        Operation operation = switch (command.get("call").asString()) {
            case "put" -> Operation.put(coordinate, json);
            case "create" -> Operation.put(coordinate, json).ifAbsent();
            case "patch" -> Operation.patch(coordinate, json);
            case "check" -> Operation.check(coordinate);
            case "get" -> Operation.get(coordinate);
            case "increment" -> parseIncrement(coordinate, command);
            case "delete" ->
                options.has("recursive") ? Operation.deleteSubtree(coordinate) : Operation.delete(coordinate);
            default -> throw new IllegalArgumentException("the call of " + command + " is unknown");
        };
        byte[] predicates = options.has("if_") ? JSON.writeValueAsBytes(options.get("if_")) : "[]".getBytes(UTF_8);
        for (FieldPredicate predicate :
                JsonReader.parse(predicates, ErrorCode.INVALID_REQUEST, "if", FieldPredicate::readList)) {
            operation = operation.ifField(predicate);
        }
        if (options.has("ttl_seconds")) {
            operation = operation.withTtl(
                    Duration.ofSeconds(options.get("ttl_seconds").asLong()));
        }
        if (options.has("expires_at")) {
            operation = operation.withExpiresAt(
                    Instant.parse(options.get("expires_at").asString()));
        }
        if (options.has("if_exists")) {
            return operation.ifExists();
        }
        if (options.has("if_version")) {
            return operation.ifVersion(options.get("if_version").asLong());
        }
        return options.has("if_absent") ? operation.ifAbsent() : operation;
    }

    private static Subring parseSubring(JsonNode fields) {
        Subring subring = Subring.of(fields.path("path").asString(""))
                .withDepth(fields.path("depth").asInt(Subring.DEFAULT_DEPTH))
                .withLimit(fields.path("limit").asInt(Subring.DEFAULT_LIMIT))
                .withAfter(fields.path("after").asString(null))
                .withBefore(fields.path("before").asString(null))
                .withCursor(fields.path("cursor").asString(null))
                .withSelection(parseSelection(fields));
        if (fields.path("select").asString("").equals("count")) {
            subring = subring.toCount().withLimit(fields.path("limit").asInt(Integer.MAX_VALUE));
        }
        return fields.path("order").asString("").equals("desc") ? subring.withDescendingOrder() : subring;
    }

    private static Selection parseSelection(JsonNode options) {
        byte[] where = options.has("where") ? JSON.writeValueAsBytes(options.get("where")) : "[]".getBytes(UTF_8);
        return Selection.ALL
                .withWhere(JsonReader.parse(where, ErrorCode.INVALID_REQUEST, "where", FieldPredicate::readList))
                .withFields(
                        options.has("fields")
                                ? options.get("fields")
                                        .valueStream()
                                        .map(JsonNode::asString)
                                        .toList()
                                : null);
    }

    private static ScanQuery parseScan(String pattern, JsonNode options) {
        return new ScanQuery(
                parseSelection(options).withPattern(pattern),
                options.path("segment").asInt(0),
                options.path("segment_count").asInt(1),
                options.path("page_size").asInt(ScanQuery.DEFAULT_LIMIT),
                options.path("cursor").asString(null));
    }

    private static Object scanPage(ScanQuery query) {
        ScanPage page = getClient().scanPage(query);
        Map<String, @Nullable Object> fields = new HashMap<>();
        fields.put("cursor", page.cursor());
        fields.put(
                "documents",
                page.documents().stream().map(JavaDriver::formatDocument).toList());
        return fields;
    }

    private static Object formatDocument(Document document) {
        return JSON.readTree(JsonWriter.toBytes(writer -> ResultFields.addDocument(writer, document)));
    }
}
