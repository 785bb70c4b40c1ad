package io.arcstore.cli.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a gateway cannot use its cluster. Its responses omit the cause, which names nodes, until a token is verified. */
final class ConnectivityLogger {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectivityLogger.class);
    private static final long INTERVAL_SECONDS = 5;
    private static final int FAILURES_PER_WARNING = 6;

    private int failureCount;

    private ConnectivityLogger() {}

    /** Polls on a daemon thread until the process exits. */
    static void startPolling(Supplier<ArcstoreClient> clientSupplier) {
        ConnectivityLogger logger = new ConnectivityLogger();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofVirtual().name("arcstore-connectivity").factory())
                .scheduleWithFixedDelay(
                        () -> logger.probeCluster(clientSupplier.get()), 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    private void probeCluster(ArcstoreClient client) {
        try {
            client.fetchTopology();
            if (failureCount > 0) {
                LOG.info("The gateway can fetch the topology again");
            }
            failureCount = 0;
        } catch (ArcstoreException failure) {
            if (failureCount++ % FAILURES_PER_WARNING == 0) {
                LOG.warn("The gateway cannot fetch the topology: {}: {}", failure.getCode(), failure.getMessage());
            }
        }
    }
}
