package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Transactions;
import io.arcstore.node.wal.ReplicaId;
import io.arcstore.node.wal.WalCodec;
import io.arcstore.node.wal.WalRecord;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.RepairRequest.SaveBatchParts;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.TransactionId;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.SavedFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the parts of batches that a partition may have lost, from the logs of its coordinator arc.
 *
 * <p>The owners of that arc have applied those entries, so their next checkpoint deletes them, usually before an operator acts. An
 * owner of the partition therefore requests the files as soon as its election is blocked, and otherwise at the override.
 */
final class LoggedBatchParts {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoggedBatchParts.class);

    /** Bounds the mutations in memory. Each such amount goes to files with the next higher id. */
    private static final long MAX_FILE_BYTES = 4 << 20;

    private record Call(String nodeId, SaveBatchParts request) {}

    private record Save(
            SaveBatchParts request,
            List<Extent> extents,
            Map<Long, Long> finishedIndexesByArcId,
            Map<Long, Long> latestFinishedIndexesByArcId,
            List<LoggedMutation> mutations,
            Set<Mutation> finishedMutations,
            Consumer<Response> callback) {}

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final LogStore logStore;
    private final SavedFiles files;
    private final RequestDeduplicator deduplicator;

    /** The calls of blocked replicas that have succeeded or are in flight. */
    private final Set<Call> startedCalls = new HashSet<>();

    /**
     * The latest transaction that any owner of each partition has reported as finished. That owner may continue with later writes, which
     * are in no file, so the parts up to this transaction have no order.
     */
    private final Map<Long, TransactionId> latestFinishedByArcId = new HashMap<>();

    private final List<Save> queuedSaves = new ArrayList<>();
    private final List<Runnable> waitingTasks = new ArrayList<>();
    private boolean isScanning;

    // Owned by the worker thread while isScanning.
    private long lastFileId;
    private long collectedBytes;

    LoggedBatchParts(NodeContext context, ReplicaRegistry replicas, LogStore logStore, SavedFiles files) {
        this.context = context;
        this.replicas = replicas;
        this.logStore = logStore;
        this.files = files;
        this.deduplicator = new RequestDeduplicator(context.scheduler());
    }

    void runMaintenance() {
        List<Call> calls = new ArrayList<>();
        for (ArcReplica replica : replicas.getAll()) {
            if (replica.getRaft().isBlockedByLogLoss() || replica.getRaft().isBlockedByOldCopies()) {
                calls.addAll(listCalls(replica.getArcId()));
            }
        }
        startedCalls.removeIf(call -> hasLeader(call.request().arcId()));
        calls.forEach(this::startCall);
    }

    void onOverride() {
        for (Placement placement : context.topology().get().getPlacements()) {
            if (placement.getInvolvedNodes().contains(context.nodeId())
                    && !hasLeader(placement.arc().id())) {
                listCalls(placement.arc().id()).forEach(this::startCall);
            }
        }
    }

    void onRequest(SaveBatchParts request, Consumer<Response> responder) {
        deduplicator.runOnce(request, responder, callback -> {
            List<Extent> extents = MutationSaver.listExtents(
                    request.arcId(), request.extent(), context.topology().get());
            TransactionId finished = request.lastFinished();
            if (finished != null) {
                latestFinishedByArcId.merge(
                        request.arcId(),
                        finished,
                        (first, second) -> second.number() > first.number() ? second : first);
            }
            queuedSaves.add(new Save(
                    request,
                    extents,
                    findFinishedIndexes(finished),
                    findFinishedIndexes(latestFinishedByArcId.get(request.arcId())),
                    new ArrayList<>(),
                    Collections.newSetFromMap(new IdentityHashMap<>()),
                    callback));
            startScan();
        });
    }

    /** Runs {@code task} once the files of all requests so far are complete. */
    void runAfterScans(Runnable task) {
        waitingTasks.add(task);
        startScan();
    }

    /** One scan serves all queued requests, so that a checkpoint does not overtake those of a root with many partitions. */
    private void startScan() {
        if (isScanning) {
            return;
        }
        if (queuedSaves.isEmpty()) {
            waitingTasks.forEach(context.scheduler()::defer);
            waitingTasks.clear();
            return;
        }
        isScanning = true;
        List<Save> saves = List.copyOf(queuedSaves);
        queuedSaves.clear();
        lastFileId = Math.max(lastFileId, context.scheduler().getWallClockMillis());
        Map<Long, Transactions> transactionsByArcId = new HashMap<>();
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null) {
                transactionsByArcId.put(replica.getArcId(), machine.getTransactions());
            }
        }
        context.store()
                .computeOffLoop(
                        () -> DocumentSaver.runFileTask(() -> scanLog(saves, transactionsByArcId)), response -> {
                            isScanning = false;
                            saves.forEach(save -> save.callback().accept(response));
                            startScan();
                        });
    }

    private boolean hasLeader(long arcId) {
        ArcReplica replica = replicas.find(arcId);
        return replica != null && replica.getRaft().hasLiveLeader();
    }

    /** Returns no call unless the arc starts inside a root. */
    private List<Call> listCalls(long arcId) {
        Topology topology = context.topology().get();
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        Placement placement = topology.findPlacement(arcId);
        Arc arc = machine != null ? machine.getArc() : placement != null ? placement.arc() : null;
        Position root = arc == null
                ? null
                : PositionCodec.findEnclosingRoot(arc.extent().interval().start());
        Arc coordinator = root == null ? null : topology.getArcIndex().findContaining(root);
        if (arc == null || coordinator == null) {
            return List.of();
        }
        SaveBatchParts request = new SaveBatchParts(
                arcId,
                arc.extent(),
                machine == null ? null : machine.getTransactions().lastFinished());
        return topology.getPlacement(coordinator.id()).getInvolvedNodes().stream()
                .map(nodeId -> new Call(nodeId, request))
                .toList();
    }

    private void startCall(Call call) {
        if (startedCalls.add(call)) {
            context.calls().call(call.nodeId(), call.request(), OwnerCalls.TIMEOUT_NANOS, response -> {
                if (response instanceof Response.ErrorResponse) {
                    startedCalls.remove(call);
                }
            });
        }
    }

    /** Returns the log index of the last transaction that the partition has finished, if this node can derive it from its number. */
    private Map<Long, Long> findFinishedIndexes(@Nullable TransactionId finished) {
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (finished != null && machine != null && machine.getArc().extent().contains(finished.root())) {
                long index = finished.number() - machine.getTransactions().numberOffset();
                if (index <= replica.getRaft().getLog().getLastIndex()) {
                    return Map.of(replica.getArcId(), index);
                }
            }
        }
        return Map.of();
    }

    private Response scanLog(List<Save> saves, Map<Long, Transactions> transactionsByArcId) throws IOException {
        collectedBytes = 0;
        logStore.scanRecords(record -> {
            if (WalCodec.decode(record) instanceof WalRecord.EntriesAppended(ReplicaId id, LogSlice slice)) {
                long index = slice.previousIndex();
                for (Entry entry : slice.entries()) {
                    index++;
                    if (UnappliedWrites.decodeCommand(entry) instanceof Command.BeginTransaction begin) {
                        collectParts(
                                saves,
                                id.arcId(),
                                index,
                                LoggedMutation.listWrites(
                                        id.arcId(),
                                        new LogPosition(entry.term(), index),
                                        begin,
                                        transactionsByArcId.get(id.arcId())));
                    }
                }
            }
        });
        writeFiles(saves);
        return new Response.Done();
    }

    private void collectParts(List<Save> saves, long arcId, long index, List<List<LoggedMutation>> writes) {
        for (Save save : saves) {
            if (index > save.finishedIndexesByArcId().getOrDefault(arcId, 0L)) {
                List<LoggedMutation> loggedParts = writes.stream()
                        .flatMap(List::stream)
                        .filter(logged -> save.request()
                                .extent()
                                .overlaps(logged.mutation().getInterval()))
                        .toList();
                save.mutations().addAll(loggedParts);
                List<Mutation> parts =
                        loggedParts.stream().map(LoggedMutation::mutation).toList();
                if (index <= save.latestFinishedIndexesByArcId().getOrDefault(arcId, 0L)) {
                    save.finishedMutations().addAll(parts);
                }
                collectedBytes += Mutation.countBytes(parts);
            }
        }
        if (collectedBytes >= MAX_FILE_BYTES) {
            writeFiles(saves);
        }
    }

    private void writeFiles(List<Save> saves) {
        for (Save save : saves) {
            long arcId = save.request().arcId();
            try {
                MutationSaver saver = new MutationSaver(
                        files,
                        arcId,
                        ++lastFileId,
                        MutationSaver.Source.COORDINATOR_LOG,
                        save.extents(),
                        /* isPending= */ false);
                saver.saveEarlierMutations(
                        save.mutations(),
                        mutation -> save.finishedMutations().contains(mutation) || saver.mayWriteOtherArc(mutation));
            } catch (IOException failure) {
                LOGGER.error("Cannot save the parts of batches that arc {} may have lost.", arcId, failure);
                throw new UncheckedIOException(failure);
            }
            save.mutations().clear();
            save.finishedMutations().clear();
        }
        collectedBytes = 0;
    }
}
