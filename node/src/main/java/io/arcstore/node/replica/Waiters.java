package io.arcstore.node.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Tasks that wait for a condition on one replica. The conditions are checked whenever the replica has had input. */
final class Waiters {
    private List<Waiter> waiters = new ArrayList<>();

    private record Waiter(BooleanSupplier condition, long deadlineNanos, Runnable task) {}

    void add(BooleanSupplier condition, long deadlineNanos, Runnable task) {
        waiters.add(new Waiter(condition, deadlineNanos, task));
    }

    int getCount() {
        return waiters.size();
    }

    /** Runs each task whose condition holds or whose deadline has passed; with {@code isClosing}, all of them. */
    void runDue(long nowNanos, boolean isClosing) {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> checked = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : checked) {
            if (isClosing
                    || nowNanos - waiter.deadlineNanos() >= 0
                    || waiter.condition().getAsBoolean()) {
                waiter.task().run();
            } else {
                waiters.add(waiter);
            }
        }
    }
}
