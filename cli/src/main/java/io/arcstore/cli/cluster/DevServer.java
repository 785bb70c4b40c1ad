package io.arcstore.cli.cluster;

import io.arcstore.cli.security.Secrets;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.server.gateway.Gateway;
import io.arcstore.server.gateway.GatewayOptions;
import io.arcstore.server.gateway.ResetEndpoint;
import io.arcstore.storage.log.SharedMemoryFile;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A node and a gateway in one process. A persistent directory has the layout of a local cluster, so the other commands
 * work on it.
 */
final class DevServer implements AutoCloseable {
    private static final int DEFAULT_PERSISTENT_PORT = 7400;
    private static final InetAddress HOST = InetAddress.ofLiteral(ClusterDirectory.HOST);

    private final boolean isTemporary;
    private final ClusterDirectory directory;
    private final Consumer<Throwable> failureListener;
    private @Nullable Gateway gateway;

    // Guarded by this.
    private @Nullable EmbeddedNode node;
    private @Nullable ArcstoreClient client;
    private @Nullable String clusterId;
    private boolean isClosed;

    /** What a client needs. */
    record Access(String url, String token, List<String> seeds) {}

    /** {@code failureListener} gets each failure after which the server cannot continue. */
    DevServer(@Nullable Path persistentDirectory, Consumer<Throwable> failureListener) throws IOException {
        this.isTemporary = persistentDirectory == null;
        this.directory = new ClusterDirectory(
                persistentDirectory == null ? Files.createTempDirectory("arcstore-dev-") : persistentDirectory);
        this.failureListener = failureListener;
    }

    /** Returns once reads and writes succeed. */
    synchronized Access start(@Nullable Integer port) throws IOException {
        ClusterFile file = ClusterFile.exists(directory.getPath()) ? loadFile() : describeCluster(port);
        EmbeddedNode started = startNode(file);
        EventLoopGroup eventLoops = Gateway.createEventLoops(1);
        client = Gateway.openClient(started.getClientOptions(), eventLoops);
        int httpPort = port != null ? port : URI.create(file.gateway()).getPort();
        gateway = new Gateway(
                GatewayOptions.of(new InetSocketAddress(HOST, httpPort), 1, null),
                eventLoops,
                client,
                file.token(),
                List.of(ResetEndpoint.create(() -> resetCluster(file, eventLoops))));
        String url = gateway.getUrl();
        if (isTemporary || Files.exists(directory.getCreationMarker())) {
            clusterId = started.createCluster();
            Files.deleteIfExists(directory.getCreationMarker());
        } else {
            started.awaitCluster();
        }
        String servedClusterId = client.fetchTopology().getClusterId();
        if (!isTemporary) {
            directory.updateFile(current ->
                    new ClusterFile(url, 0, current.token(), current.seeds(), current.nodes(), servedClusterId));
        }
        return new Access(url, file.token(), file.seeds());
    }

    @Override
    public void close() throws IOException {
        // A reset in progress needs the monitor and the event loops of the gateway.
        synchronized (this) {
            isClosed = true;
        }
        if (gateway != null) {
            gateway.close();
        }
        stopNode();
        if (isTemporary) {
            FileUtils.deleteDirectory(directory.getPath().toFile());
        }
    }

    private ClusterFile loadFile() throws IOException {
        ClusterFile file = directory.loadFile();
        if (file.nodes().size() != 1 || Files.exists(directory.getTlsDirectory())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "--directory " + directory.getPath()
                            + " has a cluster with several nodes or with TLS; start it with 'arcstore cluster start'");
        }
        directory.restrictPermissions();
        return file;
    }

    private ClusterFile describeCluster(@Nullable Integer port) throws IOException {
        int httpPort = Objects.requireNonNullElse(port, isTemporary ? 0 : DEFAULT_PERSISTENT_PORT);
        int nodePort = requireFreePort(isTemporary || httpPort == 0 ? 0 : requireFreePort(httpPort) + 1);
        ClusterFile.Node member = directory.describeNode(1, nodePort - 1, "z1");
        ClusterFile file = new ClusterFile(
                "http://" + ClusterDirectory.HOST + ":" + httpPort,
                0,
                Secrets.generateSecret(),
                List.of(member.address()),
                List.of(member));
        if (!isTemporary) {
            directory.createFile(file);
        }
        return file;
    }

    /** Returns {@code port}, or any free port for 0. A directory must not record a port that another program has. */
    private static int requireFreePort(int port) throws IOException {
        try (ServerSocket socket = new ServerSocket(port, 1, HOST)) {
            return socket.getLocalPort();
        } catch (IOException failure) {
            throw new IOException(
                    "cannot listen on " + ClusterDirectory.HOST + ":" + port + ": " + failure.getMessage(), failure);
        }
    }

    private synchronized EmbeddedNode startNode(ClusterFile file) {
        ClusterFile.Node member = file.nodes().getFirst();
        node = new EmbeddedNode(member, directory.getDataDirectory(member.id()), file.token(), failureListener);
        return node;
    }

    /** Also deletes all that the node has stored, if that is temporary. */
    private synchronized void stopNode() throws IOException {
        if (client != null) {
            client.close();
        }
        if (node != null) {
            node.close();
        }
        if (isTemporary && clusterId != null) {
            Files.deleteIfExists(new SharedMemoryFile(Path.of("/dev/shm"), "n1").getFile(clusterId));
            FileUtils.cleanDirectory(directory.getPath().toFile());
        }
    }

    /** Replaces the cluster, because deleting its documents would keep its idempotency keys, tokens and settings. */
    private synchronized void resetCluster(ClusterFile file, EventLoopGroup eventLoops) {
        if (!isTemporary) {
            throw new ArcstoreException(
                    ErrorCode.FORBIDDEN, "only temporary data can be reset, and this server has a --directory");
        }
        if (isClosed) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the server is stopping");
        }
        try {
            stopNode();
            EmbeddedNode started = startNode(file);
            clusterId = started.createCluster();
            client = Gateway.openClient(started.getClientOptions(), eventLoops);
            client.fetchTopology();
            Objects.requireNonNull(gateway).replaceClient(client, file.token());
        } catch (IOException | RuntimeException failure) {
            failureListener.accept(failure);
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the reset failed, and the server stops: " + failure);
        }
    }
}
