package io.arcstore.node.feed;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feed;
import io.arcstore.model.Topology;
import io.arcstore.node.capture.ChangeReader;
import io.arcstore.node.capture.ReaderServices;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.topology.TopologyService;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entry points of this package, and what its reads share. */
public final class FeedService {
    private static final int MAX_READ_COUNT = 256;
    private static final int SMALL_REPLIES_PER_READER = 16;
    private static final long CONTROLLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ReaderServices services;
    private final TopologyService topologyService;
    private final Counters counters;
    private final MemoryBudget memory;
    private final ReaderCache readers;

    /** For each shard that this node has served, the wall-clock second up to which its last page was complete. */
    private final Map<Shard, Long> servedSeconds = new LinkedHashMap<>();

    /** By the id of the feed, those between two steps. A start can take longer than one request may wait. */
    private final Map<Long, FeedStarter> idleStarters = new HashMap<>();

    private int readCount;

    private record Shard(long feedId, int index) {}

    public FeedService(
            ReaderServices services, TopologyService topologyService, Counters counters, MemoryBudget memory) {
        this.services = services;
        this.topologyService = topologyService;
        this.counters = counters;
        this.memory = memory;
        this.readers = new ReaderCache(services.scheduler(), memory.getLargeReadBytes());
    }

    public void onRequest(ChangeRequest.ReadFeed request, ReplyChannel channel, Consumer<Response> responder) {
        FeedCursor cursor;
        try {
            checkRequest(request);
            cursor = request.cursor() == null || request.startsNow() ? null : FeedCursor.decode(request.cursor());
        } catch (ArcstoreException refusal) {
            responder.accept(Response.ErrorResponse.of(refusal.getCode(), String.valueOf(refusal.getMessage())));
            return;
        }
        readCount++;
        new FeedRead(this, request, cursor, channel, response -> {
                    readCount--;
                    responder.accept(response);
                })
                .advanceRead();
    }

    public void runMaintenance() {
        readers.evictReaders();
        idleStarters
                .keySet()
                .removeIf(feedId -> getTopology().getCluster().getChangeConsumers().feeds().stream()
                        .noneMatch(feed -> feed.id() == feedId && !feed.isStarted()));
    }

    /** Returns how far the last page of each served shard is behind now. A consumer that has moved to another node has a lower lag there. */
    public List<FeedLag> listLags() {
        List<Feed> feeds = servedSeconds.isEmpty()
                ? List.of()
                : getTopology().getCluster().getChangeConsumers().feeds();
        servedSeconds.keySet().removeIf(shard -> feeds.stream().noneMatch(feed -> feed.id() == shard.feedId()));
        List<FeedLag> lags = new ArrayList<>();
        for (Feed feed : feeds) {
            servedSeconds.forEach((shard, second) -> {
                if (shard.feedId() == feed.id()) {
                    lags.add(new FeedLag(
                            feed.name(),
                            shard.index(),
                            Math.max(0, getWallClockSecond() - second),
                            feed.retentionSeconds()));
                }
            });
        }
        return lags;
    }

    Scheduler getScheduler() {
        return services.scheduler();
    }

    Topology getTopology() {
        return services.topology().get();
    }

    ReaderCache getReaders() {
        return readers;
    }

    /** As {@link FeedStarter#startFeed}. It continues the start of an earlier call that has failed. */
    void startFeed(Feed feed, Consumer<Response.@Nullable ErrorResponse> callback) {
        FeedStarter idle = idleStarters.remove(feed.id());
        FeedStarter starter = idle != null && idle.isCurrent() ? idle : new FeedStarter(this, feed);
        starter.startFeed(failure -> {
            if (failure != null) {
                idleStarters.put(feed.id(), starter);
            }
            callback.accept(failure);
        });
    }

    ChangeReader createReader(ChangeFilter filter, Feed feed) {
        return new ChangeReader(services, filter, feed.createdEpoch());
    }

    /** The readers of a node share its memory equally. */
    long getReaderBudgetBytes() {
        return Math.min(
                (long) SMALL_REPLIES_PER_READER * memory.smallReplyBytes(),
                memory.getLargeReadBytes() / 2 / Math.max(1, readCount + readers.getReaderCount()));
    }

    void recordPage(Feed feed, FeedCursor next, int changeCount) {
        counters.add(Counter.FEED_CHANGES, changeCount);
        servedSeconds.put(
                new Shard(feed.id(), next.shard()),
                changeCount == 0 ? getWallClockSecond() : next.key().second());
    }

    void confirmTopology(Consumer<Response.@Nullable ErrorResponse> callback) {
        callController(new ControllerRequest.ConfirmTopology(getTopology().getEpoch()), callback);
    }

    void callController(ControllerRequest request, Consumer<Response.@Nullable ErrorResponse> callback) {
        topologyService.callController(
                request,
                CONTROLLER_TIMEOUT_NANOS,
                response -> callback.accept(
                        response instanceof Response.ErrorResponse error
                                ? Response.ErrorResponse.of(
                                        ErrorCode.UNAVAILABLE, "the controller is unavailable: " + error.message())
                                : null));
    }

    private long getWallClockSecond() {
        return TimeUnit.MILLISECONDS.toSeconds(getScheduler().getWallClockMillis());
    }

    private void checkRequest(ChangeRequest.ReadFeed request) {
        Feed.checkName(request.name());
        if (request.limit() < 0 || request.limit() > ChangeRequest.ReadFeed.MAX_LIMIT) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "limit is " + request.limit() + "; expected 0 to " + ChangeRequest.ReadFeed.MAX_LIMIT);
        }
        if (readCount >= MAX_READ_COUNT) {
            throw new ArcstoreException(
                    ErrorCode.OVERLOADED, "the node serves " + MAX_READ_COUNT + " reads of feeds, which is the limit");
        }
    }
}
