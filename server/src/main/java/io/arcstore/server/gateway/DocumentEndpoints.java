package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.SubringResult;
import io.arcstore.server.gateway.json.BatchRequest;
import io.arcstore.server.gateway.json.ReadRequest;
import io.arcstore.server.gateway.json.ResultFields;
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

/** The endpoints that read and write documents. */
final class DocumentEndpoints {
    private static final String DOCUMENT_PATH = "/v1/documents/" + Endpoint.COORDINATE;
    private static final int MAX_READ_BODY_BYTES = 2 << 20;

    /** A JSON escape takes up to six bytes for each byte of a coordinate. The other fields and white space get 1 KiB. */
    private static final int MAX_OPERATION_FIELD_BYTES = 6 * Limits.MAX_COORDINATE_BYTES + 1024;

    private static final int MAX_BATCH_BODY_BYTES =
            Limits.MAX_BATCH_BYTES + Limits.MAX_BATCH_OPERATIONS * MAX_OPERATION_FIELD_BYTES;

    private static final int ESTIMATED_ENVELOPE_BYTES = 96;

    private DocumentEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints() {
        return List.of(
                Endpoint.of(HttpMethod.POST, "/v1/read", DocumentEndpoints::readPage)
                        .withMaxBodyBytes(MAX_READ_BODY_BYTES),
                Endpoint.of(HttpMethod.GET, DOCUMENT_PATH, DocumentEndpoints::getDocument),
                Endpoint.of(
                                HttpMethod.PUT,
                                DOCUMENT_PATH,
                                (ArcstoreClient client, ApiRequest request) ->
                                        storeBody(client, request, Operation::put))
                        .withMaxBodyBytes(Limits.MAX_DOCUMENT_BYTES),
                Endpoint.of(
                                HttpMethod.PATCH,
                                DOCUMENT_PATH,
                                (ArcstoreClient client, ApiRequest request) ->
                                        storeBody(client, request, Operation::patch))
                        .withMaxBodyBytes(Limits.MAX_DOCUMENT_BYTES),
                Endpoint.of(HttpMethod.DELETE, DOCUMENT_PATH, DocumentEndpoints::deleteDocument)
                        .withQueryNames("recursive"),
                Endpoint.of(HttpMethod.POST, "/v1/batch", DocumentEndpoints::applyBatch)
                        .withMaxBodyBytes(MAX_BATCH_BODY_BYTES));
    }

    private static CompletableFuture<Reply> readPage(ArcstoreClient client, ApiRequest request) {
        ReadRequest read = ReadRequest.parse(request.getBody());
        return client.readAsync(read.coordinate(), read.subrings())
                .thenApply(page -> Reply.ofJson(estimateBytes(page), writer -> ResultFields.addPage(writer, page)));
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
            return preconditions.isNotModified(version) ? reply.withStatus(HttpResponseStatus.NOT_MODIFIED) : reply;
        });
    }

    private static CompletableFuture<Reply> storeBody(
            ArcstoreClient client, ApiRequest request, BiFunction<String, byte[], Operation> operationFactory) {
        String coordinate = request.getCoordinate();
        byte[] json = request.getBody();
        JsonDocuments.validate(json);
        return writeDocument(client, request, operationFactory.apply(coordinate, json));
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
        return writeBatch(client, request, preconditions.guardOperation(operation))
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

    private static CompletableFuture<Reply> applyBatch(ArcstoreClient client, ApiRequest request) {
        Preconditions preconditions = Preconditions.parse(request);
        if (preconditions.ifMatch() != null || preconditions.ifNoneMatch() != null) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "a batch takes neither If-Match nor If-None-Match; use the fields if_version and if_absent");
        }
        return writeBatch(client, request, BatchRequest.parse(request.getBody()).operations())
                .thenApply(DocumentEndpoints::createVersionReply);
    }

    private static CompletableFuture<Long> writeBatch(
            ArcstoreClient client, ApiRequest request, List<Operation> operations) {
        List<Operation> keyedOperations = new ArrayList<>(operations);
        if (!operations.isEmpty()) {
            keyedOperations.set(0, operations.getFirst().withIdempotencyKey(request.findHeader("Idempotency-Key")));
        }
        return client.batchAsync(keyedOperations);
    }

    private static Reply createVersionReply(long version) {
        return Reply.ofJson(writer -> Versions.addVersion(writer, version));
    }

    private static long estimateBytes(Page page) {
        long byteCount = ESTIMATED_ENVELOPE_BYTES;
        for (SubringResult subring : page.subrings()) {
            byteCount += ESTIMATED_ENVELOPE_BYTES;
            for (Document document : subring.documents()) {
                byteCount += ESTIMATED_ENVELOPE_BYTES + document.stored().getByteCount();
            }
        }
        return byteCount;
    }
}
