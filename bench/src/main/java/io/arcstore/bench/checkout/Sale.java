package io.arcstore.bench.checkout;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Buyers in closed loop, and the check that a {@link Shop} holds exactly their acknowledged orders. A failed call ends the sale. */
final class Sale {
    private static final long AMPLE_STOCK_COUNT = 1_000_000_000;

    /** An item of the first seller, which sells out before the measurement. */
    private static final Item SCARCE_ITEM = new Item(0, Integer.MAX_VALUE);

    private static final long SCARCE_STOCK_COUNT = 500;

    private final Shop shop;
    private final Cart cart;
    private final int buyerCount;
    private final AtomicLong lastOrderId = new AtomicLong();
    private final AtomicLong orderCount = new AtomicLong();
    private final Map<Item, Long> soldCounts = new ConcurrentHashMap<>();
    private final Recorder latencyMicros = new Recorder(2);

    /** The CPU time is that of all processes of the database. */
    record Measurement(double checkoutsPerSecond, double p50Millis, double p99Millis, double cpuMicrosPerCheckout) {}

    Sale(Shop shop, Cart cart, int buyerCount) {
        this.shop = shop;
        this.cart = cart;
        this.buyerCount = buyerCount;
    }

    /** Stores all items, and lets the buyers compete for the scarce one until each has found it sold out. */
    void prepareSale() {
        for (int sellerId = 0; sellerId < cart.getSellerCount(); sellerId++) {
            shop.addItems(cart.listItems(sellerId), AMPLE_STOCK_COUNT);
        }
        shop.addItems(List.of(SCARCE_ITEM), SCARCE_STOCK_COUNT);
        startBuyers(() -> List.of(SCARCE_ITEM), isSold -> isSold && orderCount.get() <= SCARCE_STOCK_COUNT)
                .join();
    }

    /** Meanwhile, further buyers ask for the sold-out item {@code soldOutRate} times per second, in open loop. */
    Measurement measureCheckouts(Duration duration, int soldOutRate) {
        latencyMicros.reset();
        Map<String, Long> initialCpuNanos = shop.getCpuNanos();
        long startNanos = System.nanoTime();
        long endNanos = startNanos + duration.toNanos();
        CompletableFuture<Void> buyers =
                startBuyers(() -> cart.drawItems(ThreadLocalRandom.current()), _ -> System.nanoTime() - endNanos < 0);
        CompletableFuture<?>[] refusals = new CompletableFuture<?>[Math.toIntExact(duration.toSeconds() * soldOutRate)];
        for (int index = 0; index < refusals.length; index++) {
            LockSupport.parkNanos(startNanos + TimeUnit.SECONDS.toNanos(index) / soldOutRate - System.nanoTime());
            refusals[index] = checkOut(List.of(SCARCE_ITEM));
        }
        buyers.join();
        long elapsedNanos = System.nanoTime() - startNanos;
        CompletableFuture.allOf(refusals).join();
        long cpuNanos = shop.getCpuNanos().entrySet().stream()
                .mapToLong(process -> process.getValue() - initialCpuNanos.getOrDefault(process.getKey(), 0L))
                .sum();
        Histogram micros = latencyMicros.getIntervalHistogram();
        return new Measurement(
                micros.getTotalCount() * 1e9 / elapsedNanos,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                cpuNanos / 1e3 / micros.getTotalCount());
    }

    /** Throws IllegalStateException if an item was oversold or left over, or if a checkout is partial, lost or repeated. */
    void checkInventory() {
        long scarceCount = soldCounts.getOrDefault(SCARCE_ITEM, 0L);
        if (scarceCount != SCARCE_STOCK_COUNT) {
            throw new IllegalStateException(
                    "an item with a stock of " + SCARCE_STOCK_COUNT + " was sold " + scarceCount + " times");
        }
        long itemCount = soldCounts.values().stream().mapToLong(Long::longValue).sum();
        Shop.Inventory actual = shop.readInventory();
        if (!actual.equals(new Shop.Inventory(soldCounts, itemCount, orderCount.get()))) {
            throw new IllegalStateException("expected " + itemCount + " orders of sellers and " + orderCount
                    + " of shoppers; got " + actual.sellerOrderCount() + " and " + actual.shopperOrderCount()
                    + ", and the stock is " + (actual.soldCounts().equals(soldCounts) ? "right" : "wrong"));
        }
    }

    /** {@code shouldContinue} gets the result of the last checkout of a buyer. */
    private CompletableFuture<Void> startBuyers(Supplier<List<Item>> items, Predicate<Boolean> shouldContinue) {
        CompletableFuture<?>[] buyers = new CompletableFuture<?>[buyerCount];
        for (int index = 0; index < buyerCount; index++) {
            CompletableFuture<Void> end = new CompletableFuture<>();
            buyers[index] = end;
            continueBuyer(items, shouldContinue, end);
        }
        return CompletableFuture.allOf(buyers);
    }

    private void continueBuyer(
            Supplier<List<Item>> items, Predicate<Boolean> shouldContinue, CompletableFuture<Void> end) {
        var _ = checkOut(items.get()).whenComplete((isSold, failure) -> {
            if (failure != null) {
                end.completeExceptionally(failure);
            } else if (shouldContinue.test(isSold)) {
                continueBuyer(items, shouldContinue, end);
            } else {
                end.complete(null);
            }
        });
    }

    private CompletableFuture<Boolean> checkOut(List<Item> items) {
        long startNanos = System.nanoTime();
        return shop.checkOut(lastOrderId.incrementAndGet(), items).thenApply(isSold -> {
            if (isSold) {
                latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
                orderCount.incrementAndGet();
                items.forEach(item -> soldCounts.merge(item, 1L, Long::sum));
            }
            return isSold;
        });
    }
}
