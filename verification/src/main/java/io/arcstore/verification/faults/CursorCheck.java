package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that cursors survive failovers, moves and splits. Each pass stores a new root, then pages through it and
 * exports it while it is being split. Both must yield every document exactly once.
 *
 * @param callLock held during each read, so that none falls into a locality measurement
 * @param exportsAllRoots whether a pass also exports the roots of the earlier passes, which scans every document of the cluster
 */
record CursorCheck(
        ArcstoreClient client,
        long seed,
        BooleanSupplier isRunning,
        Lock callLock,
        boolean exportsAllRoots,
        Findings findings) {
    private static final int ORDER_COUNT = 120;
    private static final int PAGE_LIMIT = 3;
    private static final Duration PAGE_INTERVAL = Duration.ofMillis(600);

    /** Reads the page at {@code cursor}, which is null for the first one. */
    private interface PageReader {
        ExportPage readPage(@Nullable String cursor);
    }

    void runPasses() {
        SplittableRandom random = new SplittableRandom(seed);
        String collection = "cursors-" + seed;
        List<String> allCoordinates = new ArrayList<>();
        for (int pass = 0; isRunning.getAsBoolean(); pass++) {
            String root = collection + "/" + pass;
            List<String> coordinates = IntStream.range(0, ORDER_COUNT)
                    .mapToObj(orderId -> root + "/orders/" + orderId)
                    .toList();
            storeDocuments(coordinates);
            if (!exportsAllRoots) {
                allCoordinates.clear();
            }
            allCoordinates.addAll(coordinates);
            new SplitRequester(client, root, isRunning, findings).startSplits(random.split());

            boolean isDescending = random.nextBoolean();
            List<String> pagedCoordinates = collectCoordinates(root, PAGE_INTERVAL, cursor -> {
                Subring subring = new Subring("orders", 1, PAGE_LIMIT, isDescending, null, null, cursor);
                SubringResult result =
                        client.read(root, List.of(subring)).subrings().getFirst();
                return new ExportPage(result.documents(), result.cursor());
            });
            checkCoordinates(root, isDescending ? coordinates.reversed() : coordinates, pagedCoordinates);

            String exported = exportsAllRoots ? collection : root;
            List<String> exportedCoordinates =
                    collectCoordinates(exported, Duration.ofMillis(10), cursor -> exportPage(exported, cursor));
            Collections.sort(allCoordinates);
            Collections.sort(exportedCoordinates);
            checkCoordinates(exported, allCoordinates, exportedCoordinates);
        }
    }

    private void storeDocuments(List<String> coordinates) {
        List<Operation> puts = coordinates.stream()
                .map(coordinate -> Operation.put(coordinate, RootHistory.encodeValue("{}")))
                .toList();
        Waits.retryUntilSuccess("a write of " + coordinates.getFirst(), () -> client.batch(puts));
    }

    private ExportPage exportPage(String collection, @Nullable String cursor) {
        try {
            return client.exportPageAsync(collection, cursor).join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof ArcstoreException cause ? cause : failure;
        }
    }

    private List<String> collectCoordinates(String coordinate, Duration pageInterval, PageReader reader) {
        List<String> coordinates = new ArrayList<>();
        String nextCursor = null;
        do {
            String cursor = nextCursor;
            ExportPage page = Waits.retryUntilSuccess("a page of " + coordinate, () -> {
                callLock.lock();
                try {
                    return reader.readPage(cursor);
                } finally {
                    callLock.unlock();
                }
            });
            page.documents()
                    .forEach(
                            document -> coordinates.add(document.getCoordinate().toString()));
            nextCursor = page.cursor();
            Waits.sleep(isRunning.getAsBoolean() ? pageInterval : Duration.ZERO);
        } while (nextCursor != null);
        return coordinates;
    }

    private void checkCoordinates(String coordinate, List<String> expected, List<String> actual) {
        findings.checkPromise(
                Promise.CURSORS,
                actual.equals(expected),
                () -> "the pages of %s have %s documents, expected %s; the first difference is at index %s"
                        .formatted(
                                coordinate,
                                actual.size(),
                                expected.size(),
                                Arrays.mismatch(actual.toArray(), expected.toArray())));
    }
}
