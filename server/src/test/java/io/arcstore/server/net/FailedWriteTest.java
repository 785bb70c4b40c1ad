package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.port.MemoryBudget;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FailedWriteTest {
    private static final int FRAME_BYTES = 3 << 20;
    private static final int SLICE_BYTES = 1 << 20;

    /** Fails the second write as an exhausted direct memory does. */
    private static final class SecondWriteFailer extends ChannelOutboundHandlerAdapter {
        private int writeCount;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (((ByteBuf) message).isReadable() && ++writeCount == 2) {
                ReferenceCountUtil.release(message);
                promise.setFailure(new OutOfMemoryError("Cannot reserve direct buffer memory"));
            } else {
                var _ = context.write(message, promise);
            }
        }
    }

    @Test
    void nothingFollowsASliceThatCouldNotBeWritten() throws IOException {
        try (NodeLoop loop = new NodeLoop(_ -> {});
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Session session = new Session() {
                @Override
                public int getMaxFrameBytes() {
                    return 0;
                }

                @Override
                public void onFrame(ByteBuf body) {}
            };
            Connection connection =
                    new Connection(new ConnectionSet(loop), new ByteBudget(MemoryBudget.ofHeap(256 << 20)), session);
            var _ = new Bootstrap()
                    .group(loop.getEventLoop())
                    .channel(EpollSocketChannel.class)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            channel.pipeline().addLast(new SecondWriteFailer(), connection);
                            connection.send(output -> output.writeBytes(new byte[FRAME_BYTES]));
                        }
                    })
                    .connect(server.getLocalSocketAddress());

            try (Socket socket = server.accept()) {
                assertThat(socket.getInputStream().readNBytes(SLICE_BYTES + 1).length)
                        .isEqualTo(SLICE_BYTES);
            }
        }
    }
}
