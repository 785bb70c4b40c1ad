package io.arcstore.cli.data;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Paces concurrent buyers, so that their sale is in progress when a test kills a node, however long that takes. */
final class PurchasePacer {
    private static final Duration PURCHASE_INTERVAL = Duration.ofMillis(50);

    private final CompletableFuture<Void> kill = new CompletableFuture<>();
    private final int buyerCount;

    PurchasePacer(int buyerCount) {
        this.buyerCount = buyerCount;
    }

    /** Follows a purchase that left {@code remainingCount} items. Until {@link #reportKill}, the buyers leave at least one item. */
    void waitForNextPurchase(int remainingCount) {
        LockSupport.parkNanos(PURCHASE_INTERVAL.toNanos());
        if (remainingCount <= buyerCount) {
            kill.join();
        }
    }

    void reportKill() {
        kill.complete(null);
    }
}
