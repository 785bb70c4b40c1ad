package io.arcstore.client;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.RequestFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * For commands: loads the buffers and the codecs of the handshake and the topology before the first call, which would spend its
 * timeout on that. On a busy machine it takes seconds.
 */
public final class ConnectionPreloader {
    private ConnectionPreloader() {}

    public static void preloadCode() {
        ByteBuf output = ByteBufAllocator.DEFAULT.ioBuffer();
        try {
            Frames.writeHello(new Hello.Client("", null, 0, null, /* isBulkWriter= */ false), output);
            Frames.writeFrame(Frames.REQUEST, new RequestFrame(0, new Request.GetTopology(0)), output);
        } finally {
            output.release();
        }
        Frames.HELLO_REPLY.deriveAll();
        Codec.of(Response.TopologyResult.class).deriveAll();
    }
}
