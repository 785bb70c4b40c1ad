package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import io.arcstore.verification.history.ClientOperations;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.Operation.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An interface through which a batch or a transaction is sent. */
interface TransactionSender {
    /** With {@code isTransaction}, the mutations may lie in several roots. */
    record Request(
            List<Mutation> mutations,
            boolean isTransaction,
            @Nullable String idempotencyKey) {}

    record Answer(long version, List<Result> results) {}

    CompletableFuture<Answer> sendRequest(Request request);

    static TransactionSender ofClient(ArcstoreClient client) {
        return request -> {
            List<Operation> operations = new ArrayList<>(request.mutations().stream()
                    .map(RecordingClient::toOperation)
                    .toList());
            operations.set(0, operations.getFirst().withIdempotencyKey(request.idempotencyKey()));
            return (request.isTransaction()
                            ? client.executeTransactionAsync(operations)
                            : client.executeBatchAsync(operations))
                    .thenApply(result -> new Answer(
                            result.version(), ClientOperations.convertResults(result, RootHistory::decodeValue)));
        };
    }
}
