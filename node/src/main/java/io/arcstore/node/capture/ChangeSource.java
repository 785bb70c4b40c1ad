package io.arcstore.node.capture;

import io.arcstore.model.Arc;
import io.arcstore.model.ChangeKey;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.node.change.CaptureState;
import io.arcstore.node.change.ChangeRows;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.ArcLeaders;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ChangeResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link ChangeRequest.ReadChanges} for the arcs that this node leads. It reads only applied state, so it needs no read barrier:
 * a deposed leader reports an older resolved time, which delays its reader.
 */
public final class ChangeSource {
    /**
     * How long an arc waits for its own clock before it logs a later time. It exceeds a second, so that a time which one wrong clock has
     * put ahead advances more slowly than the clocks, and they catch up.
     */
    private static final long MAX_CLOCK_WAIT_MILLIS = 1250;

    /** How long an arc then waits for its entry and its intents. */
    private static final long RESOLVE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Scheduler scheduler;
    private final SteadyClock clock;
    private final BufferedStore store;
    private final Counters counters;
    private final ReplicaRegistry replicas;
    private final ArcLeaders leaders;
    private final ErrorResponses errorResponses;
    private final ByteSemaphore memory;

    /** For each arc with an empty entry in progress, the second that it resolves. */
    private final Map<Long, Long> proposedSeconds = new HashMap<>();

    public ChangeSource(WriteServices writes, SteadyClock clock) {
        this.scheduler = writes.context().scheduler();
        this.clock = clock;
        this.store = writes.context().store();
        this.counters = writes.context().counters();
        this.replicas = writes.replicas();
        this.leaders = writes.leaders();
        this.errorResponses = writes.errorResponses();
        this.memory = new ByteSemaphore(writes.context().options().memory().getLargeReadBytes() / 2);
    }

    /** Returns the second from which {@code machine} can still get change rows. */
    public static long getResolvedSecond(ArcStateMachine machine) {
        return (getResolvedMicros(machine) + 1) / ChangeRecord.MICROS_PER_SECOND;
    }

    private static long getResolvedMicros(ArcStateMachine machine) {
        long resolvedMicros = machine.getLastTimeMicros();
        for (TransactionRow.Intent intent : machine.getTransactionRows().listIntents()) {
            if (intent.changesDocuments()) {
                resolvedMicros = Math.min(resolvedMicros, intent.timeMicros());
            }
        }
        return resolvedMicros;
    }

    public void onRequest(ChangeRequest.ReadChanges request, ReplyChannel channel, Consumer<Response> responder) {
        long nowMillis = scheduler.getWallClockMillis();
        boolean isBehind = request.newestSecond() > TimeUnit.MILLISECONDS.toSeconds(nowMillis) + 1;
        long second = isBehind && request.requiredSecond() != ChangeRequest.NO_SECOND
                ? Math.max(request.requiredSecond(), request.newestSecond())
                : request.requiredSecond();
        long waitMillis = Math.min(MAX_CLOCK_WAIT_MILLIS, TimeUnit.SECONDS.toMillis(second + 1) - nowMillis);
        Runnable resolve = () -> resolveArcs(request, second, () -> readArcs(request, channel, responder));
        if (waitMillis > 0 && request.queries().stream().anyMatch(query -> needsResolving(query.arcId(), second))) {
            scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(waitMillis), resolve);
        } else {
            resolve.run();
        }
    }

    private boolean needsResolving(long arcId, long second) {
        ArcLeader leader = findLeader(arcId);
        return leader != null
                && leader.getMachine().getCapture().settings().isRecording()
                && getResolvedSecond(leader.getMachine()) <= second;
    }

    private void resolveArcs(ChangeRequest.ReadChanges request, long second, Runnable onResolved) {
        List<Long> arcIds = request.queries().stream()
                .map(ChangeRequest.ArcQuery::arcId)
                .filter(arcId -> needsResolving(arcId, second))
                .toList();
        Runnable onArcResolved = Countdown.start(arcIds.size(), () -> scheduler.defer(onResolved));
        long deadlineNanos = scheduler.getNanos() + RESOLVE_TIMEOUT_NANOS;
        for (long arcId : arcIds) {
            ArcLeader leader = Objects.requireNonNull(findLeader(arcId));
            Runnable resolve = () -> {
                proposeTime(leader, second);
                leader.getReplica().await(() -> !needsResolving(arcId, second), deadlineNanos, onArcResolved);
            };
            if (leader.isReady(0)) {
                resolve.run();
            } else {
                leader.getReplica().await(() -> !leader.isLeading() || leader.isReady(0), deadlineNanos, resolve);
            }
        }
    }

    /** Logs an empty entry after {@code second}, unless the arc has one or is getting one. */
    private void proposeTime(ArcLeader leader, long second) {
        long arcId = leader.getReplica().getArcId();
        long endMicros = (second + 1) * ChangeRecord.MICROS_PER_SECOND;
        if (leader.isReady(0)
                && leader.getMachine().getLastTimeMicros() + 1 < endMicros
                && proposedSeconds.getOrDefault(arcId, ChangeRequest.NO_SECOND) < second) {
            proposedSeconds.put(arcId, second);
            counters.increment(Counter.RESOLVING_ENTRIES);
            ChangeSet empty = new ChangeSet(leader.chooseTime(endMicros), 0, List.of(), null);
            leader.proposeChangeSet(0, empty, List.of(), 0, _ -> proposedSeconds.remove(arcId, second));
        }
    }

    private void readArcs(ChangeRequest.ReadChanges request, ReplyChannel channel, Consumer<Response> responder) {
        if (!channel.hasCapacity()) {
            responder.accept(
                    Response.ErrorResponse.of(ErrorCode.OVERLOADED, "the node holds too many unsent responses"));
            return;
        }
        List<ChangeRequest.ArcQuery> queries = request.queries();
        long byteCount =
                queries.stream().mapToLong(ChangeRequest.ArcQuery::maxBytes).sum();
        memory.acquire(byteCount, () -> {
            Map<Integer, ChangeResponse.ArcResult> results = new TreeMap<>();
            Runnable onArcRead = Countdown.start(queries.size(), () -> {
                responder.accept(new ChangeResponse.ArcResults(clock.getSecond(), List.copyOf(results.values())));
                memory.release(byteCount);
            });
            IntStream.range(0, queries.size())
                    .forEach(index -> readArc(request, queries.get(index), result -> {
                        results.put(index, result);
                        onArcRead.run();
                    }));
        });
    }

    private void readArc(
            ChangeRequest.ReadChanges request,
            ChangeRequest.ArcQuery query,
            Consumer<ChangeResponse.ArcResult> callback) {
        ArcLeader leader = findLeader(query.arcId());
        if (leader == null) {
            callback.accept(createRefusal(query.arcId(), ErrorCode.NOT_OWNER, "has another leader, or none"));
            return;
        }
        ArcStateMachine machine = leader.getMachine();
        Extent extent = machine.getArc().extent();
        if (machine.getArc().splitEpoch() != query.splitEpoch()) {
            callback.accept(createRefusal(query.arcId(), ErrorCode.STALE_EPOCH, "has been split"));
            return;
        }
        CaptureState capture = machine.getCapture();
        ChangeResponse.CaptureProgress progress = describeProgress(machine);
        Consumer<Optional<ChangeScan.Result>> onScanned = scanned -> {
            // The scan sees later batches too, which may have deleted rows.
            ChangeResponse.ArcRefusal refusal = findRefusal(leader, extent, query, scanned.isEmpty());
            callback.accept(
                    refusal != null ? refusal : addGaps(progress, capture, query.from(), scanned.orElseThrow()));
        };
        Interval owners = extent.interval().intersect(request.filter().getInterval());
        ChangeKey resolved = ChangeKey.ofSecond(progress.resolvedSecond());
        if (!query.from().isBefore(resolved) || query.from().second() > capture.newestSecond() || owners.isEmpty()) {
            onScanned.accept(Optional.of(new ChangeScan.Result(List.of(), ChangeKey.max(query.from(), resolved), 0)));
        } else {
            store.rows()
                    .readRows(
                            extent,
                            rows -> new ChangeScan(
                                            rows, request.filter(), owners, progress.resolvedSecond(), query.maxBytes())
                                    .scanChanges(query.from(), request.endSecond()),
                            onScanned);
        }
    }

    private static ChangeResponse.CaptureProgress describeProgress(ArcStateMachine machine) {
        CaptureState capture = machine.getCapture();
        // An intent from before the settings lacks the previous documents that they may ask for.
        boolean hasOldIntent = machine.getTransactionRows().listIntents().stream()
                .anyMatch(intent -> intent.changesDocuments() && intent.timeMicros() <= capture.settingsTimeMicros());
        return new ChangeResponse.CaptureProgress(
                capture.settings().epoch(),
                capture.expiredSecond(),
                getResolvedSecond(machine),
                capture.newestSecond(),
                hasOldIntent
                        ? 0
                        : Math.max(
                                capture.expiredSecond(),
                                machine.getLastTimeMicros() / ChangeRecord.MICROS_PER_SECOND + 1),
                capture.gapSeconds().isEmpty() ? 0 : capture.gapSeconds().getLast());
    }

    private static ChangeResponse.ArcChanges addGaps(
            ChangeResponse.CaptureProgress progress, CaptureState capture, ChangeKey from, ChangeScan.Result scanned) {
        List<ChangeRecord> changes = new ArrayList<>(scanned.changes());
        for (long second : capture.gapSeconds()) {
            ChangeRecord gap = ChangeRecord.ofGap(second);
            ChangeKey key = ChangeRows.createKey(gap);
            if (!key.isBefore(from) && key.isBefore(scanned.next())) {
                changes.add(gap);
            }
        }
        return new ChangeResponse.ArcChanges(progress, changes, scanned.next(), scanned.nextBytes());
    }

    private ChangeResponse.@Nullable ArcRefusal findRefusal(
            ArcLeader leader, Extent extent, ChangeRequest.ArcQuery query, boolean hasMetDamage) {
        ArcStateMachine machine = leader.getMachine();
        if (!machine.equals(leader.getReplica().findMachine())
                || !extent.equals(machine.getArc().extent())) {
            return createRefusal(query.arcId(), ErrorCode.STALE_EPOCH, "has changed during the read");
        }
        if (hasMetDamage) {
            leader.getReplica().recordDamageRefusal();
        }
        if (hasMetDamage || leader.getReplica().isInSalvage()) {
            return createRefusal(query.arcId(), ErrorCode.UNAVAILABLE, "awaits its repair");
        }
        return query.from().second() < machine.getCapture().expiredSecond()
                ? createRefusal(query.arcId(), ErrorCode.CURSOR_EXPIRED, "no longer has the changes at the cursor")
                : null;
    }

    private ChangeResponse.ArcRefusal createRefusal(long arcId, ErrorCode code, String reason) {
        ArcReplica replica = replicas.find(arcId);
        return new ChangeResponse.ArcRefusal(
                code,
                "arc " + arcId + " " + reason,
                replica == null ? null : errorResponses.findLiveLeader(replica),
                listDescriptors(replica));
    }

    private static List<Arc> listDescriptors(@Nullable ArcReplica replica) {
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        return machine == null
                ? List.of()
                : Stream.concat(Stream.of(machine.getArc()), machine.getState().lastSplitChildren().stream())
                        .toList();
    }

    private @Nullable ArcLeader findLeader(long arcId) {
        ArcReplica replica = arcId == Arc.CONTROLLER_ID ? null : replicas.find(arcId);
        return replica == null || replica.findMachine() == null ? null : leaders.findLeader(replica);
    }
}
