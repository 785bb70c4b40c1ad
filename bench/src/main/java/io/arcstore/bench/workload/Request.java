package io.arcstore.bench.workload;

import org.jspecify.annotations.Nullable;

/**
 * One scheduled action. What a cart update does (put, delete or checkout) depends on the cart's state when it is
 * sent.
 *
 * @param offsetNanos scheduled time, from the start of the traffic
 * @param counterpart in the mix of transactions, the other party if the action places an order: a seller for a shopper, or a shopper for a seller
 */
public record Request(
        long offsetNanos,
        Action action,
        Root root,
        @Nullable Root counterpart) {
    /** Returns this request with a counterpart in {@code shard}, since only the process that owns a root may write it. */
    public Request confineToShard(Shard shard, Dataset dataset) {
        if (counterpart == null) {
            return this;
        }
        int rootCount = counterpart.isSeller() ? dataset.getSellerCount() : dataset.shopperCount();
        return new Request(offsetNanos, action, root, shard.findNearestRoot(counterpart, rootCount));
    }

    /** What the shopper or seller does. */
    public enum Action {
        READ_PAGE,
        PLACE_ORDER,
        UPDATE_CART,
        PATCH_PROFILE
    }
}
