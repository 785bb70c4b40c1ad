package io.arcstore.protocol;

import io.arcstore.model.format.Tag;

/** A step of {@code cluster scrub} on one node. The answer comes when the step is complete, which can take minutes. */
public sealed interface ScrubRequest extends Request {
    /** Reads every file of the document store. The answer is a {@link RepairResponse.FileVerification}. */
    @Tag(1310)
    record VerifyFiles() implements ScrubRequest {}

    /** Makes the leader of an arc compare all of its replicas. The answer is a {@link RepairResponse.Comparison}. */
    @Tag(1311)
    record CompareReplicas(long arcId) implements ScrubRequest {}

    /**
     * Starts the rebuild of each damaged replica.
     *
     * @param acceptsLoss whether to salvage the arcs that no owner has intact, which empties the intervals without a current copy
     */
    @Tag(1312)
    record RepairDamage(boolean acceptsLoss) implements ScrubRequest {}

    /** Asks what overrides have saved on the node. The answer is a {@link RepairResponse.SavedFileList}. */
    @Tag(1313)
    record ListSavedFiles() implements ScrubRequest {}

    /** Saves the documents of the arc that the node retains without a replica. It changes nothing in the store. */
    @Tag(1314)
    record SaveRetainedRanges(long arcId) implements ScrubRequest {}
}
