package io.arcstore.server.gateway.json;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonReader;
import io.arcstore.protocol.Mutation;
import io.arcstore.routing.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/batch}. */
public record BatchRequest(List<Operation> operations) {
    public static BatchRequest parse(byte[] body) {
        return JsonReader.parse(body, ErrorCode.INVALID_REQUEST, "request", BatchRequest::readRequest);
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
        private final JsonReader reader;
        private @Nullable String kind;
        private @Nullable String coordinate;
        private byte @Nullable [] document;
        private long expectedVersion;
        private boolean expectsAbsent;
        private boolean isRecursive;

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
            if (isRecursive && operation.kind() != Mutation.Kind.DELETE_SUBTREE) {
                throw reader.createFieldError("is recursive, which only 'delete' can be");
            }
            if (expectedVersion == 0) {
                return expectsAbsent ? operation.ifAbsent() : operation;
            }
            if (expectsAbsent) {
                throw reader.createFieldError("has both if_version and if_absent; expected at most one");
            }
            return operation.ifVersion(expectedVersion);
        }

        private void readField(String name) {
            switch (name) {
                case "op" -> kind = reader.readString();
                case "coordinate" -> coordinate = reader.readString();
                case "document" -> document = reader.readDocument();
                case "if_version" -> expectedVersion = readVersion();
                case "if_absent" -> expectsAbsent = reader.readBoolean();
                case "recursive" -> isRecursive = reader.readBoolean();
                default ->
                    throw reader.createUnknownFieldError(
                            "op, coordinate, document, if_version, if_absent or recursive");
            }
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
                default -> throw reader.createFieldError("has an unknown op; expected put, patch, delete or check");
            };
        }
    }
}
