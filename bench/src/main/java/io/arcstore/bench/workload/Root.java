package io.arcstore.bench.workload;

/**
 * A shopper or a seller. Seller 0 is the top seller.
 *
 * @param index position among the shoppers or among the sellers, from 0
 */
public record Root(boolean isSeller, int index) {
    public static final Root TOP_SELLER = new Root(true, 0);

    /** Returns a non-negative number that no other shopper or seller has. */
    public long getId() {
        return 2L * index + (isSeller ? 1 : 0);
    }

    @Override
    public String toString() {
        return (isSeller ? "sellers/" : "users/") + index;
    }
}
