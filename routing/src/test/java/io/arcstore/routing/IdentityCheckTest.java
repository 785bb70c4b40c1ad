package io.arcstore.routing;

import static io.arcstore.routing.RouterFixture.ARC;
import static io.arcstore.routing.RouterFixture.TIMEOUT_MILLIS;
import static io.arcstore.routing.RouterFixture.TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.routing.RouterFixture.Completion;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes also refuse a client of another cluster in the handshake, which hides these checks from tests with real nodes. */
class IdentityCheckTest {
    private static final History HISTORY = new History(1, List.of());

    private final RouterFixture fixture = new RouterFixture();
    private final List<Response> responses = new ArrayList<>();

    @Test
    void requestIsSentToTheExpectedNode() {
        assertThat(fixture.router.confirmSending(startCall(), "n1", "cluster", signHistory("cluster", HISTORY)))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"n2, cluster, 'is n2, not n1'", "n1, other, belongs to cluster other"})
    void requestIsNotSentToAnotherNodeOrCluster(String nodeId, String clusterId, String expectedReason) {
        assertThat(fixture.router.confirmSending(startCall(), nodeId, clusterId, null))
                .isFalse();

        fixture.advanceMillis(1);
        assertRefusal(ErrorCode.UNAVAILABLE, expectedReason);
    }

    @Test
    void responseFromAnotherClusterIsDiscarded() {
        fixture.router.onResponse(startCall(), new Response.Done(), signHistory("other", HISTORY));

        assertRefusal(ErrorCode.OUTCOME_UNKNOWN, "belongs to cluster other");
    }

    @Test
    void signedHistoryOfAnotherClusterDoesNotReplaceTheKnownOne() {
        fixture.router.adoptSignedHistory(signHistory("cluster", HISTORY));

        fixture.router.adoptSignedHistory(signHistory("other", new History(2, List.of())));

        assertThat(fixture.router.findSignedHistory()).isEqualTo(signHistory("cluster", HISTORY));
    }

    @Test
    void topologyOfAnotherClusterIsRefusedAndItsNodesGetNoReport() {
        fixture.topology = Topology.create(createDelta("other", 2));
        Completion<Topology> call = new Completion<>();

        fixture.router.fetchTopology(TIMEOUT_NANOS, call.results()::add, call.failures()::add);
        fixture.advanceMillis(TIMEOUT_MILLIS);

        assertThat(call.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(call.failures().get(0)).hasMessageContaining("belongs to cluster other");
        assertThat(fixture.router.findTopology())
                .extracting(Topology::getClusterId, Topology::getEpoch)
                .containsExactly("cluster", 1L);
        assertThat(fixture.sent).isEmpty();
    }

    @Test
    void topologyOfAnotherClusterFromTheHostReplacesTheKnownOne() {
        fixture.router.adoptTopology(Topology.create(createDelta("other", 1)));

        assertThat(fixture.router.findTopology())
                .extracting(Topology::getClusterId)
                .isEqualTo("other");
    }

    /** Each call gets one answer, and then waits for the other seed until its timeout. */
    @Test
    void concurrentFirstCallsChooseOneCluster() {
        ManualScheduler scheduler = new ManualScheduler();
        List<Long> callIds = new ArrayList<>();
        Router router = new Router(
                scheduler,
                new SplittableRandom(1),
                (address, nodeId, callId, request) -> callIds.add(callId),
                List.of("n1:1", "n2:1"));
        Completion<Topology> calls = new Completion<>();
        for (String clusterId : List.of("first", "second")) {
            router.fetchTopology(TIMEOUT_NANOS, calls.results()::add, calls.failures()::add);
            scheduler.advanceMillis(1);
            router.onResponse(callIds.get(callIds.size() - 1), new Response.TopologyResult(createDelta(clusterId, 1)));
            scheduler.advanceMillis(1);
        }
        assertThat(calls.isPending()).isTrue();

        scheduler.advanceMillis(TIMEOUT_MILLIS);

        assertThat(calls.results()).extracting(Topology::getClusterId).containsExactly("first", "first");
    }

    /** Returns the call id of a request to n1 whose response does not name the cluster. */
    private long startCall() {
        fixture.router.callNode("n1", new Request.DeclareNodesLost(List.of()), TIMEOUT_NANOS, responses::add);
        return fixture.takeRequest("n1").callId();
    }

    private void assertRefusal(ErrorCode expectedCode, String expectedReason) {
        assertThat(responses).singleElement().isInstanceOfSatisfying(Response.ErrorResponse.class, error -> {
            assertThat(error.code()).isEqualTo(expectedCode);
            assertThat(error.message()).contains(expectedReason);
        });
    }

    private static SignedHistory signHistory(String clusterId, History history) {
        return new SignedHistory(clusterId, history, "signature");
    }

    private static TopologyDelta createDelta(String clusterId, long epoch) {
        TopologyDelta whole = RouterFixture.createTopology(epoch, ARC).getDeltaSince(0);
        return new TopologyDelta(clusterId, 0, epoch, whole.cluster(), whole.placements());
    }
}
