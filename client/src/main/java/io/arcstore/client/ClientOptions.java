package io.arcstore.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
 */
public record ClientOptions(
        List<String> seeds,
        String token,
        @Nullable Path caFile,
        Duration readTimeout,
        Duration writeTimeout,
        Duration statusTimeout,
        int ioThreadCount,
        int maxInFlightRequests) {
    public static final Duration DEFAULT_WRITE_TIMEOUT = Duration.ofSeconds(10);

    public ClientOptions {
        seeds = List.copyOf(seeds);
        requirePositive("the number of seeds", seeds.size());
        requirePositive("readTimeout in milliseconds", readTimeout.toMillis());
        requirePositive("writeTimeout in milliseconds", writeTimeout.toMillis());
        requirePositive("statusTimeout in milliseconds", statusTimeout.toMillis());
        requirePositive("ioThreadCount", ioThreadCount);
        requirePositive("maxInFlightRequests", maxInFlightRequests);
    }

    /** Returns the defaults: 5 s for reads, 10 s for writes, 2 s for status, one I/O thread, 16,384 calls in flight. */
    public static ClientOptions of(List<String> seeds, String token) {
        return new ClientOptions(
                seeds, token, null, Duration.ofSeconds(5), DEFAULT_WRITE_TIMEOUT, Duration.ofSeconds(2), 1, 16_384);
    }

    public ClientOptions withSeeds(List<String> addresses) {
        return new ClientOptions(
                addresses, token, caFile, readTimeout, writeTimeout, statusTimeout, ioThreadCount, maxInFlightRequests);
    }

    public ClientOptions withCaFile(@Nullable Path file) {
        return new ClientOptions(
                seeds, token, file, readTimeout, writeTimeout, statusTimeout, ioThreadCount, maxInFlightRequests);
    }

    public ClientOptions withReadTimeout(Duration timeout) {
        return new ClientOptions(
                seeds, token, caFile, timeout, writeTimeout, statusTimeout, ioThreadCount, maxInFlightRequests);
    }

    public ClientOptions withWriteTimeout(Duration timeout) {
        return new ClientOptions(
                seeds, token, caFile, readTimeout, timeout, statusTimeout, ioThreadCount, maxInFlightRequests);
    }

    public ClientOptions withStatusTimeout(Duration timeout) {
        return new ClientOptions(
                seeds, token, caFile, readTimeout, writeTimeout, timeout, ioThreadCount, maxInFlightRequests);
    }

    public ClientOptions withIoThreadCount(int count) {
        return new ClientOptions(
                seeds, token, caFile, readTimeout, writeTimeout, statusTimeout, count, maxInFlightRequests);
    }

    public ClientOptions withMaxInFlightRequests(int count) {
        return new ClientOptions(seeds, token, caFile, readTimeout, writeTimeout, statusTimeout, ioThreadCount, count);
    }

    /** Omits the token, so that the options can be logged. */
    @Override
    public String toString() {
        return "ClientOptions[seeds=" + seeds + ", ioThreadCount=" + ioThreadCount + "]";
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + " is " + value + "; expected at least 1");
        }
    }
}
