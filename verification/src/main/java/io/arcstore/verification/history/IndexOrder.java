package io.arcstore.verification.history;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Makes a {@link FilteredQuery} the query of an index, whose pattern matches the descendants of the subring and whose fields hold integers.
 *
 * @param includesOwnDocument whether the pattern also matches the coordinate of the subring
 * @param after with {@code before}, exclusive bounds of the member after those that {@code fixedValues} fixes
 */
public record IndexOrder(
        String name,
        boolean includesOwnDocument,
        List<String> members,
        List<Long> fixedValues,
        @Nullable Long after,
        @Nullable Long before) {

    public boolean selectsValue(JsonNode value) {
        if (!members.stream().allMatch(member -> value.path(member).isIntegralNumber())) {
            return false;
        }
        long[] key = getKey(value);
        int fixedCount = fixedValues.size();
        return Arrays.stream(key, 0, fixedCount).boxed().toList().equals(fixedValues)
                && (after == null || key[fixedCount] > after)
                && (before == null || key[fixedCount] < before);
    }

    /** Compares two documents that it selects. */
    public int compareValues(JsonNode first, JsonNode second) {
        return Arrays.compare(getKey(first), getKey(second));
    }

    private long[] getKey(JsonNode value) {
        return members.stream()
                .mapToLong(member -> value.get(member).longValue())
                .toArray();
    }
}
