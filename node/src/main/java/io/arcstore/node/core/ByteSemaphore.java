package io.arcstore.node.core;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A fair, asynchronous semaphore whose permits are bytes of heap. A request above the capacity is granted when nothing else
 * is held, so that every task runs eventually. A holder must not wait for a second grant.
 */
public final class ByteSemaphore {
    private final long capacityBytes;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long heldBytes;
    private boolean isGranting;

    private record Waiter(long byteCount, Runnable task) {}

    public ByteSemaphore(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public boolean tryAcquire(long byteCount) {
        return waiters.isEmpty() && takeBytes(byteCount);
    }

    /** Runs {@code task} once it holds {@code byteCount} bytes, which may be at once. */
    public void acquire(long byteCount, Runnable task) {
        waiters.add(new Waiter(byteCount, task));
        grantWaiters();
    }

    /** May run the tasks of waiters before it returns. */
    public void release(long byteCount) {
        heldBytes -= byteCount;
        grantWaiters();
    }

    private void grantWaiters() {
        if (isGranting) {
            return;
        }
        isGranting = true;
        while (!waiters.isEmpty() && takeBytes(waiters.element().byteCount())) {
            waiters.remove().task().run();
        }
        isGranting = false;
    }

    private boolean takeBytes(long byteCount) {
        boolean hasRoom = heldBytes == 0 || heldBytes + byteCount <= capacityBytes;
        heldBytes += hasRoom ? byteCount : 0;
        return hasRoom;
    }
}
