package io.arcstore.verification.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures how long documents with one expiry time take to be deleted, and the pages meanwhile. */
@Command(
        name = "mass-expiry",
        showDefaultValues = true,
        description = "Measures the expiry of many documents at one time, beside pages.")
final class MassExpiryCommand implements Callable<Integer> {
    private static final String COLLECTION = "carts";
    private static final byte[] CART = ("{\"items\":\"" + "x".repeat(300) + "\"}").getBytes(UTF_8);
    private static final int MAX_IN_FLIGHT_DOCUMENTS = 2048;
    private static final int WINDOW_SECONDS = 5;
    private static final int MAX_SECONDS = 60;

    @Mixin
    private LocalClusterOptions cluster = new LocalClusterOptions();

    @Option(names = "--nodes", description = "The number of nodes.")
    private int nodeCount = 6;

    @Option(names = "--documents", description = "The documents that expire.")
    private int documentCount = 1_000_000;

    @Option(names = "--roots", description = "The roots that they lie in.")
    private int rootCount = 1_000_000;

    @Option(names = "--rate", description = "Pages and writes per second.")
    private int callsPerSecond = 10_000;

    @Option(
            names = "--ttl",
            description = "Seconds from the start of the load to the expiry. The load must end 10 s earlier.")
    private int ttlSeconds = 60;

    private final Findings findings;

    MassExpiryCommand(Findings findings) {
        this.findings = findings;
    }

    @Override
    public Integer call() throws IOException {
        try (ClusterProcesses processes = cluster.createProcesses(Capabilities.NONE, findings)) {
            processes.startCluster(List.of(), nodeCount, cluster.getBasePort());
            try (ArcstoreClient client = ArcstoreClient.connect(processes.getClientOptions());
                    PageLoad pages = new PageLoad(processes.getClientOptions(), 4)) {
                Instant expiryTime = Instant.now().plusSeconds(ttlSeconds).truncatedTo(ChronoUnit.SECONDS);
                storeDocuments(client, expiryTime);
                measureExpiry(client, pages, expiryTime);
            }
            processes.checkForCrashes();
        }
        return findings.printReport(List.of(Promise.EXPIRY, Promise.STABILITY));
    }

    private void storeDocuments(ArcstoreClient client, Instant expiryTime) {
        int batchSize = Math.clamp(documentCount / rootCount, 1, 100);
        Semaphore permits = new Semaphore(MAX_IN_FLIGHT_DOCUMENTS);
        for (int first = 0; first < documentCount; first += batchSize) {
            String root = COLLECTION + "/" + first / batchSize % rootCount;
            List<Operation> puts = IntStream.range(first, Math.min(documentCount, first + batchSize))
                    .mapToObj(index -> Operation.put(root + "/" + index, CART).withExpiresAt(expiryTime))
                    .toList();
            permits.acquireUninterruptibly(batchSize);
            var _ = client.batchAsync(puts).whenComplete((_, failure) -> {
                findings.addCount(failure == null ? "stored documents" : "refused documents", puts.size());
                permits.release(batchSize);
            });
        }
        permits.acquireUninterruptibly(MAX_IN_FLIGHT_DOCUMENTS);
        findings.logEvent("stored the documents "
                + Duration.between(Instant.now(), expiryTime).toSeconds() + " s before their expiry");
    }

    private void measureExpiry(ArcstoreClient client, PageLoad pages, Instant expiryTime) {
        long leadSeconds = Duration.between(Instant.now(), expiryTime).toSeconds();
        findings.checkPromise(
                Promise.EXPIRY,
                leadSeconds >= 2 * WINDOW_SECONDS,
                () -> "the load was too slow for --ttl " + ttlSeconds);
        pages.measureWindow(callsPerSecond, (int) Math.max(1, leadSeconds - WINDOW_SECONDS));
        findings.logEvent("before: " + pages.measureWindow(callsPerSecond, WINDOW_SECONDS));
        long expiredCount = 0;
        long elapsedSeconds = 0;
        for (long previousCount = -1; expiredCount < documentCount && expiredCount > previousCount; ) {
            PageLoad.Window window = pages.measureWindow(callsPerSecond, WINDOW_SECONDS);
            previousCount = expiredCount;
            expiredCount = client.getStatus().nodes().stream()
                    .mapToLong(node -> node.getCounters().getOrDefault("expired_documents", 0L))
                    .sum();
            elapsedSeconds = Duration.between(expiryTime, Instant.now()).toSeconds();
            findings.logEvent(String.format(
                    Locale.ROOT,
                    "%,d expired: page p99 %.1f ms, write p99 %.1f ms, %d failures/s",
                    expiredCount,
                    window.pageP99Millis(),
                    window.writeP99Millis(),
                    window.refusalRate() + window.otherFailureRate()));
        }
        AtomicLong remainingCount = new AtomicLong();
        client.export(COLLECTION, _ -> remainingCount.incrementAndGet());
        String result = remainingCount + " documents remain after " + elapsedSeconds + " s";
        findings.logEvent(result);
        findings.checkPromise(Promise.EXPIRY, remainingCount.get() == 0 && elapsedSeconds <= MAX_SECONDS, () -> result);
    }
}
