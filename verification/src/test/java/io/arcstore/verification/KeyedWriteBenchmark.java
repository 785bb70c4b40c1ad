package io.arcstore.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Sends puts at a fixed rate to 100,000 documents of one root, and prints the latencies from their scheduled times. With keys, it
 * also repeats one write in 1,000 after nine minutes, which must return its version. Arguments: a seed address, a file with a token,
 * the writes per second, the seconds, and whether the writes have idempotency keys. See journal/keys-as-rows.md.
 */
final class KeyedWriteBenchmark {
    private static final int DOCUMENT_COUNT = 100_000;
    private static final int WINDOW_SECONDS = 30;
    private static final int REPETITION_STRIDE = 1000;
    private static final int REPETITION_DELAY_SECONDS = 540;

    private final ArcstoreClient client;
    private final boolean hasKeys;
    private final String runId = UUID.randomUUID().toString();
    private final Queue<Long> latencyNanos = new ConcurrentLinkedQueue<>();
    private final Map<Long, Long> sampledVersions = new ConcurrentHashMap<>();
    private final Map<String, Integer> eventCounts = new ConcurrentSkipListMap<>();

    private KeyedWriteBenchmark(ArcstoreClient client, boolean hasKeys) {
        this.client = client;
        this.hasKeys = hasKeys;
    }

    public static void main(String[] arguments) throws IOException {
        String token = Files.readString(Path.of(arguments[1])).strip();
        try (ArcstoreClient client = ArcstoreClient.connect(ClientOptions.of(List.of(arguments[0]), token))) {
            new KeyedWriteBenchmark(client, Boolean.parseBoolean(arguments[4]))
                    .sendWrites(Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
        }
    }

    private void sendWrites(long writesPerSecond, long seconds) {
        long startNanos = System.nanoTime();
        for (long number = 1; number <= writesPerSecond * seconds; number++) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(number) / writesPerSecond;
            if (dueNanos > System.nanoTime()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1) + dueNanos - System.nanoTime());
            }
            sendWrite(number, dueNanos);
            repeatWrite(number - REPETITION_DELAY_SECONDS * writesPerSecond);
            if (number % (WINDOW_SECONDS * writesPerSecond) == 0) {
                long second = number / writesPerSecond;
                Thread.ofPlatform().start(() -> printWindow(second));
            }
        }
    }

    private void sendWrite(long number, long dueNanos) {
        var _ = client.batchAsync(createWrite(number)).whenComplete((version, failure) -> {
            latencyNanos.add(System.nanoTime() - dueNanos);
            if (failure != null) {
                countEvent(failure.toString().replaceAll("[0-9]+", "N"));
            } else if (hasKeys && number % REPETITION_STRIDE == 0) {
                sampledVersions.put(number, version);
            }
        });
    }

    private void repeatWrite(long number) {
        Long expected = sampledVersions.remove(number);
        if (expected != null) {
            var _ = client.batchAsync(createWrite(number))
                    .whenComplete((version, _) ->
                            countEvent(expected.equals(version) ? "equal_repetitions" : "WRONG_REPETITIONS"));
        }
    }

    private List<Operation> createWrite(long number) {
        Operation put = Operation.put(
                "sellers/7/stock/" + number * 7919 % DOCUMENT_COUNT, ("{\"count\":" + number + "}").getBytes(UTF_8));
        return List.of(hasKeys ? put.withIdempotencyKey(runId + number) : put);
    }

    private void countEvent(String name) {
        eventCounts.merge(name, 1, Integer::sum);
    }

    private void printWindow(long second) {
        long[] sorted = LongStream.generate(latencyNanos::remove)
                .limit(latencyNanos.size())
                .sorted()
                .toArray();
        System.out.printf(
                "second=%d answers=%d p50_ms=%.1f p99_ms=%.1f max_ms=%.0f %s%n",
                second,
                sorted.length,
                sorted[sorted.length / 2] / 1e6,
                sorted[(int) (sorted.length * 0.99)] / 1e6,
                sorted[sorted.length - 1] / 1e6,
                eventCounts);
    }
}
