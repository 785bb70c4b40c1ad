package io.arcstore.node.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ManualScheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransactionAdmissionTest {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final TransactionAdmission admission = new TransactionAdmission(scheduler);
    private int activeCount;
    private int maxActiveCount;
    private int refusalCount;

    @Test
    void slowTransactionsOnAnIdleLoopAreNotRefused() {
        runLoad(5, 100, 1);

        assertThat(refusalCount).isZero();
        assertThat(activeCount).isBetween(495, 505);
    }

    @Test
    void backlogOfAStallIsNotRefused() {
        runLoad(10, 90, 1);
        scheduler.skipMillis(400);
        submitTasks(4000, 90);
        runLoad(10, 90, 1);

        assertThat(refusalCount).isZero();
        assertThat(activeCount).isBetween(890, 910);
    }

    @Test
    void limitHasAnUpperBound() {
        runLoad(80, 100, 1);

        assertThat(maxActiveCount).isEqualTo(4096);
        assertThat(refusalCount).isPositive();
    }

    @Test
    void longTurnsOfTheLoopLowerTheLimitToItsMinimum() {
        runLoad(80, 100, 1);
        runLoad(80, 100, 5);
        runLoad(80, 100, 5);
        maxActiveCount = 0;
        runLoad(80, 100, 5);

        assertThat(maxActiveCount).isEqualTo(256);
    }

    @Test
    void limitReturnsToItsMinimumAfterTheLoad() {
        runLoad(20, 100, 1);
        scheduler.advanceMillis(1000);

        submitTasks(1000, 100);

        assertThat(activeCount).isEqualTo(256);
    }

    @Test
    void transactionsThatOutlastTheirPermitsStillReachTheOfferedRate() {
        runLoad(5, 400, 1);
        runLoad(5, 400, 1);
        refusalCount = 0;
        runLoad(5, 400, 1);

        assertThat(refusalCount).isZero();
        assertThat(activeCount).isBetween(1990, 2010);
    }

    @Test
    void slowerTransactionsDoNotRaiseTheLimit() {
        runLoad(20, 700, 1);

        assertThat(maxActiveCount).isEqualTo(3 * 256);
    }

    /** Submits tasks for 2 s, during which timers run only every {@code turnMillis}. */
    private void runLoad(int tasksPerMillisecond, long taskMillis, int turnMillis) {
        for (int elapsedMillis = 0; elapsedMillis < 2000; elapsedMillis += turnMillis) {
            submitTasks(tasksPerMillisecond * turnMillis, taskMillis);
            scheduler.skipMillis(turnMillis);
            scheduler.advanceMillis(0);
        }
    }

    private void submitTasks(int taskCount, long taskMillis) {
        for (int index = 0; index < taskCount; index++) {
            boolean isAdmitted = admission.submitTask(endTurn -> {
                maxActiveCount = Math.max(maxActiveCount, ++activeCount);
                scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(taskMillis), () -> {
                    activeCount--;
                    endTurn.run();
                });
            });
            refusalCount += isAdmitted ? 0 : 1;
        }
    }
}
