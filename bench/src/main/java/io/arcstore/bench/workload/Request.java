package io.arcstore.bench.workload;

/**
 * One scheduled action. What a cart update does (put, delete or checkout) depends on the cart's state when it is
 * sent.
 *
 * @param offsetNanos scheduled time, from the start of the traffic
 */
public record Request(long offsetNanos, Action action, Root root) {
    /** What the shopper or seller does. */
    public enum Action {
        READ_PAGE,
        PLACE_ORDER,
        UPDATE_CART,
        PATCH_PROFILE
    }
}
