package io.arcstore.protocol.wire;

import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.List;

/** Measures scan results, without decoding those that are already encoded. */
public final class ReplyBytes {
    private ReplyBytes() {}

    /** Returns how much of a {@link ScanLimit} {@code results} take. */
    public static long sumResults(List<ScanResult> results) {
        long byteCount = 0;
        for (ScanResult result : results) {
            byteCount += result.documents() instanceof EncodedList<StoredDocument> encoded
                    ? encoded.getEncodedBytes() + (long) encoded.size() * ScanLimit.DOCUMENT_OVERHEAD_BYTES
                    : result.documents().stream()
                            .mapToLong(ScanLimit::getReplyBytes)
                            .sum();
        }
        return byteCount;
    }
}
