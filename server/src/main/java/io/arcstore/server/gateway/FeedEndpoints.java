package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Feed;
import io.arcstore.server.gateway.json.FeedFields;
import io.arcstore.server.http.ApiRequest;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The endpoint that reads a feed. */
final class FeedEndpoints {
    private static final int MAX_BODY_BYTES = 16 << 10;

    private FeedEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints() {
        return List.of(Endpoint.of(HttpMethod.POST, Endpoint.FEED_READ_PATH, FeedEndpoints::readFeed)
                .withMaxBodyBytes(MAX_BODY_BYTES));
    }

    private static CompletableFuture<Reply> readFeed(ArcstoreClient client, ApiRequest request) {
        Feed.checkName(request.getName());
        return client.readFeedAsync(FeedFields.parseRequest(request.getName(), request.getBody()))
                .thenApply(page -> Reply.ofJson(
                        page.countBytes() + 2L * page.cursor().length(), writer -> FeedFields.addPage(writer, page)));
    }
}
