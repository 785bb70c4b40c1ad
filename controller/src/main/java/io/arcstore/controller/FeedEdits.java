package io.arcstore.controller;

import io.arcstore.model.ChangeConsumers;
import io.arcstore.model.Feed;
import java.util.List;
import java.util.stream.Stream;

/** Creates, starts and deletes feeds. Each edit is idempotent. */
final class FeedEdits {
    /** Every replica tests each write against the prefixes of all feeds. */
    private static final int MAX_FEED_COUNT = 32;

    private FeedEdits() {}

    static void createFeed(TopologyDraft draft, Feed feed) {
        feed.checkLimits();
        ChangeConsumers consumers = draft.getBase().getCluster().getChangeConsumers();
        if (consumers.feeds().stream().anyMatch(other -> other.id() == feed.id())) {
            return;
        }
        if (consumers.findFeed(feed.name()) != null) {
            throw AdminEdits.createRefusal("a feed named '" + feed.name() + "' already exists");
        }
        if (consumers.feeds().size() >= MAX_FEED_COUNT) {
            throw AdminEdits.createRefusal("the cluster has " + MAX_FEED_COUNT + " feeds, which is the limit");
        }
        setFeeds(
                draft,
                draft.getEpoch(),
                Stream.concat(consumers.feeds().stream(), Stream.of(feed.withCreatedEpoch(draft.getEpoch()))));
    }

    static void startFeed(TopologyDraft draft, long feedId, long startSecond) {
        ChangeConsumers consumers = draft.getBase().getCluster().getChangeConsumers();
        if (consumers.feeds().stream().anyMatch(feed -> feed.id() == feedId && !feed.isStarted())) {
            setFeeds(
                    draft,
                    consumers.epoch(),
                    consumers.feeds().stream()
                            .map(feed -> feed.id() == feedId ? feed.withStartSecond(startSecond) : feed));
        }
    }

    static void deleteFeed(TopologyDraft draft, long feedId) {
        List<Feed> feeds = draft.getBase().getCluster().getChangeConsumers().feeds();
        if (feeds.stream().anyMatch(feed -> feed.id() == feedId)) {
            setFeeds(draft, draft.getEpoch(), feeds.stream().filter(feed -> feed.id() != feedId));
        }
    }

    private static void setFeeds(TopologyDraft draft, long epoch, Stream<Feed> feeds) {
        ChangeConsumers consumers = new ChangeConsumers(
                epoch,
                feeds.toList(),
                draft.getBase().getCluster().getChangeConsumers().archive());
        draft.editCluster(cluster -> cluster.changeConsumers = consumers);
    }
}
