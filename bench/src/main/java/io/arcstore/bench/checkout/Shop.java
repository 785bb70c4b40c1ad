package io.arcstore.bench.checkout;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The data of one sale in a database. It starts empty. */
interface Shop extends AutoCloseable {
    /** The document of each order: about 200 bytes. */
    String ORDER_JSON = "{\"status\":\"open\",\"total\":1299,\"address\":\"" + "x".repeat(160) + "\"}";

    int SHOPPER_COUNT = 100_000;

    /** What the database holds, without the items whose stock is unchanged. */
    record Inventory(Map<Item, Long> soldCounts, long sellerOrderCount, long shopperOrderCount) {}

    /** The {@code items} belong to one seller. */
    void addItems(List<Item> items, long stockCount);

    /**
     * In one transaction, takes one of each of {@code items} from its stock, and creates the order at each seller and at a shopper. A
     * repetition would have no effect. The result is false if an item is sold out.
     */
    CompletableFuture<Boolean> checkOut(long orderId, List<Item> items);

    Inventory readInventory();

    /** Returns the CPU time of each process of the database, by pid. */
    Map<String, Long> getCpuNanos();

    @Override
    void close();
}
