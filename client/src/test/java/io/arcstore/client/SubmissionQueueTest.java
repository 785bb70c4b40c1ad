package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SubmissionQueueTest {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SubmissionQueue queue = new SubmissionQueue(new SystemClockScheduler() {
        @Override
        public void defer(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            tasks.add(task);
        }
    });

    @Test
    void callsStartAfterAnotherHasThrownAnError() {
        AtomicInteger startCount = new AtomicInteger();
        submitCall(() -> {
            throw new StackOverflowError();
        });
        submitCall(startCount::incrementAndGet);
        assertThatThrownBy(tasks.remove()::run).isInstanceOf(StackOverflowError.class);

        submitCall(startCount::incrementAndGet);
        tasks.forEach(Runnable::run);

        assertThat(startCount).hasValue(2);
    }

    private void submitCall(Runnable start) {
        queue.submitCall(new SubmissionQueue.Submission() {
            @Override
            void startCall() {
                start.run();
            }

            @Override
            void rejectCall() {
                throw new AssertionError("the queue is open");
            }
        });
    }
}
