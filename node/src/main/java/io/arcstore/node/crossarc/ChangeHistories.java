package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.ChangeHistory;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes the replicas of one node record a {@link ChangeHistory} while reads use it. Without one, a read of a changing partition conflicts. */
final class ChangeHistories {

    private static final int MAX_HISTORIES = 32;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A replica has one history, which a reader with another primary replaces once it has been unused for this long. */
    private static final long MIN_REPLACED_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Scheduler scheduler;
    private final DeferredTask sweepTask;
    private final Map<ArcStateMachine, Long> lastUseNanosByMachine = new LinkedHashMap<>();

    ChangeHistories(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.sweepTask = new DeferredTask(scheduler, IDLE_TIMEOUT_NANOS, this::removeIdleHistories);
    }

    /** Returns the history of {@code machine} for {@code primary}, which may start now, or null if it cannot have one. */
    @Nullable
    ChangeHistory acquireHistory(ArcStateMachine machine, Arc primary) {
        long nowNanos = scheduler.getNanos();
        ChangeHistory history = machine.findChangeHistory();
        if (history == null || !history.getPrimary().extent().equals(primary.extent())) {
            Long lastUseNanos = lastUseNanosByMachine.get(machine);
            if (lastUseNanos == null
                    ? lastUseNanosByMachine.size() >= MAX_HISTORIES
                    : nowNanos - lastUseNanos < MIN_REPLACED_IDLE_NANOS) {
                return null;
            }
            history = new ChangeHistory(primary, machine.getValidationNumber());
            machine.setChangeHistory(history);
        }
        lastUseNanosByMachine.put(machine, nowNanos);
        sweepTask.request();
        return history;
    }

    private void removeIdleHistories() {
        lastUseNanosByMachine.entrySet().removeIf(entry -> {
            boolean isIdle = scheduler.getNanos() - entry.getValue() >= IDLE_TIMEOUT_NANOS;
            if (isIdle) {
                entry.getKey().setChangeHistory(null);
            }
            return isIdle;
        });
        if (!lastUseNanosByMachine.isEmpty()) {
            sweepTask.request();
        }
    }
}
