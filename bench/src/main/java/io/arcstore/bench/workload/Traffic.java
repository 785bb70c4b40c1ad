package io.arcstore.bench.workload;

import io.arcstore.bench.workload.Request.Action;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * An endless Poisson stream of requests that depends only on its constructor's arguments. Shoppers act in short
 * sessions, about once a second; sellers are drawn from a skewed distribution. Not thread-safe.
 */
public final class Traffic {
    private static final double SELLER_PAGE_SHARE = 0.02;
    /** Of the writes that do not go to the top seller: 10% of all writes at the default top seller share. */
    private static final double OTHER_SELLER_WRITE_SHARE = 1.0 / 7;

    private static final double SHOPPER_ORDER_SHARE = 0.25;
    private static final double SHOPPER_PATCH_SHARE = 0.20;
    private static final int MEAN_SESSION_REQUEST_COUNT = 5;
    private static final double BUSY_SESSION_SHARE = 0.10;
    private static final int SHOPPERS_PER_BUSY_SHOPPER = 1000;

    private final Dataset dataset;
    private final boolean hasTransactions;
    private final boolean isTopSellerOnly;
    private final double readShare;
    private final double topSellerShare;
    private final double meanIntervalNanos;
    private final SplittableRandom random;
    private final int[] sessionShoppers;
    private double offsetNanos;

    public Traffic(Dataset dataset, Mix mix, double topSellerShare, double rate, SplittableRandom random) {
        this(
                dataset,
                mix,
                /* isTopSellerOnly= */ false,
                mix.getReadShare(),
                topSellerShare,
                rate,
                mix.getOperationsPerSecond(rate),
                random);
    }

    private Traffic(
            Dataset dataset,
            Mix mix,
            boolean isTopSellerOnly,
            double readShare,
            double topSellerShare,
            double rate,
            double operationsPerSecond,
            SplittableRandom random) {
        this.dataset = dataset;
        this.hasTransactions = mix == Mix.TRANSACTIONS;
        this.isTopSellerOnly = isTopSellerOnly;
        this.readShare = readShare;
        this.topSellerShare = topSellerShare;
        this.meanIntervalNanos = 1e9 / operationsPerSecond;
        this.random = random;
        this.sessionShoppers = new int[(int) Math.ceil(rate)];
        Arrays.setAll(sessionShoppers, _ -> drawShopperIndex());
    }

    /** Returns the orders and pages that the top seller has in a marketplace of any size, if it gets {@code ordersPerSecond} there. */
    public static Traffic ofTopSeller(Dataset dataset, Mix mix, double ordersPerSecond, SplittableRandom random) {
        double pagesPerOrder = SELLER_PAGE_SHARE * mix.getReadShare() / (1 - mix.getReadShare());
        return new Traffic(
                dataset,
                mix,
                /* isTopSellerOnly= */ true,
                pagesPerOrder / (1 + pagesPerOrder),
                1,
                ordersPerSecond,
                ordersPerSecond * (1 + pagesPerOrder),
                random);
    }

    public Request nextRequest() {
        offsetNanos += random.nextExponential() * meanIntervalNanos;
        if (drawBoolean(readShare)) {
            if (isTopSellerOnly || drawBoolean(SELLER_PAGE_SHARE)) {
                return createRequest(Action.READ_PAGE, drawBoolean(topSellerShare) ? Root.TOP_SELLER : drawSeller());
            }
            return createRequest(Action.READ_PAGE, drawSessionShopper());
        }
        if (drawBoolean(topSellerShare)) {
            return createRequest(Action.PLACE_ORDER, Root.TOP_SELLER);
        }
        if (drawBoolean(OTHER_SELLER_WRITE_SHARE)) {
            return createRequest(Action.PLACE_ORDER, drawSeller());
        }
        double fraction = random.nextDouble();
        if (fraction < SHOPPER_ORDER_SHARE) {
            return createRequest(Action.PLACE_ORDER, drawSessionShopper());
        }
        boolean isPatch = fraction < SHOPPER_ORDER_SHARE + SHOPPER_PATCH_SHARE;
        return createRequest(isPatch ? Action.PATCH_PROFILE : Action.UPDATE_CART, drawSessionShopper());
    }

    private Request createRequest(Action action, Root root) {
        boolean mayPlaceOrder = hasTransactions && (action == Action.PLACE_ORDER || action == Action.UPDATE_CART);
        Root counterpart = !mayPlaceOrder ? null : root.isSeller() ? drawSessionShopper() : drawSeller();
        return new Request((long) offsetNanos, action, root, counterpart);
    }

    private boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Draws a seller other than the top seller, with a probability of about 1/index. */
    private Root drawSeller() {
        int sellerCount = dataset.getSellerCount();
        return new Root(true, Math.min(sellerCount - 1, (int) Math.pow(sellerCount, random.nextDouble())));
    }

    private Root drawSessionShopper() {
        int session = random.nextInt(sessionShoppers.length);
        if (random.nextInt(MEAN_SESSION_REQUEST_COUNT) == 0) {
            sessionShoppers[session] = drawShopperIndex();
        }
        return new Root(false, sessionShoppers[session]);
    }

    /** The busy shoppers are a pseudo-random subset, so that they are not neighbours in any index. */
    private int drawShopperIndex() {
        int shopperCount = dataset.shopperCount();
        if (!drawBoolean(BUSY_SESSION_SHARE)) {
            return random.nextInt(shopperCount);
        }
        int rank = random.nextInt(Math.ceilDiv(shopperCount, SHOPPERS_PER_BUSY_SHOPPER));
        return Math.floorMod(Dataset.mixBits(dataset.seed() + rank), shopperCount);
    }
}
