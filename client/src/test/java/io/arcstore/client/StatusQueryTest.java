package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.routing.Router;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StatusQueryTest implements Scheduler {
    private static final long HANDSHAKE_NANOS = Duration.ofMillis(4).toNanos();

    private record Timer(long dueNanos, Runnable task) {}

    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
    private final Router router = new Router(this, new SplittableRandom(1), this::answerAfterHandshake, List.of());
    private long nowNanos;
    private long lastHandshakeEndNanos;

    @Test
    void nodesAreReachableAlthoughTheirHandshakesTogetherExceedTheTimeout() {
        List<Member> members = IntStream.range(0, 400)
                .mapToObj(index -> new Member("n" + index, "n" + index + ":7401", "z1", "m" + index, 1, false))
                .toList();
        router.adoptTopology(Topology.create(InitialPlacement.create("test", ClusterSettings.DEFAULT, members)));

        CompletableFuture<ClusterStatus> status = new StatusQuery(router, Duration.ofSeconds(1)).collectStatus();
        while (!status.isDone()) {
            Timer timer = timers.remove();
            nowNanos = timer.dueNanos();
            timer.task().run();
        }

        assertThat(status.join().nodes()).hasSize(400).allMatch(NodeReport::isReachable);
    }

    private void answerAfterHandshake(
            String unusedAddress, @Nullable String nodeId, long callId, Request unusedRequest) {
        lastHandshakeEndNanos = Math.max(lastHandshakeEndNanos, nowNanos) + HANDSHAKE_NANOS;
        Response status = new Response.NodeStatus(Objects.requireNonNull(nodeId), "test", 1, 0, List.of(), List.of());
        schedule(lastHandshakeEndNanos - nowNanos, () -> router.onResponse(callId, status));
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    @Override
    public void defer(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(new Timer(nowNanos + delayNanos, task));
    }
}
