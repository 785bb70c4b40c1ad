package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.routing.Router;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node accepts the handshake whatever its cluster, as an empty node or one of an earlier release does. */
class ConnectionIdentityTest {
    private static final Member MEMBER = new Member("n1", "n1:1", "z1", "m1", 1, false);
    private static final Request REQUEST = new Request.DeclareNodesLost(List.of());

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Router router = new Router(
            new ManualScheduler(),
            new SplittableRandom(1),
            (address, nodeId, callId, request) -> this.connection.queueRequest(new RequestFrame(callId, request)),
            List.of());
    private final NodeConnection connection = new NodeConnection(
            MEMBER.address(),
            new Hello.Client("secret"),
            router,
            Runnable::run,
            new DropDetector(new AtomicInteger()),
            () -> {});

    @ParameterizedTest
    @CsvSource({"n1, own, true", "n1, other, false", "n2, own, false"})
    void requestIsSentOnlyAfterTheNodeHasNamedTheExpectedIds(String nodeId, String clusterId, boolean isSent) {
        router.adoptTopology(Topology.create(createDelta("own")));
        channel.pipeline().addLast(connection);
        channel.releaseOutbound();
        HelloReply reply = new HelloReply.Accepted(nodeId, Release.CURRENT.formatVersion());
        channel.writeInbound(Unpooled.wrappedBuffer(Frames.HELLO_REPLY.encode(reply)));

        router.callNode(MEMBER.id(), REQUEST, TimeUnit.SECONDS.toNanos(3), response -> {});
        List<RequestFrame> queries = takeRequests();
        assertThat(queries).extracting(RequestFrame::request).singleElement().isInstanceOf(Request.GetTopology.class);
        Response topology = new Response.TopologyResult(createDelta(clusterId));
        channel.writeInbound(Unpooled.wrappedBuffer(
                Frames.RESPONSE.encode(new ResponseFrame(queries.get(0).callId(), topology, null))));

        assertThat(takeRequests()).extracting(RequestFrame::request).isEqualTo(isSent ? List.of(REQUEST) : List.of());
    }

    private List<RequestFrame> takeRequests() {
        List<RequestFrame> requests = new ArrayList<>();
        for (ByteBuf output = channel.readOutbound(); output != null; output = channel.readOutbound()) {
            while (output.isReadable()) {
                requests.add(Frames.REQUEST.readWhole(output.readSlice(output.readInt())));
            }
            output.release();
        }
        return requests;
    }

    private static TopologyDelta createDelta(String clusterId) {
        return InitialPlacement.create(clusterId, ClusterSettings.DEFAULT.withReplicationFactor(1), List.of(MEMBER));
    }
}
