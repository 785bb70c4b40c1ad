package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Open-loop traffic whose rate can change at any time: 180 page reads of about 10 KB for every 35 writes. Latency counts
 * from the scheduled time of a call. The limit of the clients is lifted, so that every refusal comes from the cluster.
 */
final class PageLoad implements AutoCloseable {
    static final int ROOT_COUNT = 5_000;

    private static final byte[] DOCUMENT = ("{\"text\":\"" + "x".repeat(840) + "\"}").getBytes(StandardCharsets.UTF_8);
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument("profile"),
            Subring.of("orders").withLimit(10).withDescendingOrder(),
            Subring.ofDocument("billing"));

    private final List<ArcstoreClient> clients = new ArrayList<>();
    private final Recorder pageMicros = new Recorder(2);
    private final Recorder writeMicros = new Recorder(2);
    private final Recorder refusalMicros = new Recorder(2);
    private final LongAdder sentCount = new LongAdder();
    private final LongAdder otherFailureCount = new LongAdder();
    private volatile int callsPerSecond = 100;
    private volatile boolean isStopped;

    /** The calls that completed in an interval. Rates are per second; a refusal is an OVERLOADED error. */
    record Window(
            long sentRate,
            long pageRate,
            long writeRate,
            long refusalRate,
            long otherFailureRate,
            double pageP99Millis,
            double writeP99Millis,
            double refusalP99Millis) {
        long getSuccessRate() {
            return pageRate + writeRate;
        }

        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "sent %,d/s; pages %,d/s, p99 %.1f ms; writes %,d/s, p99 %.1f ms; refused %,d/s, p99 %.1f ms; failed %,d/s",
                    sentRate,
                    pageRate,
                    pageP99Millis,
                    writeRate,
                    writeP99Millis,
                    refusalRate,
                    refusalP99Millis,
                    otherFailureRate);
        }
    }

    /** Stores the pages, then starts one sender for each of {@code clientCount} clients. */
    PageLoad(ClientOptions options, int clientCount) {
        for (int index = 0; index < clientCount; index++) {
            clients.add(ArcstoreClient.connect(options.withMaxInFlightRequests(Integer.MAX_VALUE)));
        }
        IntStream.range(0, ROOT_COUNT).parallel().forEach(this::storePage);
        clients.forEach(client -> Thread.ofPlatform().daemon().start(() -> sendCalls(client)));
    }

    static String getRoot(int index) {
        return "users/" + index;
    }

    /** Sets the rate, which stays in force afterwards, and measures for {@code seconds}. */
    Window measureWindow(long rate, int seconds) {
        callsPerSecond = Math.toIntExact(rate);
        collectWindow(seconds);
        Waits.sleep(Duration.ofSeconds(seconds));
        return collectWindow(seconds);
    }

    @Override
    public void close() {
        isStopped = true;
        clients.forEach(ArcstoreClient::close);
    }

    private Window collectWindow(int seconds) {
        Histogram pages = pageMicros.getIntervalHistogram();
        Histogram writes = writeMicros.getIntervalHistogram();
        Histogram refusals = refusalMicros.getIntervalHistogram();
        return new Window(
                sentCount.sumThenReset() / seconds,
                pages.getTotalCount() / seconds,
                writes.getTotalCount() / seconds,
                refusals.getTotalCount() / seconds,
                Math.ceilDiv(otherFailureCount.sumThenReset(), seconds),
                pages.getValueAtPercentile(99) / 1e3,
                writes.getValueAtPercentile(99) / 1e3,
                refusals.getValueAtPercentile(99) / 1e3);
    }

    private void storePage(int rootIndex) {
        Stream<String> orderPaths = IntStream.range(0, 10).mapToObj(orderId -> "orders/" + orderId);
        clients.getFirst()
                .batch(Stream.concat(Stream.of("profile", "billing"), orderPaths)
                        .map(path -> Operation.put(getRoot(rootIndex) + "/" + path, DOCUMENT))
                        .toList());
    }

    private void sendCalls(ArcstoreClient client) {
        while (!isStopped) {
            int rate = callsPerSecond;
            long intervalNanos = 1_000_000_000L * clients.size() / rate;
            for (long scheduledNanos = System.nanoTime();
                    rate == callsPerSecond && !isStopped;
                    scheduledNanos += intervalNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                sendCall(client, scheduledNanos);
            }
        }
    }

    private void sendCall(ArcstoreClient client, long scheduledNanos) {
        RandomGenerator random = ThreadLocalRandom.current();
        String root = getRoot(random.nextInt(ROOT_COUNT));
        boolean isWrite = random.nextInt(180 + 35) < 35;
        sentCount.increment();
        CompletableFuture<?> call =
                isWrite ? client.putAsync(root + "/profile", DOCUMENT) : client.readAsync(root, PAGE);
        var _ = call.whenComplete((_, failure) -> {
            long latencyMicros = Math.max(0, System.nanoTime() - scheduledNanos) / 1_000;
            if (failure == null) {
                (isWrite ? writeMicros : pageMicros).recordValue(latencyMicros);
            } else if (failure instanceof ArcstoreException refusal && refusal.getCode() == ErrorCode.OVERLOADED) {
                refusalMicros.recordValue(latencyMicros);
            } else {
                otherFailureCount.increment();
            }
        });
    }
}
