package io.arcstore.storage.documents;

import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Pauses a compaction of documents after its first output table, where the {@link RocksEventListener} needs the monitor of the disk. */
final class PausedCompaction {
    interface Action {
        void run() throws Exception;
    }

    private PausedCompaction() {}

    /** Returns the result of {@code compaction}, or false if it has thrown. */
    static boolean runWhilePaused(ModelledStore store, Callable<Boolean> compaction, Action action) throws Exception {
        FutureTask<Boolean> task = new FutureTask<>(compaction);
        synchronized (store.getDisk()) {
            Thread.ofPlatform().start(task);
            store.runUntil(() -> Thread.getAllStackTraces().entrySet().stream()
                    .anyMatch(entry -> entry.getKey().getState() == Thread.State.BLOCKED
                            && Arrays.stream(entry.getValue())
                                    .anyMatch(frame -> frame.getMethodName().equals("onTableFileCreated"))));
            action.run();
        }
        try {
            return task.get();
        } catch (ExecutionException _) {
            return false;
        }
    }
}
