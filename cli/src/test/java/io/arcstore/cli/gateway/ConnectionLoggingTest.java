package io.arcstore.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.server.http.HttpService;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConnectionLoggingTest {
    @Test
    void socketErrorClosesTheConnectionWithoutAWarning() {
        assertThat(captureLog(new UncheckedIOException(new IOException("epoll_ctl"))))
                .doesNotContain("epoll_ctl");
        assertThat(captureLog(new IllegalStateException("unexpected"))).contains("unexpected");
    }

    private static String captureLog(RuntimeException failure) {
        EmbeddedChannel channel = new EmbeddedChannel();
        new HttpService(Duration.ofSeconds(10), 1 << 20, 1, Runnable::run)
                .createHandlers(channel, null)
                .forEach(channel.pipeline()::addLast);
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            channel.pipeline().fireExceptionCaught(failure);
        } finally {
            System.setErr(standardError);
        }
        assertThat(channel.isOpen()).isFalse();
        return log.toString(UTF_8);
    }
}
