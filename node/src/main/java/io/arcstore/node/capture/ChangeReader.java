package io.arcstore.node.capture;

import io.arcstore.model.Arc;
import io.arcstore.model.CaptureSettings;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeKey;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.change.ChangeRows;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ChangeResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges the changes of all arcs of a {@link ChangeFilter} into the order of their {@link ChangeKey}s. It works in rounds, each with at
 * most one call to each leader for all its arcs. Its owner runs one round at a time, and may drop it at any moment.
 *
 * <p>Invariant: the buffer has every change from {@link #getPosition} to the lowest frontier of the arcs, which together cover the filter.
 */
public final class ChangeReader {
    /** Exceeds the waits of a {@link ChangeSource}. */
    private static final long RESOLVING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long TIMEOUT_NANOS_PER_BYTE = 500;

    /** The budget of a round covers this many arcs with the smallest quota. */
    private static final int QUOTAS_PER_BUDGET = 8192;

    private static final long MAX_WINDOW_SECONDS = 1 << 20;

    private final ReaderServices services;
    private final ChangeFilter filter;
    private final long minCaptureEpoch;
    private final NavigableMap<ChangeKey, ChangeRecord> buffer = new TreeMap<>();
    private final List<Arc> reportedArcs = new ArrayList<>();
    private List<ArcStream> streams = List.of();
    private long streamsEpoch;
    private ChangeKey position;
    private long bufferedBytes;

    /** How many seconds a round reads. It grows while the results are small. */
    private long windowSeconds = 1;

    /** No change from this second on is read. */
    private long limitSecond = ChangeKey.MAX_SECOND;

    /** {@code minCaptureEpoch} is the {@link CaptureSettings#epoch} from which the arcs record what {@code filter} selects */
    public ChangeReader(ReaderServices services, ChangeFilter filter, long minCaptureEpoch) {
        this.services = services;
        this.filter = filter;
        this.minCaptureEpoch = minCaptureEpoch;
        this.position = ChangeKey.ofSecond(ChangeKey.MAX_SECOND);
    }

    /** Continues at {@code key}, inclusive. Before the first call, rounds only collect the progress of the arcs. */
    public void seekTo(ChangeKey key) {
        position = key;
        buffer.clear();
        bufferedBytes = 0;
        streams.forEach(stream -> stream.frontier = key);
    }

    /** Reads only the changes from {@code firstSecond} to {@code endSecond}, exclusive. The arcs then share the budget from the first round on. */
    public void selectSeconds(long firstSecond, long endSecond) {
        seekTo(ChangeKey.ofSecond(firstSecond));
        limitSecond = endSecond;
        windowSeconds = Math.clamp(endSecond - firstSecond, 1, MAX_WINDOW_SECONDS);
    }

    /** Returns the key before which all changes have been taken. */
    public ChangeKey getPosition() {
        return position;
    }

    public long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Returns the second of the newest change that an arc has reported. The filter may not select it. */
    public long getNewestSecond() {
        return findMaximum(stream -> stream.progress.newestSecond());
    }

    /** Returns the second from which all arcs retain their changes. */
    public long getRetainedSecond() {
        return findMaximum(stream -> stream.progress.expiredSecond());
    }

    /** Returns the second before which all arcs have resolved. */
    public long getResolvedSecond() {
        return findMinimum(stream -> stream.progress.resolvedSecond());
    }

    /** Returns the lowest clock that a leader has reported, or 0 while one has not. */
    public long getClockSecond() {
        return findMinimum(stream -> stream.clockSecond);
    }

    /** Returns a clock that most leaders have reached, so that a minority of wrong ones has no effect. */
    public long getMedianClockSecond() {
        Map<String, Long> secondsByNodeId = new HashMap<>();
        streams.forEach(stream -> secondsByNodeId.put(stream.nodeId, stream.clockSecond));
        return secondsByNodeId.values().stream()
                .sorted()
                .skip(Math.max(0, secondsByNodeId.size() - 1) / 2)
                .findFirst()
                .orElse(0L);
    }

    /** Returns the nodes that the next round calls. After a round without a failure they are the leaders. */
    public List<String> listLeaderIds() {
        return streams.stream().map(stream -> stream.nodeId).distinct().sorted().toList();
    }

    /** Returns the second of the newest gap that an arc has reported, or 0. */
    public long getGapSecond() {
        return findMaximum(stream -> stream.progress.gapSecond());
    }

    /** Returns a second from which all arcs record by their current settings, or 0 while one cannot tell. */
    public long getCompleteSecond() {
        return findMinimum(stream -> stream.progress.completeSecond()) == 0
                ? 0
                : findMaximum(stream -> stream.progress.completeSecond());
    }

    /** Returns whether every arc has answered a call that was sent at or after {@code nanos}. */
    public boolean hasPolledSince(long nanos) {
        return !streams.isEmpty()
                && streams.stream().allMatch(stream -> stream.polledNanos != null && stream.polledNanos - nanos >= 0);
    }

    /** Removes the next changes that no arc can precede any more. The last one may exceed {@code maxBytes}. */
    public List<ChangeRecord> takeChanges(int limit, long maxBytes) {
        ChangeKey frontier = getFrontier();
        List<ChangeRecord> changes = new ArrayList<>();
        long endBytes = bufferedBytes - maxBytes;
        while (!buffer.isEmpty() && buffer.firstKey().isBefore(frontier)) {
            if (changes.size() >= limit || bufferedBytes <= endBytes) {
                position = buffer.firstKey();
                return changes;
            }
            changes.add(Objects.requireNonNull(buffer.pollFirstEntry()).getValue());
            bufferedBytes -= changes.getLast().countBytes();
        }
        position = frontier;
        return changes;
    }

    /**
     * Asks every arc for its progress, and reads no change.
     *
     * @param requiredSecond one that the arcs are to resolve, or {@link ChangeRequest#NO_SECOND}
     * @param callback gets the reason if an arc has not answered. Only CURSOR_EXPIRED is final.
     */
    public void pollArcs(long requiredSecond, Consumer<Response.@Nullable ErrorResponse> callback) {
        if (updateStreams(callback)) {
            Round round = new Round(0, requiredSecond, requiredSecond);
            streams.forEach(stream -> round.addQuery(stream, 0));
            round.sendCalls(callback);
        }
    }

    /**
     * Runs one round towards the next changes. If the lowest arc has not resolved them, the round waits for that only while some arc has a
     * change to deliver, or with {@code advancesIdleArcs}. So idle arcs log nothing for a reader.
     *
     * @param budgetBytes the size of the buffer, which one large change can exceed
     * @param callback as in {@link #pollArcs}
     */
    public void fetchChanges(
            long budgetBytes, boolean advancesIdleArcs, Consumer<Response.@Nullable ErrorResponse> callback) {
        if (!updateStreams(callback)) {
            return;
        }
        List<ArcStream> sorted = streams.stream()
                .sorted(Comparator.comparing(stream -> stream.frontier))
                .toList();
        ArcStream first = sorted.getFirst();
        long second = first.frontier.second();
        long newestSecond = getNewestSecond();
        boolean isResolving = first.isExhausted() && (advancesIdleArcs || newestSecond >= second);
        long freeBytes = budgetBytes - bufferedBytes;
        Round round = new Round(
                Math.min(limitSecond, second + (freeBytes > 0 ? windowSeconds : 1)),
                isResolving ? second : ChangeRequest.NO_SECOND,
                newestSecond);
        // The first change of the lowest arc can be taken at once, so reading it never lets the buffer grow.
        long firstBytes = Math.max(first.nextBytes, freeBytes > -budgetBytes ? getQuota(first, budgetBytes) : 0);
        round.addQuery(first, firstBytes);
        freeBytes -= firstBytes;
        for (ArcStream stream : sorted.subList(1, sorted.size())) {
            long quotaBytes = Math.max(stream.nextBytes, getQuota(stream, budgetBytes));
            boolean isPolled = stream.isExhausted() && first.isExhausted();
            if ((isPolled || !stream.isExhausted())
                    && stream.frontier.second() < round.endSecond
                    && quotaBytes <= freeBytes) {
                round.addQuery(stream, quotaBytes);
                freeBytes -= quotaBytes;
            } else if (isPolled || first.isExhausted()) {
                round.addQuery(stream, 0);
            }
        }
        boolean isFull = freeBytes < budgetBytes / 4;
        long previousBytes = bufferedBytes;
        round.sendCalls(failure -> {
            long receivedBytes = bufferedBytes - previousBytes;
            if (isFull || receivedBytes > budgetBytes / 2) {
                windowSeconds = Math.max(1, windowSeconds / 2);
            } else if (receivedBytes < budgetBytes / 8) {
                windowSeconds = Math.min(MAX_WINDOW_SECONDS, 2 * windowSeconds);
            }
            callback.accept(failure);
        });
    }

    private long getQuota(ArcStream stream, long budgetBytes) {
        long quotaCount = limitSecond == ChangeKey.MAX_SECOND ? QUOTAS_PER_BUDGET : 2L * streams.size();
        return Math.clamp(stream.quotaBytes, budgetBytes / quotaCount + 1, budgetBytes / 2 + 1);
    }

    private ChangeKey getFrontier() {
        return streams.stream()
                .map(stream -> stream.frontier)
                .min(Comparator.naturalOrder())
                .orElse(position);
    }

    private long findMaximum(ToLongFunction<ArcStream> getter) {
        return streams.stream().mapToLong(getter).max().orElse(0);
    }

    private long findMinimum(ToLongFunction<ArcStream> getter) {
        return streams.stream().mapToLong(getter).min().orElse(0);
    }

    /** Follows moves and splits. The children of a split start at the position, and the buffer drops what they repeat. */
    private boolean updateStreams(Consumer<Response.@Nullable ErrorResponse> onFailure) {
        Topology topology = services.topology().get();
        if (topology.getEpoch() == streamsEpoch && reportedArcs.isEmpty()) {
            return true;
        }
        List<Arc> arcs = services.router().findCoveringArcs(filter.getInterval(), reportedArcs);
        reportedArcs.clear();
        streamsEpoch = arcs == null ? 0 : topology.getEpoch();
        if (arcs == null) {
            services.scheduler()
                    .defer(() -> onFailure.accept(Response.ErrorResponse.of(
                            ErrorCode.UNAVAILABLE, "the arcs of a split are not all known yet")));
            return false;
        }
        Map<Long, ArcStream> streamsByArcId = new HashMap<>();
        streams.forEach(stream -> streamsByArcId.put(stream.arc.id(), stream));
        streams = arcs.stream()
                .map(arc -> updateStream(streamsByArcId.get(arc.id()), arc, topology))
                .toList();
        return true;
    }

    private ArcStream updateStream(@Nullable ArcStream known, Arc arc, Topology topology) {
        if (known != null && known.arc.extent().equals(arc.extent())) {
            known.arc = arc;
            return known;
        }
        ArcReplica replica = services.replicas().find(arc.id());
        String leaderId = replica == null ? null : replica.getRaft().getLeaderId();
        if (leaderId != null) {
            return new ArcStream(arc, position, leaderId);
        }
        Placement placement = topology.findPlacement(arc.id());
        return new ArcStream(arc, position, placement == null ? arc.owners().getFirst() : placement.preferredLeader());
    }

    private record Query(ArcStream stream, ChangeRequest.ArcQuery query) {}

    /** The components are those of {@link ChangeRequest.ReadChanges}. */
    private final class Round {
        private final long endSecond;
        private final long requiredSecond;
        private final long newestSecond;
        private final Map<String, List<Query>> queriesByNodeId = new LinkedHashMap<>();
        private long byteCount;
        private Response.@Nullable ErrorResponse failure;

        Round(long endSecond, long requiredSecond, long newestSecond) {
            this.endSecond = endSecond;
            this.requiredSecond = requiredSecond;
            this.newestSecond = newestSecond;
        }

        void addQuery(ArcStream stream, long maxBytes) {
            byteCount += maxBytes;
            queriesByNodeId
                    .computeIfAbsent(stream.nodeId, _ -> new ArrayList<>())
                    .add(new Query(
                            stream,
                            new ChangeRequest.ArcQuery(
                                    stream.arc.id(), stream.arc.splitEpoch(), stream.frontier, (int) maxBytes)));
        }

        void sendCalls(Consumer<Response.@Nullable ErrorResponse> callback) {
            // A round that waits for a clock holds no memory meanwhile, so only those that fetch a backlog queue here.
            long reservedBytes = requiredSecond == ChangeRequest.NO_SECOND ? byteCount : 0;
            services.memory().acquire(reservedBytes, () -> {
                Runnable onAnswered = Countdown.start(queriesByNodeId.size(), () -> {
                    services.memory().release(reservedBytes);
                    callback.accept(failure);
                });
                queriesByNodeId.forEach((nodeId, queries) -> sendCall(nodeId, queries, onAnswered));
            });
        }

        private void sendCall(String nodeId, List<Query> queries, Runnable onAnswered) {
            long sentNanos = services.scheduler().getNanos();
            long timeoutNanos =
                    (requiredSecond == ChangeRequest.NO_SECOND ? CALL_TIMEOUT_NANOS : RESOLVING_TIMEOUT_NANOS)
                            + TIMEOUT_NANOS_PER_BYTE
                                    * queries.stream()
                                            .mapToLong(query -> query.query().maxBytes())
                                            .sum();
            Request request = new ChangeRequest.ReadChanges(
                    filter, queries.stream().map(Query::query).toList(), endSecond, requiredSecond, newestSecond);
            services.calls().call(nodeId, request, timeoutNanos, response -> {
                if (response instanceof ChangeResponse.ArcResults results) {
                    for (int index = 0; index < queries.size(); index++) {
                        onResult(queries.get(index), results.results().get(index), results.clockSecond(), sentNanos);
                    }
                } else {
                    queries.forEach(query -> query.stream().selectNextNode(null));
                    recordFailure(
                            ErrorCode.UNAVAILABLE,
                            "arc " + queries.getFirst().query().arcId() + " is unavailable: "
                                    + ((Response.ErrorResponse) response).message());
                }
                onAnswered.run();
            });
        }

        private void onResult(Query query, ChangeResponse.ArcResult result, long clockSecond, long sentNanos) {
            ArcStream stream = query.stream();
            switch (result) {
                case ChangeResponse.ArcRefusal refusal -> {
                    stream.selectNextNode(refusal.leaderHint());
                    if (!refusal.arcs().isEmpty() && refusal.arcs().getFirst().revision() > stream.arc.revision()) {
                        reportedArcs.addAll(refusal.arcs());
                    }
                    recordFailure(refusal.code(), refusal.message());
                }
                // Newer settings than those of this node may no longer record what the filter selects.
                case ChangeResponse.ArcChanges changes
                when changes.progress().epoch() < minCaptureEpoch
                        || changes.progress().epoch()
                                > services.topology().get().getCluster().getCaptureEpoch() ->
                    recordFailure(
                            ErrorCode.UNAVAILABLE,
                            "arc " + stream.arc.id() + " records changes by the settings of another epoch");
                case ChangeResponse.ArcChanges changes -> {
                    stream.clockSecond = clockSecond;
                    stream.polledNanos = sentNanos;
                    addChanges(stream, changes, query.query().maxBytes());
                }
            }
        }

        private void addChanges(ArcStream stream, ChangeResponse.ArcChanges result, int maxBytes) {
            long receivedBytes = 0;
            for (ChangeRecord change : result.changes()) {
                receivedBytes += change.countBytes();
                bufferedBytes += buffer.put(ChangeRows.createKey(change), change) == null ? change.countBytes() : 0;
            }
            if (maxBytes > 0 && !stream.frontier.equals(result.next())) {
                stream.quotaBytes = result.nextBytes() > 0
                        ? 4 * (receivedBytes + result.nextBytes())
                        : Math.max(2 * receivedBytes, stream.quotaBytes / 2);
            }
            stream.frontier = result.next();
            stream.progress = result.progress();
            stream.nextBytes = result.nextBytes();
        }

        private void recordFailure(ErrorCode code, String message) {
            if (failure == null || code == ErrorCode.CURSOR_EXPIRED) {
                failure = Response.ErrorResponse.of(
                        code == ErrorCode.CURSOR_EXPIRED ? code : ErrorCode.UNAVAILABLE, message);
            }
        }
    }
}
