package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.model.CaptureSettings;
import io.arcstore.model.ChangeKey;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An answer to a {@link ChangeRequest}. */
public sealed interface ChangeResponse extends Response permits ChangeResponse.ArcResults, FeedPage {
    /**
     * One result for each query, in their order.
     *
     * @param clockSecond the wall clock of the node, without its recent forward jumps
     */
    @Tag(8402)
    @Since(Feature.FEEDS)
    record ArcResults(long clockSecond, List<ArcResult> results) implements ChangeResponse {}

    sealed interface ArcResult {}

    /**
     * All selected changes of the arc from the key of the query to {@code next}, exclusive. No later entry adds one there.
     *
     * @param nextBytes the size of the change at {@code next} if that did not fit, and otherwise 0
     */
    @Tag(1)
    record ArcChanges(CaptureProgress progress, List<ChangeRecord> changes, ChangeKey next, int nextBytes)
            implements ArcResult {}

    /** The node cannot answer for the arc. {@code arcs} are descriptors that may be newer than those of the caller */
    @Tag(2)
    record ArcRefusal(
            ErrorCode code, String message, @Nullable String leaderHint, List<Arc> arcs) implements ArcResult {}

    /**
     * The applied state of one arc.
     *
     * @param epoch that of its {@link CaptureSettings}
     * @param expiredSecond the changes before it are no longer retained
     * @param resolvedSecond every later change has at least this second
     * @param newestSecond that of its newest change, or 0
     * @param completeSecond all its changes from this second on follow those settings. It is 0 while an intent precedes them.
     * @param gapSecond that of its newest gap that has not expired, or 0
     */
    record CaptureProgress(
            long epoch,
            long expiredSecond,
            long resolvedSecond,
            long newestSecond,
            long completeSecond,
            long gapSecond) {}
}
