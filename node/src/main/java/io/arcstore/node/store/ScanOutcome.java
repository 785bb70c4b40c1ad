package io.arcstore.node.store;

import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.List;

/** What the scans of one read yield under a {@link ScanLimit}. */
public sealed interface ScanOutcome {
    record Results(List<ScanResult> results) implements ScanOutcome {}

    /** The results were discarded, because they have at least {@code minBytes}, which is above the limit. */
    record TooLarge(long minBytes) implements ScanOutcome {}
}
