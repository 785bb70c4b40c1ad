package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Feature;
import io.arcstore.model.Feed;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.verification.history.FeedChecker;
import io.arcstore.verification.history.ObservedChange;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.ClientProcess;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Creates up to three feeds under load and faults, and consumes them. At the end each mirror must equal the export, each feed must agree with
 * the history, and deleting the feeds must delete every change row.
 */
final class FeedWorkload {
    private static final long TIMEOUT_NANOS = 10 * SECOND;
    private static final long MAX_SHORT_RETENTION_SECONDS = 8;
    private static final int MIGRATION_RATE_FACTOR = 8;

    private final SimulatedCluster cluster;
    private final long seed;
    private final RandomSource random;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private @Nullable ArchiveSampler archiveSampler;
    private boolean isStopped;

    /** One feed, from before its creation. */
    private final class Subscription {
        final Feed feed;
        final ClientProcess process = cluster.createClient().getProcess();
        final List<FeedConsumer> consumers = new ArrayList<>();
        long invokedAt = -1;
        long completedAt = -1;
        boolean isCreating;

        Subscription(Feed feed) {
            this.feed = feed;
        }

        void createFeed() {
            isCreating = !isStopped && completedAt < 0;
            if (!isCreating) {
                return;
            }
            invokedAt = invokedAt < 0 ? getNanos() : invokedAt;
            ControllerRequest request = new ControllerRequest.CreateFeed(feed, ControllerRequest.ANY_EPOCH);
            if (!cluster.getTopology().isEnabled(Feature.FEEDS)) {
                repeatCreation();
                return;
            }
            cluster.getOperator()
                    .callController(request)
                    .addListener(() -> process.getRouter()
                            .readFeed(
                                    new ChangeRequest.ReadFeed(feed.name(), 0, null, 0, 0),
                                    TIMEOUT_NANOS,
                                    _ -> startConsumers(),
                                    _ -> repeatCreation()));
        }

        void repeatCreation() {
            cluster.getEnvironment().events().schedule(200 * MILLISECOND, this::createFeed);
        }

        void startConsumers() {
            isCreating = false;
            completedAt = getNanos();
            cluster.getEnvironment().coverage().increment("feeds_created");
            for (int shard = 0; shard < feed.shardCount(); shard++) {
                consumers.add(new FeedConsumer(cluster, random.fork(), feed, shard));
                if (!isStopped) {
                    consumers.getLast().start(/* stopsAtEnd= */ false);
                }
            }
        }

        boolean isIdle() {
            return !isCreating && consumers.stream().noneMatch(FeedConsumer::isRunning);
        }
    }

    FeedWorkload(SimulatedCluster cluster, long seed) {
        this.cluster = cluster;
        this.seed = seed;
        this.random = new RandomSource(Long.rotateLeft(seed, 17) + 1);
    }

    /** A snapshot includes the change rows, which grow to many times the few documents of a seed. So its moves get a higher rate. */
    static ClusterConfig configureCluster(ClusterConfig config, long seed, ChangeSetRollout rollout) {
        ClusterSettings settings = config.settings();
        return !hasFeeds(seed, rollout)
                ? config
                : config.withSettings(new ClusterSettings(
                        settings.replicationFactor(),
                        settings.rootDepths(),
                        Math.min(
                                MIGRATION_RATE_FACTOR * settings.migrationBytesPerSecond(),
                                ClusterSettings.DEFAULT.migrationBytesPerSecond()),
                        settings.maxArcBytes(),
                        settings.rebuildDelayMillis(),
                        settings.replicasPerNode()));
    }

    /** A third of the seeds run without a feed, because only those log large patches as patches. */
    private static boolean hasFeeds(long seed, ChangeSetRollout rollout) {
        return rollout != ChangeSetRollout.NEVER && seed % 3 != 0;
    }

    /** Also checks what an archive would read against the first feed, which has all coordinates. */
    void enableArchiveSamples() {
        archiveSampler = new ArchiveSampler(cluster, new RandomSource(Long.rotateLeft(seed, 29)), "feed0");
    }

    void start(ChangeSetRollout rollout, List<String> roots) {
        int feedCount = hasFeeds(seed, rollout) ? random.nextInt(1, 4) : 0;
        for (int index = 0; index < feedCount; index++) {
            String root = random.drawElement(roots);
            String prefix = random.drawElement(List.of(root.substring(0, root.indexOf('/')), root, root + "/orders"));
            Subscription subscription = new Subscription(Feed.define(
                    "feed" + index,
                    index + 1,
                    index == 0 ? null : Coordinate.parse(prefix),
                    random.drawElement(List.of(1, 1, 2, 3)),
                    random.drawChance(0.2)
                            ? random.nextLong(1, MAX_SHORT_RETENTION_SECONDS)
                            : Feed.MAX_RETENTION_SECONDS,
                    random.nextBoolean()));
            subscriptions.add(subscription);
            subscription.isCreating = true;
            cluster.getEnvironment()
                    .events()
                    .schedule(random.drawLogUniform(MILLISECOND, 5 * SECOND), subscription::createFeed);
        }
        if (archiveSampler != null) {
            archiveSampler.start();
        }
    }

    /** Starts no further call. */
    void stop() {
        isStopped = true;
        if (archiveSampler != null) {
            archiveSampler.stop();
        }
        subscriptions.forEach(subscription -> subscription.consumers.forEach(FeedConsumer::stop));
    }

    /** The cluster is healthy and has no load. After an accepted loss, only the mirrors are checked. */
    void checkFeeds(boolean isLossAccepted) {
        if (subscriptions.isEmpty() || !cluster.getTopology().isEnabled(Feature.FEEDS)) {
            return;
        }
        cluster.waitUntil(
                "the consumers have stopped", () -> subscriptions.stream().allMatch(Subscription::isIdle));
        List<ObservedDocument> exported =
                SimulatedClient.listDocuments(cluster.createClient().awaitExport());
        for (Subscription subscription : subscriptions) {
            subscription.consumers.forEach(consumer -> consumer.start(/* stopsAtEnd= */ true));
            cluster.waitUntil("the consumers have read " + subscription.feed, subscription::isIdle);
            if (subscription.completedAt >= 0) {
                checkMirror(subscription, exported);
                checkChanges(subscription, isLossAccepted);
            }
        }
        deleteFeeds();
    }

    private void checkMirror(Subscription subscription, List<ObservedDocument> exported) {
        Set<ObservedDocument> expected = new LinkedHashSet<>(exported);
        expected.removeIf(document ->
                !FeedChecker.isUnder(document.coordinate(), Objects.toString(subscription.feed.prefix(), "")));
        List<ObservedDocument> surplus = subscription.consumers.stream()
                .flatMap(consumer -> consumer.getMirror().stream())
                .filter(document -> !expected.remove(document))
                .toList();
        if (!expected.isEmpty() || !surplus.isEmpty()) {
            throw new AssertionError(
                    "the mirror of " + subscription.feed + " lacks " + expected + " and has " + surplus);
        }
        cluster.getEnvironment().coverage().increment("feed_mirrors_checked");
    }

    private void checkChanges(Subscription subscription, boolean isLossAccepted) {
        Feed feed = subscription.feed;
        if (isLossAccepted) {
            return;
        }
        boolean hasExpired = subscription.consumers.stream().anyMatch(FeedConsumer::hasExpired);
        if (feed.retentionSeconds() <= MAX_SHORT_RETENTION_SECONDS) {
            // Its first read may already have started after its oldest changes.
            return;
        }
        if (hasExpired && cluster.getEnvironment().coverage().getCount("fault_full_disk") > 0) {
            return;
        }
        if (hasExpired) {
            throw new AssertionError("a cursor of " + feed + " has expired");
        }
        // An override or a salvage is reported as a gap also if it has lost nothing.
        boolean permitsGaps = cluster.getTopology().getCluster().findLastOverride() != null
                || cluster.getEnvironment().coverage().getCount("salvages") > 0;
        List<List<ObservedChange>> shards = subscription.consumers.stream()
                .map(consumer -> consumer.getChanges().stream()
                        .filter(change -> !permitsGaps || change.type() != ChangeRecord.Type.GAP)
                        .toList())
                .toList();
        for (ObservedChange change : shards.stream().flatMap(List::stream).toList()) {
            // Only these seeds have requests that replace more than the limit of previous documents.
            boolean isLimited = cluster.getTopology().getSettings().migrationBytesPerSecond()
                    == ClusterSettings.DEFAULT.migrationBytesPerSecond();
            boolean expectsPrevious = feed.hasPrevious()
                    && change.type() != ChangeRecord.Type.DELETE_SUBTREE
                    && change.type() != ChangeRecord.Type.GAP;
            if (change.isPreviousKnown() != expectsPrevious && !(expectsPrevious && isLimited)) {
                throw new AssertionError("the previous document of " + change + " does not follow " + feed);
            }
        }
        int checkedCount = new FeedChecker(
                        Objects.toString(feed.prefix(), ""), subscription.invokedAt, subscription.completedAt, shards)
                .checkHistory(cluster.getHistory().getOperations());
        cluster.getEnvironment().coverage().add("feed_changes_checked", checkedCount);
        if (archiveSampler != null && feed.prefix() == null && !permitsGaps) {
            archiveSampler.checkSamples(shards.stream().flatMap(List::stream).toList());
        }
    }

    private void deleteFeeds() {
        for (Subscription subscription : subscriptions) {
            cluster.waitUntil(
                    "the feed is deleted",
                    () -> cluster.getOperator()
                                    .callController(new ControllerRequest.DeleteFeed(subscription.feed.id()))
                                    .awaitValue()
                            instanceof ControllerResponse.Committed);
        }
        cluster.awaitNoProblem(() -> cluster.getTopology().getCluster().members().stream()
                .filter(member -> !cluster.getNode(member.id())
                        .getProcess()
                        .getDisk()
                        .getStore()
                        .getDocuments()
                        .getRowSource()
                        .listRows(key -> key.family() == KeyFamily.CHANGE || key.family() == KeyFamily.CHANGE_VALUE)
                        .isEmpty())
                .map(member -> member.id() + " has change rows without a feed")
                .findFirst()
                .orElse(null));
    }

    private long getNanos() {
        return cluster.getEnvironment().events().getNanos();
    }
}
