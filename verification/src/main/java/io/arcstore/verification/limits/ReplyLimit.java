package io.arcstore.verification.limits;

import io.arcstore.model.Limits;
import io.arcstore.routing.Page;
import java.util.function.IntPredicate;

/** Decides which results of a reply may end before their limit. */
public final class ReplyLimit {
    /** A reply ends when another document might not fit. The mebibyte allows for the overhead of its documents. */
    private static final int MIN_TRUNCATED_BYTES = Limits.MAX_REPLY_BYTES - Limits.MAX_DOCUMENT_BYTES - (1 << 20);

    private ReplyLimit() {}

    /** Selects the indexes of the subrings that have a cursor, if {@code page} has reached the size limit. */
    public static IntPredicate findTruncatedSubrings(Page page) {
        long byteCount = page.subrings().stream()
                .flatMap(subring -> subring.documents().stream())
                .mapToLong(document -> document.stored().getByteCount())
                .sum();
        return index ->
                byteCount >= MIN_TRUNCATED_BYTES && page.subrings().get(index).cursor() != null;
    }
}
