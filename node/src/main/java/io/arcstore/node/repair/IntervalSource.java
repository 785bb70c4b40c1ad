package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.repair.SplitSnapshots.SplitSnapshot;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.snapshot.SnapshotHeader;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.RepairRequest.ReadIntervals;
import io.arcstore.protocol.RepairResponse.IntervalContents;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the intact parts of a replica to a damaged one. An answer without an interval says that this node cannot supply it, which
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
    private final SplitSnapshots splitSnapshots;
    private int readCount;

    IntervalSource(
            NodeContext context,
            ReplicaRegistry replicas,
            SnapshotReceiver snapshotReceiver,
            SplitSnapshots splitSnapshots) {
        this.context = context;
        this.replicas = replicas;
        this.snapshotReceiver = snapshotReceiver;
        this.splitSnapshots = splitSnapshots;
    }

    void onRequest(ReadIntervals request, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(request.arcId());
        if (replica == null || replica.findMachine() == null) {
            Placement placement = context.topology().get().findPlacement(request.arcId());
            responder.accept(
                    placement == null || replicas.isOccupiedByOther(placement.arc())
                            ? createRefusal(request, "has not applied the split that created")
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
                && !machine.getDamage().hasDivergedState()
                && (machine.getDamage().isSuspended()
                                ? replica.getRaft().getLog().getCommitIndex()
                                : machine.getAppliedIndex())
                        >= request.minIndex();
    }

    private void answerRequest(ArcReplica replica, ReadIntervals request, Consumer<Response> responder) {
        SplitSnapshot split =
                request.includesState() ? splitSnapshots.findSnapshot(request.arcId(), request.minIndex()) : null;
        if (!canServe(replica, request)) {
            responder.accept(
                    snapshotReceiver.isReceiving(request.arcId())
                            ? createEmptyContents()
                            : createRefusal(request, "is behind in"));
        } else if (readCount >= MAX_CONCURRENT_READS) {
            responder.accept(createRefusal(request, "is serving other repairs than that of"));
        } else if (split != null) {
            readSplitSnapshot(split, replica.getIntegrity() == Integrity.INTACT, request, responder);
        } else {
            readIntervals(replica, request, responder);
        }
    }

    /** After a salvage the snapshot is unreadable, and the reply has only the state. */
    private void readSplitSnapshot(
            SplitSnapshot split, boolean isIntact, ReadIntervals request, Consumer<Response> responder) {
        ArcState state = split.state();
        List<Interval> requested =
                IntervalSet.copyOf(request.intervals()).intersect(state.getIntervalWithNewChildren());
        ContentReader reader = new ContentReader(state.arc().extent().getKeyPrefix(), ScanLimit.FULL_REPLY.stopBytes());
        readCount++;
        split.documents()
                .read(DamagedDataException.catchIn(view -> reader.readIntervals(view, requested) == null), _ -> {
                    readCount--;
                    responder.accept(new IntervalContents(
                            state.appliedIndex(),
                            state.appliedTerm(),
                            isIntact,
                            split.encodedState(),
                            reader.intervals,
                            reader.documents,
                            null));
                });
    }

    private void readIntervals(ArcReplica replica, ReadIntervals request, Consumer<Response> responder) {
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        ArcState state = machine.getState();
        Extent extent = state.arc().extent();
        IntervalSet requested = IntervalSet.copyOf(request.intervals());
        if (!request.includesState()) {
            if (!request.intervals().stream().allMatch(extent.interval()::encloses)) {
                responder.accept(createRefusal(request, "has split"));
                return;
            }
            UnappliedWrites.collectIntervals(machine, replica.getRaft().getLog(), request.minIndex())
                    .toList()
                    .forEach(requested::remove);
        }
        byte[] encodedState = request.includesState() ? SnapshotHeader.encodeMachine(machine) : new byte[0];
        boolean isIntact = replica.getIntegrity() == Integrity.INTACT;
        ContentReader reader = new ContentReader(
                extent.getKeyPrefix(),
                request.includesState()
                        ? ScanLimit.FULL_REPLY.stopBytes()
                        : context.options().snapshotChunkBytes());
        readCount++;
        context.store()
                .readSnapshot(
                        DamagedDataException.catchIn(view -> {
                            Position continuation = reader.readIntervals(view, requested.intersect(extent.interval()));
                            return new IntervalContents(
                                    state.appliedIndex(),
                                    state.appliedTerm(),
                                    isIntact,
                                    encodedState,
                                    reader.intervals,
                                    reader.documents,
                                    continuation);
                        }),
                        contents -> {
                            readCount--;
                            responder.accept(
                                    contents.isPresent()
                                            ? contents.get()
                                            : createRefusal(request, "has found damage in"));
                        });
    }

    private Response createRefusal(ReadIntervals request, String reason) {
        return Response.ErrorResponse.of(
                ErrorCode.UNAVAILABLE, "node " + context.nodeId() + " " + reason + " arc " + request.arcId());
    }

    private static Response createEmptyContents() {
        return new IntervalContents(0, 0, false, new byte[0], List.of(), List.of(), null);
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
