package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TlsStarterTest {
    private final Queue<Runnable> handshakeTasks = new ArrayDeque<>();
    private final EmbeddedChannel channel;

    TlsStarterTest() throws SSLException {
        channel = new EmbeddedChannel(new TlsStarter(
                SslContextBuilder.forClient().build(),
                InetSocketAddress.createUnresolved("node", 1),
                handshakeTasks::add));
    }

    @AfterEach
    void releaseBuffers() {
        channel.releaseOutbound();
    }

    @Test
    void firstMessageOfTheHandshakeIsComputedOffTheIoThread() {
        channel.runPendingTasks();
        assertThat(channel.outboundMessages()).isEmpty();

        runHandshakeTask();

        assertThat(channel.outboundMessages()).isNotEmpty();
    }

    @Test
    void dataBeforeTheHandshakeDoesNotReachTheConnection() {
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.wrappedBuffer(new byte[8])))
                .isInstanceOf(SSLException.class);

        assertThat(channel.inboundMessages()).isEmpty();
    }

    @Test
    void socketThatHasClosedMeanwhileStartsNoHandshake() {
        channel.close().syncUninterruptibly();

        runHandshakeTask();

        assertThat(channel.pipeline().get(SslHandler.class)).isNull();
    }

    private void runHandshakeTask() {
        handshakeTasks.remove().run();
        channel.runPendingTasks();
    }
}
