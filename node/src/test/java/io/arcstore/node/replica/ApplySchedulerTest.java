package io.arcstore.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.StoreOperation;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ApplySchedulerTest {
    private static final NodeOptions OPTIONS = NodeOptions.createDefault(128 << 20);

    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final Queue<Runnable> writeCallbacks = new ArrayDeque<>();

    /** Its timers never run, as between two polls of an event loop. */
    private final ManualScheduler scheduler = new ManualScheduler() {
        @Override
        public void defer(Runnable task) {
            deferredTasks.add(task);
        }
    };

    private final BufferedStore store = new BufferedStore(createDocumentStore(), scheduler, OPTIONS);
    private final ApplyScheduler applyScheduler = new ApplyScheduler(store, scheduler);
    private int turnCount;

    @Test
    void waitersGetTheirTurnsWithoutTimers() {
        addUnwrittenBytes(2);
        for (int index = 0; index < 5; index++) {
            assertThat(createAccountWithBacklog().tryStartRun()).isFalse();
        }
        runTasks(deferredTasks);
        assertThat(turnCount).isZero();

        completeWrites();
        runTasks(deferredTasks);

        assertThat(turnCount).isEqualTo(5);
    }

    @Test
    void replicaWithABacklogNeedsATurnOnlyAboveHalfOfTheStoreLimit() {
        addUnwrittenBytes(2);
        assertThat(createAccountWithBacklog().tryStartRun()).isFalse();
        completeWrites();

        addUnwrittenBytes(0.4);
        assertThat(createAccountWithBacklog().tryStartRun()).isTrue();
        addUnwrittenBytes(0.2);
        assertThat(createAccountWithBacklog().tryStartRun()).isFalse();
    }

    private ApplyScheduler.Account createAccountWithBacklog() {
        return applyScheduler.new Account(() -> true, () -> false, () -> turnCount++);
    }

    private void addUnwrittenBytes(double shareOfLimit) {
        long byteCount = (long) (shareOfLimit * OPTIONS.memory().getUnwrittenBytes());
        store.add(new StoreOperation.PutMetadata(new byte[1], new byte[1]), byteCount);
    }

    private void completeWrites() {
        store.submitIfFull();
        runTasks(writeCallbacks);
    }

    private static void runTasks(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private DocumentStore createDocumentStore() {
        return (DocumentStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DocumentStore.class}, (_, method, arguments) -> {
                    assertThat(method.getName()).isEqualTo("write");
                    writeCallbacks.add((Runnable) arguments[1]);
                    return null;
                });
    }
}
