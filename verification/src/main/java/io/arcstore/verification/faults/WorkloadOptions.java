package io.arcstore.verification.faults;

import io.arcstore.client.ClientOptions;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The callers of a {@link Workload}.
 *
 * @param gateway receives a share of the calls, unless it is null
 * @param usesNodeHttp whether most HTTP calls go to nodes instead, and are a larger share
 * @param hasPreviousGateway whether the gateway runs the previous release, which has no transactions
 * @param writesCatalogs whether a {@link CatalogLoad} runs too
 */
record WorkloadOptions(
        ClientOptions client,
        int clientCount,
        @Nullable URI gateway,
        boolean usesNodeHttp,
        boolean hasPreviousGateway,
        boolean writesCatalogs) {
    static final int DEFAULT_CLIENT_COUNT = 4;
}
