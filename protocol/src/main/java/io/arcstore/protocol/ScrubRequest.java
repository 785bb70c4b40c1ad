package io.arcstore.protocol;

import io.arcstore.model.format.Since;
import io.arcstore.model.format.Tag;

/** A step of {@code cluster scrub} on one node. The answer comes when the step is complete, which can take minutes. */
public sealed interface ScrubRequest extends Request {
    /** Reads every file of the document store. The answer is a {@link RepairResponse.FileVerification}. */
    @Tag(1310)
    @Since(4)
    record VerifyFiles() implements ScrubRequest {}

    /** Makes the leader of an arc compare all of its replicas. The answer is a {@link RepairResponse.Comparison}. */
    @Tag(1311)
    @Since(4)
    record CompareReplicas(long arcId) implements ScrubRequest {}

    /**
     * Tries once to repair each damaged interval.
     *
     * @param acceptsLoss whether the intervals of which no owner has an intact copy become empty
     */
    @Tag(1312)
    @Since(4)
    record RepairDamage(boolean acceptsLoss) implements ScrubRequest {}
}
