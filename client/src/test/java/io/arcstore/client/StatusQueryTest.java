package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusQueryTest {
    private static final long HANDSHAKE_NANOS = Duration.ofMillis(4).toNanos();

    private final ManualScheduler scheduler = new ManualScheduler();
    private final Router router = new Router(scheduler, new SplittableRandom(1), this::answerAfterHandshake, List.of());
    private long lastHandshakeEndNanos;

    @Test
    void nodesAreReachableAlthoughTheirHandshakesTogetherExceedTheTimeout() {
        List<Member> members = IntStream.range(0, 400)
                .mapToObj(index -> new Member("n" + index, "n" + index + ":7401", "z1", "m" + index, 1, false))
                .toList();
        router.adoptTopology(Topology.create(InitialPlacement.create("test", ClusterSettings.DEFAULT, members)));

        CompletableFuture<ClusterStatus> status = new StatusQuery(router, Duration.ofSeconds(1)).collectStatus();
        scheduler.advanceMillis(10_000);

        assertThat(status).isDone();
        assertThat(status.join().nodes()).hasSize(400).allMatch(NodeReport::isReachable);
    }

    @ParameterizedTest
    @CsvSource({"n1, test, true", "n1, , true", "n2, test, false", "n1, other, false"})
    void memberIsUnreachableIfAnotherNodeOrClusterAnswersAtItsAddress(
            String nodeId, @Nullable String clusterId, boolean isReachable) {
        Member member = new Member("n1", "n1:7401", "z1", "m1", 1, false);
        List<Long> callIds = new ArrayList<>();
        Router scriptedRouter = new Router(
                scheduler,
                new SplittableRandom(1),
                (address, targetId, callId, request) -> callIds.add(callId),
                List.of());
        scriptedRouter.adoptTopology(Topology.create(
                InitialPlacement.create("test", ClusterSettings.DEFAULT.withReplicationFactor(1), List.of(member))));

        CompletableFuture<NodeReport> report =
                new StatusQuery(scriptedRouter, Duration.ofSeconds(1)).fetchReport(member);
        scriptedRouter.onResponse(
                callIds.get(0),
                new Response.NodeStatus(nodeId, clusterId, 1, 0, List.of(), List.of(), null, 0, null, null));

        assertThat(report).isCompletedWithValueMatching(actual -> actual.isReachable() == isReachable);
    }

    private void answerAfterHandshake(
            String unusedAddress, @Nullable String nodeId, long callId, Request unusedRequest) {
        lastHandshakeEndNanos = Math.max(lastHandshakeEndNanos, scheduler.getNanos()) + HANDSHAKE_NANOS;
        Response status = new Response.NodeStatus(
                Objects.requireNonNull(nodeId), "test", 1, 0, List.of(), List.of(), null, 0, null, null);
        scheduler.schedule(lastHandshakeEndNanos - scheduler.getNanos(), () -> router.onResponse(callId, status));
    }
}
