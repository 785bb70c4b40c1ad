package io.arcstore.bench.workload;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The population and its preloaded contents. What a root holds depends only on the {@linkplain #getName name} and
 * the root, so a smaller dataset is a subset of a larger one with the same name.
 *
 * <p>Every document carries a revision, {@code runId * REVISIONS_PER_RUN + sequence}. Preloaded orders and billing
 * have run id 0. Run ids increase, so a run never reuses an earlier run's order id and recognizes what it left.
 *
 * @param hasRandomOrderIds whether the top seller's order ids are random; all other order ids increase
 * @param hasSmallDocuments whether every document is reduced to about 100 bytes
 */
public record Dataset(
        long seed, int shopperCount, int topSellerOrderCount, boolean hasRandomOrderIds, boolean hasSmallDocuments) {
    public static final long REVISIONS_PER_RUN = 1_000_000_000;

    private static final int SHOPPERS_PER_3_SELLERS = 40;
    private static final long ORDER_COUNT_SALT = -1;
    private static final long CART_PHASE_SALT = -2;
    private static final int CART_CYCLE_LENGTH = 3;

    /** Returns an identifier that keeps this data apart from application data and from other seeds' data. */
    public String getName() {
        return "bench_" + Long.toUnsignedString(seed) + (hasRandomOrderIds ? "_random" : "")
                + (hasSmallDocuments ? "_small" : "");
    }

    public int getSellerCount() {
        return (int) Math.max(2, 3L * shopperCount / SHOPPERS_PER_3_SELLERS);
    }

    /** Returns the roots of {@code shard}, shoppers first. */
    public Stream<Root> streamRoots(Shard shard) {
        return Stream.concat(
                        IntStream.range(0, shopperCount).mapToObj(index -> new Root(false, index)),
                        IntStream.range(0, getSellerCount()).mapToObj(index -> new Root(true, index)))
                .filter(shard::contains);
    }

    /** 30% of roots have 0 to 9 orders; the others have 10 plus an exponential tail with a mean of about 4. */
    public int getPreloadedOrderCount(Root root) {
        if (root.equals(Root.TOP_SELLER)) {
            return topSellerOrderCount;
        }
        double fraction = (hash(root, ORDER_COUNT_SALT) >>> 11) * 0x1p-53;
        return fraction < 0.3 ? (int) (fraction / 0.03) : 10 + (int) (-4 * Math.log((1 - fraction) / 0.7));
    }

    public boolean hasRandomOrderIds(Root root) {
        return hasRandomOrderIds && root.equals(Root.TOP_SELLER);
    }

    public long getOrderId(Root root, long revision) {
        return hasRandomOrderIds(root) ? 1 + Long.remainderUnsigned(hash(root, revision), Keys.MAX_ORDER) : revision;
    }

    /** A cart is written twice and then removed, cyclically. Sequence 0 is its preloaded state. */
    public boolean isCartRemoval(Root root, int sequence) {
        return root.isSeller() || ((hash(root, CART_PHASE_SALT) >>> 2) + sequence) % CART_CYCLE_LENGTH == 0;
    }

    long hash(Root root, long value) {
        return mixBits(mixBits(mixBits(seed) + root.getId()) + value);
    }

    /** One SplitMix64 step: a bijection in which every input bit affects every output bit. */
    static long mixBits(long value) {
        long bits = value + 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}
