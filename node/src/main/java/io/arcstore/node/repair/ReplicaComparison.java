package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.RepairResponse.Checksum;
import io.arcstore.protocol.RepairResponse.RowChecksum;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares all replicas of an arc, from its leader. A log entry makes each of them retain a snapshot at the same index. The
 * leader then compares the checksums of their rows and documents chunk by chunk, and tells each replica that differs from a majority.
 */
final class ReplicaComparison {
    /** The entry changes no document, so any key other than {@link Entry#ALL_KEYS} keeps reads from waiting for it. */
    private static final long ENTRY_KEY = 1;

    /** Below the timeout after which the owners release their snapshots. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long APPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final NodeContext context;
    private final ArcState state;
    private final long bytesPerSecond;
    private final Consumer<Response> callback;
    private int mismatchCount;
    private int unresolvedCount;

    private ReplicaComparison(NodeContext context, ArcState state, long bytesPerSecond, Consumer<Response> callback) {
        this.context = context;
        this.state = state;
        this.bytesPerSecond = bytesPerSecond;
        this.callback = callback;
    }

    /** {@code leader} must be able to propose. {@code callback} gets a {@link RepairResponse.Comparison} or a refusal. */
    static void startComparison(
            NodeContext context, ArcReplica leader, long bytesPerSecond, Consumer<Response> callback) {
        for (String ownerId :
                Objects.requireNonNull(leader.findMachine()).getArc().owners()) {
            if (!ownerId.equals(context.nodeId())
                    && !context.peers().getState(ownerId).isReachable()) {
                callback.accept(
                        Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "its owner " + ownerId + " is unreachable"));
                return;
            }
        }
        AtomicBoolean isPending = new AtomicBoolean(true);
        // A damaged leader can send no snapshot, so it may keep its term without a follower that could commit the
        // entry.
        context.scheduler().schedule(APPLY_TIMEOUT_NANOS, () -> {
            if (isPending.getAndSet(false)) {
                callback.accept(Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "its leader applies no entry"));
            }
        });
        leader.propose(ENTRY_KEY, new Command.BeginComparison(), outcome -> {
            if (!isPending.getAndSet(false)) {
                return;
            }
            if (outcome instanceof Outcome.Refused refused) {
                callback.accept(Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, refused.message()));
                return;
            }
            ArcState state = Objects.requireNonNull(leader.findMachine()).getState();
            ReplicaComparison comparison = new ReplicaComparison(context, state, bytesPerSecond, callback);
            if (context.topology().isEnabled(Feature.CHANGE_SETS)) {
                comparison.compareRows(RowRange.ALL.start());
            } else {
                comparison.compareChunk(state.arc().extent().interval().start());
            }
        });
    }

    private void compareRows(byte[] startKey) {
        long startNanos = context.getNanos();
        List<RowChecksum> checksums = new ArrayList<>();
        Supplier<Request> requests = () -> new RepairRequest.ComputeRowChecksum(
                state.arc().id(),
                state.appliedIndex(),
                state.appliedTerm(),
                startKey,
                checksums.isEmpty() ? null : checksums.getFirst().endKey());
        collectChecksums(requests, RowChecksum.class, checksums, () -> {
            RowChecksum first = checksums.getFirst();
            Interval interval = state.arc().extent().interval();
            List<Interval> owners =
                    new RowRange(startKey, first.endKey()).findOwners().intersect(interval);
            if (!owners.isEmpty()) {
                Interval enclosing =
                        new Interval(owners.getFirst().start(), owners.getLast().end());
                resolveMismatch(
                        checksums,
                        RowChecksum::hash,
                        new RepairRequest.ReportRowDivergence(state.arc().id(), enclosing));
            }
            if (Arrays.equals(first.endKey(), RowRange.ALL.end())) {
                compareChunk(interval.start());
            } else {
                pauseAfterChunk(startNanos, first.byteCount(), () -> compareRows(first.endKey()));
            }
        });
    }

    private void compareChunk(Position start) {
        long startNanos = context.getNanos();
        List<Checksum> checksums = new ArrayList<>();
        Supplier<Request> requests = () -> new RepairRequest.ComputeChecksum(
                state.arc().id(),
                state.appliedIndex(),
                state.appliedTerm(),
                start,
                checksums.isEmpty() ? null : checksums.getFirst().end());
        collectChecksums(requests, Checksum.class, checksums, () -> {
            Checksum first = checksums.getFirst();
            resolveMismatch(checksums, Checksum::hash, createReport(new Interval(start, first.end())));
            if (first.end().equals(state.arc().extent().interval().end())) {
                resolveMismatch(checksums, Checksum::lastVersion, createReport(null));
                if (checksums.stream().allMatch(checksum -> checksum.extent() != null)) {
                    resolveMismatch(
                            checksums, checksum -> Objects.requireNonNull(checksum.extent()), createReport(null));
                }
                context.counters().increment(Counter.COMPARED_ARCS);
                callback.accept(new RepairResponse.Comparison(mismatchCount, unresolvedCount));
            } else {
                pauseAfterChunk(startNanos, first.byteCount(), () -> compareChunk(first.end()));
            }
        });
    }

    private void pauseAfterChunk(long startNanos, long byteCount, Runnable nextStep) {
        long pauseNanos = (long) (1e9 * byteCount / bytesPerSecond) - (context.getNanos() - startNanos);
        context.scheduler().schedule(Math.clamp(pauseNanos, 0, MAX_PAUSE_NANOS), nextStep);
    }

    /** Asks the owners in order. The first one decides where the chunk ends. */
    private <T extends Response> void collectChecksums(
            Supplier<Request> requests, Class<T> type, List<T> checksums, Runnable onCollected) {
        List<String> ownerIds = state.arc().owners();
        if (checksums.size() == ownerIds.size()) {
            onCollected.run();
            return;
        }
        context.calls().call(ownerIds.get(checksums.size()), requests.get(), OwnerCalls.TIMEOUT_NANOS, response -> {
            if (type.isInstance(response)) {
                checksums.add(type.cast(response));
                collectChecksums(requests, type, checksums, onCollected);
            } else {
                callback.accept(response);
            }
        });
    }

    private Request createReport(@Nullable Interval interval) {
        return new RepairRequest.ReportDivergence(state.arc().id(), interval);
    }

    /** Sends {@code report} to the owners whose {@code field} differs from that of a majority. */
    private <T> void resolveMismatch(List<T> checksums, Function<T, Object> field, Request report) {
        List<Object> values = checksums.stream().map(field).toList();
        if (values.stream().allMatch(values.getFirst()::equals)) {
            return;
        }
        mismatchCount++;
        context.counters().increment(Counter.CHECKSUM_MISMATCHES);
        List<String> minorityIds = IntStream.range(0, values.size())
                .filter(index -> 2 * Collections.frequency(values, values.get(index)) <= values.size())
                .mapToObj(state.arc().owners()::get)
                .toList();
        if (minorityIds.size() == values.size()) {
            unresolvedCount++;
            return;
        }
        minorityIds.forEach(nodeId -> context.calls().call(nodeId, report, OwnerCalls.TIMEOUT_NANOS, _ -> {}));
    }
}
