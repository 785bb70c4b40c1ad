package io.arcstore.server.gateway;

import io.arcstore.model.Limits;
import io.arcstore.server.http.DescriptorLimit;
import io.arcstore.server.security.ServerTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway listens.
 *
 * @param stallTimeout how long an incomplete request may send nothing before it is refused
 * @param maxBufferedBytes the size of buffered bodies above which requests are refused with OVERLOADED, and that of unsent large responses above which further ones wait
 * @param maxConnectionCount above it, the connection that has been idle longest is closed
 * @param auditDirectory null if the audit records go to the log of the process
 */
public record GatewayOptions(
        InetSocketAddress address,
        int threadCount,
        Duration stallTimeout,
        long maxBufferedBytes,
        int maxConnectionCount,
        @Nullable ServerTls tls,
        @Nullable Path auditDirectory) {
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
                DescriptorLimit.limitConnectionCount(
                        Math.toIntExact(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION)),
                tls,
                null);
    }

    /** Creates {@code directory}, so that an unusable one fails the start. */
    public GatewayOptions withAuditDirectory(Path directory) throws IOException {
        if (!Files.isWritable(Files.createDirectories(directory))) {
            throw new IOException("the audit directory " + directory + " is not writable");
        }
        return new GatewayOptions(
                address, threadCount, stallTimeout, maxBufferedBytes, maxConnectionCount, tls, directory);
    }
}
