package io.arcstore.node.store;

import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.ReplyBytes;
import java.util.List;

/** What the scans of one read yield under a {@link ScanLimit}. */
public sealed interface ScanOutcome {
    /** Returns the reply bytes of the documents that were read. */
    long byteCount();

    record Results(List<ScanResult> results) implements ScanOutcome {
        @Override
        public long byteCount() {
            return ReplyBytes.sumResults(results);
        }
    }

    /** The results were discarded, because they have at least {@code byteCount}, which is above the limit. */
    record TooLarge(long byteCount) implements ScanOutcome {}

    /**
     * The scans have used up their steps.
     *
     * @param results those of the scans that have ended
     * @param partialResult what the next scan has selected so far
     * @param remainingScans the rest of that scan, then the later ones
     * @param byteCount the reply bytes of all these documents
     */
    record Suspended(List<ScanResult> results, ScanResult partialResult, List<Scan> remainingScans, long byteCount)
            implements ScanOutcome {}
}
