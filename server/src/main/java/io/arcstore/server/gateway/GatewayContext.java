package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.server.monitoring.ProcessMetrics;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the connections of a gateway share.
 *
 * @param ownClient serves the public endpoints
 * @param workers parses and renders large bodies, which would delay the other connections of an event loop
 * @param bufferedBytes the size of all request bodies in progress and all small responses not yet sent
 * @param activeRequestCount the complete requests whose response has not been sent
 */
record GatewayContext(
        GatewayOptions options,
        List<Endpoint> endpoints,
        BearerAuthenticator authenticator,
        ArcstoreClient ownClient,
        Executor workers,
        ProcessMetrics metrics,
        AtomicLong bufferedBytes,
        LargeReplyBudget largeReplyBudget,
        AtomicInteger activeRequestCount) {}
