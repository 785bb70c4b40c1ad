package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PacedEventLoopTest {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Test
    void priorityInputOvertakesEarlierInputs() throws InterruptedException {
        try (NodeLoop loop = new NodeLoop(failure -> events.add(failure.toString()))) {
            loop.execute(() -> {
                loop.postInput(() -> events.add("write"));
                loop.getEventLoop().postPriorityInput(() -> events.add("read"));
            });

            assertThat(events.take()).isEqualTo("read");
            assertThat(events.take()).isEqualTo("write");
        }
    }

    @Test
    void priorityInputThatArrivesAmongTheInputsPrecedesTheDeferredTasks() throws InterruptedException {
        try (NodeLoop loop = new NodeLoop(failure -> events.add(failure.toString()))) {
            loop.execute(() -> loop.postInput(() -> {
                loop.defer(() -> events.add("deferred task"));
                loop.getEventLoop().postPriorityInput(() -> events.add("read"));
            }));

            assertThat(events.take()).isEqualTo("read");
            assertThat(events.take()).isEqualTo("deferred task");
        }
    }
}
