package io.arcstore.protocol;

import io.arcstore.model.Limits;
import io.arcstore.model.StoredDocument;
import java.util.List;

/**
 * A prefix of the documents that a scan selects. {@code hasMore} is true exactly when a further one exists. The scans
 * of a read share {@link Limits#MAX_REPLY_BYTES} in order, so a result can be short, or empty, and still have more.
 */
public record ScanResult(List<StoredDocument> documents, boolean hasMore) {}
