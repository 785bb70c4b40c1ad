package io.arcstore.bench.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code arcstore bench keyed-writes}. */
@Command(
        name = "keyed-writes",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Creates orders with idempotency keys in one root of a local cluster, in open loop, and leaves them there."
                        + " Fails if a call fails, or if the repetition of a key returns another version.")
public final class KeyedWritesCommand implements Callable<Integer> {

    private static final byte[] ORDER = Shop.ORDER_JSON.getBytes(UTF_8);
    private static final int REPORT_SECONDS = 60;

    /** A key lasts for at least ten minutes, so the first write of each of these last seconds is repeated. */
    private static final int REPEATED_SECONDS = 540;

    private static final int MAX_PENDING_WRITES = 100_000;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--directory", paramLabel = "D", description = "The directory of a local cluster.")
    private Path directory = ClusterFile.DEFAULT_DIRECTORY;

    @Option(names = "--rate", paramLabel = "R", description = "Writes per second.")
    private int rate = 10_500;

    @Option(names = "--seconds", paramLabel = "S", description = "The duration at that rate.")
    private int seconds = 720;

    @Option(names = "--ramp", paramLabel = "S", description = "Seconds before it, in which the rate rises from 0.")
    private int rampSeconds = 30;

    private final String orders = "keyed" + System.currentTimeMillis() + "/0/orders/";
    private final Semaphore permits = new Semaphore(MAX_PENDING_WRITES);
    private final Recorder latencyMicros = new Recorder(2);
    private final Map<String, Long> failureCounts = new ConcurrentSkipListMap<>();
    private final Map<Long, Long> versionsByOrderId = new ConcurrentHashMap<>();
    private long orderCount;

    @Override
    public Integer call() throws IOException {
        if (Math.min(rate, seconds) < 1 || rampSeconds < 0) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(),
                    "--rate and --seconds must be positive, and --ramp not negative");
        }
        ClusterFile cluster = ClusterFile.load(directory);
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions(directory, cluster.token()))) {
            long startNanos = System.nanoTime();
            for (int second = -rampSeconds; second < seconds; second++) {
                long writeCount = second < 0 ? (long) rate * (second + rampSeconds + 1) / rampSeconds : rate;
                sendWrites(
                        client,
                        writeCount,
                        startNanos + TimeUnit.SECONDS.toNanos(second + rampSeconds),
                        seconds - second <= REPEATED_SECONDS);
                if ((second + 1) % REPORT_SECONDS == 0 && second + 1 < seconds) {
                    printWindow(second + 1);
                }
            }
            permits.acquireUninterruptibly(MAX_PENDING_WRITES);
            printWindow(seconds);
            long wrongCount = versionsByOrderId.entrySet().stream()
                    .filter(first -> createOrder(client, first.getKey()).join().longValue() != first.getValue())
                    .count();
            System.out.printf(
                    Locale.ROOT,
                    "%d keyed writes; failures %s; %d of %d repeated keys returned another version%n",
                    orderCount,
                    failureCounts,
                    wrongCount,
                    versionsByOrderId.size());
            return failureCounts.isEmpty() && wrongCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    /** Sends the writes of the second that starts at {@code startNanos}. */
    private void sendWrites(ArcstoreClient client, long writeCount, long startNanos, boolean repeatsFirst) {
        for (long index = 0; index < writeCount; index++) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / writeCount;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            permits.acquireUninterruptibly();
            long orderId = ++orderCount;
            boolean isRepeated = repeatsFirst && index == 0;
            var _ = createOrder(client, orderId).whenComplete((version, failure) -> {
                latencyMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
                if (failure != null) {
                    Throwable cause = failure instanceof CompletionException
                            ? Objects.requireNonNull(failure.getCause())
                            : failure;
                    failureCounts.merge(
                            cause instanceof ArcstoreException refusal
                                    ? refusal.getCode().name()
                                    : cause.toString(),
                            1L,
                            Long::sum);
                } else if (isRepeated) {
                    versionsByOrderId.put(orderId, version);
                }
                permits.release();
            });
        }
    }

    private CompletableFuture<Long> createOrder(ArcstoreClient client, long orderId) {
        return client.batchAsync(
                List.of(Operation.put(orders + orderId, ORDER).withIdempotencyKey("order-" + orderId)));
    }

    private void printWindow(int endSecond) {
        Histogram micros = latencyMicros.getIntervalHistogram();
        System.out.printf(
                Locale.ROOT,
                "%4d s: %d answers, p50 %.1f p99 %.1f max %.0f ms, %d failures so far%n",
                endSecond,
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3,
                failureCounts.values().stream().mapToLong(Long::longValue).sum());
    }
}
