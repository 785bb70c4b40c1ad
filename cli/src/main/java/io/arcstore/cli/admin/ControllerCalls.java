package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Response;
import java.time.Duration;
import java.util.function.LongFunction;

/** Calls to the controller whose refusals end the command. */
final class ControllerCalls {
    /** Covers a failover of the controller, and a dry run that waits for the first reports to the new leader. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private ControllerCalls() {}

    /** Returns the response as {@code responseType}, or throws {@link ArcstoreException} for a refusal. */
    static <T extends Response> T call(ArcstoreClient client, ControllerRequest request, Class<T> responseType) {
        return client.callController(request, TIMEOUT).requireType(responseType);
    }

    /** Sends a request that relies on the latest epoch, and a new one if another change commits in between. */
    static <T extends Response> T callAtLatestEpoch(
            ArcstoreClient client, LongFunction<ControllerRequest> createRequest, Class<T> responseType) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            try {
                return call(
                        client, createRequest.apply(fetchLatestTopology(client).getEpoch()), responseType);
            } catch (ArcstoreException failure) {
                if (failure.getCode() != ErrorCode.CONDITION_FAILED || System.nanoTime() - deadlineNanos >= 0) {
                    throw failure;
                }
            }
        }
    }

    /** Returns a topology that includes every epoch committed before this call. */
    static Topology fetchLatestTopology(ArcstoreClient client) {
        Topology known = client.fetchTopology();
        TopologyDelta delta = call(
                        client, new ControllerRequest.ConfirmTopology(known.getEpoch()), Response.TopologyResult.class)
                .delta();
        return known.canApply(delta) ? known.apply(delta) : known;
    }
}
