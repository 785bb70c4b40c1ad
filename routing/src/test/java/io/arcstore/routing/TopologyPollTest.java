package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The only seed is isolated from the other members, and stays in epoch 1. */
class TopologyPollTest {
    private static final String SEED = "n1:1";

    private final ManualScheduler scheduler = new ManualScheduler();
    private Router router = new Router(scheduler, new SplittableRandom(1), new Network(), List.of(SEED));

    /** When the handshake of each open connection ends, by address. */
    private final Map<String, Long> connections = new HashMap<>();

    private final List<String> requestAddresses = new ArrayList<>();
    private final List<Request> deliveredRequests = new ArrayList<>();
    private final Set<String> pausedAddresses = new HashSet<>();
    private long handshakeNanos;

    /** A response is lost if its connection has been released. */
    private final class Network implements RequestSender {
        @Override
        public void send(String address, @Nullable String nodeId, long callId, Request request) {
            requestAddresses.add(address);
            Long readyNanos = connections.computeIfAbsent(address, key -> scheduler.getNanos() + handshakeNanos);
            scheduler.schedule(Math.max(0, readyNanos - scheduler.getNanos()) + 1_000_000, () -> {
                if (readyNanos.equals(connections.get(address)) && !pausedAddresses.contains(address)) {
                    answerRequest(address, callId, request);
                }
            });
        }

        @Override
        public void releaseConnection(String address) {
            connections.remove(address);
        }
    }

    @Test
    void idleRouterLearnsAnEpochThatItsConnectedNodeLacks() {
        runPolls(10);

        assertThat(router.findTopology()).extracting(Topology::getEpoch).isEqualTo(2L);
    }

    @Test
    void idleRouterAsksNodesThatHaveRestarted() {
        runPolls(1);
        assertThat(router.findTopology()).extracting(Topology::getEpoch).isEqualTo(1L);
        router.findTopology().getCluster().members().stream()
                .map(Member::address)
                .filter(address -> !address.equals(SEED))
                .forEach(router::onDisconnected);

        runPolls(10);

        assertThat(router.findTopology()).extracting(Topology::getEpoch).isEqualTo(2L);
    }

    @Test
    void idleRouterKeepsOnlyTheConnectionThatACallHasUsed() {
        connectToSeed();

        runPolls(30);

        assertThat(requestAddresses).contains("n2:1", "n3:1");
        assertThat(connections).containsOnlyKeys(SEED);
    }

    @Test
    void seedComparisonReleasesItsConnections() {
        router = new Router(scheduler, new SplittableRandom(1), new Network(), List.of(SEED, "n2:1", "n3:1"));

        connectToSeed();

        assertThat(requestAddresses).contains(SEED, "n2:1", "n3:1");
        assertThat(connections).containsOnlyKeys(requestAddresses.get(0));
    }

    @Test
    void historyReportIsDeliveredBeforeItsConnectionIsReleased() {
        runPolls(30);

        assertThat(deliveredRequests).hasAtLeastOneElementOfType(Request.ReportHistory.class);
        assertThat(connections).isEmpty();
    }

    @Test
    void releasedPeerDoesNotCountAsDown() {
        runPolls(30);
        requestAddresses.clear();
        deliveredRequests.clear();

        runPolls(30);

        assertThat(deliveredRequests)
                .filteredOn(Request.GetTopology.class::isInstance)
                .hasSize(30);
        assertThat(requestAddresses).contains(SEED, "n2:1", "n3:1");
    }

    @Test
    void pollKeepsTheConnectionThatACallHasStartedToUse() {
        List<Response> responses = new ArrayList<>();
        router.pollTopology(RouterFixture.TIMEOUT_NANOS);
        scheduler.schedule(
                500_000,
                () -> router.callNode(SEED, new Request.GetNodeStatus(), RouterFixture.TIMEOUT_NANOS, responses::add));
        scheduler.advanceMillis(5000);

        assertThat(responses).containsExactly(new Response.Done());
        assertThat(connections).containsOnlyKeys(SEED);
    }

    @Test
    void connectionThatAPollHasReopenedIsReleased() {
        connectToSeed();
        connections.remove(SEED);
        router.onDisconnected(SEED);
        requestAddresses.clear();

        runPolls(1);

        assertThat(requestAddresses).contains(SEED);
        assertThat(connections).isEmpty();
    }

    @Test
    void idleRouterLearnsTheEpochDespiteSlowHandshakes() {
        connectToSeed();
        router.onDisconnected("n2:1");
        router.onDisconnected("n3:1");
        handshakeNanos = TimeUnit.SECONDS.toNanos(2);

        runPolls(10);

        assertThat(router.findTopology()).extracting(Topology::getEpoch).isEqualTo(2L);
    }

    @Test
    void pollAsksAnotherMemberAfterATimeoutAndReleasesBothConnections() {
        runPolls(1);
        pausedAddresses.addAll(List.of(SEED, "n2:1"));

        for (int index = 0; index < 10; index++) {
            deliveredRequests.clear();
            runPolls(1);
            assertThat(deliveredRequests).hasSize(1);
            assertThat(connections).isEmpty();
        }
    }

    private void connectToSeed() {
        router.fetchTopology(RouterFixture.TIMEOUT_NANOS, topology -> {}, failure -> {});
        scheduler.advanceMillis(1000);
    }

    private void runPolls(int pollCount) {
        for (int index = 0; index < pollCount; index++) {
            router.pollTopology(RouterFixture.TIMEOUT_NANOS);
            scheduler.advanceMillis(5000);
        }
    }

    private void answerRequest(String address, long callId, Request request) {
        deliveredRequests.add(request);
        Topology topology = RouterFixture.createTopology(address.equals(SEED) ? 1 : 2, RouterFixture.ARC);
        Response response = request instanceof Request.GetTopology get
                ? new Response.TopologyResult(topology.getDeltaSince(get.baseEpoch()))
                : new Response.Done();
        router.onResponse(callId, response);
    }
}
