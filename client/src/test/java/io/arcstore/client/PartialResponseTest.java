package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.routing.Router;
import io.arcstore.routing.SeenPositions;
import io.arcstore.routing.Subring;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A connection tells its router about the bytes of an incomplete response. SlowClientLinkTest simulates that call. */
class PartialResponseTest {
    private static final TopologyDelta TOPOLOGY = InitialPlacement.create(
            "test",
            ClusterSettings.DEFAULT,
            Stream.of("n1", "n2", "n3")
                    .map(nodeId -> new Member(nodeId, nodeId + ":1", "z1", nodeId, 1, false))
                    .toList());

    private final ManualScheduler scheduler = new ManualScheduler();
    private final List<String> readAddresses = new ArrayList<>();
    private final Router router = new Router(
            scheduler,
            new SplittableRandom(1),
            this::answerRequest,
            List.of("n1:1"),
            RequestClass.LARGE,
            new SeenPositions());

    @Test
    void largeReadIsHedgedOnlyAfterItsResponseHasStalled() {
        router.read("users/1", List.of(Subring.of("orders")), TimeUnit.SECONDS.toNanos(60), page -> {}, failure -> {});
        scheduler.advanceMillis(1);
        EmbeddedChannel channel = new EmbeddedChannel(new NodeConnection(
                readAddresses.get(0),
                new Hello.Client("secret"),
                router,
                Runnable::run,
                new DropDetector(new AtomicInteger()),
                () -> {}));
        channel.writeInbound(Unpooled.wrappedBuffer(Frames.HELLO_REPLY.encode(new HelloReply.Accepted("n1", 6))));

        // The frame decoder before the connection passes on only the end of a read that completes no frame.
        for (int readCount = 0; readCount < 60; readCount++) {
            channel.pipeline().fireChannelReadComplete();
            scheduler.advanceMillis(50);
        }
        assertThat(readAddresses).hasSize(1);

        scheduler.advanceMillis(1500);
        assertThat(readAddresses).hasSizeGreaterThan(1);
    }

    private void answerRequest(String address, String nodeId, long callId, Request request) {
        if (request instanceof Request.GetTopology) {
            scheduler.schedule(0, () -> router.onResponse(callId, new Response.TopologyResult(TOPOLOGY)));
        } else if (request instanceof Request.Probe) {
            scheduler.schedule(0, () -> router.onResponse(callId, new Response.ProbeResult(1, 1, 1, false, "n1")));
        } else {
            readAddresses.add(address);
        }
    }
}
