package io.arcstore.server.gateway;

import io.arcstore.model.Limits;
import io.arcstore.server.security.ServerTls;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway listens.
 *
 * @param stallTimeout how long an incomplete request may send nothing before it is refused
 * @param maxBufferedBytes the size of buffered bodies above which requests are refused with OVERLOADED, and that of unsent large responses above which further ones wait
 * @param maxConnectionCount above it, the connection that has been idle longest is closed
 */
public record GatewayOptions(
        InetSocketAddress address,
        int threadCount,
        Duration stallTimeout,
        long maxBufferedBytes,
        int maxConnectionCount,
        @Nullable ServerTls tls) {
    /** Four times the heap that a connection can take outside of the other limits. */
    private static final int HEAP_BYTES_PER_CONNECTION = 64 << 10;

    public GatewayOptions {
        ServerTls.requireOffLoopback(address, tls);
    }

    /** Returns the defaults. Parsing and forwarding a body needs about six times its size, hence a 16th of the heap. */
    public static GatewayOptions of(InetSocketAddress address, int threadCount, @Nullable ServerTls tls) {
        return new GatewayOptions(
                address,
                threadCount,
                Duration.ofSeconds(10),
                Math.max(2L * Limits.MAX_BATCH_BYTES, Runtime.getRuntime().maxMemory() / 16),
                Math.toIntExact(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION),
                tls);
    }
}
