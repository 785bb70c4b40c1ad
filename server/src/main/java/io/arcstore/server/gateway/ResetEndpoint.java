package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Role;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;

/** {@code POST /dev/reset}, which only {@code arcstore dev} serves. */
public final class ResetEndpoint {
    private ResetEndpoint() {}

    /** {@code resetAction} may block, since it gets a thread of its own. */
    public static Endpoint<ArcstoreClient> create(Runnable resetAction) {
        return Endpoint.of(HttpMethod.POST, "/dev/reset", (client, _) -> {
            if (client instanceof AuthorizedClient limited) {
                limited.token().requireClusterWide(Role.ADMIN);
            }
            return CompletableFuture.runAsync(resetAction, task -> new Thread(task, "arcstore-reset").start())
                    .thenApply(_ -> Reply.ofJson(writer -> writer.addString("status", "ok")));
        });
    }
}
