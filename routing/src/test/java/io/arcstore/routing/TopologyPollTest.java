package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The only seed is isolated from the other members, and stays in epoch 1. */
class TopologyPollTest {
    private static final String SEED = "n1:1";

    private final ManualScheduler scheduler = new ManualScheduler();
    private final Router router = new Router(scheduler, new SplittableRandom(1), this::answerRequest, List.of(SEED));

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

    private void runPolls(int pollCount) {
        for (int index = 0; index < pollCount; index++) {
            router.pollTopology(RouterFixture.TIMEOUT_NANOS);
            scheduler.advanceMillis(5000);
        }
    }

    private void answerRequest(String address, String nodeId, long callId, Request request) {
        Topology topology = RouterFixture.createTopology(address.equals(SEED) ? 1 : 2, RouterFixture.ARC);
        Response response = request instanceof Request.GetTopology get
                ? new Response.TopologyResult(topology.getDeltaSince(get.baseEpoch()))
                : new Response.Done();
        scheduler.defer(() -> router.onResponse(callId, response));
    }
}
