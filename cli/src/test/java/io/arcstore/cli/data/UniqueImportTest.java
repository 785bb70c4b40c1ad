package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.RootDepths;
import io.arcstore.routing.Operation;
import java.io.ByteArrayInputStream;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares an import beside a unique index with writing its lines one at a time. */
class UniqueImportTest {
    private static final Index INDEX = new Index(
            new IndexDefinition("email", "users/*/**", IndexDefinition.Scope.GLOBAL, true, List.of("/email")),
            1,
            1,
            null);

    /** The documents by coordinate, and the inverse. */
    private record Store(Map<String, String> documents, Map<String, String> owners) {
        boolean tryPut(String coordinate, String document) {
            if (!owners.getOrDefault(document, coordinate).equals(coordinate)) {
                return false;
            }
            owners.remove(documents.put(coordinate, document));
            owners.put(document, coordinate);
            return true;
        }

        Store copyStore() {
            return new Store(new HashMap<>(documents), new HashMap<>(owners));
        }
    }

    private Store store;

    @ParameterizedTest
    @CsvSource({"5, 40, 200", "1, 2500, 3", "3, 6000, 3"})
    void importEqualsItsLinesInOrder(int rootCount, int lineCount, int seedCount) {
        for (int seed = 0; seed < seedCount; seed++) {
            checkImport(new Random(seed), rootCount, lineCount, /* hasDuplicate= */ seed % 2 == 1);
        }
    }

    private void checkImport(Random random, int rootCount, int lineCount, boolean hasDuplicate) {
        int valueCount = random.nextBoolean() ? 40 : lineCount * 4;
        List<String> coordinates = IntStream.range(0, rootCount * 4)
                .mapToObj(index -> "users/" + index % rootCount + "/" + index)
                .toList();
        store = new Store(new HashMap<>(), new HashMap<>());
        coordinates.forEach(coordinate -> store.tryPut(coordinate, formatDocument(random.nextInt(valueCount))));
        Store expected = store.copyStore();
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < lineCount; ) {
            String coordinate = coordinates.get(random.nextInt(coordinates.size()));
            String document = formatDocument(random.nextInt(valueCount));
            if (expected.tryPut(coordinate, document)) {
                text.append(formatRecord(coordinate, document));
                index++;
            }
        }
        if (hasDuplicate) {
            text.append(formatRecord(
                    "users/0/duplicate", Collections.min(expected.documents().values())));
        }

        Importer.Result result = new Importer(this::writeBatch, RootDepths.DEFAULT, List.of(INDEX), _ -> {})
                .importRecords(new ByteArrayInputStream(text.toString().getBytes(UTF_8)));

        assertThat(result.failure() == null ? 0 : result.failure().lineNumber())
                .isEqualTo(hasDuplicate ? lineCount + 1 : 0);
        assertThat(result.storedCount()).isEqualTo(lineCount);
        assertThat(store).isEqualTo(expected);
    }

    private CompletableFuture<Long> writeBatch(List<Operation> batch) {
        Store changed = store.copyStore();
        if (!batch.stream()
                .allMatch(operation -> changed.tryPut(operation.coordinate(), new String(operation.json(), UTF_8)))) {
            return CompletableFuture.failedFuture(new ArcstoreException(ErrorCode.UNIQUE_VIOLATION, "injected"));
        }
        store = changed;
        return CompletableFuture.completedFuture(1L);
    }

    private static String formatDocument(int value) {
        return "{\"email\":" + value + "}";
    }

    private static String formatRecord(String coordinate, String document) {
        return "{\"coordinate\":\"" + coordinate + "\",\"document\":" + document + "}\n";
    }
}
