package io.arcstore.model;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a cluster. It is part of the topology from the first index on.
 *
 * @param epoch the last one that has changed which indexes the arcs maintain
 * @param isLimitedByPrefixes whether it is what a token with prefixes sees
 */
public record IndexCatalog(long epoch, List<Index> indexes, boolean isLimitedByPrefixes) {
    public static final IndexCatalog NONE = new IndexCatalog(0, List.of());

    public IndexCatalog(long epoch, List<Index> indexes) {
        this(epoch, indexes, false);
    }

    public @Nullable Index findIndex(String name) {
        return indexes.stream()
                .filter(index -> index.getName().equals(name))
                .findFirst()
                .orElse(null);
    }

    public boolean hasIndex(long indexId) {
        return indexes.stream().anyMatch(index -> index.id() == indexId);
    }

    /** Returns the indexes whose pattern passes {@code isVisible}. A failure can name any document, so its text is removed. */
    public IndexCatalog limitByPrefixes(Predicate<CoordinatePattern> isVisible) {
        return new IndexCatalog(
                epoch,
                indexes.stream()
                        .filter(index -> isVisible.test(
                                CoordinatePattern.parse(index.definition().pattern())))
                        .map(index -> index.failure() == null ? index : index.withOutcome(0, ""))
                        .toList(),
                /* isLimitedByPrefixes= */ true);
    }

    public List<IndexDefinition> listDefinitions() {
        return indexes.stream().map(Index::definition).toList();
    }
}
