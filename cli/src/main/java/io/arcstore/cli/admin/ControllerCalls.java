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
public final class ControllerCalls {
    /** Covers a failover of the controller, and a dry run that waits for the first reports to the new leader. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** A call at the deadline still gets its answer, which the controller delays for up to 1 s while fences are pending. */
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(2);

    private ControllerCalls() {}

    /** Returns the response as {@code responseType}, or throws {@link ArcstoreException} for a refusal. */
    public static <T extends Response> T call(ArcstoreClient client, ControllerRequest request, Class<T> responseType) {
        return call(client, request, responseType, Deadline.NONE);
    }

    static <T extends Response> T call(
            ArcstoreClient client, ControllerRequest request, Class<T> responseType, Deadline deadline) {
        return client.callController(request, deadline.clampRemaining(MIN_TIMEOUT, TIMEOUT))
                .requireType(responseType);
    }

    /** Sends a request that relies on the latest epoch, and a new one after CONDITION_FAILED, which proves that the first had no effect. */
    public static <T extends Response> T callAtLatestEpoch(
            ArcstoreClient client, LongFunction<ControllerRequest> createRequest, Class<T> responseType) {
        return callAtLatestEpoch(client, createRequest, responseType, Deadline.NONE);
    }

    static <T extends Response> T callAtLatestEpoch(
            ArcstoreClient client,
            LongFunction<ControllerRequest> createRequest,
            Class<T> responseType,
            Deadline deadline) {
        long deadlineNanos = System.nanoTime()
                + deadline.clampRemaining(MIN_TIMEOUT, TIMEOUT).toNanos();
        Topology topology = fetchLatestTopology(client, deadline);
        while (true) {
            long requestEpoch = topology.getEpoch();
            Response response = client.callController(
                    createRequest.apply(requestEpoch), deadline.clampRemaining(MIN_TIMEOUT, TIMEOUT));
            if (!(response instanceof Response.ErrorResponse error)
                    || error.code() != ErrorCode.CONDITION_FAILED
                    || error.isFinal()
                    || System.nanoTime() - deadlineNanos >= 0) {
                return response.requireType(responseType);
            }
            topology = fetchLatestTopology(client, deadline);
            if (topology.getCluster().updatedEpoch() <= requestEpoch) {
                // A controller of release 0.3.1 does not mark its refusal of a finalization as final.
                return response.requireType(responseType);
            }
        }
    }

    /** Returns a topology that includes every epoch committed before this call. */
    public static Topology fetchLatestTopology(ArcstoreClient client) {
        return fetchLatestTopology(client, Deadline.NONE);
    }

    static Topology fetchLatestTopology(ArcstoreClient client, Deadline deadline) {
        Topology known = client.fetchTopology();
        TopologyDelta delta = call(
                        client,
                        new ControllerRequest.ConfirmTopology(known.getEpoch()),
                        Response.TopologyResult.class,
                        deadline)
                .delta();
        return known.canApply(delta) ? known.apply(delta) : known;
    }
}
