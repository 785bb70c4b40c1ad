package io.arcstore.bench;

import io.arcstore.bench.check.Checker;
import io.arcstore.bench.check.Outcome;
import io.arcstore.bench.check.StockChecker;
import io.arcstore.bench.check.WrongAnswerException;
import io.arcstore.bench.driver.Document;
import io.arcstore.bench.driver.TransactionDriver;
import io.arcstore.bench.driver.TransactionDriver.Checkout;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The orders of the mix of transactions. Each is one transaction over the stock of a seller, that seller's order and the shopper's. Thread-safe. */
final class Checkouts {
    private final Marketplace marketplace;
    private final TransactionDriver driver;
    private final Shard shard;
    private final StockChecker stockChecker = new StockChecker();

    /** The checkouts that are in flight or have an unknown outcome. */
    private final Set<OrderPair> unresolvedPairs = ConcurrentHashMap.newKeySet();

    private final LongAdder inFlightCount = new LongAdder();

    private record OrderPair(Root shopper, long shopperOrderId, Root seller, long sellerOrderId) {}

    Checkouts(Marketplace marketplace, TransactionDriver driver, Shard shard) {
        this.shard = shard;
        this.marketplace = marketplace;
        this.driver = driver;
    }

    /** Each run starts with a full stock, so that it needs to know nothing of the orders of earlier runs. */
    void loadStock(BulkRunner runner) throws InterruptedException {
        runner.runAll(
                "loaded stocks",
                iterateSellers(),
                seller -> BulkRunner.retryCall(() -> driver.setStock(seller, StockChecker.INITIAL_COUNT)));
    }

    CompletableFuture<?> sendCheckout(Root shopper, Root seller, boolean deletesCart) {
        Checker checker = marketplace.checker();
        int shopperSequence = checker.beginOrder(shopper);
        int sellerSequence = checker.beginOrder(seller);
        Document shopperOrder = marketplace.createOrder(shopper, checker.getRevision(shopperSequence));
        Document sellerOrder = marketplace.createOrder(seller, checker.getRevision(sellerSequence));
        OrderPair pair = new OrderPair(shopper, shopperOrder.key(), seller, sellerOrder.key());
        unresolvedPairs.add(pair);
        inFlightCount.increment();
        int floor = stockChecker.beginCheckout(seller);
        return driver.executeCheckout(new Checkout(shopper, shopperOrder, seller, sellerOrder, deletesCart))
                .whenComplete((remainingCount, failure) -> {
                    Outcome outcome = marketplace.getOutcome(failure);
                    checker.completeOrder(shopper, shopperSequence, outcome);
                    checker.completeOrder(seller, sellerSequence, outcome);
                    if (outcome == Outcome.ACKNOWLEDGED) {
                        marketplace
                                .problems()
                                .runCheck(() -> stockChecker.verifyCheckout(seller, floor, remainingCount));
                    } else if (outcome == Outcome.NOT_APPLIED) {
                        stockChecker.recordRefusal(seller);
                    }
                    if (outcome != Outcome.UNKNOWN) {
                        unresolvedPairs.remove(pair);
                    }
                    inFlightCount.decrement();
                });
    }

    /** Compares each stock with the orders of this run. The {@link FinalPass} reads those whose outcome is known. */
    void verifyStock(BulkRunner runner) throws InterruptedException {
        if (inFlightCount.sum() > 0) {
            throw new BenchException(inFlightCount.sum()
                    + " checkouts are still unanswered, and could change the stocks while they are verified");
        }
        Map<Root, Long> unacknowledgedCounts = new ConcurrentHashMap<>();
        runner.runAll(
                "resolved checkouts",
                unresolvedPairs.iterator(),
                pair -> hasOrder(pair.shopper(), pair.shopperOrderId())
                        .thenAcceptBoth(hasOrder(pair.seller(), pair.sellerOrderId()), (isInShopper, isInSeller) -> {
                            unacknowledgedCounts.merge(pair.seller(), isInSeller ? 1L : 0L, Long::sum);
                            marketplace.problems().runCheck(() -> verifyPair(pair, isInShopper, isInSeller));
                        }));
        runner.runAll(
                "verified stocks",
                iterateSellers(),
                seller -> BulkRunner.retryCall(() -> driver.readStock(seller))
                        .thenAccept(count -> marketplace
                                .problems()
                                .runCheck(() -> stockChecker.verifyFinalStock(
                                        seller, count, unacknowledgedCounts.getOrDefault(seller, 0L)))));
    }

    private static void verifyPair(OrderPair pair, boolean isInShopper, boolean isInSeller) {
        if (isInShopper != isInSeller) {
            throw new WrongAnswerException(
                    pair.seller(),
                    pair.sellerOrderId(),
                    (isInSeller ? "exists" : "is missing") + ", unlike its copy in " + pair.shopper());
        }
    }

    private CompletableFuture<Boolean> hasOrder(Root root, long orderId) {
        return BulkRunner.retryCall(() -> driver.readOrders(root, orderId + 1, 1))
                .thenApply(orders -> !orders.isEmpty() && orders.getFirst().key() == orderId);
    }

    private Iterator<Root> iterateSellers() {
        return IntStream.range(0, marketplace.dataset().getSellerCount())
                .mapToObj(index -> new Root(true, index))
                .filter(shard::contains)
                .iterator();
    }
}
