package io.arcstore.verification.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Feature;
import io.arcstore.model.Topology;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores documents with a short time to live, in small roots and in a split one, and keeps, extends or clears some of those times. All
 * processes share one wall clock. No document may be absent before its time, none may return, and at the end exactly the others remain.
 */
final class ExpiryLoad implements AutoCloseable {
    private static final String COLLECTION = "sessions";
    private static final int THREAD_COUNT = 3;
    private static final Duration PAUSE = Duration.ofMillis(20);
    private static final Duration DISTANT_TTL = Duration.ofDays(365);
    private static final byte[] JSON = "{\"count\":1}".getBytes(UTF_8);

    private final Workload workload;
    private final ArcstoreClient client;
    private final long seed;
    private final Findings findings;
    private final String splitRoot;
    /** The documents whose last write has a known outcome. */
    private final Map<String, ExpectedTime> expectedTimes = new ConcurrentHashMap<>();

    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private volatile boolean isStopped;

    /** The bounds of an expiry time, which are both {@link ExpiryTimes#NEVER} for none. */
    private record ExpectedTime(long minSecond, long maxSecond, boolean isAbsent) {
        boolean permitsAbsence() {
            return minSecond != ExpiryTimes.NEVER && minSecond <= getNowSecond();
        }

        boolean permitsDocument(Document document) {
            long expiresAt = document.stored().expiresAt();
            return !isAbsent && minSecond <= expiresAt && expiresAt <= maxSecond;
        }
    }

    ExpiryLoad(Workload workload, long seed, Findings findings) {
        this.workload = workload;
        this.client = workload.getClient().client();
        this.seed = seed;
        this.findings = findings;
        this.splitRoot = COLLECTION + "/" + seed + "-split";
    }

    /** Has no effect on a cluster without expiry, or a second time. */
    void startLoad(Topology topology) {
        if (threads.isEmpty() && topology.isEnabled(Feature.EXPIRY)) {
            new SplitRequester(client, splitRoot, () -> !isStopped, findings).startSplits(new SplittableRandom(seed));
            IntStream.range(0, THREAD_COUNT)
                    .forEach(index -> threads.add(workload.startThread(() -> sendCalls(index))));
        }
    }

    /** Returns once no further document will expire. */
    void stopAndCheck() {
        isStopped = true;
        threads.forEach(CompletableFuture::join);
        if (threads.isEmpty()) {
            return;
        }
        long distantSecond = getNowSecond() + DISTANT_TTL.toSeconds() / 2;
        Waits.waitUntilEmpty(
                "the expiry of the last documents",
                () -> exportDocuments().values().stream()
                        .filter(document -> document.findExpiresAt() != null
                                && document.stored().expiresAt() < distantSecond)
                        .map(Document::toString)
                        .toList());
        Map<String, Document> documents = exportDocuments();
        expectedTimes
                .keySet()
                .forEach(coordinate -> checkRead(coordinate, Optional.ofNullable(documents.get(coordinate))));
    }

    @Override
    public void close() {
        isStopped = true;
    }

    private void sendCalls(int threadIndex) {
        RandomGenerator random = new SplittableRandom(seed + threadIndex);
        List<String> coordinates = new ArrayList<>();
        while (!isStopped) {
            String root = random.nextBoolean() ? splitRoot : COLLECTION + "/" + seed + "-" + random.nextInt(100);
            String created = root + "/orders/" + (coordinates.size() * THREAD_COUNT + threadIndex);
            coordinates.add(created);
            String recent = coordinates.get(Math.max(0, coordinates.size() - 1 - random.nextInt(150)));
            workload.runBesideLoad(() -> {
                Duration ttl = Duration.ofSeconds(random.nextInt(1, 4));
                Operation put = Operation.put(created, JSON).withTtl(ttl);
                // In the split root, the put is then an intent.
                sendWrite(
                        random.nextBoolean() ? List.of(put) : List.of(Operation.put(root + "/billing", JSON), put),
                        ttl);
                if (expectedTimes.containsKey(recent)) {
                    sendRandomCall(recent, random);
                }
            });
            Waits.sleep(PAUSE);
        }
    }

    private void sendRandomCall(String coordinate, RandomGenerator random) {
        switch (random.nextInt(10)) {
            case 0 -> sendWrite(List.of(Operation.put(coordinate, JSON)), Duration.ZERO);
            case 1 -> sendWrite(List.of(Operation.patch(coordinate, JSON).withTtl(DISTANT_TTL)), DISTANT_TTL);
            case 2 -> sendWrite(List.of(Operation.increment(coordinate, "/count", 1)), null);
            default -> {
                try {
                    checkRead(coordinate, client.get(coordinate));
                } catch (ArcstoreException failure) {
                    findings.incrementCount("expiry reads " + failure.getCode());
                }
            }
        }
    }

    /** The last operation gives its document {@code ttl}, which is zero for no expiry time, and null if it keeps that. */
    private void sendWrite(List<Operation> operations, @Nullable Duration ttl) {
        String coordinate = operations.getLast().coordinate();
        long startSecond = getNowSecond();
        try {
            client.executeBatch(operations);
            if (ttl != null) {
                expectedTimes.put(
                        coordinate,
                        ttl.isZero()
                                ? new ExpectedTime(ExpiryTimes.NEVER, ExpiryTimes.NEVER, false)
                                : new ExpectedTime(
                                        startSecond + ttl.toSeconds(), getNowSecond() + 1 + ttl.toSeconds(), false));
            }
        } catch (ArcstoreException failure) {
            if (failure.getCode() == ErrorCode.NOT_FOUND) {
                checkRead(coordinate, Optional.empty());
            } else if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN && ttl != null) {
                expectedTimes.remove(coordinate);
            }
        }
    }

    /** The read has just ended. */
    private void checkRead(String coordinate, Optional<Document> found) {
        ExpectedTime expected = Objects.requireNonNull(expectedTimes.get(coordinate));
        findings.checkPromise(
                Promise.EXPIRY,
                found.map(expected::permitsDocument).orElseGet(expected::permitsAbsence),
                () -> "at the second " + getNowSecond() + ", '" + coordinate + "' is "
                        + found.map(document -> "present with the expiry time "
                                        + document.stored().expiresAt())
                                .orElse("absent")
                        + "; expected " + expected);
        if (found.isEmpty() && !expected.isAbsent()) {
            findings.incrementCount("expired documents");
            expectedTimes.put(coordinate, new ExpectedTime(expected.minSecond(), expected.maxSecond(), true));
        }
    }

    private Map<String, Document> exportDocuments() {
        return Waits.retryUntilSuccess("an export of " + COLLECTION, () -> {
            Map<String, Document> documents = new HashMap<>();
            client.export(COLLECTION, document -> documents.put(document.getPath(), document));
            return documents;
        });
    }

    private static long getNowSecond() {
        return TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
    }
}
