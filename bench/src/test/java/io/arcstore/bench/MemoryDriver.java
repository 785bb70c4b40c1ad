package io.arcstore.bench;

import io.arcstore.bench.driver.Change;
import io.arcstore.bench.driver.Document;
import io.arcstore.bench.driver.Driver;
import io.arcstore.bench.driver.Page;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A correct in-memory database. Tests override its methods to plant faults. */
class MemoryDriver implements Driver {
    private final Map<Root, NavigableMap<Long, byte[]>> roots = new HashMap<>();

    @Override
    public String getName() {
        return "memory";
    }

    @Override
    public CompletableFuture<Page> readPage(Root root) {
        return scanRange(root, 1, Keys.PROFILE, Keys.PAGE_DOCUMENT_COUNT)
                .thenApply(documents -> new Page(documents, 2));
    }

    @Override
    public CompletableFuture<List<Document>> readCart(Root root) {
        return scanRange(root, Keys.CART, Keys.CART, 1);
    }

    @Override
    public CompletableFuture<List<Document>> readOrders(Root root, long beforeId, int limit) {
        return scanRange(root, 1, beforeId - 1, limit);
    }

    @Override
    public CompletableFuture<?> write(Root root, Change change) {
        applyChange(root, change);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized CompletableFuture<?> checkOut(Root root, Document order) {
        getDocuments(root).remove(Keys.CART);
        return putAll(root, List.of(order));
    }

    @Override
    public synchronized CompletableFuture<?> putAll(Root root, List<Document> documents) {
        documents.forEach(document -> getDocuments(root).put(document.key(), document.json()));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isRefusal(Throwable failure) {
        return failure instanceof RejectedExecutionException;
    }

    @Override
    public Map<String, Long> getServerCpuNanos() {
        return Map.of();
    }

    @Override
    public void close() {}

    final synchronized void applyChange(Root root, Change change) {
        switch (change.kind()) {
            case INSERT, PUT -> getDocuments(root).put(change.key(), change.json());
            case DELETE -> getDocuments(root).remove(change.key());
            case PATCH ->
                getDocuments(root).computeIfPresent(change.key(), (_, json) -> {
                    JsonMapper mapper = JsonMapper.shared();
                    var patched =
                            ((ObjectNode) mapper.readTree(json)).setAll((ObjectNode) mapper.readTree(change.json()));
                    return mapper.writeValueAsBytes(patched);
                });
        }
    }

    private NavigableMap<Long, byte[]> getDocuments(Root root) {
        return roots.computeIfAbsent(root, _ -> new TreeMap<>());
    }

    final synchronized CompletableFuture<List<Document>> scanRange(
            Root root, long lowestKey, long highestKey, int limit) {
        return CompletableFuture.completedFuture(
                getDocuments(root).headMap(highestKey, true).descendingMap().entrySet().stream()
                        .takeWhile(entry -> entry.getKey() >= lowestKey)
                        .limit(limit)
                        .map(entry -> new Document(entry.getKey(), entry.getValue()))
                        .toList());
    }
}
