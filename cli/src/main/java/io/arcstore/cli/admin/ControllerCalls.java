package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Response;
import java.time.Duration;

/** Calls to the controller whose refusals end the command. */
final class ControllerCalls {
    /** Covers a failover of the controller, and a dry run that waits for the first reports to the new leader. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private ControllerCalls() {}

    /** Returns the response as {@code responseType}, or throws {@link ArcstoreException} for a refusal. */
    static <T extends Response> T call(ArcstoreClient client, ControllerRequest request, Class<T> responseType) {
        Response response = client.callController(request, TIMEOUT);
        if (response instanceof Response.Refusal refusal) {
            throw new ArcstoreException(refusal.code(), refusal.message());
        }
        return responseType.cast(response);
    }

    /** Returns a topology that includes every epoch committed before this call. */
    static Topology fetchLatestTopology(ArcstoreClient client) {
        return Topology.create(call(client, new ControllerRequest.ConfirmTopology(0), Response.TopologyResult.class)
                .delta());
    }
}
