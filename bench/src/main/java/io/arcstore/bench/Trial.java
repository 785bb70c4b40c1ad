package io.arcstore.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.arcstore.bench.fleet.WindowCounts;
import io.arcstore.bench.fleet.WindowLog;
import io.arcstore.bench.workload.Mix;
import io.arcstore.bench.workload.Request;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import io.arcstore.bench.workload.Traffic;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A warm-up and a measurement at one rate, in open loop: requests are sent at their scheduled times whatever the
 * database does, and latency counts from those times. Used once.
 *
 * <p>Every shard generates the whole schedule and sends the requests for its own roots, so the shards together send
 * the same traffic as one process.
 */
final class Trial {
    private static final int MAX_RATE_PER_THREAD = 50_000;
    /** Reads, and separately writes, in flight. A request beyond it is not sent and counts as an error. */
    static final int MAX_IN_FLIGHT_COUNT = 200_000;
    /** After the last request, the wait for those still in flight; they then count as errors. */
    private static final int COMPLETION_TIMEOUT_SECONDS = 30;

    private static final int SAMPLE_INTERVAL_SECONDS = 5;

    /** The first status query loads classes on an I/O thread, so it precedes the measurement by this much. */
    private static final long STATUS_LEAD_NANOS = SECONDS.toNanos(1);

    private final Marketplace marketplace;
    private final BenchSettings settings;
    private final int rate;
    private final PrintWriter progress;
    private final Recorder recorder;
    private final Optional<WindowLog> windowLog;
    private final Semaphore readPermits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    private final Semaphore writePermits = new Semaphore(MAX_IN_FLIGHT_COUNT);

    Trial(Marketplace marketplace, BenchSettings settings, int rate, PrintWriter progress) {
        this.marketplace = marketplace;
        this.settings = settings;
        this.rate = rate;
        this.progress = progress;
        this.recorder = new Recorder(settings.durationSeconds, settings.windowSeconds);
        this.windowLog =
                Optional.ofNullable(settings.windowLogFile).map(file -> new WindowLog(file, settings.windowSeconds));
    }

    Report.Measurement run(SplittableRandom random) throws InterruptedException {
        Mix mix = settings.getMix();
        int threadCount = Math.ceilDiv(rate, MAX_RATE_PER_THREAD);
        var streams = new ArrayList<Traffic>();
        for (int index = 0; index < threadCount; index++) {
            streams.add(new Traffic(
                    marketplace.dataset(),
                    mix,
                    settings.topSellerRate > 0 ? 0 : settings.topSellerShare,
                    (double) rate / threadCount,
                    random.split()));
        }
        if (settings.topSellerRate > 0) {
            streams.add(Traffic.ofTopSeller(marketplace.dataset(), mix, settings.topSellerRate, random.split()));
        }
        progress.printf("rate %,d: warming up for %d s%n", rate, settings.warmupSeconds);
        long startNanos = System.nanoTime() + SECONDS.toNanos(settings.warmupSeconds);
        long startEpochMillis =
                Instant.now().plusSeconds(settings.warmupSeconds).toEpochMilli();
        List<CompletableFuture<Void>> senders = streams.stream()
                .map(traffic -> CompletableFuture.runAsync(
                        () -> sendTraffic(traffic, startNanos),
                        Thread.ofPlatform().name("bench-sender").daemon()::start))
                .toList();

        TimeUnit.NANOSECONDS.sleep(startNanos - STATUS_LEAD_NANOS - System.nanoTime());
        CompletableFuture<Map<String, Long>> electionsBefore = fetchElectionCounts();
        Report.Usage usage = measureUsage(startNanos);
        senders.forEach(CompletableFuture::join);
        if (!readPermits.tryAcquire(MAX_IN_FLIGHT_COUNT, COMPLETION_TIMEOUT_SECONDS, SECONDS)
                || !writePermits.tryAcquire(MAX_IN_FLIGHT_COUNT, COMPLETION_TIMEOUT_SECONDS, SECONDS)) {
            progress.println("requests without an answer count as errors");
        }
        windowLog.ifPresent(WindowLog::writeAllWindows);
        return Report.Measurement.summarize(
                rate, startEpochMillis, usage, countElectionsSince(electionsBefore.join()), recorder);
    }

    /** Shards ask nobody, because every shard would ask every node at the same moment. */
    private CompletableFuture<Map<String, Long>> fetchElectionCounts() {
        return settings.getShard().count() == 1
                ? marketplace.driver().fetchElectionCounts()
                : CompletableFuture.completedFuture(Map.of());
    }

    private @Nullable Long countElectionsSince(Map<String, Long> initialCounts) {
        Map<String, Long> finalCounts = fetchElectionCounts().join();
        if (initialCounts.isEmpty() || finalCounts.isEmpty()) {
            return null;
        }
        var elections = new CounterIncrease(initialCounts);
        elections.addSample(finalCounts);
        return elections.getTotal();
    }

    private Report.Usage measureUsage(long startNanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
        progress.printf("rate %,d: measuring for %d s%n", rate, settings.durationSeconds);
        var meter = new UsageMeter(marketplace.driver(), recorder, settings::sampleDiskReads);
        for (int seconds = 0; seconds < settings.durationSeconds; ) {
            seconds = Math.min(seconds + SAMPLE_INTERVAL_SECONDS, settings.durationSeconds);
            TimeUnit.NANOSECONDS.sleep(startNanos + SECONDS.toNanos(seconds) - System.nanoTime());
            meter.takeSample();
            windowLog.ifPresent(WindowLog::writeCompleteWindows);
            Report.Usage usage = meter.summarize();
            progress.printf(
                    "%5d s: %,.0f pages/s, %,.0f writes/s, %,d errors, %,d wrong answers%n",
                    seconds,
                    usage.pagesPerSecond(),
                    usage.writesPerSecond(),
                    recorder.failedCount.sum(),
                    marketplace.problems().getWrongAnswerCount());
        }
        return meter.summarize();
    }

    private void sendTraffic(Traffic traffic, long startNanos) {
        Shard shard = settings.getShard();
        long warmupNanos = SECONDS.toNanos(settings.warmupSeconds);
        while (true) {
            Request request = traffic.nextRequest();
            long offsetNanos = request.offsetNanos() - warmupNanos;
            if (offsetNanos >= SECONDS.toNanos(settings.durationSeconds)) {
                return;
            }
            if (shard.contains(request.root()) && !isSkippedByRamp(request, warmupNanos / 2)) {
                long scheduledNanos = startNanos + offsetNanos;
                for (long waitNanos; (waitNanos = scheduledNanos - System.nanoTime()) > 0; ) {
                    LockSupport.parkNanos(waitNanos);
                }
                sendRequest(request.confineToShard(shard, marketplace.dataset()), offsetNanos, scheduledNanos);
            }
        }
    }

    /** Raises the rate linearly over {@code rampNanos}, so that code that is not yet compiled builds no backlog. */
    private static boolean isSkippedByRamp(Request request, long rampNanos) {
        double uniformFraction = (request.offsetNanos() % 1000) / 1000.0;
        return request.offsetNanos() < uniformFraction * rampNanos;
    }

    private static WindowLog.Category getCategory(Request request) {
        boolean isTopSeller = request.root().equals(Root.TOP_SELLER);
        if (request.action() != Request.Action.READ_PAGE) {
            return isTopSeller ? WindowLog.Category.TOP_SELLER_WRITE : WindowLog.Category.WRITE;
        }
        if (isTopSeller) {
            return WindowLog.Category.TOP_SELLER_PAGE;
        }
        return request.root().isSeller() ? WindowLog.Category.SELLER_PAGE : WindowLog.Category.SHOPPER_PAGE;
    }

    private void sendRequest(Request request, long offsetNanos, long scheduledNanos) {
        long sendDelayNanos = System.nanoTime() - scheduledNanos;
        Semaphore permits = request.action() == Request.Action.READ_PAGE ? readPermits : writePermits;
        Optional<WindowCounts> window = windowLog.map(log -> log.recordScheduled(getCategory(request), scheduledNanos));
        if (!permits.tryAcquire()) {
            window.ifPresent(counts -> counts.recordFailure("NOT_SENT"));
            recorder.recordScheduled(Operation.forRequest(request), offsetNanos, sendDelayNanos);
            recorder.failedCount.increment();
            return;
        }
        Marketplace.Call call = marketplace.send(request);
        recorder.recordScheduled(call.operation(), offsetNanos, sendDelayNanos);
        var _ = call.completion().whenComplete((nodeCount, failure) -> {
            if (failure == null) {
                recorder.recordSuccess(call.operation(), offsetNanos, System.nanoTime() - scheduledNanos, nodeCount);
                window.ifPresent(counts -> counts.recordSuccess(System.nanoTime() - scheduledNanos, nodeCount));
            } else {
                recorder.failedCount.increment();
                marketplace.problems().logError(failure);
                window.ifPresent(counts -> counts.recordFailure(Problems.getErrorCode(failure)));
            }
            permits.release();
        });
    }
}
