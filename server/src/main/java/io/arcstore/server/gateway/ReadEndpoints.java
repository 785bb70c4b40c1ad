package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Limits;
import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import io.arcstore.routing.SubringResult;
import io.arcstore.server.gateway.json.GetRequest;
import io.arcstore.server.gateway.json.QueryRequest;
import io.arcstore.server.gateway.json.ReadRequest;
import io.arcstore.server.gateway.json.ResultFields;
import io.arcstore.server.gateway.json.ScanRequest;
import io.arcstore.server.http.ApiRequest;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The endpoints that read several documents. */
final class ReadEndpoints {
    private static final int MAX_READ_BODY_BYTES = 2 << 20;

    /** A JSON escape takes up to six bytes for each byte of a coordinate. */
    private static final int MAX_GET_BODY_BYTES = Limits.MAX_GET_COORDINATES * (6 * Limits.MAX_COORDINATE_BYTES + 64);

    private static final int ESTIMATED_ENVELOPE_BYTES = 96;

    private static final ReadRequestCache READ_REQUESTS = new ReadRequestCache();

    private ReadEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints() {
        return List.of(
                Endpoint.of(HttpMethod.POST, "/v1/read", ReadEndpoints::readPage)
                        .withMaxBodyBytes(MAX_READ_BODY_BYTES),
                Endpoint.of(HttpMethod.POST, "/v1/get", ReadEndpoints::getDocuments)
                        .withMaxBodyBytes(MAX_GET_BODY_BYTES),
                Endpoint.of(HttpMethod.POST, "/v1/query", ReadEndpoints::queryPage)
                        .withMaxBodyBytes(MAX_READ_BODY_BYTES),
                Endpoint.of(HttpMethod.POST, "/v1/scan", ReadEndpoints::scanPage)
                        .withMaxBodyBytes(MAX_READ_BODY_BYTES));
    }

    private static CompletableFuture<Reply> readPage(ArcstoreClient client, ApiRequest request) {
        ReadRequest read = READ_REQUESTS.parseRequest(request.getBody());
        return client.readAsync(read.coordinate(), read.subrings())
                .thenApply(page -> Reply.ofJson(estimateBytes(page), writer -> ResultFields.addPage(writer, page)));
    }

    private static CompletableFuture<Reply> getDocuments(ArcstoreClient client, ApiRequest request) {
        return client.getManyAsync(GetRequest.parse(request.getBody()).coordinates())
                .thenApply(results -> Reply.ofJson(
                        estimateBytes(results.stream().flatMap(Optional::stream).toList()),
                        writer -> ResultFields.addGetResults(writer, results)));
    }

    private static CompletableFuture<Reply> scanPage(ArcstoreClient client, ApiRequest request) {
        return client.scanPageAsync(ScanRequest.parse(request.getBody()))
                .thenApply(page -> Reply.ofJson(
                        estimateBytes(page.documents()),
                        writer -> ResultFields.addDocuments(writer, page.documents(), page.cursor())));
    }

    private static CompletableFuture<Reply> queryPage(ArcstoreClient client, ApiRequest request) {
        return client.queryPageAsync(QueryRequest.parse(request.getBody()))
                .thenApply(page -> Reply.ofJson(
                        estimateBytes(page.documents()), writer -> ResultFields.addQueryPage(writer, page)));
    }

    private static long estimateBytes(Page page) {
        long byteCount = ESTIMATED_ENVELOPE_BYTES;
        for (SubringResult subring : page.subrings()) {
            byteCount += estimateBytes(subring.documents());
        }
        return byteCount;
    }

    private static long estimateBytes(List<Document> documents) {
        long byteCount = ESTIMATED_ENVELOPE_BYTES;
        for (Document document : documents) {
            byteCount += ESTIMATED_ENVELOPE_BYTES + document.stored().getByteCount();
        }
        return byteCount;
    }
}
