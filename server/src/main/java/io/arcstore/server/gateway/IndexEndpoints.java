package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.IndexStatus;
import io.arcstore.server.audit.AuditEvent;
import io.arcstore.server.gateway.json.IndexFields;
import io.arcstore.server.http.ApiRequest;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The endpoints that create, describe and delete indexes. */
final class IndexEndpoints {
    private static final String LIST_PATH = "/v1/indexes";
    private static final String INDEX_PATH = LIST_PATH + "/" + Endpoint.NAME;
    private static final int MAX_BODY_BYTES = 64 << 10;

    private IndexEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints() {
        return List.of(
                Endpoint.of(HttpMethod.GET, LIST_PATH, (client, _) -> listIndexes(client)),
                Endpoint.of(HttpMethod.GET, INDEX_PATH, IndexEndpoints::getIndex),
                Endpoint.of(HttpMethod.PUT, INDEX_PATH, IndexEndpoints::createIndex)
                        .withMaxBodyBytes(MAX_BODY_BYTES),
                Endpoint.of(HttpMethod.DELETE, INDEX_PATH, IndexEndpoints::deleteIndex));
    }

    private static CompletableFuture<Reply> listIndexes(ArcstoreClient client) {
        return client.listIndexesAsync()
                .thenApply(indexes -> Reply.ofJson(writer -> IndexFields.addList(writer, indexes)));
    }

    private static CompletableFuture<Reply> getIndex(ArcstoreClient client, ApiRequest request) {
        return client.getIndexAsync(getName(request)).thenApply(IndexEndpoints::createReply);
    }

    private static CompletableFuture<Reply> createIndex(ArcstoreClient client, ApiRequest request) {
        // Any token can send a malformed body, so recording those would let it rotate the audit log.
        IndexDefinition definition = IndexFields.parseDefinition(getName(request), request.getBody());
        declareChange(request, "create_index");
        return client.createIndexAsync(definition).thenApply(IndexEndpoints::createReply);
    }

    private static CompletableFuture<Reply> deleteIndex(ArcstoreClient client, ApiRequest request) {
        String name = getName(request);
        declareChange(request, "delete_index");
        return client.deleteIndexAsync(name).thenApply(_ -> Reply.ofJson(writer -> writer.addString("name", name)));
    }

    private static void declareChange(ApiRequest request, String action) {
        String name = getName(request);
        request.setAuditEvents(
                List.of(new AuditEvent(AuditEvent.Category.ADMIN, action, json -> json.addString("name", name))));
    }

    private static String getName(ApiRequest request) {
        IndexDefinition.checkName(request.getName());
        return request.getName();
    }

    private static Reply createReply(IndexStatus status) {
        return Reply.ofJson(writer -> IndexFields.addStatus(writer, status));
    }
}
