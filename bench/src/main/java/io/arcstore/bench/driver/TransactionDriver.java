package io.arcstore.bench.driver;

import io.arcstore.bench.workload.Root;
import java.util.concurrent.CompletableFuture;

/** A database whose transactions can span roots. Each seller has one item in stock. */
public interface TransactionDriver extends Driver {
    /** The two copies of one order. With {@code deletesCart}, it also deletes the cart of the shopper. */
    record Checkout(Root shopper, Document shopperOrder, Root seller, Document sellerOrder, boolean deletesCart) {}

    CompletableFuture<?> setStock(Root seller, long count);

    CompletableFuture<Long> readStock(Root seller);

    /** Inserts both orders and takes one item from the stock, atomically and with an idempotency key. Yields the remaining stock. */
    CompletableFuture<Long> executeCheckout(Checkout checkout);
}
