package io.arcstore.server;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.net.NodeLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster of a node through its seeds, on a thread of its own. A new node asks the controller to add it. A
 * member with an empty disk adopts the topology of any node, because the controller may be waiting for that member. A
 * node that was removed, or whose disk belongs to another cluster than most of its peers, fails with the reason. Other members keep
 * running if the address of a seed has been given to another cluster.
 */
final class ClusterJoiner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private static final int ATTEMPTS_PER_WARNING = 100;

    private final NodeConfiguration configuration;
    private final Member self;
    private final NodeLoop loop;
    private final Supplier<List<String>> peerAddresses;

    private volatile boolean isClosed;
    private int attemptCount;

    /** It outlives an attempt, because it remembers which addresses of a seed's name have failed. */
    private @Nullable ArcstoreClient joinClient;

    private List<String> joinSeeds = List.of();

    /** {@code peerAddresses} extend the seeds of an empty node, which may all have left the cluster. */
    ClusterJoiner(NodeConfiguration configuration, NodeLoop loop, Supplier<List<String>> peerAddresses) {
        this.configuration = configuration;
        this.self = configuration.member();
        this.loop = loop;
        this.peerAddresses = peerAddresses;
    }

    /** Called on the loop. */
    void start(NodeEndpoint node, boolean isCreationAllowed) {
        Topology stored = node.getTopology();
        if (stored == null) {
            LOGGER.info(
                    "Node {} belongs to no cluster yet; it joins through --seeds{}",
                    self.id(),
                    isCreationAllowed ? ", or waits for 'arcstore cluster init'" : "");
        }
        Thread.ofPlatform().name("arcstore-join").daemon().start(() -> {
            try {
                if (stored != null) {
                    checkSeeds(stored);
                    return;
                }
                while (!isClosed && !attemptJoin(node)) {
                    Thread.sleep(RETRY_INTERVAL);
                }
            } catch (InterruptedException | RuntimeException failure) {
                loop.reportFailure(failure);
            } finally {
                closeJoinClient();
            }
        });
    }

    /** Throws if {@code topology} bans this node or its release, or has its id at another address, zone or machine. */
    void checkIdentity(Topology topology) {
        topology.getCluster().getVersion().checkRelease(Release.CURRENT);
        if (topology.getCluster().removedNodeIds().contains(self.id())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "node " + self.id()
                            + " was removed from the cluster; a new node needs another id and another data directory"
                            + RemovalAdvice.findWarning(configuration.dataDirectory())
                                    .map(warning -> ". " + warning)
                                    .orElse(""));
        }
        Member member = topology.findMember(self.id());
        if (member != null && !member.address().equals(self.address())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "node id " + self.id() + " belongs to the member at " + member.address() + ", not at "
                            + self.address());
        }
        if (member != null && configuration.isZoneExplicit()) {
            requireUnchanged("--zone", member.zone(), self.zone());
        }
        if (member != null && configuration.isMachineExplicit()) {
            requireUnchanged("--machine", member.machine(), self.machine());
        }
    }

    private void requireUnchanged(String option, String joinedValue, String givenValue) {
        if (!joinedValue.equals(givenValue)) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    option + " is " + givenValue + ", but node " + self.id() + " joined with " + joinedValue
                            + ", which cannot change; start it with " + option + " " + joinedValue
                            + ", or replace it with a new node");
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** Asks each seed at most once whether this member may still run, and after a refusal also the other members. */
    void checkSeeds(Topology stored) {
        ClusterState cluster = stored.getCluster();
        List<String> seeds = listOtherAddresses(configuration.seeds().stream());
        List<String> otherMembers =
                listOtherAddresses(cluster.members().stream().map(Member::address));
        SequencedMap<String, String> refusalsByAddress = new LinkedHashMap<>();
        boolean isConfirmed = false;
        for (String address : listOtherAddresses(Stream.concat(seeds.stream(), otherMembers.stream()))) {
            if (isClosed || isConfirmed || (refusalsByAddress.isEmpty() && !seeds.contains(address))) {
                break;
            }
            Response response;
            try (ArcstoreClient client = openClient(List.of(address))) {
                response = client.callNode(address, new Request.GetTopology(0), CALL_TIMEOUT);
            }
            if (response instanceof Response.TopologyResult(TopologyDelta whole)) {
                isConfirmed = whole.clusterId().equals(stored.getClusterId());
                if (isConfirmed) {
                    checkIdentity(Topology.create(whole));
                } else {
                    refusalsByAddress.put(
                            address,
                            address + ": data directory " + configuration.dataDirectory() + " belongs to cluster "
                                    + stored.getClusterId() + ", not to cluster " + whole.clusterId());
                }
            } else if (response instanceof Response.ErrorResponse error && isRefusal(error.code())) {
                refusalsByAddress.put(address, address + ": " + error.message());
            }
        }
        boolean hasOnlyForeignSeeds = !seeds.isEmpty()
                && seeds.stream().allMatch(seed -> refusalsByAddress.containsKey(seed) && !cluster.listsAddress(seed));
        long foreignMemberCount =
                otherMembers.stream().filter(refusalsByAddress::containsKey).count();
        // A cluster outlives the reuse of one address, or of a minority of them.
        boolean isClusterReplaced = !isConfirmed && foreignMemberCount > Math.max(1, otherMembers.size() / 2);
        if (hasOnlyForeignSeeds || isClusterReplaced) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "cannot join through " + refusalsByAddress.firstEntry().getValue());
        }
        seeds.stream()
                .filter(refusalsByAddress::containsKey)
                .forEach(seed -> LOGGER.warn("Ignoring seed {}. Check --seeds.", refusalsByAddress.get(seed)));
    }

    /** Returns whether nothing is left to do. */
    private boolean attemptJoin(NodeEndpoint node) {
        if (CompletableFuture.supplyAsync(() -> node.getTopology() != null, loop)
                .join()) {
            return true;
        }
        List<String> seeds =
                listOtherAddresses(Stream.concat(configuration.seeds().stream(), peerAddresses.get().stream()));
        if (seeds.isEmpty()) {
            return false;
        }
        String seed = seeds.get(attemptCount++ % seeds.size());
        ArcstoreClient client = getJoinClient(seeds);
        try {
            // One call per attempt suffices while the nodes of a new cluster wait for each other.
            if (client.callNode(seed, new Request.GetTopology(Long.MAX_VALUE), CALL_TIMEOUT)
                            instanceof Response.ErrorResponse error
                    && error.code() != ErrorCode.UNAUTHENTICATED) {
                throw new ArcstoreException(error.code(), error.message());
            }
            Topology topology = fetchSecrets(client, seed, fetchTopologyAsMember(client));
            loop.execute(() -> {
                if (node.getTopology() == null) {
                    node.adoptTopology(topology.getDeltaSince(0));
                    LOGGER.info(
                            "Node {} has joined cluster {} at epoch {}",
                            self.id(),
                            topology.getClusterId(),
                            topology.getEpoch());
                }
            });
            return true;
        } catch (ArcstoreException failure) {
            if (isRefusal(failure.getCode())) {
                throw new ArcstoreException(
                        failure.getCode(), "cannot join through " + seed + ": " + failure.getMessage());
            }
            if (attemptCount % ATTEMPTS_PER_WARNING == ATTEMPTS_PER_WARNING / 4) {
                LOGGER.warn(
                        "Cannot reach a cluster through {}: {}. Check --seeds; retrying.", seed, failure.getMessage());
            }
            return false;
        }
    }

    /** The client compares the seeds, one of which may belong to another cluster. */
    private Topology fetchTopologyAsMember(ArcstoreClient client) {
        Topology topology = client.fetchTopology();
        topology.getCluster().getVersion().checkJoin();
        checkIdentity(topology);
        if (topology.findMember(self.id()) != null) {
            return topology;
        }
        ControllerRequest request =
                new ControllerRequest.ChangeMembers(new ControllerRequest.AddNodes(null, List.of(self)), false);
        client.callController(request, CALL_TIMEOUT).requireType(ControllerResponse.Committed.class);
        return toTopology(client.callController(new ControllerRequest.ConfirmTopology(0), CALL_TIMEOUT));
    }

    /** The topology of a client lacks the secrets of the archive. Returns one with them that is at least as new. */
    private static Topology fetchSecrets(ArcstoreClient client, String seed, Topology known) {
        if (known.getCluster().getChangeConsumers().archive() == null) {
            return known;
        }
        Response response = client.callNode(seed, Request.GetTopology.FOR_NODE, CALL_TIMEOUT);
        if (!HistoryProber.continuesHistory(response, known)) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the seed lacks epoch " + known.getEpoch());
        }
        return toTopology(response);
    }

    /** Each attempt chooses the cluster anew. */
    private ArcstoreClient getJoinClient(List<String> seeds) {
        if (joinClient == null || !seeds.equals(joinSeeds) || joinClient.findTopology() != null) {
            closeJoinClient();
            joinClient = openClient(seeds);
            joinSeeds = seeds;
        }
        return joinClient;
    }

    private void closeJoinClient() {
        if (joinClient != null) {
            joinClient.close();
        }
    }

    private List<String> listOtherAddresses(Stream<String> addresses) {
        return addresses
                .filter(address -> !address.equals(self.address()))
                .distinct()
                .toList();
    }

    private ArcstoreClient openClient(List<String> seeds) {
        return ArcstoreClient.open(configuration.credentials().toClientOptions(seeds));
    }

    private static boolean isRefusal(ErrorCode code) {
        return code == ErrorCode.INVALID_REQUEST || code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN;
    }

    private static Topology toTopology(Response response) {
        return Topology.create(
                response.requireType(Response.TopologyResult.class).delta());
    }
}
