package io.arcstore.node.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BulkPacerTest {
    private static final int BYTES_PER_MILLI = 1000;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final PageActivity pages = new PageActivity(scheduler);
    private final BulkPacer pacer = new BulkPacer(scheduler, pages, 1000 * BYTES_PER_MILLI);
    private final List<String> events = new ArrayList<>();

    @Test
    void tasksDoNotWaitBesideAnOccasionalRead() {
        pages.countSmallRead();
        submitTask("first", 100);
        submitTask("second", 100);
        assertThat(events).containsExactly("first", "second");
    }

    @Test
    void besidePagesEachTaskDelaysTheNextForItsBytes() {
        servePages(100);
        submitTask("first", 100);
        submitTask("second", 10);
        submitTask("third", 10);
        servePages(99);
        assertThat(events).containsExactly("first");
        servePages(10);
        assertThat(events).containsExactly("first", "second");
        pacer.refundBytes(10 * BYTES_PER_MILLI);
        servePages(1);
        assertThat(events).containsExactly("first", "second", "third");
    }

    @Test
    void waitersStartOnceThePagesHaveStopped() {
        servePages(100);
        submitTask("first", 60_000);
        submitTask("second", 1);
        scheduler.advanceMillis(1500);
        assertThat(events).containsExactly("first", "second");
        assertThat(scheduler.hasTimers()).isFalse();
    }

    @Test
    void expiredWaiterIsNeitherStartedNorCharged() {
        servePages(100);
        submitTask("first", 10);
        pacer.submitTask(
                1000 * BYTES_PER_MILLI,
                scheduler.getNanos(),
                /* isExempt= */ () -> false,
                /* isExpired= */ () -> true,
                () -> events.add("late"),
                () -> events.add("expired"));
        submitTask("third", 1);
        servePages(10);
        assertThat(events).containsExactly("first", "expired", "third");
    }

    @Test
    void exemptWaiterIsStartedWithoutAChargeAlthoughItHasExpired() {
        servePages(100);
        submitTask("first", 10);
        pacer.submitTask(
                1000 * BYTES_PER_MILLI,
                scheduler.getNanos(),
                /* isExempt= */ () -> true,
                /* isExpired= */ () -> true,
                () -> events.add("exempt"),
                () -> events.add("expired"));
        submitTask("third", 1);
        servePages(10);
        assertThat(events).containsExactly("first", "exempt", "third");
    }

    @Test
    void waiterOfAnEarlierCallStartsFirst() {
        long callStartNanos = scheduler.getNanos();
        servePages(100);
        submitTask("first", 10);
        submitTask("later call", 10);
        pacer.submitTask(
                BYTES_PER_MILLI,
                callStartNanos,
                /* isExempt= */ () -> false,
                /* isExpired= */ () -> false,
                () -> events.add("earlier call"),
                () -> events.add("expired"));
        servePages(11);
        assertThat(events).containsExactly("first", "earlier call", "later call");
    }

    @Test
    void waiterBehindTheHeadOfTheQueueFinishesOnceItIsExempt() {
        servePages(100);
        submitTask("first", 1000);
        submitTask("second", 10);
        AtomicBoolean isExempt = new AtomicBoolean();
        pacer.submitTask(
                BYTES_PER_MILLI,
                scheduler.getNanos(),
                isExempt::get,
                /* isExpired= */ () -> false,
                () -> events.add("exempt"),
                () -> events.add("expired"));
        servePages(100);
        assertThat(events).containsExactly("first");
        isExempt.set(true);
        servePages(20);
        assertThat(events).containsExactly("first", "exempt");
    }

    private void submitTask(String name, int costMillis) {
        pacer.submitTask((long) costMillis * BYTES_PER_MILLI, () -> events.add(name));
    }

    private void servePages(int millis) {
        for (int count = 0; count < millis; count++) {
            pages.countSmallRead();
            scheduler.advanceMillis(1);
        }
    }
}
