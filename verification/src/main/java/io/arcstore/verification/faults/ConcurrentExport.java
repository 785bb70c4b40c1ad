package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.verification.history.ObservedDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Exports a range of root hashes in concurrent segments, and repeats only a page that fails. A page covers one arc, so a sequential export of
 * a saturated cluster with hundreds of arcs takes longer than the retention of the {@link FeedMirror}.
 */
record ConcurrentExport(ArcstoreClient client, Workload workload) {
    private static final int SEGMENT_COUNT = 8;

    /** Returns the documents by coordinate. {@code hashes} consists of whole root hashes. */
    NavigableMap<String, ObservedDocument> exportDocuments(Interval hashes) {
        long firstHash = hashes.start().getRootHash();
        long endHash = hashes.end().equals(Position.MAX) ? -1 : hashes.end().getRootHash();
        long segmentWidth = Long.divideUnsigned(endHash - firstHash, SEGMENT_COUNT);
        List<CompletableFuture<List<ObservedDocument>>> segments = new ArrayList<>();
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            Interval segment = new Interval(
                    Position.fromHash(firstHash + index * segmentWidth),
                    index + 1 == SEGMENT_COUNT
                            ? hashes.end()
                            : Position.fromHash(firstHash + (index + 1) * segmentWidth));
            segments.add(CompletableFuture.supplyAsync(() -> exportSegment(segment), Thread::startVirtualThread));
        }
        NavigableMap<String, ObservedDocument> documents = new TreeMap<>();
        segments.forEach(
                segment -> awaitResult(segment).forEach(document -> documents.put(document.coordinate(), document)));
        return documents;
    }

    private List<ObservedDocument> exportSegment(Interval segment) {
        List<ObservedDocument> documents = new ArrayList<>();
        for (String cursor = ExportPage.createCursor(segment.start()); cursor != null; ) {
            ExportPage page = readPage(cursor);
            for (Document document : page.documents()) {
                if (segment.contains(document.stored().position())) {
                    documents.add(new ObservedDocument(
                            document.getPath(), document.getVersion(), RootHistory.decodeValue(document.getJson())));
                }
            }
            cursor = page.endsBefore(segment.end()) ? page.cursor() : null;
        }
        return documents;
    }

    private ExportPage readPage(String cursor) {
        return Waits.retryUntilSuccess("a page of an export", () -> {
            AtomicReference<ExportPage> page = new AtomicReference<>();
            workload.runBesideLoad(() -> page.set(awaitResult(client.exportPageAsync(null, cursor))));
            return Objects.requireNonNull(page.get());
        });
    }

    /** Throws the failure itself, such as an {@link ArcstoreException}. */
    private static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
