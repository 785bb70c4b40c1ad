package io.arcstore.server;

import io.arcstore.client.options.PrivateFiles;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.node.Node;
import io.arcstore.node.lifecycle.DurableReplica;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.port.NodePorts;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.RestoreRequest;
import io.arcstore.server.archive.ArchiveService;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.net.NodeLoop;
import io.arcstore.server.net.NodeNetwork;
import io.arcstore.server.restore.RestoreService;
import io.arcstore.storage.DataDirectory;
import io.arcstore.storage.SavedDirectory;
import io.arcstore.storage.common.ReopenRequiredException;
import io.arcstore.storage.log.SharedMemoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One start of a node: it connects a {@link Node} to its stores, its sockets and its event loop. */
final class NodeServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);

    private final NodeConfiguration configuration;
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final NodeLoop loop = new NodeLoop(termination::completeExceptionally);
    private final NodeNetwork network;
    private final ClusterJoiner joiner;
    private final HistoryProber historyProber;
    private final SharedMemoryFile restartMemory;
    private final RestoreService restores;
    private @Nullable Node node;
    private @Nullable ArchiveService archives;
    private List<Path> quarantines = List.of();

    NodeServer(NodeConfiguration configuration) {
        this.configuration = configuration;
        network = new NodeNetwork(configuration, loop, this::handleRequest);
        restartMemory =
                new SharedMemoryFile(Path.of("/dev/shm"), configuration.member().id());
        joiner = new ClusterJoiner(configuration, loop, network::getAnnouncedAddresses);
        restores = new RestoreService(
                configuration,
                (byteCount, task) -> loop.execute(
                        () -> getNode().getArchiveSource().getPacer().submitTask(byteCount, task)));
        historyProber = new HistoryProber(configuration, loop, network);
    }

    /** Recovers from {@code directory} and starts listening. A failure of the node is a {@link CompletionException}. */
    void start(DataDirectory directory) throws IOException {
        // The recovery replaces the watermark, so every refusal must precede it.
        try (var _ = NodeNetwork.reserveAddress(configuration.listenAddress())) {
            recoverStores(directory);
        }
        network.listen(configuration.listenAddress());
        loop.execute(() -> joiner.start(getNode(), quarantines.isEmpty()));
        loop.execute(this::stopIfRemoved);
    }

    private void recoverStores(DataDirectory directory) throws IOException {
        PrivateFiles.restrictTree(directory.getPath());
        restartMemory.bindToFile(directory.getStartMarkerFile(), directory.getDisk());
        DataDirectory.Stores stores = directory.openStores(
                MemoryBudget.ofHeap(configuration.heapBytes()).storeBytes(), loop, this::reportStoreFailure);
        quarantines = directory.listQuarantines();
        stores.log().setMinSyncInterval(loop::getMinSyncIntervalNanos);
        NodePorts ports = new NodePorts(
                loop,
                new SplittableRandom(new SecureRandom().nextLong()),
                network.getTransport(),
                stores.log(),
                stores.documents(),
                restartMemory,
                new SavedDirectory(directory.getPath()));
        CompletableFuture<Node> recovery = new CompletableFuture<>();
        loop.execute(() -> recovery.complete(recoverNode(ports)));
        CompletableFuture.anyOf(termination, recovery).join();
    }

    /** Hands over the leaderships, which ends {@link #awaitTermination}. Any thread may call it. */
    void requestStop() {
        loop.execute(() -> getNode().prepareToStop(() -> {
            // A later message could raise a term that is never synced, and the next start would count as a reboot.
            loop.stopTasks();
            termination.complete(true);
        }));
    }

    /** Returns after {@link #requestStop}, or throws the failure of the node as a {@link CompletionException}. */
    void awaitTermination() {
        try {
            termination.join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof SupersededHistoryException) {
                // Its epoch belongs to the fork.
                restartMemory.invalidateWatermark();
            }
            throw failure;
        }
    }

    @Override
    public void close() throws IOException {
        restores.close();
        joiner.close();
        historyProber.close();
        network.closeHttp();
        loop.close();
        network.closeAuditLog();
        if (archives != null) {
            archives.close();
        }
        restartMemory.close();
    }

    /** After a failed sync, the page cache can show records that are not on the disk. */
    private void reportStoreFailure(Throwable failure) {
        if (!(failure instanceof ReopenRequiredException)) {
            restartMemory.invalidateWatermark();
        }
        loop.reportFailure(failure);
    }

    private Node recoverNode(NodePorts ports) {
        node = new Node(configuration.member().id(), NodeOptions.createDefault(configuration.heapBytes()), ports);
        network.attachNode(node);
        node.start(stored -> {
            validateStart(stored);
            if (stored.getCluster().members().size() > 1) {
                network.assumeRecentRelay();
            }
        });
        node.addTopologyListener(() -> loop.defer(this::stopIfRemoved));

        historyProber.start(node);
        archives = new ArchiveService(node, loop);
        archives.start();
        return node;
    }

    /** A start that would replace a watermark waits for the seeds, because nothing distinguishes a block-level snapshot from its original. */
    private void validateStart(Topology stored) {
        joiner.checkIdentity(stored);
        FullStopUpgrade.checkMembers(configuration, stored);
        if (restartMemory.hasWatermark(stored.getClusterId())) {
            joiner.checkSeeds(stored);
        }
    }

    private void stopIfRemoved() {
        Topology topology = getNode().getTopology();
        if (topology != null
                && topology.getCluster()
                        .removedNodeIds()
                        .contains(configuration.member().id())) {
            if (getNode().getReplicas().listDurableReplicas().stream().anyMatch(DurableReplica::hasUnsavedSlices)) {
                LOGGER.error(
                        "This node was removed, but keeps running until it has saved the writes after a gap in its log.");
                loop.schedule(TimeUnit.SECONDS.toNanos(10), this::stopIfRemoved);
            } else {
                logRemoval();
                requestStop();
            }
        }
    }

    private void logRemoval() {
        Path dataDirectory = configuration.dataDirectory();
        RemovalAdvice.findWarning(dataDirectory)
                .ifPresentOrElse(
                        warning -> LOGGER.warn("This node was removed from the cluster and stops. {}", warning),
                        () -> LOGGER.info(
                                "This node was removed from the cluster and stops. Delete {} to free its space.",
                                dataDirectory));
    }

    private Node getNode() {
        return Objects.requireNonNull(node);
    }

    private boolean isCreationOverQuarantine(Request request) {
        return (request instanceof Request.DescribeNode || request instanceof Request.Initialize)
                && quarantines.stream().anyMatch(Files::exists)
                && getNode().getTopology() == null;
    }

    private void handleRequest(Request request, ReplyChannel channel, Consumer<Response> responder) {
        if (request instanceof Request.GetNodeStatus) {
            int quarantineCount =
                    (int) quarantines.stream().filter(Files::exists).count();
            getNode()
                    .onRequest(
                            request,
                            response -> responder.accept(ProcessCounters.appendTo(
                                    response,
                                    quarantineCount,
                                    configuration.dataDirectory(),
                                    network.collectTelemetry()
                                            .withArchiveLag(archives == null ? null : archives.findLag()))));
        } else if (request instanceof CredentialRequest query) {
            responder.accept(
                    configuration.credentials().answerRequest(query, getNode().getTopology()));
        } else if (request instanceof RestoreRequest restore) {
            var _ = restores.answerRequest(restore, getNode().getTopology())
                    .thenAccept(response -> loop.execute(() -> responder.accept(response)));
        } else if (isCreationOverQuarantine(request)) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "node " + configuration.member().id() + " has the data of an earlier cluster in "
                            + quarantines
                            + ", and a new cluster would report those documents as absent. Let the node join its cluster; or,"
                            + " to restore a backup into a new cluster, move that directory away"));
        } else if (request instanceof Request.DescribeNode) {

            Topology topology = getNode().getTopology();
            responder.accept(new Response.NodeDescription(
                    configuration.member(), topology == null ? null : topology.getClusterId()));
        } else {
            getNode().onRequest(request, channel, responder);
        }
    }
}
