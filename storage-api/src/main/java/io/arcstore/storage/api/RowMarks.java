package io.arcstore.storage.api;

import io.arcstore.model.Extent;
import io.arcstore.model.Stripe;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The damage marks of hidden rows. A mark covers all rows of an interval of owners, and is stored like a mark of documents, under
 * a key prefix that holds none. Each key prefix of documents has one, so that one stripe can be repaired without the others. The
 * store cannot tell which stripes a lost block held, and marks them all.
 */
public final class RowMarks {
    private static final int FIRST_KEY_PREFIX = Stripe.MAX_COUNT + 1;

    private RowMarks() {}

    /** Returns the key prefix of the marks that concern the rows of {@code extent}. */
    public static int getKeyPrefix(Extent extent) {
        return FIRST_KEY_PREFIX + extent.getKeyPrefix();
    }

    public static List<Integer> listKeyPrefixes() {
        return IntStream.rangeClosed(FIRST_KEY_PREFIX, FIRST_KEY_PREFIX + Stripe.MAX_COUNT)
                .boxed()
                .toList();
    }

    /** Returns the key prefixes whose marks belong to {@code extent}. Without a stripe it has all, for the stripes of a later split. */
    public static List<Integer> listKeyPrefixes(Extent extent) {
        return extent.stripe() == null ? listKeyPrefixes() : List.of(getKeyPrefix(extent));
    }
}
