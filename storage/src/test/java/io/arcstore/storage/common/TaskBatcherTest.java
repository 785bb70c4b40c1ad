package io.arcstore.storage.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskBatcherTest {
    private final List<WorkerPool.Task> poolTasks = new ArrayList<>();
    private final List<Integer> completedNumbers = new ArrayList<>();
    private long nowNanos;
    private final TaskBatcher batcher = new TaskBatcher(poolTasks::add, () -> nowNanos);

    @Test
    void fullBatchLeavesTheNextTaskToAnotherThread() throws Exception {
        IntStream.rangeClosed(0, TaskBatcher.MAX_TASK_COUNT).forEach(this::submitTask);
        assertThat(poolTasks).hasSize(2);

        poolTasks.getLast().run();
        assertThat(completedNumbers).containsExactly(TaskBatcher.MAX_TASK_COUNT);
        poolTasks.getFirst().run();
        assertThat(completedNumbers).hasSize(TaskBatcher.MAX_TASK_COUNT + 1).doesNotHaveDuplicates();
    }

    @Test
    void newAndWaitingTasksLeaveABatchWhoseTaskIsSlow() throws Exception {
        batcher.submitTask(() -> {
            nowNanos += TaskBatcher.MAX_AGE_NANOS + 1;
            submitTask(2);
            poolTasks.getLast().run();
            assertThat(completedNumbers).containsExactly(1, 2);
        });
        submitTask(1);

        poolTasks.getFirst().run();
        assertThat(poolTasks).hasSize(2);
        assertThat(completedNumbers).containsExactly(1, 2);
    }

    @Test
    void runningBatchTakesATaskAndAnEndedOneDoesNot() throws Exception {
        batcher.submitTask(() -> submitTask(1));
        poolTasks.removeFirst().run();
        assertThat(completedNumbers).containsExactly(1);
        assertThat(poolTasks).isEmpty();

        submitTask(2);
        poolTasks.removeFirst().run();
        assertThat(completedNumbers).containsExactly(1, 2);
    }

    private void submitTask(int number) {
        batcher.submitTask(() -> completedNumbers.add(number));
    }
}
