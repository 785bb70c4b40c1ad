package io.arcstore.client;

import io.arcstore.model.Feature;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The clients of {@code import} and {@code restore}, whose writes a later run can expire; see {@link Request.ExpireBulkWrites}. */
public final class BulkWriters {
    public static final Duration WRITE_TIMEOUT = Duration.ofMillis(Request.ExpireBulkWrites.WRITE_TIMEOUT_MILLIS);

    private BulkWriters() {}

    /** Like {@link ArcstoreClient#open}, with {@link #WRITE_TIMEOUT}. */
    public static ArcstoreClient openClient(ClientOptions options) {
        return new NettyClient(
                options.withWriteTimeout(WRITE_TIMEOUT),
                () -> IoThreads.create(options.ioThreadCount()),
                null,
                /* isBulkWriter= */ true);
    }

    /** Sends a batch with {@link Request.Write#restoreId} through {@code client}, which is from {@link #openClient}. */
    public static CompletableFuture<Long> writeRestoreBatch(
            ArcstoreClient client, long restoreId, List<Operation> operations) {
        return ((NettyClient) client)
                .submitWrite(operations, /* isTransaction= */ false, restoreId, WriteResult::version);
    }

    /** Like {@link #writeRestoreBatch}, for the operations of several roots. */
    public static CompletableFuture<Long> writeRestoreTransaction(
            ArcstoreClient client, long restoreId, List<Operation> operations) {
        return ((NettyClient) client)
                .submitWrite(operations, /* isTransaction= */ true, restoreId, WriteResult::version);
    }

    /** Yields whether every write that any bulk writer has sent before this call is now logged, or never will be. */
    public static CompletableFuture<Boolean> expireWrites(ArcstoreClient client, Topology topology) {
        if (!topology.isEnabled(Feature.BULK_WRITE_EXPIRY)) {
            return CompletableFuture.completedFuture(false);
        }
        Request request = new Request.ExpireBulkWrites(topology.getCluster().updatedEpoch());
        List<CompletableFuture<Response>> calls = topology.getCluster().members().stream()
                .map(member -> client.callNodeAsync(member.id(), request, WRITE_TIMEOUT))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .handle((result, failure) ->
                        failure == null && calls.stream().allMatch(call -> call.join() instanceof Response.Done));
    }
}
