package io.arcstore.server.net;

import static io.arcstore.server.net.RequestScheduler.MAX_ACTIVE_READS;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final Queue<Runnable> activeReads = new ArrayDeque<>();
    private final Map<String, Queue<RequestScheduler.WaitingRequest>> queues = new HashMap<>();
    private final List<String> events = new ArrayList<>();
    private long nowNanos;
    private final RequestScheduler scheduler = new RequestScheduler(new Scheduler() {
        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMillis() {
            return 0;
        }

        @Override
        public void defer(Runnable task) {
            deferredTasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            timers.add(task);
        }
    });

    @BeforeEach
    void occupyEverySlot() {
        submitRequests("first", MAX_ACTIVE_READS);
        assertThat(activeReads).hasSize(MAX_ACTIVE_READS);
        events.clear();
    }

    @Test
    void writesWaitBehindReadsButUseNoSlot() {
        submitRequests("writer", 2);
        assertThat(events).isEmpty();

        answerReads(1);
        assertThat(events).containsExactly("start writer", "start writer");
    }

    @Test
    void connectionsTakeTurnsForFreedSlots() {
        submitRequests("busy", 100);
        submitRequests("quiet", 1);
        answerReads(3);

        assertThat(events).containsExactly("start busy", "start quiet", "start busy");
    }

    @Test
    void lateAndUndeliverableReadsAreRefusedWithoutUsingASlot() {
        submitRequests("late", 1);
        nowNanos += RequestScheduler.MAX_WAIT_NANOS + 1;
        submitRequests("stalled", 1);
        submitRequests("timely", 1);
        answerReads(1);

        assertThat(events).containsExactly("refuse late", "refuse stalled", "start timely");
    }

    @Test
    void aFullQueueRefusesOnlyItsOwnConnection() {
        submitRequests("busy", RequestScheduler.MAX_WAITING_REQUESTS_PER_CONNECTION + 1);
        submitRequests("quiet", 1);

        assertThat(events).containsExactly("refuse busy");
    }

    @Test
    void unansweredReadsBlockTheOthersForOnePeriodOnly() {
        submitRequests("next", MAX_ACTIVE_READS + 1);

        timers.remove().run();
        assertThat(events).hasSize(MAX_ACTIVE_READS);
        timers.remove().run();
        assertThat(events).hasSize(MAX_ACTIVE_READS + 1).containsOnly("start next");
        assertThat(timers).isEmpty();
    }

    private void answerReads(int count) {
        for (int index = 0; index < count; index++) {
            activeReads.remove().run();
        }
        deferredTasks.remove().run();
    }

    private void submitRequests(String connection, int count) {
        long arrivalNanos = nowNanos;
        RequestScheduler.WaitingRequest read = new RequestScheduler.WaitingRequest() {
            @Override
            public long getArrivalNanos() {
                return arrivalNanos;
            }

            @Override
            public boolean isRead() {
                return !connection.equals("writer");
            }

            @Override
            public boolean isDeliverable() {
                return !connection.equals("stalled");
            }

            @Override
            public void start(Runnable onAnswered) {
                activeReads.add(onAnswered);
                events.add("start " + connection);
            }

            @Override
            public void refuse() {
                events.add("refuse " + connection);
            }
        };
        for (int index = 0; index < count; index++) {
            scheduler.submitRequest(read, queues.computeIfAbsent(connection, _ -> new ArrayDeque<>()));
        }
    }
}
