package io.arcstore.protocol.wire;

import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.List;

/** Measures scan results, without decoding those that are already encoded. */
public final class ReplyBytes {
    private ReplyBytes() {}

    /** Includes the overlays of a partition step. */
    public static long sumResult(Response.ReadResult result) {
        PartitionStep.State state = result.partitionState();
        return sumResults(result.results())
                + (state == null || state.intents() == null
                        ? 0
                        : state.intents().countBytes());
    }

    /** Returns how much of a {@link ScanLimit} {@code results} take. */
    public static long sumResults(List<ScanResult> results) {
        long byteCount = 0;
        for (ScanResult result : results) {
            byteCount += sumDocuments(result.documents());
        }
        return byteCount;
    }

    /** Counts compressed documents at their plain size. */
    public static long sumDocuments(List<StoredDocument> documents) {
        if (documents instanceof CompressedDocuments compressed) {
            return compressed.getReplyBytes();
        }
        if (documents instanceof EncodedList<StoredDocument> encoded) {
            return encoded.getEncodedBytes() + (long) encoded.size() * ScanLimit.DOCUMENT_OVERHEAD_BYTES;
        }
        long byteCount = 0;
        for (StoredDocument document : documents) {
            byteCount += ScanLimit.getReplyBytes(document);
        }
        return byteCount;
    }
}
