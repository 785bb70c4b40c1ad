package io.arcstore.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BufferedErrorStreamTest {
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

    @Test
    void workingDestinationHasALineWhenItsWriteReturns() throws IOException {
        ByteArrayOutputStream destination = new ByteArrayOutputStream();
        BufferedErrorStream stream = new BufferedErrorStream(destination, LONG_TIMEOUT);
        for (int number = 0; number < 100; number++) {
            stream.write((number + "\n").getBytes(UTF_8));
            assertThat(destination.toString(UTF_8)).endsWith(number + "\n");
        }
    }

    @Test
    void blockedDestinationBlocksNoWriteAndLaterGetsTheBufferedOutput() throws IOException {
        CompletableFuture<Boolean> blocking = new CompletableFuture<>();
        CompletableFuture<Boolean> unblocking = new CompletableFuture<>();
        ByteArrayOutputStream destination = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                blocking.complete(true);
                unblocking.join();
            }
        };
        BufferedErrorStream stream = new BufferedErrorStream(destination, Duration.ofMillis(1));
        stream.write('<');
        blocking.join();
        for (int count = 0; count < BufferedErrorStream.MAX_BUFFERED_BYTES + 7; count++) {
            stream.write('x');
        }

        unblocking.complete(true);
        stream.awaitWriter(LONG_TIMEOUT);
        stream.write('>');
        stream.awaitWriter(LONG_TIMEOUT);

        assertThat(destination.toString(UTF_8))
                .isEqualTo("<" + "x".repeat(BufferedErrorStream.MAX_BUFFERED_BYTES)
                        + "\nDropped 7 bytes of this log, because standard error was not read.\n>");
    }
}
