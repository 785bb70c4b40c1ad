package io.arcstore.node.capture;

import io.arcstore.model.Arc;
import io.arcstore.model.ChangeKey;
import io.arcstore.protocol.ChangeResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link ChangeReader} knows of one arc. */
final class ArcStream {
    Arc arc;

    /** The reader has received all changes of the arc before this key. */
    ChangeKey frontier;

    ChangeResponse.CaptureProgress progress = new ChangeResponse.CaptureProgress(0, 0, 0, 0, 0, 0);

    /** The node to ask next. */
    String nodeId;

    /** The size of the next result, which follows the rate of the arc. */
    long quotaBytes;

    int nextBytes;
    long clockSecond;

    /** When the last answered call was sent, or null. */
    @Nullable
    Long polledNanos;

    ArcStream(Arc arc, ChangeKey frontier, String nodeId) {
        this.arc = arc;
        this.frontier = frontier;
        this.nodeId = nodeId;
    }

    /** Returns whether the reader has all that the arc is known to have resolved. */
    boolean isExhausted() {
        return frontier.second() >= progress.resolvedSecond();
    }

    /** Follows a call that {@link #nodeId} has not served. */
    void selectNextNode(@Nullable String leaderHint) {
        List<String> owners = arc.owners();
        nodeId = leaderHint != null ? leaderHint : owners.get((owners.indexOf(nodeId) + 1) % owners.size());
    }
}
