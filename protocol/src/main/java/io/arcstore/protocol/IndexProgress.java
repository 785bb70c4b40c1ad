package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import java.util.List;

/** The answer to {@link Request.GetIndexProgress}: the state of the builds in each arc that the node leads. */
@Tag(9106)
@Since(Feature.INDEXES)
public record IndexProgress(List<ArcProgress> arcs, List<Failure> failures) implements Response {
    /** The arc, as it has been since {@code splitEpoch}, has the catalog of {@code catalogEpoch}. It has built the indexes with {@code completeIndexIds}, and may have lost entries of the global ones with {@code lostIndexIds}. {@code lossStamp} is that of its {@link ArcLineage}. */
    public record ArcProgress(
            long arcId,
            long splitEpoch,
            long catalogEpoch,
            long lossStamp,
            List<Long> completeIndexIds,
            List<Long> lostIndexIds) {}

    /** An arc has a document that the index cannot take. */
    public record Failure(long indexId, String message) {}
}
