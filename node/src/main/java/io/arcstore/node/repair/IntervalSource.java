package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.AppliedOutcomes;
import io.arcstore.protocol.RepairRequest.ReadIntervals;
import io.arcstore.protocol.RepairResponse.IntervalContents;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a damaged replica whether this one is intact, and serves its intact parts to a salvage. An answer without an interval says that this node cannot supply it, which
 * can prove a loss. A node that may be able to supply it later refuses instead.
 */
final class IntervalSource {
    private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_CONCURRENT_READS = 2;

    /** The limit for a request and for a reply. */
    static final int MAX_INTERVALS = 1024;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final SnapshotReceiver snapshotReceiver;

    private int readCount;

    IntervalSource(NodeContext context, ReplicaRegistry replicas, SnapshotReceiver snapshotReceiver) {
        this.context = context;
        this.replicas = replicas;
        this.snapshotReceiver = snapshotReceiver;
    }

    void onRequest(ReadIntervals request, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(request.arcId());
        if (replica == null || replica.findMachine() == null) {
            Placement placement = context.topology().get().findPlacement(request.arcId());
            responder.accept(
                    placement == null
                                    || replicas.isOccupiedByOther(placement.arc())
                                    || (replica != null && replica.findOccupiedArc() != null)
                            ? createLagRefusal(request, "awaits a split or a snapshot of")
                            : createEmptyContents());
            return;
        }
        replica.observeCommit(request.minIndex(), request.minTerm());
        replica.await(
                () -> canServe(replica, request),
                context.getNanos() + CATCH_UP_TIMEOUT_NANOS,
                () -> answerRequest(replica, request, responder));
    }

    private static boolean canServe(ArcReplica replica, ReadIntervals request) {
        ArcStateMachine machine = replica.findMachine();
        return machine != null
                && (machine.getDamage().isSuspended()
                                ? replica.getRaft().getLog().getCommitIndex()
                                : machine.getAppliedIndex())
                        >= request.minIndex();
    }

    private void answerRequest(ArcReplica replica, ReadIntervals request, Consumer<Response> responder) {
        ArcStateMachine machine = replica.findMachine();
        if (machine == null || machine.getDamage().isRebuilding()) {
            responder.accept(createLagRefusal(request, "is replacing its replica of"));

        } else if (!canServe(replica, request)) {
            boolean needsSnapshot = snapshotReceiver.isReceiving(request.arcId())
                    || (machine.getDamage().isSuspended() && (replica.isOverloaded() || replica.isOverEntryBudget()));
            responder.accept(needsSnapshot ? createEmptyContents() : createLagRefusal(request, "is behind in"));
        } else if (readCount >= MAX_CONCURRENT_READS && !request.intervals().isEmpty()) {
            responder.accept(createRefusal(request, "is serving other repairs than that of"));
        } else {
            readIntervals(replica, request, responder);
        }
    }

    private void readIntervals(ArcReplica replica, ReadIntervals request, Consumer<Response> responder) {
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        ArcState state = machine.getState();
        Extent extent = state.arc().extent();
        IntervalSet requested = IntervalSet.copyOf(request.intervals());
        if (!request.intervals().stream().allMatch(extent.interval()::encloses)) {
            responder.accept(createRefusal(request, "has split"));
            return;
        }
        UnappliedWrites.collectIntervals(machine, replica.getRaft().getLog(), request.minIndex())
                .toList()
                .forEach(requested::remove);

        boolean isIntact = replica.getIntegrity() == Integrity.INTACT;
        AppliedOutcomes outcomes = ReplicaCatchUp.findAppliedOutcomes(machine);
        ContentReader reader =
                new ContentReader(extent.getKeyPrefix(), context.options().snapshotChunkBytes());
        readCount++;
        context.store()
                .readSnapshot(
                        DamagedDataException.catchIn(view -> {
                            Position continuation = reader.readIntervals(view, requested.intersect(extent.interval()));
                            return new IntervalContents(
                                    state.appliedIndex(),
                                    state.appliedTerm(),
                                    isIntact,
                                    new byte[0],
                                    reader.intervals,
                                    reader.documents,
                                    continuation,
                                    outcomes,
                                    new RowView(view, extent).findDamagedInterval() != null);
                        }),
                        contents -> {
                            readCount--;
                            responder.accept(
                                    contents.isPresent()
                                            ? contents.get()
                                            : createRefusal(request, "has found damage in"));
                        });
    }

    /** Returns whether the source has refused because it lacks entries, which only the leader of the arc can supply. */
    static boolean isLagRefusal(Response response) {
        return response instanceof Response.ErrorResponse error && error.code() == ErrorCode.STALE_EPOCH;
    }

    private Response createLagRefusal(ReadIntervals request, String reason) {
        return createRefusal(ErrorCode.STALE_EPOCH, request, reason);
    }

    private Response createRefusal(ReadIntervals request, String reason) {
        return createRefusal(ErrorCode.UNAVAILABLE, request, reason);
    }

    private Response createRefusal(ErrorCode code, ReadIntervals request, String reason) {
        return Response.ErrorResponse.of(code, "node " + context.nodeId() + " " + reason + " arc " + request.arcId());
    }

    static Response createEmptyContents() {
        return new IntervalContents(0, 0, false, new byte[0], List.of(), List.of(), null, null, false);
    }

    /** Collects the documents between the marks of a view, up to the limits of one reply. */
    private static final class ContentReader {
        final List<Interval> intervals = new ArrayList<>();
        final List<StoredDocument> documents = new ArrayList<>();
        private final int keyPrefix;
        private long remainingBytes;

        ContentReader(int keyPrefix, long maxBytes) {
            this.keyPrefix = keyPrefix;
            this.remainingBytes = maxBytes;
        }

        /** Returns the position at which a limit was reached, or null. */
        @Nullable
        Position readIntervals(StoreView view, List<Interval> requested) {
            for (Interval interval : requested) {
                Interval remainder = interval;
                while (!remainder.isEmpty()) {
                    if (remainingBytes <= 0 || intervals.size() == MAX_INTERVALS) {
                        return remainder.start();
                    }
                    remainder = new Interval(readPrefix(view, remainder), interval.end());
                }
            }
            return null;
        }

        /** Reads an intact prefix of {@code interval} or skips a damaged one, and returns the end of that prefix. */
        private Position readPrefix(StoreView view, Interval interval) {
            Interval damaged = view.findDamagedInterval(keyPrefix, interval);
            if (damaged != null && damaged.start().equals(interval.start())) {
                return damaged.end();
            }
            Interval intact = damaged == null ? interval : new Interval(interval.start(), damaged.start());
            ScanResult result = ScanExecutor.runScans(view, keyPrefix, List.of(Scan.ofInterval(intact)), remainingBytes)
                    .getFirst();
            Position end =
                    result.hasMore() ? result.documents().getLast().position().getSuccessor() : intact.end();
            intervals.add(new Interval(intact.start(), end));
            documents.addAll(result.documents());
            remainingBytes -= result.documents().stream()
                    .mapToLong(ScanLimit::getReplyBytes)
                    .sum();
            return end;
        }
    }
}
