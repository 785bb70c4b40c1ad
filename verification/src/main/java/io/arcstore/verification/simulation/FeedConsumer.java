package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feed;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.verification.history.ObservedChange;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.limits.Padding;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.ClientProcess;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps a mirror of one shard as the guide says: it scans, applies the changes, and scans again after a gap or an expired cursor. */
final class FeedConsumer {
    private static final long TIMEOUT_NANOS = 10 * SECOND;

    private final Environment environment;
    private final ClientProcess process;
    private final RandomSource random;
    private final Feed feed;
    private final int shard;
    private final List<ObservedChange> changes = new ArrayList<>();
    private final NavigableMap<String, ObservedDocument> mirror = new TreeMap<>();
    private @Nullable String cursor;
    private @Nullable String exportCursor;
    private boolean needsScan = true;
    private boolean hasExpired;
    private boolean isRunning;
    private boolean isStopping;
    private boolean isDraining;

    FeedConsumer(SimulatedCluster cluster, RandomSource random, Feed feed, int shard) {
        this.environment = cluster.getEnvironment();
        this.process = cluster.createClient().getProcess();
        this.random = random;
        this.feed = feed;
        this.shard = shard;
    }

    List<ObservedChange> getChanges() {
        return changes;
    }

    Collection<ObservedDocument> getMirror() {
        return mirror.values();
    }

    boolean hasExpired() {
        return hasExpired;
    }

    boolean isRunning() {
        return isRunning;
    }

    /** With {@code stopsAtEnd}, it reads until its first empty page. */
    void start(boolean stopsAtEnd) {
        isRunning = true;
        isStopping = false;
        isDraining = stopsAtEnd;
        takeStep();
    }

    void stop() {
        isStopping = true;
    }

    private void takeStep() {
        if (isStopping) {
            isRunning = false;
        } else if (needsScan && cursor != null) {
            process.getRouter().exportPage(null, exportCursor, TIMEOUT_NANOS, this::onExportPage, _ -> scheduleStep());
        } else {
            int limit = cursor == null
                    ? 0
                    : isDraining ? ChangeRequest.ReadFeed.DEFAULT_LIMIT : (int) random.drawLogUniform(1, 2000);
            // The changes of the other feeds are compared with the history from their start.
            boolean startsNow =
                    cursor == null && feed.retentionSeconds() < Feed.MAX_RETENTION_SECONDS && random.nextBoolean();
            long waitMillis = isDraining || random.nextBoolean() ? 0 : random.nextLong(3000);
            process.getRouter()
                    .readFeed(
                            new ChangeRequest.ReadFeed(
                                    feed.name(),
                                    shard,
                                    startsNow ? ChangeRequest.ReadFeed.NOW : cursor,
                                    limit,
                                    waitMillis),
                            TIMEOUT_NANOS,
                            this::onPage,
                            this::onFailure);
        }
    }

    private void onExportPage(ExportPage page) {
        if (exportCursor == null) {
            mirror.clear();
        }
        ChangeFilter filter = feed.createFilter(shard, RootDepths.DEFAULT);
        List<Document> selected = page.documents().stream()
                .filter(document -> filter.selectsChange(new ChangeRecord(
                        ChangeRecord.Type.PUT, document.stored().position(), 0, 0, null, null, false)))
                .toList();
        SimulatedClient.listDocuments(selected).forEach(document -> mirror.put(document.coordinate(), document));
        exportCursor = page.cursor();
        needsScan = exportCursor != null;
        takeStep();
    }

    private void onPage(FeedPage page) {
        if (!isDraining && random.drawChance(0.1)) {
            environment.coverage().increment("feed_pages_dropped");
            scheduleStep();
            return;
        }
        for (ChangeRecord record : page.changes()) {
            ObservedChange change = ObservedChange.of(
                    record, json -> Padding.abbreviateDocument(json).stripTrailing());
            environment.coverage().increment("feed_" + change.type().getName());
            changes.add(change);
            change.applyTo(mirror);
            needsScan |= change.type() == ChangeRecord.Type.GAP;
        }
        cursor = page.cursor();
        isStopping |= isDraining && !needsScan && page.changes().isEmpty();
        scheduleStep();
    }

    private void onFailure(ArcstoreException failure) {
        environment.coverage().increment("feed_" + failure.getCode().name().toLowerCase(Locale.ROOT));
        if (failure.getCode() == ErrorCode.CURSOR_EXPIRED) {
            hasExpired = true;
            needsScan = true;
            cursor = null;
        } else if (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.OVERLOADED) {
            throw new AssertionError(
                    "a read of a feed has failed with " + failure.getCode() + ": " + failure.getMessage());
        }
        scheduleStep();
    }

    private void scheduleStep() {
        // A small memory budget yields one large change per page, and a seed can have thousands.
        long delayNanos = isDraining
                ? MILLISECOND
                : random.drawChance(0.01)
                        ? random.nextLong(15 * SECOND)
                        : random.drawLogUniform(MILLISECOND, 100 * MILLISECOND);
        environment.events().schedule(delayNanos, this::takeStep);
    }
}
