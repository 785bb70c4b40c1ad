package io.arcstore.bench.check;

import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Judges the stock counts of one run, in which each checkout takes one item. Thread-safe. The methods that get a count throw
 * {@link WrongAnswerException}.
 */
public final class StockChecker {
    public static final long INITIAL_COUNT = Integer.MAX_VALUE;

    private final Map<Root, Sales> salesBySeller = new ConcurrentHashMap<>();

    private static final class Sales {
        /** The numbers of sold items that the acknowledged checkouts have left. */
        final BitSet soldCounts = new BitSet();

        int acknowledgedCount;
        int possibleCount;
    }

    /** Call before a checkout is sent. Returns the number of items that are certainly sold before it. */
    public int beginCheckout(Root seller) {
        Sales sales = getSales(seller);
        synchronized (sales) {
            sales.possibleCount++;
            return Math.max(0, sales.soldCounts.length() - 1);
        }
    }

    public void recordRefusal(Root seller) {
        Sales sales = getSales(seller);
        synchronized (sales) {
            sales.possibleCount--;
        }
    }

    /** {@code floor} is the result of {@link #beginCheckout}. */
    public void verifyCheckout(Root seller, int floor, long remainingCount) {
        Sales sales = getSales(seller);
        long soldCount = INITIAL_COUNT - remainingCount;
        synchronized (sales) {
            sales.acknowledgedCount++;
            if (soldCount <= floor || soldCount > sales.possibleCount) {
                throw new WrongAnswerException(
                        seller,
                        Keys.STOCK,
                        "has sold " + soldCount + " items after a checkout; expected " + (floor + 1) + " to "
                                + sales.possibleCount);
            }
            if (sales.soldCounts.get((int) soldCount)) {
                throw new WrongAnswerException(seller, Keys.STOCK, "has sold item " + soldCount + " twice");
            }
            sales.soldCounts.set((int) soldCount);
        }
    }

    /** {@code unacknowledgedOrderCount} is the number of the seller's orders whose checkouts had an unknown outcome. */
    public void verifyFinalStock(Root seller, long remainingCount, long unacknowledgedOrderCount) {
        Sales sales = getSales(seller);
        synchronized (sales) {
            long orderCount = sales.acknowledgedCount + unacknowledgedOrderCount;
            if (INITIAL_COUNT - remainingCount != orderCount) {
                throw new WrongAnswerException(
                        seller,
                        Keys.STOCK,
                        "has sold " + (INITIAL_COUNT - remainingCount) + " items for " + orderCount + " orders");
            }
        }
    }

    private Sales getSales(Root seller) {
        return salesBySeller.computeIfAbsent(seller, _ -> new Sales());
    }
}
