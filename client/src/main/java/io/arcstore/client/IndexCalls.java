package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.IndexStatus;
import io.arcstore.protocol.Response;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The calls to the controller that create, describe and delete indexes. */
final class IndexCalls {
    /** Covers a failover of the controller. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_CREATE_ATTEMPTS = 8;
    private static final SecureRandom RANDOM = new SecureRandom();

    private IndexCalls() {}

    static CompletableFuture<ControllerResponse.IndexList> listIndexes(ArcstoreClient client) {
        return client.callControllerAsync(new ControllerRequest.ListIndexes(), TIMEOUT)
                .thenApply(response -> response.requireType(ControllerResponse.IndexList.class));
    }

    static CompletableFuture<IndexStatus> getIndex(ArcstoreClient client, String name) {
        return listIndexes(client)
                .thenApply(list -> list.indexes().stream()
                        .filter(status -> status.index().getName().equals(name))
                        .findFirst()
                        .orElseThrow(
                                () -> new ArcstoreException(ErrorCode.NOT_FOUND, "no index is named '" + name + "'")));
    }

    static CompletableFuture<IndexStatus> createIndex(ArcstoreClient client, IndexDefinition definition) {
        return attemptCreation(client, definition, 1);
    }

    static CompletableFuture<Long> deleteIndex(ArcstoreClient client, String name) {
        return getIndex(client, name)
                .thenCompose(status -> client.callControllerAsync(
                        new ControllerRequest.DeleteIndex(status.index().id()), TIMEOUT))
                .thenApply(response ->
                        response.requireType(ControllerResponse.Committed.class).epoch());
    }

    /** The request relies on the latest epoch, so that a delayed copy cannot create the index again after its deletion. */
    private static CompletableFuture<IndexStatus> attemptCreation(
            ArcstoreClient client, IndexDefinition definition, int attemptNumber) {
        return listIndexes(client)
                .thenCompose(list -> client.callControllerAsync(
                        new ControllerRequest.CreateIndex(definition, RANDOM.nextLong(), list.epoch()), TIMEOUT))
                .thenCompose(response -> {
                    if (response instanceof Response.ErrorResponse error
                            && error.code() == ErrorCode.CONDITION_FAILED) {
                        if (attemptNumber == MAX_CREATE_ATTEMPTS) {
                            throw new ArcstoreException(ErrorCode.UNAVAILABLE, error.message());
                        }
                        return attemptCreation(client, definition, attemptNumber + 1);
                    }
                    response.requireType(ControllerResponse.Committed.class);
                    return getIndex(client, definition.name());
                });
    }
}
