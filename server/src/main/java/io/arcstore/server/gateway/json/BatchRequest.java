package io.arcstore.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Limits;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.Operation.Increment;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/batch} and {@code POST /v1/transaction}, and its response. */
public record BatchRequest(List<Operation> operations) {
    private static final int RESULT_ENVELOPE_BYTES = 96;

    public static BatchRequest parse(byte[] body) {
        return JsonReader.parse(body, ErrorCode.INVALID_REQUEST, "request", BatchRequest::readRequest);
    }

    /** Adds the fields of the response: the version, and one object for each operation. */
    public void addResult(JsonWriter writer, WriteResult result) {
        Map<Integer, OperationResult> resultsByIndex = new HashMap<>();
        result.results()
                .forEach(operationResult -> resultsByIndex.put(operationResult.operationIndex(), operationResult));
        Versions.addVersion(writer, result.version())
                .addObjects(
                        "results", IntStream.range(0, operations.size()).boxed().toList(), index -> {
                            switch (resultsByIndex.get(index)) {
                                case OperationResult.CounterValue counter ->
                                    Versions.addVersion(writer, result.version())
                                            .addDocument(
                                                    "value", counter.number().getBytes(UTF_8));
                                case OperationResult.FoundDocument found ->
                                    Versions.addVersion(writer, found.version())
                                            .addExpiryTime(found.expiresAt())
                                            .addDocument("document", found.json());
                                case null -> {
                                    if (operations.get(index).json().length > 0) {
                                        Versions.addVersion(writer, result.version());
                                    }
                                }
                            }
                        });
    }

    /** Returns the size of the response, or slightly more. */
    public long estimateResultBytes(WriteResult result) {
        return RESULT_ENVELOPE_BYTES * (1L + operations.size()) + WriteResult.countBytes(result.results());
    }

    private static BatchRequest readRequest(JsonReader reader) {
        var fields = new Object() {
            @Nullable
            List<Operation> operations;
        };
        reader.readObject(name -> {
            if (!name.equals("operations")) {
                throw reader.createUnknownFieldError("operations");
            }
            fields.operations =
                    reader.readArray(Limits.MAX_BATCH_OPERATIONS, () -> new OperationReader(reader).readOperation());
        });
        return new BatchRequest(reader.requireField(fields.operations, "operations"));
    }

    private static final class OperationReader {
        private static final List<String> INCREMENT_FIELDS = List.of("field", "by", "min", "max", "create_if_absent");

        private final JsonReader reader;
        private final List<Condition> conditions = new ArrayList<>();
        private final List<String> documentConditionNames = new ArrayList<>();
        private @Nullable String kind;
        private @Nullable String coordinate;
        private byte @Nullable [] document;
        private boolean isRecursive;
        private @Nullable String incrementFieldName;
        private @Nullable String field;
        private @Nullable String amount;
        private @Nullable String min;
        private @Nullable String max;
        private boolean createsDocument;
        private @Nullable Expiry expiry;

        OperationReader(JsonReader reader) {
            this.reader = reader;
        }

        Operation readOperation() {
            reader.readObject(this::readField);
            Operation operation =
                    createOperation(reader.requireField(kind, "op"), reader.requireField(coordinate, "coordinate"));
            if (document != null && operation.json().length == 0) {
                throw reader.createFieldError("has a document, which only 'put' and 'patch' take");
            }
            if (isRecursive && !"delete".equals(kind)) {
                throw reader.createFieldError("is recursive, which only 'delete' can be");
            }
            if (incrementFieldName != null && !"increment".equals(kind)) {
                throw reader.createFieldError(
                        "has the field '" + incrementFieldName + "', which only 'increment' takes");
            }
            if (documentConditionNames.size() > 1) {
                documentConditionNames.sort(Comparator.reverseOrder());
                throw reader.createFieldError("has both " + documentConditionNames.get(0) + " and "
                        + documentConditionNames.get(1) + "; expected at most one");
            }
            if (expiry != null && !List.of("put", "patch", "increment").contains(kind)) {
                throw reader.createFieldError(
                        "has the field '" + expiry.getName() + "', which only 'put', 'patch' and 'increment' take");
            }
            return new Operation(operation.coordinate(), operation.action(), conditions, null).withExpiry(expiry);
        }

        private void readField(String name) {
            incrementFieldName = INCREMENT_FIELDS.contains(name) ? name : incrementFieldName;
            switch (name) {
                case "op" -> kind = reader.readString();
                case "coordinate" -> coordinate = reader.readString();
                case "document" -> document = reader.readDocument();
                case "if_version" -> addDocumentCondition(name, true, new Condition.HasVersion(readVersion()));
                case "if_absent" -> addDocumentCondition(name, reader.readBoolean(), new Condition.Absent());
                case "if_exists" -> addDocumentCondition(name, reader.readBoolean(), new Condition.Exists());
                case "if" ->
                    FieldPredicate.readList(reader)
                            .forEach(predicate -> conditions.add(new Condition.Matches(predicate)));
                case "recursive" -> isRecursive = reader.readBoolean();
                case "field" -> field = reader.readString();
                case "by" -> amount = reader.readNumberText();
                case "min" -> min = reader.readNumberText();
                case "max" -> max = reader.readNumberText();
                case "create_if_absent" -> createsDocument = reader.readBoolean();
                case "ttl_seconds" -> setExpiry(new Expiry.After(reader.readLong(1, ExpiryTimes.MAX_TTL_SECONDS)));
                case "expires_at" -> setExpiry(new Expiry.At(ExpiryTimes.parseTime(reader.readString())));
                default ->
                    throw reader.createUnknownFieldError(
                            "op, coordinate, document, recursive, if_version, if_absent, if_exists, if, field, by, min, max, create_if_absent, ttl_seconds or expires_at");
            }
        }

        /** It goes first, as in {@link Operation}, so that an idempotency key covers the same request in both interfaces. */
        private void addDocumentCondition(String name, boolean isRequested, Condition condition) {
            if (isRequested) {
                documentConditionNames.add(name);
                conditions.addFirst(condition);
            }
        }

        private void setExpiry(Expiry newExpiry) {
            if (expiry != null) {
                throw reader.createFieldError("is a second one of ttl_seconds and expires_at; expected at most one");
            }
            expiry = newExpiry;
        }

        private long readVersion() {
            return reader.isString()
                    ? Versions.parseVersion(reader.readString())
                            .orElseThrow(() -> reader.createFieldError("must be a version, such as \"41\""))
                    : reader.readLong(1, Long.MAX_VALUE);
        }

        private Operation createOperation(String kindName, String path) {
            return switch (kindName) {
                case "put" -> Operation.put(path, reader.requireField(document, "document"));
                case "patch" -> Operation.patch(path, reader.requireField(document, "document"));
                case "delete" -> isRecursive ? Operation.deleteSubtree(path) : Operation.delete(path);
                case "check" -> Operation.check(path);
                case "get" -> Operation.get(path);
                case "increment" ->
                    new Operation(
                            path,
                            new Increment(
                                    reader.requireField(field, "field"),
                                    reader.requireField(amount, "by"),
                                    min,
                                    max,
                                    createsDocument),
                            List.of(),
                            null);
                default ->
                    throw reader.createFieldError(
                            "has an unknown op; expected put, patch, delete, check, increment or get");
            };
        }
    }
}
