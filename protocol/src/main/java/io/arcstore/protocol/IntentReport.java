package io.arcstore.protocol;

import java.util.List;

/**
 * What a partition knows of the unfinished transactions of a root, beside the results of its scans.
 *
 * @param overlays one for each result that is complete only with the state of other partitions
 * @param visibleIntents the intents in other partitions that this one, as their primary, has made visible
 */
public record IntentReport(List<IntentOverlay> overlays, List<VisibleIntent> visibleIntents) {
    /** Returns how much of a {@link ScanLimit} the overlays take. */
    public long countBytes() {
        return overlays.stream().mapToLong(IntentOverlay::countBytes).sum();
    }
}
