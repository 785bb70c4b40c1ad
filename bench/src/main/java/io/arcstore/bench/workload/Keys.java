package io.arcstore.bench.workload;

/**
 * Identifies a document within its root. An order's key is its id, from 1 to {@link #MAX_ORDER}. In descending key
 * order, a root's first {@link #PAGE_DOCUMENT_COUNT} documents above the cart are its page.
 */
public final class Keys {
    public static final long PROFILE = Long.MAX_VALUE;
    public static final long BILLING = PROFILE - 1;
    public static final long MAX_ORDER = BILLING - 1;
    public static final long CART = 0;

    /** Only a seller has it, and only in the mix of transactions. */
    public static final long STOCK = Long.MIN_VALUE;

    public static final int PAGE_ORDER_COUNT = 10;
    public static final int PAGE_DOCUMENT_COUNT = PAGE_ORDER_COUNT + 2;

    private Keys() {}

    /** Returns the document's path below its root. */
    public static String toPath(long key) {
        if (key == PROFILE) {
            return "profile";
        }
        if (key == BILLING) {
            return "billing";
        }
        if (key == STOCK) {
            return "stock";
        }
        return key == CART ? "cart" : "orders/" + key;
    }

    /** Returns the key for the last segment of a path, or a negative key if the workload has no such segment. */
    public static long parseKey(String segment) {
        try {
            return switch (segment) {
                case "profile" -> PROFILE;
                case "billing" -> BILLING;
                case "cart" -> CART;
                default -> Long.parseLong(segment);
            };
        } catch (NumberFormatException foreign) {
            return -1;
        }
    }
}
