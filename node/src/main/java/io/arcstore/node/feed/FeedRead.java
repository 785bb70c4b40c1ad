package io.arcstore.node.feed;

import io.arcstore.model.ChangeKey;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feed;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.node.capture.ChangeReader;
import io.arcstore.node.change.ChangeRows;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@link ChangeRequest.ReadFeed}. It answers with the first changes that it can take. It answers with none only after its wait, and once
 * it has passed every change that the arcs had when it began.
 */
final class FeedRead {
    private static final long MAX_PAGE_BYTES = 4 << 20;
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A change is delivered after the end of its second anyway, so polling at this interval does not raise the highest lag. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

    /** How far the cursor of an idle feed may trail the clocks. Advancing it costs one entry in each arc. */
    private static final long MAX_IDLE_SECONDS = 60;

    private final FeedService service;
    private final Scheduler scheduler;
    private final ChangeRequest.ReadFeed request;
    private final ReplyChannel channel;
    private final Consumer<Response> responder;
    private final long startNanos;
    private final long waitEndNanos;
    private final @Nullable FeedCursor requestCursor;

    /** Null until the request of a new consumer has found its first key. */
    private @Nullable FeedCursor cursor;

    private @Nullable ChangeReader reader;
    private boolean isPositioned;
    private boolean isTopologyConfirmed;

    private @Nullable Long feedId;

    /** The newest second with a change when every arc had answered this request once, or null before that. */
    private @Nullable Long requiredSecond;

    /** The answers of the arcs determine a first key only if they follow {@link #pollStartNanos}, when this override was known. */
    private long polledOverrideEpoch = -1;

    private long pollStartNanos;
    private long retryNanos = MIN_RETRY_NANOS;
    private String lastProblem = "an arc has not resolved its changes, because of a transaction or an election";

    FeedRead(
            FeedService service,
            ChangeRequest.ReadFeed request,
            @Nullable FeedCursor cursor,
            ReplyChannel channel,
            Consumer<Response> responder) {
        this.service = service;
        this.scheduler = service.getScheduler();
        this.request = request;
        this.requestCursor = cursor;
        this.cursor = cursor;
        this.channel = channel;
        this.responder = responder;
        this.startNanos = scheduler.getNanos();
        this.waitEndNanos = startNanos
                + TimeUnit.MILLISECONDS.toNanos(
                        Math.clamp(request.waitMillis(), 0, ChangeRequest.ReadFeed.MAX_WAIT_MILLIS));
    }

    /** Takes the next step, which ends in an answer or in another call of this method. */
    void advanceRead() {

        Topology topology = service.getTopology();
        Feed feed = topology.getCluster().getChangeConsumers().findFeed(request.name());
        long overrideEpoch = topology.getCluster().getOverrideEpoch();
        if (channel.isClosed()
                || scheduler.getNanos() - waitEndNanos
                        >= TimeUnit.MILLISECONDS.toNanos(ChangeRequest.ReadFeed.MAX_DELAY_MILLIS)) {
            // The consumer continues at the cursor that it has sent, and no change lies between that and this one.
            keepReader(requestCursor);
            refuseRequest(ErrorCode.UNAVAILABLE, lastProblem);
        } else if (!isTopologyConfirmed
                && (feed == null
                        || !feed.isStarted()
                        || !request.permitsFeed(feed)
                        || !fitsCursor(feed, overrideEpoch))) {
            // This node may not have heard of the feed yet.
            service.confirmTopology(failure -> {
                isTopologyConfirmed = failure == null;
                continueAfter(failure);
            });
        } else if (!request.permitsFeed(feed)) {
            refuseRequest(
                    ErrorCode.FORBIDDEN,
                    "the token reads only feeds with a prefix under " + request.permittedPrefixes());
        } else if (feed == null) {
            refuseRequest(ErrorCode.NOT_FOUND, "it does not exist");
        } else if (feedId != null && feedId != feed.id()) {
            refuseRequest(ErrorCode.UNAVAILABLE, "it was replaced during the call");
        } else {
            feedId = feed.id();
            advanceRead(feed, topology, overrideEpoch);
        }
    }

    private boolean fitsCursor(Feed feed, long overrideEpoch) {
        return cursor == null || (cursor.feedId() == feed.id() && cursor.overrideEpoch() <= overrideEpoch);
    }

    private void advanceRead(Feed feed, Topology topology, long overrideEpoch) {
        if (request.shard() < 0 || request.shard() >= feed.shardCount()) {
            refuseRequest(
                    ErrorCode.INVALID_REQUEST,
                    "shard is " + request.shard() + "; expected 0 to " + (feed.shardCount() - 1));
        } else if (!fitsCursor(feed, overrideEpoch)) {
            refuseRequest(
                    ErrorCode.CURSOR_EXPIRED, "the cursor belongs to another feed, or to a deleted one with this name");
        } else if (cursor != null && cursor.shard() != request.shard()) {
            refuseRequest(
                    ErrorCode.INVALID_REQUEST,
                    "the cursor belongs to shard " + cursor.shard() + ", not " + request.shard());
        } else if (!feed.isStarted()) {
            startFeed(feed);
        } else if (cursor != null && cursor.key().second() < feed.startSecond()) {
            refuseRequest(ErrorCode.CURSOR_EXPIRED, "the cursor precedes its start");
        } else if (cursor == null || cursor.overrideEpoch() < overrideEpoch) {
            findFirstKey(feed, getReader(feed, topology), overrideEpoch);
        } else {
            readPage(feed, getReader(feed, topology), cursor);
        }
    }

    private void startFeed(Feed feed) {
        service.startFeed(feed, failure -> {
            // The next step fetches the epoch with the start.
            isTopologyConfirmed = failure != null;
            continueAfter(failure);
        });
    }

    private ChangeReader getReader(Feed feed, Topology topology) {
        if (reader == null
                && cursor != null
                && cursor.overrideEpoch() == topology.getCluster().getOverrideEpoch()) {
            reader = service.getReaders().takeReader(cursor);
            isPositioned = reader != null;
        }
        if (reader == null) {
            reader = service.createReader(
                    feed.createFilter(request.shard(), topology.getSettings().rootDepths()), feed);
        }
        return reader;
    }

    /**
     * Finds the cursor of a new consumer. After an override, an arc can have gone back behind the cursor, and with a slow clock it
     * records its gap there. So the consumer gets a gap at once, and continues where no arc is behind it.
     */
    private void findFirstKey(Feed feed, ChangeReader current, long overrideEpoch) {
        current.seekTo(ChangeKey.ofSecond(ChangeKey.MAX_SECOND));
        isPositioned = false;
        if (overrideEpoch != polledOverrideEpoch) {
            polledOverrideEpoch = overrideEpoch;
            pollStartNanos = scheduler.getNanos();
        }
        // No cursor may pass a second that an arc has not resolved. The first answers determine that second.
        boolean isSecondKnown = cursor != null || current.hasPolledSince(pollStartNanos);
        long knownSecond = findFirstSecond(feed, current);
        current.pollArcs(isSecondKnown ? knownSecond - 1 : ChangeRequest.NO_SECOND, failure -> {
            long second = isSecondKnown ? knownSecond : findFirstSecond(feed, current);
            // An arc that fails in this round may have answered in an earlier one.
            if (!current.hasPolledSince(pollStartNanos) || current.getResolvedSecond() < second) {
                retryLater(failure);
            } else if (cursor == null) {
                cursor = new FeedCursor(feed.id(), request.shard(), overrideEpoch, ChangeKey.ofSecond(second));
                advanceRead();
            } else {
                ChangeKey key = ChangeKey.min(cursor.key(), ChangeKey.ofSecond(current.getResolvedSecond()));
                sendPage(
                        feed,
                        List.of(ChangeRecord.ofGap(key.second() - 1)),
                        new FeedCursor(feed.id(), request.shard(), overrideEpoch, key));
            }
        });
    }

    private long findFirstSecond(Feed feed, ChangeReader current) {
        long second = request.startsNow()
                ? Math.max(current.getNewestSecond() + 1, current.getClockSecond())
                : Math.max(current.getRetainedSecond(), current.getClockSecond() - feed.retentionSeconds());
        return Math.max(feed.startSecond(), cursor == null ? second : 0);
    }

    private void readPage(Feed feed, ChangeReader current, FeedCursor from) {
        if (!isPositioned) {
            current.seekTo(from.key());
            isPositioned = true;
        }
        long clockSecond = current.getClockSecond();
        if (from.key().second() < clockSecond - feed.getExpirySeconds()) {
            refuseRequest(
                    ErrorCode.CURSOR_EXPIRED,
                    "the cursor is older than its retention of " + feed.retentionSeconds() + " s");
            return;
        }
        if (request.limit() == 0) {
            sendPage(feed, List.of(), from);
            return;
        }
        if (!channel.hasCapacity()) {
            retryLater(Response.ErrorResponse.of(
                    ErrorCode.OVERLOADED, "the node holds too many responses that clients have not read"));
            return;
        }
        List<ChangeRecord> changes = current.takeChanges(request.limit(), MAX_PAGE_BYTES);
        long second = current.getPosition().second();
        ChangeKey taken = changes.isEmpty()
                ? from.key()
                : ChangeRows.createKey(changes.getLast()).getSuccessor();
        cursor = from.withKey(ChangeKey.max(taken, ChangeKey.ofSecond(second)));
        if (!changes.isEmpty()) {
            sendPage(
                    feed,
                    changes.stream().map(change -> adaptChange(feed, change)).toList(),
                    cursor);
            return;
        }
        if (requiredSecond == null && current.hasPolledSince(startNanos)) {
            requiredSecond = current.getNewestSecond();
        }
        boolean isStale = clockSecond - second > Math.clamp(feed.retentionSeconds() / 4, 1, MAX_IDLE_SECONDS);
        long remainingNanos = waitEndNanos - scheduler.getNanos();
        if (requiredSecond == null || second <= requiredSecond || isStale) {
            fetchChanges(current, isStale);
        } else if (remainingNanos <= 0) {
            sendPage(feed, List.of(), cursor);
        } else if (current.getNewestSecond() >= second) {
            fetchChanges(current, false);
        } else if (remainingNanos <= POLL_INTERVAL_NANOS) {
            // The next request of the consumer polls.
            scheduler.schedule(remainingNanos, this::advanceRead);
        } else {
            scheduler.schedule(POLL_INTERVAL_NANOS, () -> fetchChanges(current, false));
        }
    }

    private void fetchChanges(ChangeReader current, boolean advancesIdleArcs) {
        current.fetchChanges(service.getReaderBudgetBytes(), advancesIdleArcs, this::continueAfter);
    }

    /** Other feeds can make the arcs record more than this one returns. */
    private ChangeRecord adaptChange(Feed feed, ChangeRecord change) {
        Position position = change.position();
        if (change.type() == ChangeRecord.Type.DELETE_SUBTREE && feed.prefix() != null) {
            Position prefix = PositionCodec.encode(
                    feed.prefix(), service.getTopology().getSettings().rootDepths());
            position = prefix.startsWith(position) ? prefix : position;
        }
        return new ChangeRecord(
                change.type(),
                position,
                change.version(),
                change.timeMicros(),
                change.json(),
                feed.hasPrevious() ? change.previousJson() : null,
                feed.hasPrevious() && change.isPreviousKnown(),
                change.expiresAt());
    }

    private void continueAfter(Response.@Nullable ErrorResponse failure) {
        if (failure == null) {
            advanceRead();
        } else if (failure.code() == ErrorCode.CURSOR_EXPIRED) {
            refuseRequest(failure.code(), failure.message());
        } else {
            retryLater(failure);
        }
    }

    private void retryLater(Response.@Nullable ErrorResponse failure) {
        lastProblem = failure == null ? lastProblem : failure.message();
        scheduler.schedule(retryNanos, this::advanceRead);
        retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
    }

    private void sendPage(Feed feed, List<ChangeRecord> changes, FeedCursor next) {
        cursor = next;
        keepReader(next);
        if (request.limit() > 0) {
            service.recordPage(feed, next, changes.size());
        }
        responder.accept(new FeedPage(changes, next.encode(), feed.shardCount(), feed.hasPrevious()));
    }

    private void keepReader(@Nullable FeedCursor nextCursor) {
        if (nextCursor != null && reader != null && isPositioned) {
            service.getReaders().putReader(nextCursor, reader);
        }
    }

    private void refuseRequest(ErrorCode code, String reason) {
        responder.accept(Response.ErrorResponse.of(code, "cannot read feed '" + request.name() + "': " + reason));
    }
}
