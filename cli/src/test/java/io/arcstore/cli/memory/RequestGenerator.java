package io.arcstore.cli.memory;

import io.arcstore.model.Limits;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sends valid requests at the documented limits, drawn from a seed, and checks their results. It belongs to one thread. */
final class RequestGenerator {
    static final int FIRST_ID = 100_000;
    static final int ID_COUNT = 3200;

    private final Random random;
    private final List<DocumentApi> apis;

    RequestGenerator(long seed, List<DocumentApi> apis) {
        this.random = new Random(seed);
        this.apis = apis;
    }

    /** Puts a batch of the largest size, and returns its documents by id. */
    Map<Integer, byte[]> putLargestBatch(CheckedRoot root, int operationCount) {
        DocumentShape shape =
                random.nextBoolean() ? DocumentShape.INCOMPRESSIBLE_STRING : selectOne(List.of(DocumentShape.values()));
        Map<Integer, byte[]> documents = new TreeMap<>();
        while (documents.size() < operationCount) {
            documents.computeIfAbsent(
                    FIRST_ID + random.nextInt(ID_COUNT),
                    _ -> shape.createDocument(Limits.MAX_BATCH_BYTES / operationCount, random));
        }
        root.writeDocuments(selectOne(apis), documents, Operation::put);
        return documents;
    }

    /** Puts a batch, patches all of it with documents of the same size, reads it and sometimes deletes the collection. */
    void runWriteCycle(CheckedRoot root) {
        Map<Integer, byte[]> documents =
                putLargestBatch(root, selectOne(List.of(4, 4, 8, 128, Limits.MAX_BATCH_OPERATIONS)));
        documents.replaceAll((_, json) -> DocumentShape.changeDocument(json));
        root.writeDocuments(selectOne(apis), documents, Operation::patch);
        readLargePage(root);
        if (random.nextInt(3) == 0) {
            root.deleteCollection(selectOne(apis));
        }
    }

    void readLargePage(CheckedRoot root) {
        int subringCount = selectOne(List.of(1, 2, 32, Limits.MAX_SUBRINGS));
        root.verifyPage(
                selectOne(apis),
                Stream.generate(this::createSubring).limit(subringCount).toList());
    }

    void verifyAllDocuments(CheckedRoot root) {
        root.verifyAllDocuments(selectOne(apis));
    }

    private Subring createSubring() {
        Subring subring = Subring.ofSubtree(CheckedRoot.COLLECTION)
                .withLimit(selectOne(List.of(1, 100, Integer.MAX_VALUE, Integer.MAX_VALUE)));
        if (random.nextBoolean()) {
            subring = subring.withAfter(String.valueOf(FIRST_ID + random.nextInt(ID_COUNT)));
        }
        return random.nextBoolean() ? subring : subring.withDescendingOrder();
    }

    private <T> T selectOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
