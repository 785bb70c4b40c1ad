package io.arcstore.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuorumEchoTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void roundEndsWithTheSecondOfThreeReplies() throws IOException {
        try (var echo = new QuorumEcho();
                var first = openSocket();
                var second = openSocket();
                var silent = openSocket()) {
            var round = echo.sendRound(listAddresses(first, second, silent));
            EchoCommand.echoDatagram(first);
            var laterRound = echo.sendRound(listAddresses(first));
            EchoCommand.echoDatagram(first);
            assertThat(laterRound).succeedsWithin(TIMEOUT);
            assertThat(round).isNotDone();

            EchoCommand.echoDatagram(second);
            assertThat(round).succeedsWithin(TIMEOUT);
            assertThat(round.join()).isGreaterThan(laterRound.join());
        }
    }

    private static DatagramSocket openSocket() throws IOException {
        return new DatagramSocket(0, InetAddress.getLoopbackAddress());
    }

    private static List<InetSocketAddress> listAddresses(DatagramSocket... sockets) {
        return Stream.of(sockets)
                .map(socket -> (InetSocketAddress) socket.getLocalSocketAddress())
                .toList();
    }
}
