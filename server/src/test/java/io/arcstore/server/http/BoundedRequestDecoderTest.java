package io.arcstore.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BoundedRequestDecoderTest {
    @Test
    void pipelinedRequestsStayUndecodedWhilePausedEvenAtTheEndOfTheInput() {
        List<String> events = new ArrayList<>();
        BoundedRequestDecoder decoder = new BoundedRequestDecoder(() -> {});
        EmbeddedChannel channel = new EmbeddedChannel(decoder, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (message instanceof HttpRequest head) {
                    events.add(head.uri());
                    decoder.setPaused(true);
                }
            }

            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                events.add("end");
            }
        });

        channel.writeInbound(Unpooled.copiedBuffer("GET /1 HTTP/1.1\r\n\r\nGET /2 HTTP/1.1\r\n\r\n", UTF_8));
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        assertThat(events).containsExactly("/1");
        assertThat(decoder.getHeldBytes()).isPositive();
        assertThat(channel.config().isAutoRead()).isFalse();

        decoder.setPaused(false);
        assertThat(events).containsExactly("/1", "/2");

        decoder.setPaused(false);
        assertThat(events).containsExactly("/1", "/2", "end");
        assertThat(decoder.getHeldBytes()).isZero();
    }
}
