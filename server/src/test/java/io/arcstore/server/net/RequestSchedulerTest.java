package io.arcstore.server.net;

import static io.arcstore.server.net.RequestScheduler.MAX_ACTIVE_READS;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ManualScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
    private final ManualScheduler loop = new ManualScheduler();
    private final Queue<Runnable> activeReads = new ArrayDeque<>();
    private final Map<String, RequestScheduler.ConnectionQueue> queues = new HashMap<>();
    private final Map<String, Boolean> isReading = new HashMap<>();
    private final List<String> events = new ArrayList<>();
    private RequestScheduler scheduler = new RequestScheduler(loop, Integer.MAX_VALUE, Integer.MAX_VALUE);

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
    void expiredReadsAreRefusedWithoutUsingASlot() {
        submitRequests("late", 1);
        loop.skipMillis(1001);
        submitRequests("timely", MAX_ACTIVE_READS);
        loop.advanceMillis(0);

        assertThat(events)
                .hasSize(MAX_ACTIVE_READS + 1)
                .startsWith("refuse late")
                .containsOnly("refuse late", "start timely");
    }

    @Test
    void theBacklogOfAStallIsServed() {
        submitRequests("busy", 20_000);
        loop.skipMillis(900);
        while (!activeReads.isEmpty()) {
            answerReads(activeReads.size());
        }

        assertThat(events).hasSize(20_000).containsOnly("start busy");
    }

    @Test
    void onlyAQueueThatStaysNonEmptyGetsTheShortWaitLimit() {
        // Each period starts MAX_ACTIVE_READS, so every request waits 500 ms.
        submitRequests("busy", 4 * MAX_ACTIVE_READS);
        for (int periodIndex = 0; periodIndex < 30; periodIndex++) {
            submitRequests("busy", MAX_ACTIVE_READS);
            loop.advanceMillis(100);
        }
        assertThat(events).containsOnly("start busy");

        events.clear();
        submitRequests("quiet", 1);
        loop.skipMillis(300);
        loop.advanceMillis(0);
        assertThat(events).containsOnly("refuse busy", "start quiet");
    }

    @Test
    void aFloodingConnectionIsReadOnlyUntilItsQueueHasDoubled() {
        submitRequests("flooding", 4 * MAX_ACTIVE_READS);
        submitRequests("quiet", 1);
        assertThat(isReading).containsEntry("flooding", false).containsEntry("quiet", true);

        loop.advanceMillis(100);
        assertThat(isReading).containsEntry("flooding", true);
        submitRequests("flooding", 5 * MAX_ACTIVE_READS);
        assertThat(isReading).containsEntry("flooding", false);
        answerReads(activeReads.size());
        assertThat(isReading).containsEntry("flooding", true);

        getQueue("flooding").setBlocked(true);
        loop.advanceMillis(2000);
        assertThat(isReading).containsEntry("flooding", false);
    }

    @Test
    void aBlockedConnectionDelaysNoOtherAndIsServedOnceItReads() {
        submitRequests("stalled", 2);
        getQueue("stalled").setBlocked(true);
        answerReads(MAX_ACTIVE_READS);
        submitRequests("quiet", 1);
        assertThat(events).containsExactly("start quiet");

        loop.advanceMillis(550);
        getQueue("stalled").setBlocked(false);
        loop.advanceMillis(0);
        assertThat(events).containsExactly("start quiet", "start stalled", "start stalled");
    }

    @Test
    void theRequestsOfABlockedConnectionExpire() {
        answerReads(MAX_ACTIVE_READS);
        getQueue("stalled").setBlocked(true);
        submitRequests("stalled", 2);
        loop.advanceMillis(1100);

        assertThat(events).containsExactly("refuse stalled", "refuse stalled");
        assertThat(loop.hasTimers()).isFalse();
    }

    @Test
    void unansweredReadsBlockTheOthersForOnePeriodOnly() {
        submitRequests("next", MAX_ACTIVE_READS + 1);

        loop.advanceMillis(100);
        assertThat(events).hasSize(MAX_ACTIVE_READS);
        loop.advanceMillis(100);
        assertThat(events).hasSize(MAX_ACTIVE_READS + 1).containsOnly("start next");
        assertThat(loop.hasTimers()).isFalse();
    }

    @Test
    void floodsThatAreNeverReadGetOneWindowEachAndDelayNoOtherConnection() {
        useProductionWindows();
        for (int index = 0; index < 12; index++) {
            submitRequests("flooding" + index, 1000);
        }
        submitRequests("quiet", 1);
        assertThat(events).hasSize(12 * 32 + 1).endsWith("start quiet");

        queues.values().forEach(queue -> queue.setBlocked(true));
        answerReads(activeReads.size());
        loop.advanceMillis(2000);
        assertThat(activeReads).isEmpty();
    }

    @Test
    void aUsedWindowDoublesUntilItCoversHalfOfTheSlots() {
        useProductionWindows();
        submitRequests("busy", 10_000);

        for (int expectedWindow : List.of(32, 64, 128, 256, 512, 1024, 1024)) {
            assertThat(activeReads).hasSize(expectedWindow);
            answerReads(expectedWindow);
        }
    }

    @Test
    void unansweredReadsFillAWindowForOnePeriodOnly() {
        useProductionWindows();
        submitRequests("busy", 64);
        loop.advanceMillis(100);

        assertThat(activeReads).hasSize(64);
    }

    private void useProductionWindows() {
        activeReads.clear();
        scheduler = new RequestScheduler(loop);
    }

    private void answerReads(int count) {
        for (int index = 0; index < count; index++) {
            activeReads.remove().run();
        }
        loop.advanceMillis(0);
    }

    private RequestScheduler.ConnectionQueue getQueue(String connection) {
        return queues.computeIfAbsent(
                connection, _ -> scheduler.createQueue(isAllowed -> isReading.put(connection, isAllowed)));
    }

    private void submitRequests(String connection, int count) {
        long arrivalNanos = loop.getNanos();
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
            getQueue(connection).submitRequest(read);
        }
    }
}
