package io.arcstore.server;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the calls of the {@link HistoryGuard} that go to addresses instead of members: to seeds, to removed members, and to the controller of a rival history. */
final class HistoryProber implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryProber.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final long MIN_RETRY_MILLIS = 200;
    private static final long MAX_RETRY_MILLIS = 10_000;

    /** Less than the time for which the only owner of a restored controller waits for a contact. */
    private static final long ANNOUNCEMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int MAX_ANNOUNCEMENTS_PER_ROUND = 64;

    private final NodeConfiguration configuration;
    private final NodeLoop loop;
    private final NodeNetwork network;
    private final Set<String> fetchingAddresses = new HashSet<>();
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
        Topology stored = node.getTopology();
        node.getRollbackDetector()
                .setRollbackListener(peerId -> loop.reportFailure(new SupersededHistoryException(
                        Objects.requireNonNull(network.findPeerAddress(peerId)),
                        "has seen a later state of this node's disk and /dev/shm")));
        network.setAnnouncementListener(address -> fetchAnnouncedTopology(node, address));
        announceToRemovedMembers(node);
        if (stored == null) {
            return;
        }
        Set<String> silentSeeds = new LinkedHashSet<>(configuration.seeds());
        silentSeeds.removeIf(stored.getCluster()::listsAddress);
        node.getHistoryGuard().setSilentSeeds(List.copyOf(silentSeeds));
        for (String seed : List.copyOf(silentSeeds)) {
            callUntil(
                    List.of(seed),
                    new Request.GetTopology(0),
                    response -> isAnswer(response, stored),
                    (_, response) -> {
                        if (response instanceof Response.TopologyResult result) {
                            node.adoptTopology(result.delta());
                        }
                        silentSeeds.remove(seed);
                        node.getHistoryGuard().setSilentSeeds(List.copyOf(silentSeeds));
                    });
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
            callUntil(List.of(address), new Request.GetTopology(0), _ -> true, (_, response) -> {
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
        List<String> addresses = rival.getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes().stream()
                .map(nodeId -> rival.getMember(nodeId).address())
                .toList();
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

    /** The report lets the rival ignore the clients and the remaining nodes of this history, which it may never have met. */
    private void yieldToRival(Node node, Topology rival, String address) {
        if (isClosed || !node.getHistoryGuard().isRivalProven()) {
            return;
        }
        Topology own = Objects.requireNonNull(node.getTopology());
        Request report =
                new Request.ReportHistory(own.getClusterId(), own.getHistory(), null, /* isSuperseded= */ true);
        callUntil(List.of(address), report, _ -> true, (_, _) -> {
            if (!isClosed && node.getHistoryGuard().isRivalProven()) {
                close();
                loop.reportFailure(new SupersededHistoryException(
                        address, "confirms another history of this cluster, at epoch " + rival.getEpoch()));
            }
        });
    }

    /** A node of another cluster says nothing about the later history that its address may have had. */
    static boolean isAnswer(Response response, Topology stored) {
        return response instanceof Response.TopologyResult result
                ? result.delta().clusterId().equals(stored.getClusterId())
                : response instanceof Response.ErrorResponse error && error.code() == ErrorCode.NOT_OWNER;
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
