package io.arcstore.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How a client connects.
 *
 * @param seeds {@code host:port} of one or more nodes
 * @param caFile the PEM certificate of the authority of the cluster; without it the client connects only to loopback
 * @param readTimeout the time after which a read fails with UNAVAILABLE, retries included
 * @param writeTimeout the time after which a write fails with UNAVAILABLE or OUTCOME_UNKNOWN, retries included
 * @param statusTimeout the time after which a node that has not sent its status counts as unreachable
 * @param maxInFlightRequests the number of incomplete calls above which a call fails with OVERLOADED
 * @param clusterId the only cluster that the client uses. Without it, the client takes the cluster of the seeds that answer first.
 */
public record ClientOptions(
        List<String> seeds,
        String token,
        @Nullable Path caFile,
        Duration readTimeout,
        Duration writeTimeout,
        Duration statusTimeout,
        int ioThreadCount,
        int maxInFlightRequests,
        @Nullable String clusterId) {
    public static final Duration DEFAULT_WRITE_TIMEOUT = Duration.ofSeconds(10);
    public static final int MAX_IO_THREAD_COUNT = 1024;

    /** A longer timeout is reduced to this one, whose sums in nanoseconds cannot overflow. */
    public static final Duration MAX_TIMEOUT = Duration.ofDays(365);

    public ClientOptions {
        seeds = List.copyOf(seeds);
        requirePositive("the number of seeds", seeds.size());
        readTimeout = normalizeTimeout("readTimeout", readTimeout);
        writeTimeout = normalizeTimeout("writeTimeout", writeTimeout);
        statusTimeout = normalizeTimeout("statusTimeout", statusTimeout);
        if (ioThreadCount < 1 || ioThreadCount > MAX_IO_THREAD_COUNT) {
            throw new IllegalArgumentException(
                    "ioThreadCount is " + ioThreadCount + "; expected 1 to " + MAX_IO_THREAD_COUNT);
        }
        requirePositive("maxInFlightRequests", maxInFlightRequests);
        if (clusterId != null && clusterId.isBlank()) {
            throw new IllegalArgumentException(
                    "clusterId is blank; expected the id that 'arcstore cluster init' has printed, or null");
        }
    }

    /** Returns the defaults: 5 s for reads, 10 s for writes, 2 s for status, one I/O thread, 16,384 calls in flight. */
    public static ClientOptions of(List<String> seeds, String token) {
        return new ClientOptions(
                seeds,
                token,
                null,
                Duration.ofSeconds(5),
                DEFAULT_WRITE_TIMEOUT,
                Duration.ofSeconds(2),
                1,
                16_384,
                null);
    }

    public ClientOptions withSeeds(List<String> addresses) {
        return new ClientOptions(
                addresses,
                token,
                caFile,
                readTimeout,
                writeTimeout,
                statusTimeout,
                ioThreadCount,
                maxInFlightRequests,
                clusterId);
    }

    public ClientOptions withCaFile(@Nullable Path file) {
        return new ClientOptions(
                seeds,
                token,
                file,
                readTimeout,
                writeTimeout,
                statusTimeout,
                ioThreadCount,
                maxInFlightRequests,
                clusterId);
    }

    public ClientOptions withReadTimeout(Duration timeout) {
        return new ClientOptions(
                seeds,
                token,
                caFile,
                timeout,
                writeTimeout,
                statusTimeout,
                ioThreadCount,
                maxInFlightRequests,
                clusterId);
    }

    public ClientOptions withWriteTimeout(Duration timeout) {
        return new ClientOptions(
                seeds,
                token,
                caFile,
                readTimeout,
                timeout,
                statusTimeout,
                ioThreadCount,
                maxInFlightRequests,
                clusterId);
    }

    public ClientOptions withStatusTimeout(Duration timeout) {
        return new ClientOptions(
                seeds,
                token,
                caFile,
                readTimeout,
                writeTimeout,
                timeout,
                ioThreadCount,
                maxInFlightRequests,
                clusterId);
    }

    public ClientOptions withIoThreadCount(int count) {
        return new ClientOptions(
                seeds, token, caFile, readTimeout, writeTimeout, statusTimeout, count, maxInFlightRequests, clusterId);
    }

    public ClientOptions withMaxInFlightRequests(int count) {
        return new ClientOptions(
                seeds, token, caFile, readTimeout, writeTimeout, statusTimeout, ioThreadCount, count, clusterId);
    }

    public ClientOptions withClusterId(@Nullable String id) {
        return new ClientOptions(
                seeds, token, caFile, readTimeout, writeTimeout, statusTimeout, ioThreadCount, maxInFlightRequests, id);
    }

    /** Omits the token, so that the options can be logged. */
    @Override
    public String toString() {
        return "ClientOptions[seeds=" + seeds + ", ioThreadCount=" + ioThreadCount + "]";
    }

    private static Duration normalizeTimeout(String name, Duration timeout) {
        requirePositive(name + " in milliseconds", TimeUnit.MILLISECONDS.convert(timeout));
        return timeout.compareTo(MAX_TIMEOUT) > 0 ? MAX_TIMEOUT : timeout;
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + " is " + value + "; expected at least 1");
        }
    }
}
