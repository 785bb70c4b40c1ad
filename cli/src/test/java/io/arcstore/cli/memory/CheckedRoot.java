package io.arcstore.cli.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.memory.DocumentApi.DocumentDigest;
import io.arcstore.cli.memory.DocumentApi.Selection;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** A root with one collection, and its expected content. Reads may run concurrently with each other, but not with a write. */
final class CheckedRoot {
    static final String COLLECTION = "items";

    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration MAX_BACKOFF = Duration.ofMillis(800);
    private static final Set<ErrorCode> RETRYABLE_CODES =
            EnumSet.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);

    private final String root;
    private final String suffix;
    private final NavigableMap<Integer, DocumentDigest> expectedDocuments = new TreeMap<>();
    private int batchCount;

    /** With {@code hasLongestCoordinates}, ids of six digits reach both limits of a coordinate. */
    CheckedRoot(String root, boolean hasLongestCoordinates) {
        this.root = root;
        String segments = "/s".repeat(Limits.MAX_COORDINATE_SEGMENTS - 4);
        int paddingBytes = Limits.MAX_COORDINATE_BYTES - (getCollection() + "/123456" + segments).length();
        this.suffix = hasLongestCoordinates ? segments + "s".repeat(paddingBytes) : "";
    }

    String getRoot() {
        return root;
    }

    String getCollection() {
        return root + "/" + COLLECTION;
    }

    /** Writes one batch, after which each id has its document in {@code documents}. */
    void writeDocuments(
            DocumentApi api, Map<Integer, byte[]> documents, BiFunction<String, byte[], Operation> operationFactory) {
        List<Operation> operations = new ArrayList<>();
        documents.forEach((id, json) -> {
            String coordinate = getCollection() + "/" + id + suffix;
            operations.add(operationFactory.apply(coordinate, json));
            expectedDocuments.put(id, DocumentDigest.of(coordinate, json));
        });
        writeBatch(api, operations);
    }

    void deleteCollection(DocumentApi api) {
        expectedDocuments.clear();
        writeBatch(api, List.of(Operation.deleteSubtree(getCollection())));
    }

    /** Reads one page of {@code subrings}, each of which selects the collection, and checks it. */
    void verifyPage(DocumentApi api, List<Subring> subrings) {
        verifySelections(subrings, callWithRetries(() -> api.readPage(root, subrings)));
    }

    void verifySelections(List<Subring> subrings, List<Selection> selections) {
        assertThat(selections).hasSameSizeAs(subrings);
        for (int index = 0; index < subrings.size(); index++) {
            Subring subring = subrings.get(index);
            int afterId = subring.after() == null ? -1 : Integer.parseInt(subring.after());
            NavigableMap<Integer, DocumentDigest> selected = expectedDocuments.tailMap(afterId, false);
            List<DocumentDigest> expected = (subring.isDescending() ? selected.descendingMap() : selected)
                    .values().stream()
                            .limit(selections.get(index).documents().size() + 1L)
                            .toList();
            int minCount = index == 0 && !expected.isEmpty() ? 1 : 0;
            assertThat(selections.get(index).documents()).hasSizeBetween(minCount, subring.limit());
            verifyPrefix(selections.get(index), expected);
        }
    }

    /** Follows cursors through the whole collection, in pages of the largest size. */
    void verifyAllDocuments(DocumentApi api) {
        List<DocumentDigest> remaining = List.copyOf(expectedDocuments.values());
        String cursor = null;
        do {
            List<Subring> subrings = List.of(
                    Subring.ofSubtree(COLLECTION).withLimit(Integer.MAX_VALUE).withCursor(cursor));
            Selection selection =
                    callWithRetries(() -> api.readPage(root, subrings)).getFirst();
            verifyPrefix(selection, remaining);
            assertThat(selection.documents().isEmpty())
                    .as("%s has an empty page", root)
                    .isEqualTo(remaining.isEmpty());
            remaining = remaining.subList(selection.documents().size(), remaining.size());
            cursor = selection.cursor();
        } while (cursor != null);
    }

    List<DocumentDigest> getExpectedDocuments() {
        return List.copyOf(expectedDocuments.values());
    }

    private void verifyPrefix(Selection selection, List<DocumentDigest> expected) {
        int count = Math.min(selection.documents().size(), expected.size());
        assertThat(selection.documents()).isEqualTo(expected.subList(0, count));
        assertThat(selection.cursor() != null)
                .as("%s has a cursor after %d documents", root, count)
                .isEqualTo(count < expected.size());
    }

    private void writeBatch(DocumentApi api, List<Operation> operations) {
        String idempotencyKey = "batch-" + ++batchCount;
        callWithRetries(() -> {
            api.writeBatch(operations, idempotencyKey);
            return true;
        });
    }

    private static <T> T callWithRetries(Supplier<T> call) {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                return call.get();
            } catch (ArcstoreException failure) {
                if (!RETRYABLE_CODES.contains(failure.getCode())
                        || System.nanoTime() - deadlineNanos > 0
                        || Thread.currentThread().isInterrupted()) {
                    throw failure;
                }
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_BACKOFF.toNanos()));
            }
        }
    }
}
