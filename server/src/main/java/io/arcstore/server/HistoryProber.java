package io.arcstore.server;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.Node;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.net.NodeLoop;
import io.arcstore.server.net.NodeNetwork;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the calls of the {@link HistoryGuard} that go to addresses instead of members: to seeds, to removed members, and to the controller of a rival history. */
final class HistoryProber implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryProber.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final long MIN_RETRY_MILLIS = 200;
    private static final long MAX_RETRY_MILLIS = 2000;

    /** Less than the time for which the only owner of a restored controller waits for a contact. */
    private static final long ANNOUNCEMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long MEMBER_REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int MAX_ANNOUNCEMENTS_PER_ROUND = 64;

    private final NodeConfiguration configuration;
    private final NodeLoop loop;
    private final NodeNetwork network;
    private final Set<String> fetchingAddresses = new HashSet<>();
    private boolean hasJoined;
    private int announcementCount;
    private volatile boolean isClosed;

    HistoryProber(NodeConfiguration configuration, NodeLoop loop, NodeNetwork network) {
        this.network = network;
        this.configuration = configuration;
        this.loop = loop;
    }

    /** Called on the loop, before the node takes input. A node that starts empty has no disk to distrust. */
    void start(Node node) {
        node.getHistoryGuard().setRivalListener(rival -> confirmRival(node, rival));
        node.setDeclaredLostListener(this::stopLostNode);
        Topology stored = node.getTopology();
        node.getRollbackDetector()
                .setRollbackListener(peerId -> loop.reportFailure(SupersededHistoryException.ofFork(
                        Objects.requireNonNull(network.findPeerAddress(peerId)),
                        "has seen a later state of this node's disk and /dev/shm")));
        network.setAnnouncementListener(address -> fetchAnnouncedTopology(node, address));
        announceToRemovedMembers(node);
        if (stored == null) {
            node.addTopologyListener(() -> {
                if (!hasJoined) {
                    hasJoined = true;
                    listUnknownSeeds(node).forEach(seed -> learnAlias(node, seed));
                }
            });
            return;
        }
        Set<String> silentSeeds = new LinkedHashSet<>(listUnknownSeeds(node));
        node.getHistoryGuard().setSilentSeeds(List.copyOf(silentSeeds));
        for (String seed : List.copyOf(silentSeeds)) {
            // A load balancer may forward only to ready nodes, so the recovery waits for just one attempt.
            boolean isAlias = node.getHistoryGuard().isAliasSeed(seed);
            callUntil(
                    List.of(seed),
                    new Request.GetTopology(0),
                    response -> isAlias || isAnswer(response, stored),
                    (_, response) -> {
                        if (isTopologyOf(response, stored)) {
                            onSeedTopology(node, seed, response);
                        } else {
                            learnAlias(node, seed);
                        }
                        silentSeeds.remove(seed);
                        node.getHistoryGuard().setSilentSeeds(List.copyOf(silentSeeds));
                    });
        }
    }

    /** The stores may hold the only copy of acknowledged writes, which the leaders of the recovered arcs would overwrite. */
    private void stopLostNode(Topology topology) {
        throw new SupersededHistoryException(
                listOtherMemberAddresses(topology),
                "'arcstore cluster recover --lost' has continued the cluster without this node");
    }

    private List<String> listOtherMemberAddresses(Topology topology) {
        return topology.getCluster().members().stream()
                .map(Member::address)
                .filter(address -> !address.equals(configuration.member().address()))
                .toList();
    }

    private List<String> listUnknownSeeds(Node node) {
        ClusterState cluster = Objects.requireNonNull(node.getTopology()).getCluster();
        return configuration.seeds().stream()
                .filter(seed -> !cluster.listsAddress(seed))
                .toList();
    }

    /** Calls {@code seed} until a node of the cluster answers there. */
    private void learnAlias(Node node, String seed) {
        Topology own = Objects.requireNonNull(node.getTopology());
        callUntil(
                List.of(seed),
                Request.GetTopology.FOR_NODE,
                response -> isTopologyOf(response, own),
                (_, response) -> onSeedTopology(node, seed, response));
    }

    private static void onSeedTopology(Node node, String seed, Response response) {
        TopologyDelta whole =
                response.requireType(Response.TopologyResult.class).delta();
        node.adoptTopology(whole);
        Topology own = Objects.requireNonNull(node.getTopology());
        if (!own.divergesFrom(whole) && !own.getCluster().listsAddress(seed)) {
            node.getHistoryGuard().addAliasSeed(seed);
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** No other traffic reaches a removed node, which may run a fork on an old disk. */
    private void announceToRemovedMembers(Node node) {
        loop.schedule(ANNOUNCEMENT_INTERVAL_NANOS, () -> announceToRemovedMembers(node));
        Topology topology = node.getTopology();
        if (topology == null
                || !topology.getPlacement(Arc.CONTROLLER_ID)
                        .arc()
                        .owners()
                        .contains(configuration.member().id())) {
            return;
        }
        Set<String> unusedAddresses = new LinkedHashSet<>(topology.getCluster().removedAddresses());
        topology.getCluster().members().forEach(member -> unusedAddresses.remove(member.address()));
        List<String> addresses = List.copyOf(unusedAddresses);
        for (int count = 0; count < Math.min(addresses.size(), MAX_ANNOUNCEMENTS_PER_ROUND); count++) {
            network.sendAnnouncement(addresses.get(Math.floorMod(announcementCount++, addresses.size())));
        }
    }

    /** One attempt suffices, because the announcement is repeated. */
    private void fetchAnnouncedTopology(Node node, String address) {
        if (fetchingAddresses.add(address)) {
            callUntil(List.of(address), Request.GetTopology.FOR_NODE, _ -> true, (_, response) -> {
                fetchingAddresses.remove(address);
                if (response instanceof Response.TopologyResult result) {
                    node.adoptTopology(result.delta());
                }
            });
        }
    }

    /**
     * A history without a live controller may be that of a single old node, and must not replace the data of a cluster. A majority
     * of the controller's owners also suffices, because after a power cut they may wait for the vote of this node.
     */
    private void confirmRival(Node node, Topology rival) {
        List<String> addresses = listControllerAddresses(rival);
        LOGGER.error(
                "Another history of this cluster, at epoch {}, supersedes the one of this node. The node serves no document"
                        + " until the controller at {} answers, or 'arcstore cluster recover' overrides that history.",
                rival.getEpoch(),
                addresses);
        callUntil(
                addresses,
                new ControllerRequest.ConfirmTopology(0),
                response -> continuesHistory(response, rival),
                (address, _) -> yieldToRival(node, rival, address));
        List<String> ownerIds = rival.getPlacement(Arc.CONTROLLER_ID).arc().owners();
        Set<String> confirmedAddresses = new HashSet<>();
        for (String ownerId : ownerIds) {
            callUntil(
                    List.of(rival.getMember(ownerId).address()),
                    new Request.GetTopology(0),
                    response -> continuesHistory(response, rival),
                    (address, _) -> {
                        confirmedAddresses.add(address);
                        if (2 * confirmedAddresses.size() > ownerIds.size()) {
                            yieldToRival(node, rival, address);
                        }
                    });
        }
    }

    /**
     * Reports the own history before the quarantine. That lets the rival ignore the clients and the remaining nodes of this history,
     * which it may never have met. A member of the rival waits only briefly for the delivery, because arcs may wait for its vote, and
     * the rival gets its topology from peer traffic too. A removed node has no other way to deliver it.
     */
    private void yieldToRival(Node node, Topology rival, String address) {
        if (isClosed || !node.getHistoryGuard().isRivalProven()) {
            return;
        }
        Runnable quarantine = () -> {
            if (!isClosed && node.getHistoryGuard().isRivalProven()) {
                close();
                loop.reportFailure(SupersededHistoryException.ofFork(
                        address, "confirms another history of this cluster, at epoch " + rival.getEpoch()));
            }
        };
        Topology own = Objects.requireNonNull(node.getTopology());
        Request report =
                new Request.ReportHistory(own.getClusterId(), own.getHistory(), null, /* isSuperseded= */ true);
        List<String> addresses = Stream.concat(Stream.of(address), listControllerAddresses(rival).stream())
                .filter(other -> !other.equals(configuration.member().address()))
                .distinct()
                .toList();
        callUntil(addresses, report, Response.Done.class::isInstance, (_, _) -> quarantine.run());
        if (rival.findMember(configuration.member().id()) != null) {
            loop.schedule(MEMBER_REPORT_TIMEOUT_NANOS, quarantine);
        }
    }

    private static List<String> listControllerAddresses(Topology topology) {
        return topology.getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes().stream()
                .map(nodeId -> topology.getMember(nodeId).address())
                .toList();
    }

    /** A node of another cluster says nothing about the later history that its address may have had. */
    static boolean isAnswer(Response response, Topology stored) {
        return isTopologyOf(response, stored)
                || (response instanceof Response.ErrorResponse error && error.code() == ErrorCode.NOT_OWNER);
    }

    private static boolean isTopologyOf(Response response, Topology own) {
        return response instanceof Response.TopologyResult result
                && result.delta().clusterId().equals(own.getClusterId());
    }

    static boolean continuesHistory(Response response, Topology rival) {
        return response instanceof Response.TopologyResult(TopologyDelta whole)
                && whole.clusterId().equals(rival.getClusterId())
                && whole.epoch() >= rival.getEpoch()
                && !rival.divergesFrom(whole);
    }

    /** Calls {@code addresses} in turn on another thread, and passes the first expected response to {@code callback} on the loop. */
    private void callUntil(
            List<String> addresses,
            Request request,
            Predicate<Response> isExpected,
            BiConsumer<String, Response> callback) {
        Thread.ofVirtual().name("arcstore-history-probe").start(() -> {
            try (ArcstoreClient client =
                    ArcstoreClient.open(configuration.credentials().toClientOptions(addresses))) {
                for (long delayMillis = MIN_RETRY_MILLIS;
                        !isClosed;
                        delayMillis = Math.min(2 * delayMillis, MAX_RETRY_MILLIS)) {
                    for (String address : addresses) {
                        Response response = client.callNode(address, request, CALL_TIMEOUT);
                        if (isExpected.test(response) && !isClosed) {
                            loop.execute(() -> callback.accept(address, response));
                            return;
                        }
                    }
                    Thread.sleep(delayMillis);
                }
            } catch (InterruptedException | RuntimeException failure) {
                loop.reportFailure(failure);
            }
        });
    }
}
