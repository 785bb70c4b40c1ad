package io.arcstore.bench;

import io.arcstore.bench.check.Checker;
import io.arcstore.bench.driver.Document;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads back every document of some roots after the traffic has ended, to find lost and resurrected writes. */
record FinalPass(Marketplace marketplace, BulkRunner runner) {
    private static final int SCAN_LIMIT = 500;

    /** Returns the number of verified roots. */
    long verifyRoots(Stream<Root> roots) throws InterruptedException {
        return runner.runAll("verified roots", roots.iterator(), this::verifyRoot);
    }

    private CompletableFuture<?> verifyRoot(Root root) {
        Checker checker = marketplace.checker();
        int cartFloor = checker.beginCartRead(root);
        var scan = new OrderScan(root, checker.getAcknowledgedOrderIds(root));
        scan.readOrders(Keys.MAX_ORDER + 1);
        return CompletableFuture.allOf(
                scan.completion,
                BulkRunner.retryCall(() -> marketplace.readPage(root).completion()),
                BulkRunner.retryCall(() -> marketplace.driver().readCart(root))
                        .thenAccept(cart ->
                                marketplace.problems().runCheck(() -> checker.verifyCart(root, cartFloor, cart))));
    }

    /** Pages through all orders of a root. Each step starts on another thread, so the stack does not grow. */
    private final class OrderScan {
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private final Root root;
        private final long[] expectedIds;
        private int expectedIndex;

        OrderScan(Root root, long[] expectedIds) {
            this.root = root;
            this.expectedIds = expectedIds;
        }

        void readOrders(long beforeId) {
            var _ = BulkRunner.retryCall(() -> marketplace.driver().readOrders(root, beforeId, SCAN_LIMIT))
                    .thenAcceptAsync(orders -> verifyAndContinue(beforeId, orders))
                    .exceptionally(failure -> {
                        completion.completeExceptionally(failure);
                        return null;
                    });
        }

        private void verifyAndContinue(long beforeId, List<Document> orders) {
            while (expectedIndex < expectedIds.length && expectedIds[expectedIndex] >= beforeId) {
                expectedIndex++;
            }
            long[] expected = Arrays.copyOfRange(
                    expectedIds, expectedIndex, Math.min(expectedIds.length, expectedIndex + SCAN_LIMIT));
            marketplace
                    .problems()
                    .runCheck(() -> marketplace.checker().verifyOrders(root, orders, beforeId, SCAN_LIMIT, expected));
            if (orders.size() >= SCAN_LIMIT && orders.getLast().key() < beforeId) {
                readOrders(orders.getLast().key());
            } else {
                completion.complete(true);
            }
        }
    }
}
