package io.arcstore.bench;

import io.arcstore.bench.driver.ArcstoreDriver;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Mix;
import io.arcstore.bench.workload.Root;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Grows the top seller under marketplace traffic while a cursor pages through its orders, measures how evenly the
 * nodes then apply writes, forces further splits under a cursor, and deletes the orders. Used once.
 */
final class GiantSellerScenario {
    private static final int FORCED_PARTITION_COUNT = 4;
    private static final Duration SPLIT_TIMEOUT = Duration.ofMinutes(2);

    private final ArcstoreClient client;
    private final BenchSettings settings;
    private final GiantSellerSettings growth;
    private final PrintWriter progress;
    private final Marketplace marketplace;
    private final SplittableRandom random;
    private final String seller;
    private final Function<Root, Position> rootEncoder;
    private final Position sellerPosition;
    private final CursorCheck cursorCheck;

    GiantSellerScenario(
            ArcstoreDriver driver, BenchSettings settings, GiantSellerSettings growth, PrintWriter progress) {
        if (settings.getMix() == Mix.TRANSACTIONS || settings.topSellerRate > 0) {
            throw new BenchException("--giant-seller cannot be combined with --mix transactions or --top-seller-rate");
        }
        this.client = driver.getClient();
        this.settings = settings;
        this.growth = growth;
        this.progress = new PrintWriter(progress, true);
        this.marketplace = Marketplace.create(driver, settings, this.progress);
        this.random = new SplittableRandom(settings.seed);
        this.seller = driver.toCoordinate(Root.TOP_SELLER);
        RootDepths rootDepths = client.fetchTopology().getSettings().rootDepths();
        this.rootEncoder = root -> PositionCodec.encode(Coordinate.parse(driver.toCoordinate(root)), rootDepths);
        this.sellerPosition = rootEncoder.apply(Root.TOP_SELLER);
        this.cursorCheck = new CursorCheck(client, seller, marketplace);
    }

    /** {@code diskBytes} supplies the size of all document stores, or 0 where it is unknown. */
    GiantSellerReport run(LongSupplier diskBytes) throws InterruptedException {
        var runner = new BulkRunner(progress);
        new Loader(marketplace, settings.getShard(), runner).loadDataset();
        long initialDiskBytes = diskBytes.getAsLong();

        // The warm-up precedes the growth, so that the first split and every write of the growth are measured.
        BenchSettings baseline =
                settings.deriveTrial(settings.windowSeconds, settings.getMix(), settings.topSellerShare);
        baseline.warmupSeconds = settings.warmupSeconds;
        Report.Measurement trafficBeforeGrowth =
                startTrial(baseline, settings.rate).join();

        int growthSeconds = Math.ceilDiv(growth.orderCount, growth.ordersPerSecond);
        var orders = startTrial(settings.deriveTrial(growthSeconds, Mix.WRITE_ONLY, 1), growth.ordersPerSecond);
        var traffic = startTrial(
                settings.deriveTrial(growthSeconds, settings.getMix(), settings.topSellerShare), settings.rate);
        cursorCheck.repeatUntil(orders::isDone);
        Report.Measurement trafficDuringGrowth = traffic.join();

        var steady = startTrial(
                settings.deriveTrial(settings.durationSeconds, settings.getMix(), settings.topSellerShare),
                settings.rate);
        var meter = new SpreadMeter(sellerPosition, client.getStatus());
        while (!steady.isDone()) {
            Thread.sleep(Duration.ofSeconds(2));
            meter.addSample(client.getStatus());
        }
        Topology topology = client.fetchTopology();
        long otherSplitRootCount = streamOtherRoots()
                .filter(root -> topology.countArcs(rootEncoder.apply(root)) > 1)
                .count();

        progress.println("paging through the orders during " + FORCED_PARTITION_COUNT + " further splits");
        var splits = startTask(this::forceSplits);
        cursorCheck.repeatUntil(splits::isDone);
        splits.join();
        new FinalPass(marketplace, runner).verifyRoots(streamOtherRoots().filter(marketplace.checker()::isWritten));

        var deletion = new DeletionCheck(client, seller, marketplace, runner).deleteOrders(diskBytes, initialDiskBytes);
        return new GiantSellerReport(
                orders.join(),
                trafficBeforeGrowth,
                trafficDuringGrowth,
                steady.join(),
                meter.summarize(),
                otherSplitRootCount,
                cursorCheck.summarize(),
                deletion,
                marketplace.problems().getWrongAnswerCount());
    }

    private Stream<Root> streamOtherRoots() {
        return marketplace.dataset().streamRoots(settings.getShard()).filter(root -> !root.equals(Root.TOP_SELLER));
    }

    /** Cuts at random orders, and returns the epoch in which the partitions exist. */
    private long forceSplits() throws InterruptedException {
        long[] ids = marketplace.checker().getAcknowledgedOrderIds(Root.TOP_SELLER);
        List<String> children = random.ints(FORCED_PARTITION_COUNT, 0, ids.length)
                .mapToObj(index -> Keys.toPath(ids[index]))
                .toList();
        var request = new ControllerRequest.SplitRoot(seller, new ControllerRequest.Boundaries(children));
        Instant deadline = Instant.now().plus(SPLIT_TIMEOUT);
        while (Instant.now().isBefore(deadline)) {
            Thread.sleep(Duration.ofSeconds(1));
            var step =
                    client.callController(request, SPLIT_TIMEOUT).requireType(ControllerResponse.SplitProgress.class);
            if (step.isComplete()) {
                return step.epoch();
            }
        }
        throw new BenchException(seller + " did not split within " + SPLIT_TIMEOUT.toSeconds() + " s");
    }

    private CompletableFuture<Report.Measurement> startTrial(BenchSettings trialSettings, int rate) {
        SplittableRandom trialRandom = random.split();
        return startTask(() -> new Trial(marketplace, trialSettings, rate, progress).run(trialRandom));
    }

    private static <T> CompletableFuture<T> startTask(Callable<T> task) {
        var result = new CompletableFuture<T>();
        Thread.ofPlatform().name("bench-phase").daemon().start(() -> {
            try {
                result.complete(task.call());
            } catch (Throwable failure) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }
}
