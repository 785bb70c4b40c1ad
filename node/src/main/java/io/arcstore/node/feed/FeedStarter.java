package io.arcstore.node.feed;

import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feed;
import io.arcstore.node.capture.ChangeReader;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the second from which a new feed is complete. Several nodes may do so at once, and the controller keeps the first.
 *
 * <ol>
 *   <li>Every arc records by settings that include the feed, and has no older intent. The start is the first second after all their times.
 *   <li>Every arc resolves the seconds before the start. So every earlier change is visible to a scan, and every later one is in the feed.
 *   <li>The controller stores the start.
 * </ol>
 */
final class FeedStarter {
    private final FeedService service;
    private final Feed feed;
    private final ChangeReader reader;
    private final long overrideEpoch;

    /** The result of step 1, or 0. */
    private long startSecond;

    FeedStarter(FeedService service, Feed feed) {
        this.service = service;
        this.feed = feed;
        this.overrideEpoch = service.getTopology().getCluster().getOverrideEpoch();
        // Also the arcs outside its prefix, which take a started feed that they have missed for a loss.
        this.reader = service.createReader(ChangeFilter.ALL, feed);
    }

    /** Returns false after an override, by which an arc can have gone back behind its answers. */
    boolean isCurrent() {
        return overrideEpoch == service.getTopology().getCluster().getOverrideEpoch();
    }

    /** Runs the remaining steps. {@code callback} gets the reason of a failure, after which the caller may call this again. */
    void startFeed(Consumer<Response.@Nullable ErrorResponse> callback) {
        if (startSecond != 0 && reader.getResolvedSecond() >= startSecond) {
            service.callController(new ControllerRequest.StartFeed(feed.id(), startSecond), callback);
            return;
        }
        boolean isResolving = startSecond != 0;
        reader.pollArcs(isResolving ? startSecond - 1 : ChangeRequest.NO_SECOND, failure -> {
            // The answer of an arc stays valid, so no single round needs all of them.
            startSecond = isResolving ? startSecond : reader.getCompleteSecond();
            if (isResolving ? reader.getResolvedSecond() >= startSecond : startSecond != 0) {
                startFeed(callback);
            } else if (failure != null) {
                callback.accept(failure);
            } else {
                callback.accept(Response.ErrorResponse.of(
                        ErrorCode.UNAVAILABLE, "an arc has a transaction that is not finished"));
            }
        });
    }
}
