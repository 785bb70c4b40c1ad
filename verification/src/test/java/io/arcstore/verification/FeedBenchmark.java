package io.arcstore.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.archive.format.Archive;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feed;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.FeedPage;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the lag of a feed, and the CPU time that it adds to a write and to an idle cluster; see scripts/benchmark-feed. Windows with and
 * without the feed alternate. Its retention is short, so each window includes the sweep. With an archive, the windows have both.
 */
public final class FeedBenchmark {
    private static final String FEED_NAME = "benchmark";
    private static final int ROOT_COUNT = 100_000;
    private static final int TRANSACTION_PERCENT = 10;
    private static final int RETENTION_SECONDS = 4;
    private static final int SETTLE_SECONDS = 10;
    private static final int ARCHIVE_MAX_LAG_SECONDS = 12;

    /** The sweep starts after the maximum lag and its grace. */
    private static final int ARCHIVE_SETTLE_SECONDS = ARCHIVE_MAX_LAG_SECONDS + 4;

    private static final String ARCHIVE_KEY = "AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=";
    private static final int TIME_DIGITS = 19;
    private static final String TIME_FIELD = "{\"sent\":\"";

    private final ArcstoreClient client;
    private final List<ProcessHandle> nodes;
    private final int windowSeconds;
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final AtomicLong failedCount = new AtomicLong();
    private final Queue<Long> lagsNanos = new ConcurrentLinkedQueue<>();
    private final long originNanos = System.nanoTime();
    private Archive archive;
    private volatile int writesPerSecond;
    private volatile boolean isConsuming;

    private FeedBenchmark(ArcstoreClient client, List<ProcessHandle> nodes, int windowSeconds) {
        this.client = client;
        this.nodes = nodes;
        this.windowSeconds = windowSeconds;
    }

    /** The arguments are the directory of a local cluster, the writes per second, the seconds of a window, the number of rounds, and {@code yes} for an archive. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        ClusterFile file = ClusterFile.load(directory);
        List<ProcessHandle> nodes = file.nodes().stream()
                .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                .toList();
        try (ArcstoreClient client = ArcstoreClient.connect(file.toClientOptions(directory, file.token()))) {
            FeedBenchmark benchmark = new FeedBenchmark(client, nodes, Integer.parseInt(arguments[2]));
            Thread.ofPlatform().daemon().start(benchmark::sendWrites);
            benchmark.writesPerSecond = Integer.parseInt(arguments[1]);
            if (arguments[4].equals("yes")) {
                benchmark.measureArchive(directory.resolve("archive"), Integer.parseInt(arguments[3]));
                return;
            }
            benchmark.measureWithFeed("warm-up", RETENTION_SECONDS, /* hasPrevious= */ true, 3 * SETTLE_SECONDS);
            for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
                benchmark.measureWindow("no feed", 2);
                benchmark.measureWithFeed("feed", RETENTION_SECONDS, /* hasPrevious= */ false, SETTLE_SECONDS);
            }
            benchmark.measureWithFeed("feed with previous", RETENTION_SECONDS, /* hasPrevious= */ true, SETTLE_SECONDS);
            // Each second has a change, so every other arc logs an entry in it.
            benchmark.writesPerSecond = 10;
            benchmark.measureWindow("nearly idle, no feed", SETTLE_SECONDS);
            benchmark.measureWithFeed("nearly idle, feed", Feed.DEFAULT_RETENTION_SECONDS, /* hasPrevious= */ false, 2);
            benchmark.writesPerSecond = 0;
            benchmark.measureWindow("idle, no feed", SETTLE_SECONDS + 3);
            benchmark.measureWithFeed(
                    "idle, feed", Feed.DEFAULT_RETENTION_SECONDS, /* hasPrevious= */ false, SETTLE_SECONDS + 3);
        }
    }

    private void measureArchive(Path directory, int roundCount) throws IOException, InterruptedException {
        ArchiveLocation location = ArchiveLocation.parse(directory.toUri().toString(), ARCHIVE_KEY, Map.of());
        try (Archive created =
                Archive.createOrOpenArchive(location, client.fetchTopology().getClusterId())) {
            startArchive(created, location);
            measureWithFeed("warm-up", RETENTION_SECONDS, /* hasPrevious= */ false, 2 * SETTLE_SECONDS);
            for (int round = 0; round < roundCount; round++) {
                stopArchive();
                measureWindow("neither", 4);
                startArchive(created, location);
                measureWithFeed(
                        "feed and archive", RETENTION_SECONDS, /* hasPrevious= */ false, ARCHIVE_SETTLE_SECONDS);
            }
            writesPerSecond = 0;
            measureWindow("idle, archive", ARCHIVE_SETTLE_SECONDS);
            stopArchive();
            measureWindow("idle, neither", SETTLE_SECONDS + 3);
        }
    }

    private void startArchive(Archive created, ArchiveLocation location) {
        callController(new ControllerRequest.StartArchive(
                ArchiveSettings.define(
                        location,
                        created.getArchiveId(),
                        ArchiveSettings.DEFAULT_RETENTION_SECONDS,
                        ARCHIVE_MAX_LAG_SECONDS),
                ControllerRequest.ANY_EPOCH));
        archive = created;
    }

    private void stopArchive() {
        ArchiveSettings settings =
                client.fetchTopology().getCluster().getChangeConsumers().archive();
        callController(new ControllerRequest.StopArchive(
                Objects.requireNonNull(settings).createdEpoch()));
        archive = null;
    }

    /** Sleeps for a window. Returns the highest age of the latest moment that the archive could restore, or 0 without one. */
    private long sampleArchiveLagMillis() throws InterruptedException {
        long maxLagMillis = 0;
        for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(windowSeconds);
                System.nanoTime() < endNanos; ) {
            TimeUnit.MILLISECONDS.sleep(50);
            try {
                if (archive != null) {
                    long lastMicros = Objects.requireNonNull(archive.findManifest())
                            .listRestorableRanges()
                            .getLast()
                            .lastMicros();
                    maxLagMillis = Math.max(maxLagMillis, System.currentTimeMillis() - lastMicros / 1000);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return maxLagMillis;
    }

    private void measureWithFeed(String label, long retentionSeconds, boolean hasPrevious, int settleSeconds)
            throws InterruptedException {
        Feed feed = Feed.define(FEED_NAME, System.nanoTime(), null, 1, retentionSeconds, hasPrevious);
        callController(new ControllerRequest.CreateFeed(feed, ControllerRequest.ANY_EPOCH));
        isConsuming = true;
        Thread consumer = Thread.ofPlatform().start(this::consumeChanges);
        measureWindow(label, settleSeconds);
        isConsuming = false;
        consumer.join();
        callController(new ControllerRequest.DeleteFeed(feed.id()));
    }

    private void callController(ControllerRequest request) {
        client.callController(request, Duration.ofSeconds(30)).requireType(ControllerResponse.Committed.class);
    }

    private void measureWindow(String label, int settleSeconds) throws InterruptedException {
        TimeUnit.SECONDS.sleep(settleSeconds);
        lagsNanos.clear();
        long startCount = acknowledgedCount.get();
        long startFailedCount = failedCount.get();
        long startCpuNanos = sumCpuNanos();
        long archiveLagMillis = sampleArchiveLagMillis();
        double cpuNanos = (double) (sumCpuNanos() - startCpuNanos);
        long writeCount = acknowledgedCount.get() - startCount;
        long[] lags = lagsNanos.stream().mapToLong(Long::longValue).sorted().toArray();
        System.out.printf(
                Locale.ROOT,
                "%-20s %6d writes/s, %d failures, %7.1f ms of CPU per node and second%s%s%s%n",
                label,
                writeCount / windowSeconds,
                failedCount.get() - startFailedCount,
                cpuNanos / 1e6 / windowSeconds / nodes.size(),
                writeCount == 0
                        ? ""
                        : String.format(Locale.ROOT, ", %.0f us per write", cpuNanos / 1e3 / (double) writeCount),
                lags.length == 0
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                ", %d changes with a lag of p50 %d, p99 %d, max %d ms",
                                lags.length,
                                lags[lags.length / 2] / 1_000_000,
                                lags[lags.length * 99 / 100] / 1_000_000,
                                lags[lags.length - 1] / 1_000_000),
                archive == null ? "" : ", archive at most " + archiveLagMillis + " ms behind");
    }

    private long sumCpuNanos() {
        return nodes.stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    /** The lag is the time from the start of a write to the arrival of its change. */
    private void consumeChanges() {
        String cursor = null;
        while (isConsuming) {
            try {
                FeedPage page = client.readFeed(
                        new ChangeRequest.ReadFeed(FEED_NAME, 0, cursor, ChangeRequest.ReadFeed.DEFAULT_LIMIT, 2000));
                for (ChangeRecord change : page.changes()) {
                    String sentNanos =
                            new String(Objects.requireNonNull(change.json()), TIME_FIELD.length(), TIME_DIGITS, UTF_8);
                    lagsNanos.add(System.nanoTime() - originNanos - Long.parseLong(sentNanos));
                }
                cursor = page.cursor();
            } catch (ArcstoreException failure) {
                System.err.println(failure.getMessage());
                failedCount.incrementAndGet();
                cursor = failure.getCode() == ErrorCode.CURSOR_EXPIRED ? null : cursor;
            }
        }
    }

    private void sendWrites() {
        SplittableRandom random = new SplittableRandom(1);
        for (long dueNanos = System.nanoTime(); ; ) {
            int rate = writesPerSecond;
            dueNanos += TimeUnit.SECONDS.toNanos(1) / Math.max(rate, 10);
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            if (rate > 0) {
                CompletableFuture<?> write = random.nextInt(100) < TRANSACTION_PERCENT
                        ? client.executeTransactionAsync(List.of(createPut(random), createPut(random)))
                        : client.writeAsync(createPut(random));
                var _ = write.whenComplete(
                        (_, failure) -> (failure == null ? acknowledgedCount : failedCount).incrementAndGet());
            }
        }
    }

    /** Returns the put of about 400 bytes. */
    private Operation createPut(SplittableRandom random) {
        StringBuilder json = new StringBuilder(TIME_FIELD)
                .append(String.format(Locale.ROOT, "%019d", System.nanoTime() - originNanos))
                .append("\",\"items\":[");
        for (int index = 0; index < 5; index++) {
            json.append(index == 0 ? "" : ",")
                    .append("{\"sku\":\"sku-")
                    .append(random.nextInt(1_000_000))
                    .append("\",\"quantity\":")
                    .append(random.nextInt(9))
                    .append(",\"price_cents\":")
                    .append(random.nextInt(50_000))
                    .append(",\"state\":\"open\"}");
        }
        return Operation.put(
                "users/" + random.nextInt(ROOT_COUNT) + "/orders/" + random.nextInt(4),
                json.append("]}").toString().getBytes(UTF_8));
    }
}
