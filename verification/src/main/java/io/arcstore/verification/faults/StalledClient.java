package io.arcstore.verification.faults;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.RequestFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A connection that requests whole roots as fast as the node accepts the requests, and never reads a response. */
final class StalledClient implements AutoCloseable {
    private static final int MAX_REQUEST_COUNT = 2_000_000;

    private final Socket socket;
    private final AtomicLong requestCount = new AtomicLong();
    private volatile boolean isDisconnected;

    StalledClient(Topology topology, Member node, String token) throws IOException {
        URI address = URI.create("tcp://" + node.address());
        this.socket = new Socket(address.getHost(), address.getPort());
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < PageLoad.ROOT_COUNT; index++) {
            Arc arc = DirectCaller.findArc(topology, PageLoad.getRoot(index));
            Position root = ClusterObserver.getPosition(PageLoad.getRoot(index));
            if (arc.owners().contains(node.id())) {
                Scan scan = new Scan(Interval.ofSubtree(root), false, 100, Limits.MAX_COORDINATE_SEGMENTS);
                requests.add(new Request.Read(arc.id(), arc.getEpoch(), root, List.of(scan)));
            }
        }
        Thread.startVirtualThread(() -> sendRequests(requests, token));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    @Override
    public String toString() {
        return requestCount + " requests" + (isDisconnected ? ", disconnected" : "");
    }

    private void sendRequests(List<Request> requests, String token) {
        ByteBuf buffer = Unpooled.buffer();
        Frames.writeHello(new Hello.Client(token), buffer);
        try {
            for (int callId = 1; callId <= MAX_REQUEST_COUNT; callId++) {
                Frames.writeFrame(
                        Frames.REQUEST, new RequestFrame(callId, requests.get(callId % requests.size())), buffer);
                if (callId % 1_000 == 0) {
                    buffer.readBytes(socket.getOutputStream(), buffer.readableBytes())
                            .clear();
                    requestCount.set(callId);
                }
            }
        } catch (IOException _) {
            isDisconnected = true;
        }
    }
}
