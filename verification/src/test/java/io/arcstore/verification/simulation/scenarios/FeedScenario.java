package io.arcstore.verification.simulation.scenarios;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Feed;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.FeedPage;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The base of scripts with feeds, on the four arcs of a checkout. */
abstract class FeedScenario extends TransactionScenario {
    static final String FEED = "search";

    private long lastFeedId;

    /** Creates {@link #FEED} for all coordinates, and returns its first cursor. */
    final String createFeed() {
        return createFeed(FEED, null, Feed.DEFAULT_RETENTION_SECONDS, /* hasPrevious= */ false);
    }

    final String createFeed(String name, @Nullable String prefix, long retentionSeconds, boolean hasPrevious) {
        defineFeed(name, prefix, retentionSeconds, hasPrevious);
        return sendRead(new ChangeRequest.ReadFeed(name, 0, null, 0, 0))
                .awaitValue()
                .cursor();
    }

    /** Returns the id of the feed, which has not started. */
    final long defineFeed(String name, @Nullable String prefix, long retentionSeconds, boolean hasPrevious) {
        Feed feed = Feed.define(
                name, ++lastFeedId, prefix == null ? null : Coordinate.parse(prefix), 1, retentionSeconds, hasPrevious);
        operator.callController(new ControllerRequest.CreateFeed(feed, ControllerRequest.ANY_EPOCH))
                .awaitValue()
                .requireType(ControllerResponse.Committed.class);
        return feed.id();
    }

    final Reply<FeedPage> sendRead(ChangeRequest.ReadFeed request) {
        return client.readFeed(request);
    }

    final Reply<FeedPage> sendRead(@Nullable String cursor, int limit, long waitMillis) {
        return sendRead(new ChangeRequest.ReadFeed(FEED, 0, cursor, limit, waitMillis));
    }

    /** Reads until the first empty page, and returns all changes with its cursor. */
    final FeedPage readToEnd(String name, @Nullable String cursor) {
        List<ChangeRecord> changes = new ArrayList<>();
        FeedPage page;
        String next = cursor;
        do {
            page = sendRead(new ChangeRequest.ReadFeed(name, 0, next, 100, 0)).awaitValue();
            changes.addAll(page.changes());
            next = page.cursor();
        } while (!page.changes().isEmpty());
        return new FeedPage(changes, next, page.shardCount(), page.hasPrevious());
    }

    final List<String> listChanges(@Nullable String cursor) {
        return describeChanges(readToEnd(FEED, cursor));
    }

    static List<String> describeChanges(FeedPage page) {
        return page.changes().stream()
                .map(change -> (change.type().getName() + " " + Objects.toString(change.findCoordinate(), "")).strip())
                .toList();
    }

    static List<String> listCheckoutChanges(int orderId) {
        return createCheckout(orderId).stream()
                .map(mutation -> "put " + mutation.coordinate())
                .toList();
    }

    final int countChangeRows() {
        return cluster.getNodeIds().stream()
                .mapToInt(nodeId -> getDisk(nodeId)
                        .getStore()
                        .getDocuments()
                        .getRowSource()
                        .listRows(key -> key.family() == KeyFamily.CHANGE || key.family() == KeyFamily.CHANGE_VALUE)
                        .size())
                .sum();
    }
}
