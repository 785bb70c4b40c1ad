package io.arcstore.verification.faults;

import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.limits.Padding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stores documents that only a dictionary compresses, and reads old ones. The vocabulary changes over time, so that the
 * cluster trains new dictionaries while values of the old ones move. Used by one thread.
 */
final class CatalogLoad {
    private static final int DOCUMENTS_PER_ROOT = 32;
    private static final int WORDS_PER_DOCUMENT = 40;
    private static final int WORD_LENGTH = 24;
    private static final int VOCABULARY_SIZE = 400;
    private static final int ROOTS_PER_VOCABULARY = 500;
    private static final Duration STEP_INTERVAL = Duration.ofMillis(100);

    private final Workload workload;
    private final RandomGenerator random;
    private final List<RootHistory> roots = new ArrayList<>();
    private List<String> vocabulary = List.of();

    CatalogLoad(Workload workload, long seed) {
        this.workload = workload;
        this.random = new SplittableRandom(seed);
    }

    /** Writes a new root and reads a random one. The first vocabulary is written without pauses. */
    void runStep() {
        if (roots.size() % ROOTS_PER_VOCABULARY == 0) {
            vocabulary = Stream.generate(() -> Padding.drawText(random, WORD_LENGTH))
                    .limit(VOCABULARY_SIZE)
                    .toList();
        }
        RootHistory root = workload.createAuditedRoot("catalogs");
        roots.add(root);
        List<Mutation> mutations = IntStream.range(0, DOCUMENTS_PER_ROOT)
                .mapToObj(index -> Mutation.put(root.getCoordinate() + "/" + index, drawDocument()))
                .toList();
        workload.getClient().sendWrite(root, mutations).join();
        RootHistory readRoot = roots.get(random.nextInt(roots.size()));
        SubringQuery query = SubringQuery.ofDescendants(readRoot.getCoordinate(), 1, DOCUMENTS_PER_ROOT, false);
        workload.getClient().sendRead(readRoot, List.of(query)).join();
        if (roots.size() > ROOTS_PER_VOCABULARY) {
            Waits.sleep(STEP_INTERVAL);
        }
    }

    private String drawDocument() {
        return random.ints(WORDS_PER_DOCUMENT, 0, VOCABULARY_SIZE)
                .mapToObj(vocabulary::get)
                .collect(Collectors.joining(" ", "{\"text\":\"", "\"}"));
    }
}
