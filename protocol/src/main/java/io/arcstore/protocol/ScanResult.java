package io.arcstore.protocol;

import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.format.OptionalField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of the documents that a scan selects. {@code hasMore} is true exactly when a further one exists. The scans
 * of a read share {@link Limits#MAX_REPLY_BYTES} in order, so a result can be short, or empty, and still have more.
 *
 * @param suspension present if the scan has reached its work limit. {@code hasMore} is then true, although the rest may select nothing.
 *     A count that reaches its own limit has one too, because no document shows where it ends.
 * @param count the number of selected documents if the scan {@link Scan#countsDocuments}, and {@code documents} is then empty
 */
public record ScanResult(
        List<StoredDocument> documents,
        boolean hasMore,
        @OptionalField(1) @Nullable Suspension suspension,
        @OptionalField(2) int count) {
    public ScanResult(List<StoredDocument> documents, boolean hasMore) {
        this(documents, hasMore, null, 0);
    }

    public ScanResult(List<StoredDocument> documents, boolean hasMore, @Nullable Suspension suspension) {
        this(documents, hasMore, suspension, 0);
    }

    /** Returns the result of a count whose last document is at {@code lastPosition}, which is null if it has counted none. */
    public static ScanResult ofCount(Scan scan, int count, @Nullable Position lastPosition, boolean hasMore) {
        Suspension suspension =
                hasMore && lastPosition != null ? new Suspension(scan.getBoundaryAfter(lastPosition)) : null;
        return new ScanResult(List.of(), hasMore, suspension, count);
    }

    /** The scan has passed all documents up to {@code boundary}, and {@link Scan#continueAfter continues after} it. */
    public record Suspension(Position boundary) {}
}
