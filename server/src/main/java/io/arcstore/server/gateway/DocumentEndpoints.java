package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.Operation.Delete;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.server.audit.AuditEvent;
import io.arcstore.server.gateway.json.BatchRequest;
import io.arcstore.server.gateway.json.Versions;
import io.arcstore.server.http.ApiRequest;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The endpoints that write documents, or get one. */
final class DocumentEndpoints {
    private static final String DOCUMENT_PATH = "/v1/documents/" + Endpoint.COORDINATE;

    /** A JSON escape takes up to six bytes for each byte of a coordinate. The other fields and white space get 1 KiB. */
    private static final int MAX_OPERATION_FIELD_BYTES = 6 * Limits.MAX_COORDINATE_BYTES + 1024;

    private static final int MAX_BATCH_BODY_BYTES =
            Limits.MAX_BATCH_BYTES + Limits.MAX_BATCH_OPERATIONS * MAX_OPERATION_FIELD_BYTES;

    private DocumentEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints() {
        return List.of(
                Endpoint.of(HttpMethod.GET, DOCUMENT_PATH, DocumentEndpoints::getDocument),
                Endpoint.of(
                                HttpMethod.PUT,
                                DOCUMENT_PATH,
                                (ArcstoreClient client, ApiRequest request) ->
                                        storeBody(client, request, Operation::put))
                        .withQueryNames("ttl_seconds", "expires_at")
                        .withMaxBodyBytes(Limits.MAX_DOCUMENT_BYTES),
                Endpoint.of(
                                HttpMethod.PATCH,
                                DOCUMENT_PATH,
                                (ArcstoreClient client, ApiRequest request) ->
                                        storeBody(client, request, Operation::patch))
                        .withQueryNames("ttl_seconds", "expires_at")
                        .withMaxBodyBytes(Limits.MAX_DOCUMENT_BYTES),
                Endpoint.of(HttpMethod.DELETE, DOCUMENT_PATH, DocumentEndpoints::deleteDocument)
                        .withQueryNames("recursive"),
                Endpoint.of(
                                HttpMethod.POST,
                                "/v1/batch",
                                (ArcstoreClient client, ApiRequest request) ->
                                        applyOperations(request, client::executeBatchAsync))
                        .withMaxBodyBytes(MAX_BATCH_BODY_BYTES),
                Endpoint.of(
                                HttpMethod.POST,
                                "/v1/transaction",
                                (ArcstoreClient client, ApiRequest request) ->
                                        applyOperations(request, client::executeTransactionAsync))
                        .withMaxBodyBytes(MAX_BATCH_BODY_BYTES));
    }

    private static CompletableFuture<Reply> getDocument(ArcstoreClient client, ApiRequest request) {
        String coordinate = request.getCoordinate();
        Preconditions preconditions = Preconditions.parse(request);
        return client.getAsync(coordinate).thenApply(found -> {
            if (found.isEmpty()) {
                boolean expectsVersion = preconditions.ifMatch() != null && !preconditions.requiresAnyVersion();
                return Reply.ofError(
                        expectsVersion ? ErrorCode.CONDITION_FAILED : ErrorCode.NOT_FOUND,
                        "'" + coordinate + "' has no document");
            }
            long version = found.get().getVersion();
            Reply reply = Reply.ofBytes(Reply.JSON_TYPE, found.get().getJson())
                    .withHeader("ETag", Preconditions.formatTag(version));
            long expiresAt = found.get().stored().expiresAt();
            if (expiresAt != ExpiryTimes.NEVER) {
                reply = reply.withHeader("Expires-At", ExpiryTimes.formatTime(expiresAt));
            }
            return preconditions.isNotModified(version) ? reply.withStatus(HttpResponseStatus.NOT_MODIFIED) : reply;
        });
    }

    private static CompletableFuture<Reply> storeBody(
            ArcstoreClient client, ApiRequest request, BiFunction<String, byte[], Operation> operationFactory) {
        String coordinate = request.getCoordinate();
        byte[] json = request.getBody();
        JsonDocuments.validate(json);
        return writeDocument(
                client, request, operationFactory.apply(coordinate, json).withExpiry(findExpiry(request)));
    }

    private static @Nullable Expiry findExpiry(ApiRequest request) {
        String ttl = request.findQueryValue("ttl_seconds");
        String time = request.findQueryValue("expires_at");
        if (ttl == null) {
            return time == null ? null : new Expiry.At(ExpiryTimes.parseTime(time));
        }
        if (time != null) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "the query has both ttl_seconds and expires_at; expected at most one");
        }
        try {
            return new Expiry.After(Long.parseLong(ttl));
        } catch (NumberFormatException _) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "ttl_seconds is '" + ttl + "'; expected an integer from 1 to " + ExpiryTimes.MAX_TTL_SECONDS);
        }
    }

    private static CompletableFuture<Reply> deleteDocument(ArcstoreClient client, ApiRequest request) {
        String coordinate = request.getCoordinate();
        return writeDocument(
                client,
                request,
                request.getQueryFlag("recursive") ? Operation.deleteSubtree(coordinate) : Operation.delete(coordinate));
    }

    private static CompletableFuture<Reply> writeDocument(
            ArcstoreClient client, ApiRequest request, Operation operation) {
        Preconditions preconditions = Preconditions.parse(request);
        declareRecursiveDeletes(request, List.of(operation));
        return client.batchAsync(addIdempotencyKey(request, preconditions.guardOperation(operation)))
                .handle((version, failure) -> {
                    if (failure == null) {
                        Reply reply = createVersionReply(version);
                        return operation.json().length == 0
                                ? reply
                                : reply.withHeader("ETag", Preconditions.formatTag(version));
                    }
                    boolean isAbsent = Reply.unwrapFailure(failure) instanceof ArcstoreException refusal
                            && refusal.getCode() == ErrorCode.NOT_FOUND;
                    return isAbsent && preconditions.requiresAnyVersion()
                            ? Reply.ofError(
                                    ErrorCode.CONDITION_FAILED,
                                    "If-Match is '*', but '" + operation.coordinate() + "' has no document")
                            : Reply.ofFailure(failure);
                });
    }

    private static CompletableFuture<Reply> applyOperations(
            ApiRequest request, Function<List<Operation>, CompletableFuture<WriteResult>> executor) {
        Preconditions preconditions = Preconditions.parse(request);
        if (preconditions.ifMatch() != null || preconditions.ifNoneMatch() != null) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "a batch takes neither If-Match nor If-None-Match; use the fields if_version, if_exists and if_absent");
        }
        BatchRequest batch = BatchRequest.parse(request.getBody());
        List<Operation> operations = addIdempotencyKey(request, batch.operations());
        if (operations.stream()
                .noneMatch(operation -> operation.action().isWrite() || operation.idempotencyKey() != null)) {
            request.declareRepeatable();
        }
        declareRecursiveDeletes(request, operations);
        return executor.apply(operations)
                .thenApply(result ->
                        Reply.ofJson(batch.estimateResultBytes(result), writer -> batch.addResult(writer, result)));
    }

    private static List<Operation> addIdempotencyKey(ApiRequest request, List<Operation> operations) {
        List<Operation> keyedOperations = new ArrayList<>(operations);
        if (!operations.isEmpty()) {
            keyedOperations.set(0, operations.getFirst().withIdempotencyKey(request.findHeader("Idempotency-Key")));
        }
        return keyedOperations;
    }

    private static void declareRecursiveDeletes(ApiRequest request, List<Operation> operations) {
        List<AuditEvent> events = new ArrayList<>();
        for (Operation operation : operations) {
            String coordinate = operation.coordinate();
            // A longer coordinate is refused, and the audit log must not retain it.
            if (operation.action() instanceof Delete delete
                    && delete.isRecursive()
                    && coordinate.length() <= Position.MAX_BYTES) {
                events.add(AuditEvent.ofRecursiveDelete(() -> coordinate));
            }
        }
        request.setAuditEvents(events);
    }

    private static Reply createVersionReply(long version) {
        return Reply.ofJson(writer -> Versions.addVersion(writer, version));
    }
}
