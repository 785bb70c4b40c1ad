package io.arcstore.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.ScanLimit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReadMemoryTest {
    private static final long FULL_BYTES = ScanLimit.FULL_REPLY.maxBytes();

    private final ManualScheduler scheduler = new ManualScheduler();
    private final ReadMemory memory = new ReadMemory(scheduler, MemoryBudget.ofHeap(MemoryBudget.MIN_HEAP_BYTES));
    private final Map<String, Runnable> granted = new LinkedHashMap<>();
    private final Map<String, ErrorCode> refused = new LinkedHashMap<>();

    @Test
    void fullRepliesRunOneAtATimeInOrderWhileSmallOnesDoNotWait() {
        reserveBytes("first", FULL_BYTES);
        reserveBytes("second", FULL_BYTES);
        reserveBytes("third", FULL_BYTES);
        reserveBytes("small", memory.getSmallBytes());
        assertThat(granted).containsOnlyKeys("first", "small");

        releaseReservation("first");
        assertThat(granted).containsOnlyKeys("second", "small");
    }

    @Test
    void mediumRepliesDoNotOvertakeAFullOne() {
        reserveBytes("earlier", memory.getMediumBytes());
        reserveBytes("full", FULL_BYTES);
        reserveBytes("later", memory.getMediumBytes());
        scheduler.advanceMillis(10);
        assertThat(granted).containsOnlyKeys("earlier");

        releaseReservation("earlier");
        assertThat(granted).containsOnlyKeys("full");
    }

    @Test
    void channelWithoutCapacityDelaysOnlyItsOwnReads() {
        AtomicBoolean hasCapacity = new AtomicBoolean();
        reserveBytes("stalled", FULL_BYTES, false, hasCapacity::get);
        reserveBytes("other", FULL_BYTES);
        scheduler.advanceMillis(0);
        releaseReservation("other");
        assertThat(granted).isEmpty();

        hasCapacity.set(true);
        scheduler.advanceMillis(1);
        assertThat(granted).containsOnlyKeys("stalled");
    }

    @Test
    void continuationsGoFirstButDoNotStarveNewReads() {
        reserveBytes("piece0", FULL_BYTES);
        reserveBytes("new", FULL_BYTES);
        int index = 0;
        while (!granted.containsKey("new") && index < 100) {
            reserveBytes("piece" + (index + 1), FULL_BYTES, true, ReplyChannel.UNBUFFERED);
            releaseReservation("piece" + index++);
        }
        assertThat(index).isBetween(2, 10);
    }

    @Test
    void waitEndsWithARetryableRefusalAndLeavesNoTimer() {
        reserveBytes("running", FULL_BYTES);
        reserveBytes("waiting", FULL_BYTES);

        scheduler.advanceMillis(2000);

        assertThat(refused).isEqualTo(Map.of("waiting", ErrorCode.NO_READ_MEMORY));
        assertThat(scheduler.hasTimers()).isFalse();
    }

    private void releaseReservation(String name) {
        assertThat(granted).containsKey(name);
        granted.remove(name).run();
        scheduler.advanceMillis(0);
    }

    private void reserveBytes(String name, long byteCount) {
        reserveBytes(name, byteCount, false, ReplyChannel.UNBUFFERED);
    }

    private void reserveBytes(String name, long byteCount, boolean isContinuation, ReplyChannel channel) {
        ReadMemory.Requester requester = new ReadMemory.Requester() {
            @Override
            public ReplyChannel getChannel() {
                return channel;
            }

            @Override
            public void onRefused(ErrorCode code, String reason) {
                refused.put(name, code);
            }
        };
        memory.reserveBytes(byteCount, isContinuation, requester, releaseAction -> granted.put(name, releaseAction));
    }
}
