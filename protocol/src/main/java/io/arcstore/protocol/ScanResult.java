package io.arcstore.protocol;

import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of the documents that a scan selects. {@code hasMore} is true exactly when a further one exists. The scans
 * of a read share {@link Limits#MAX_REPLY_BYTES} in order, so a result can be short, or empty, and still have more.
 *
 * @param suspension present if the scan ran out of time while it skipped deeper documents. {@code hasMore} is then true, although the rest may select nothing.
 */
public record ScanResult(
        List<StoredDocument> documents,
        boolean hasMore,
        @OptionalField(1) @Nullable Suspension suspension) {
    public ScanResult(List<StoredDocument> documents, boolean hasMore) {
        this(documents, hasMore, null);
    }

    /**
     * The scan {@link Scan#continueAfter continues after} {@code boundary}, which is the position of no document. Only a read that states
     * its {@link Request.Read#remainingTimeoutNanos} gets one.
     */
    @Since(Suspension.FORMAT_VERSION)
    public record Suspension(Position boundary) {
        public static final int FORMAT_VERSION = 6;
    }
}
