package io.arcstore.bench.driver;

import io.arcstore.bench.workload.Root;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One database, holding one dataset. Methods are thread-safe. Those that return a future do not block and report
 * failures through it. A write completes only when it is durable on a majority of replicas.
 */
public interface Driver extends AutoCloseable {
    /** Names the database and its read guarantee. */
    String getName();

    /** Reads the profile, the billing document and the 10 orders with the highest ids in one request. */
    CompletableFuture<Page> readPage(Root root);

    /** Reads the cart: one document, or none. */
    CompletableFuture<List<Document>> readCart(Root root);

    /** Reads up to {@code limit} orders with ids below {@code beforeId}, by descending id. */
    CompletableFuture<List<Document>> readOrders(Root root, long beforeId, int limit);

    CompletableFuture<?> write(Root root, Change change);

    /** Inserts {@code order} and deletes the cart, atomically. */
    CompletableFuture<?> checkOut(Root root, Document order);

    /** Puts all {@code documents}; not necessarily atomically. */
    CompletableFuture<?> putAll(Root root, List<Document> documents);

    /** Puts the documents of several roots; not necessarily atomically. */
    default CompletableFuture<?> putAll(Map<Root, List<Document>> documents) {
        return CompletableFuture.allOf(documents.entrySet().stream()
                .map(entry -> putAll(entry.getKey(), entry.getValue()))
                .toArray(CompletableFuture[]::new));
    }

    /** Whether a write that failed with {@code failure} is certain never to be applied. */
    default boolean isRefusal(Throwable failure) {
        return false;
    }

    /** Returns the CPU time that each server process has used since it started, or nothing where it is unknown. */
    Map<String, Long> getServerCpuNanos();

    /** Returns the elections that each reachable server has won since it started, or nothing where it is unknown. */
    default CompletableFuture<Map<String, Long>> fetchElectionCounts() {
        return CompletableFuture.completedFuture(Map.of());
    }

    @Override
    void close();
}
