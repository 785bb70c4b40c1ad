package io.arcstore.bench;

import io.arcstore.bench.driver.Document;
import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the preloaded contents of a shard. It deletes nothing, and repeating it is harmless. */
record Loader(Marketplace marketplace, Shard shard, BulkRunner runner) {
    private static final int MAX_BATCH_ORDER_COUNT = 100;

    /** The orders from revision {@code firstRevision} on; the first batch of a root also has its other documents. */
    private record Batch(Root root, int firstRevision) {}

    /** Loads the shoppers, the sellers, and last the remaining orders of the top seller. */
    void loadDataset() throws InterruptedException {
        Dataset dataset = marketplace.dataset();
        int topSellerBatchCount = shard.contains(Root.TOP_SELLER)
                ? Math.ceilDiv(dataset.topSellerOrderCount(), MAX_BATCH_ORDER_COUNT)
                : 0;
        Stream<Batch> remainingOrders = IntStream.range(1, topSellerBatchCount)
                .mapToObj(index -> new Batch(Root.TOP_SELLER, 1 + index * MAX_BATCH_ORDER_COUNT));
        Stream<Batch> roots = dataset.streamRoots(shard).map(root -> new Batch(root, 1));
        runner.runAll("loaded batches", Stream.concat(roots, remainingOrders).iterator(), this::loadBatch);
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
        Dataset dataset = marketplace.dataset();
        var documents = new ArrayList<Document>();
        int lastRevision = dataset.getPreloadedOrderCount(root);
        if (root.equals(Root.TOP_SELLER)) {
            lastRevision = Math.min(lastRevision, batch.firstRevision + MAX_BATCH_ORDER_COUNT - 1);
        }
        for (int revision = batch.firstRevision; revision <= lastRevision; revision++) {
            documents.add(marketplace.createOrder(root, revision));
        }
        if (batch.firstRevision == 1) {
            long revision = marketplace.checker().getRevision(0);
            documents.add(marketplace.createDocument(root, Keys.BILLING, 0));
            documents.add(marketplace.createDocument(root, Keys.PROFILE, revision));
            if (!dataset.isCartRemoval(root, 0)) {
                documents.add(marketplace.createDocument(root, Keys.CART, revision));
            }
        }
        return BulkRunner.retryCall(() -> marketplace.driver().putAll(root, documents));
    }
}
