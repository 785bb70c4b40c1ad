package io.arcstore.server;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.net.NodeLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster of a node through its seeds, on a thread of its own. A new node asks the controller to add it. A
 * member with an empty disk adopts the topology of any node, because the controller may be waiting for that member. A
 * node that was removed, or whose disk belongs to another cluster, fails with the reason.
 */
final class ClusterJoiner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final long SUSPENSION_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int ATTEMPTS_PER_WARNING = 100;

    private final NodeConfiguration configuration;
    private final Member self;
    private final NodeLoop loop;
    private final Supplier<List<String>> peerAddresses;
    private volatile long suspensionEndNanos = System.nanoTime();
    private volatile boolean isClosed;
    private int attemptCount;

    /** {@code peerAddresses} extend the seeds of an empty node, which may all have left the cluster. */
    ClusterJoiner(NodeConfiguration configuration, NodeLoop loop, Supplier<List<String>> peerAddresses) {
        this.configuration = configuration;
        this.self = configuration.member();
        this.loop = loop;
        this.peerAddresses = peerAddresses;
    }

    /** Called on the loop. */
    void start(NodeEndpoint node, boolean isCreationAllowed) {
        if (node.getTopology() == null) {
            LOGGER.info(
                    "Node {} belongs to no cluster yet; it joins through --seeds{}",
                    self.id(),
                    isCreationAllowed ? ", or waits for 'arcstore cluster init'" : "");
        }
        Thread.ofPlatform().name("arcstore-join").daemon().start(() -> {
            try {
                while (!isClosed && !attemptJoin(node)) {
                    Thread.sleep(RETRY_INTERVAL);
                }
            } catch (InterruptedException | RuntimeException failure) {
                loop.reportFailure(failure);
            }
        });
    }

    /** Keeps the node empty for the {@link Request.Initialize} that is about to arrive. Called on the loop. */
    void suspendJoining() {
        suspensionEndNanos = System.nanoTime() + SUSPENSION_NANOS;
    }

    /** Throws if {@code topology} bans this node or its release, or has its id at another address. */
    void checkIdentity(Topology topology) {
        topology.getCluster().getVersion().checkRelease(Release.CURRENT);
        if (topology.getCluster().removedNodeIds().contains(self.id())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "node " + self.id() + " was removed from the cluster; use a new id and an empty data directory");
        }
        Member member = topology.findMember(self.id());
        if (member != null && !member.address().equals(self.address())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "node id " + self.id() + " belongs to the member at " + member.address() + ", not at "
                            + self.address());
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** Tries the next seed, and returns whether nothing is left to do. */
    private boolean attemptJoin(NodeEndpoint node) {
        List<String> seeds = configuration.seeds().stream()
                .filter(seed -> !seed.equals(self.address()))
                .toList();
        Topology stored = CompletableFuture.supplyAsync(() -> Optional.ofNullable(node.getTopology()), loop)
                .join()
                .orElse(null);
        if (stored == null) {
            seeds = Stream.concat(seeds.stream(), peerAddresses.get().stream())
                    .distinct()
                    .toList();
        }
        if (seeds.isEmpty() || isSuspended()) {
            return stored != null;
        }
        String seed = seeds.get(attemptCount++ % seeds.size());
        try (ArcstoreClient client =
                ArcstoreClient.open(configuration.credentials().toClientOptions(seeds))) {
            Topology topology = fetchTopologyAsMember(client, seed, stored);
            loop.execute(() -> {
                if (!isSuspended() && node.getTopology() == null) {
                    node.adoptTopology(topology.getDeltaSince(0));
                    LOGGER.info(
                            "Node {} has joined cluster {} at epoch {}",
                            self.id(),
                            topology.getClusterId(),
                            topology.getEpoch());
                }
            });
            return !isSuspended();
        } catch (ArcstoreException failure) {
            return switch (failure.getCode()) {
                case INVALID_REQUEST, UNAUTHENTICATED, FORBIDDEN ->
                    throw new ArcstoreException(
                            failure.getCode(), "cannot join through " + seed + ": " + failure.getMessage());
                default -> {
                    if (attemptCount % ATTEMPTS_PER_WARNING == ATTEMPTS_PER_WARNING / 4) {
                        LOGGER.warn(
                                "Cannot reach a cluster through {}: {}. Check --seeds; retrying.",
                                seed,
                                failure.getMessage());
                    }
                    yield stored != null && attemptCount >= seeds.size();
                }
            };
        }
    }

    private Topology fetchTopologyAsMember(ArcstoreClient client, String seed, @Nullable Topology stored) {
        Topology topology = toTopology(client.callNode(seed, new Request.GetTopology(0), CALL_TIMEOUT));
        if (stored != null && !stored.getClusterId().equals(topology.getClusterId())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "data directory " + configuration.dataDirectory() + " belongs to cluster " + stored.getClusterId()
                            + ", not to cluster " + topology.getClusterId());
        }
        checkIdentity(topology);
        if (stored != null || topology.findMember(self.id()) != null) {
            return topology;
        }
        ControllerRequest request =
                new ControllerRequest.ChangeMembers(new ControllerRequest.AddNodes(null, List.of(self)), false);
        client.callController(request, CALL_TIMEOUT).requireType(ControllerResponse.Committed.class);
        return toTopology(client.callController(new ControllerRequest.ConfirmTopology(0), CALL_TIMEOUT));
    }

    private boolean isSuspended() {
        return System.nanoTime() - suspensionEndNanos < 0;
    }

    private static Topology toTopology(Response response) {
        return Topology.create(
                response.requireType(Response.TopologyResult.class).delta());
    }
}
