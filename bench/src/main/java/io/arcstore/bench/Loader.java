package io.arcstore.bench;

import io.arcstore.bench.driver.Document;
import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the preloaded contents of a shard. It deletes nothing, and repeating it is harmless. */
record Loader(Marketplace marketplace, Shard shard, BulkRunner runner, CallRetrier retrier) {
    private static final int MAX_BATCH_ORDER_COUNT = 100;

    /** The interleaved load passes over all roots this many times. */
    private static final int ROUND_COUNT = 64;

    private static final int ROOTS_PER_GROUP = 128;
    private static final int MAX_GROUPS_IN_FLIGHT = 16;

    /** In a closed loop, all batches in flight end up at the slowest owners, which must answer them before they time out. */
    private static final int MAX_BATCHES_OF_ALL_SHARDS = 4096;

    /** The orders from revision {@code firstRevision} on; the first batch of a root also has its other documents. */
    private record Batch(Root root, int firstRevision) {}

    Loader(Marketplace marketplace, Shard shard, BulkRunner runner) {
        this(marketplace, shard, runner, new CallRetrier(System::nanoTime));
    }

    /** Loads the shoppers, the sellers, and last the remaining orders of the top seller. */
    void loadDataset() throws InterruptedException {
        Stream<Batch> roots = marketplace.dataset().streamRoots(shard).map(root -> new Batch(root, 1));
        runner.runAll(
                "loaded batches",
                Stream.concat(roots, streamTopSellerBatches().skip(1)).iterator(),
                Math.clamp(MAX_BATCHES_OF_ALL_SHARDS / shard.count(), 1, BulkRunner.MAX_IN_FLIGHT_COUNT),
                this::loadBatch);
    }

    /**
     * Loads the same documents in the order of a marketplace's history: every account first, then each root's orders at even
     * intervals over the whole load. A database therefore has a root's orders together only if it moves them together.
     */
    void loadDatasetInterleaved() throws InterruptedException {
        for (int round = 0; round <= ROUND_COUNT; round++) {
            runner.runAll(
                    "loaded groups in round " + round + " of " + ROUND_COUNT,
                    iterateRound(round),
                    MAX_GROUPS_IN_FLIGHT,
                    group -> retrier.retryCall(() -> marketplace.driver().putAll(group)));
        }
        runner.runAll("loaded batches", streamTopSellerBatches().iterator(), this::loadBatch);
    }

    /** Round 0 has the accounts. The top seller's orders are in no round, because there may be millions. */
    private Iterator<Map<Root, List<Document>>> iterateRound(int round) {
        return marketplace
                .dataset()
                .streamRoots(shard)
                .map(root -> Map.entry(
                        root,
                        round == 0
                                ? createAccount(root)
                                : createOrders(
                                        root, countOrdersUntil(root, round - 1) + 1, countOrdersUntil(root, round))))
                .filter(entry -> !entry.getValue().isEmpty())
                .gather(Gatherers.windowFixed(ROOTS_PER_GROUP))
                .map(group -> group.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
                .iterator();
    }

    /** The phase spreads roots with equal order counts over the rounds. */
    private int countOrdersUntil(Root root, int round) {
        int orderCount =
                root.equals(Root.TOP_SELLER) ? 0 : marketplace.dataset().getPreloadedOrderCount(root);
        int phase = root.index() / shard.count() % ROUND_COUNT;
        return (orderCount * round + phase) / ROUND_COUNT;
    }

    private Stream<Batch> streamTopSellerBatches() {
        int batchCount = shard.contains(Root.TOP_SELLER)
                ? Math.ceilDiv(marketplace.dataset().topSellerOrderCount(), MAX_BATCH_ORDER_COUNT)
                : 0;
        return IntStream.range(0, batchCount)
                .mapToObj(index -> new Batch(Root.TOP_SELLER, 1 + index * MAX_BATCH_ORDER_COUNT));
    }

    /** Fails unless the last shopper of the shard and the top seller's last preloaded order exist. */
    void requireLoadedDataset() {
        Dataset dataset = marketplace.dataset();
        int lastIndex = dataset.shopperCount() - 1;
        var shopper = new Root(false, lastIndex - Math.floorMod(lastIndex - shard.index(), shard.count()));
        requireDocument(
                shopper,
                Keys.PROFILE,
                marketplace.driver().readPage(shopper).join().documents());
        if (shard.contains(Root.TOP_SELLER) && dataset.topSellerOrderCount() > 0) {
            long id = dataset.getOrderId(Root.TOP_SELLER, dataset.topSellerOrderCount());
            requireDocument(
                    Root.TOP_SELLER,
                    id,
                    marketplace.driver().readOrders(Root.TOP_SELLER, id + 1, 1).join());
        }
    }

    private void requireDocument(Root root, long key, List<Document> documents) {
        if (documents.isEmpty() || documents.getFirst().key() != key) {
            throw new BenchException("--skip-load needs a loaded dataset, but " + root + "/" + Keys.toPath(key)
                    + " is absent from " + marketplace.dataset().getName());
        }
    }

    private CompletableFuture<?> loadBatch(Batch batch) {
        Root root = batch.root;
        int lastRevision = marketplace.dataset().getPreloadedOrderCount(root);
        if (root.equals(Root.TOP_SELLER)) {
            lastRevision = Math.min(lastRevision, batch.firstRevision + MAX_BATCH_ORDER_COUNT - 1);
        }
        var documents = new ArrayList<>(createOrders(root, batch.firstRevision, lastRevision));
        if (batch.firstRevision == 1) {
            documents.addAll(createAccount(root));
        }
        return retrier.retryCall(() -> marketplace.driver().putAll(root, documents));
    }

    private List<Document> createOrders(Root root, int firstRevision, int lastRevision) {
        return IntStream.rangeClosed(firstRevision, lastRevision)
                .mapToObj(revision -> marketplace.createOrder(root, revision))
                .toList();
    }

    /** Returns every preloaded document of {@code root} except its orders. */
    private List<Document> createAccount(Root root) {
        long revision = marketplace.checker().getRevision(0);
        var documents = new ArrayList<Document>();
        documents.add(marketplace.createDocument(root, Keys.BILLING, 0));
        documents.add(marketplace.createDocument(root, Keys.PROFILE, revision));
        if (!marketplace.dataset().isCartRemoval(root, 0)) {
            documents.add(marketplace.createDocument(root, Keys.CART, revision));
        }
        return documents;
    }
}
