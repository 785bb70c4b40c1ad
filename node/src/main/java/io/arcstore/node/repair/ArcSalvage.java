package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.topology.ControllerStore;
import io.arcstore.protocol.AppliedOutcomes;
import io.arcstore.protocol.LoggedOutcomes;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse.IntervalContents;
import io.arcstore.protocol.RepairResponse.OutcomeList;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.LogPosition;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last resort for an arc that no owner has intact. Only an operator starts it.
 *
 * <ol>
 *   <li>Every owner freezes its replica durably. None can then acknowledge a write that depends on a document which is lost here.
 *   <li>The salvage ends unless this replica has the highest applied index, so that it has every outcome that an owner knows.
 *   <li>The other owners {@linkplain ReplicaCatchUp catch up} to that index.
 *   <li>If rows of this replica are damaged, it leaves the salvage to an owner at that index whose rows are intact. Without one, it
 *       deletes the marked rows, which may be outdated. Rows hold no acknowledged document, so they are not saved.
 *   <li>This replica fills its damaged intervals from the owners whose content of them is intact and valid at that index.
 *   <li>Every owner saves what it can read of the remaining intervals, its logged writes in them, and those that may depend on them.
 *   <li>This replica empties them, and stores the outcomes from the most current log, by which it will apply those writes.
 *   <li>It flushes and unfreezes, and serves once the {@link SalvageProposer} has logged the salvage. The other owners stay frozen until
 *       they have its snapshot, and one that was not frozen stops at that entry.
 * </ol>
 *
 * <p>Invariant: every value in an emptied interval that an owner can read, in its store or its log, is in a saved file.
 *
 * <p>A failure or a crash leaves the replicas frozen, and the operator repeats the salvage.
 */
final class ArcSalvage {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArcSalvage.class);
    private static final long STEP_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final BufferedStore store;
    private final Counters counters;
    private final TopologyCache topology;
    private final RandomGenerator random;
    private final OwnerCalls owners;

    ArcSalvage(NodeContext context, OwnerCalls owners) {
        this.store = context.store();
        this.counters = context.counters();
        this.topology = context.topology();
        this.random = context.random();
        this.owners = owners;
    }

    /** {@code callback} gets an error, or {@link Response.Done} also if another owner must do the salvage. */
    void salvageReplica(ArcReplica replica, long fileId, Consumer<Response> callback) {
        Request freeze = new RepairRequest.FreezeReplica(replica.getArcId());
        Attempt attempt = new Attempt(replica, fileId, callback);
        attempt.callOwners(freeze, attempt::compareIndexes);
    }

    private final class Attempt {
        private final ArcReplica replica;
        private final ArcStateMachine machine;
        private final int keyPrefix;
        private final long fileId;
        private final Consumer<Response> callback;
        private final long salvageId = random.nextLong() | 1;

        Attempt(ArcReplica replica, long fileId, Consumer<Response> callback) {
            this.replica = replica;
            this.machine = Objects.requireNonNull(replica.findMachine());
            this.keyPrefix = machine.getKeyspace().keyPrefix();
            this.fileId = fileId;
            this.callback = callback;
        }

        void compareIndexes() {
            owners.readIntervals(
                    replica,
                    machine.getState(),
                    List.of(),
                    responses -> continueAfter(responses.values(), () -> {
                        if (responses.values().stream().anyMatch(this::isBetterSource)) {
                            callback.accept(new Response.Done());
                        } else {
                            catchUpOwners();
                        }
                    }));
        }

        private void catchUpOwners() {
            AppliedOutcomes outcomes = ReplicaCatchUp.findAppliedOutcomes(machine);
            if (outcomes == null) {
                salvageRows();
            } else {
                callOwners(new RepairRequest.CatchUpReplica(replica.getArcId(), outcomes), this::salvageRows);
            }
        }

        private boolean isBetterSource(Response response) {
            return response instanceof IntervalContents contents
                    && (contents.isReplicaIntact() || contents.appliedIndex() > machine.getAppliedIndex());
        }

        private void salvageRows() {
            readMarks(RowMarks.getKeyPrefix(machine.getArc().extent()), marks -> {
                if (marks.isEmpty()) {
                    salvageNextMarks();
                    return;
                }
                owners.readIntervals(
                        replica,
                        machine.getState(),
                        List.of(),
                        responses -> continueAfter(responses.values(), () -> {
                            if (responses.values().stream().anyMatch(this::hasIntactRows)) {
                                callback.accept(new Response.Done());
                            } else {
                                deleteRows(marks);
                            }
                        }));
            });
        }

        private boolean hasIntactRows(Response response) {
            return response instanceof IntervalContents contents
                    && contents.appliedIndex() >= machine.getAppliedIndex()
                    && !contents.hasDamagedRows();
        }

        private void deleteRows(List<Interval> marks) {
            LOGGER.warn(
                    "No owner of arc {} has intact hidden rows. Those of {} damaged intervals are deleted,"
                            + " so a repetition of an idempotency key in them takes effect again.",
                    replica.getArcId(),
                    marks.size());
            Stripe stripe = machine.getArc().extent().stripe();
            marks.forEach(mark -> store.add(new StoreOperation.PurgeRows(new Extent(mark, stripe), List.of()), 0));
            counters.add(Counter.EMPTIED_RANGES, marks.size());
            store.flush(() -> continueAfter(List.of(), this::salvageRows));
        }

        private void salvageNextMarks() {
            readNextMarks(marks -> owners.readIntervals(
                    replica,
                    machine.getState(),
                    marks,
                    responses -> continueAfter(responses.values(), () -> fillMarks(marks, responses))));
        }

        /**
         * Reads on from only the owners whose {@code previousResponses} were truncated, because a lagging owner delays each of its
         * responses. These reads prove no loss: that takes the responses of all owners.
         */
        private void copyRemainingChunks(Map<String, Response> previousResponses) {
            List<String> sourceIds = previousResponses.entrySet().stream()
                    .filter(entry ->
                            entry.getValue().requireType(IntervalContents.class).continuation() != null)
                    .map(Map.Entry::getKey)
                    .toList();
            if (sourceIds.isEmpty()) {
                salvageNextMarks();
                return;
            }
            readNextMarks(marks -> owners.readIntervals(
                    replica,
                    sourceIds,
                    machine.getState(),
                    marks,
                    responses -> continueAfter(responses.values(), () -> {
                        for (Response response : responses.values()) {
                            IntervalContents contents = response.requireType(IntervalContents.class);
                            replaceIntervals(contents.intervals(), contents.documents());
                        }
                        copyRemainingChunks(responses);
                    })));
        }

        /** Ends the salvage instead of calling {@code onMarks} if no mark remains. */
        private void readNextMarks(Consumer<List<Interval>> onMarks) {
            readMarks(keyPrefix, marks -> {
                if (marks.isEmpty()) {
                    finishSalvage();
                } else {
                    onMarks.accept(marks);
                }
            });
        }

        private void readMarks(int markPrefix, Consumer<List<Interval>> onRead) {
            Interval interval = machine.getArc().extent().interval();
            store.readSnapshot(
                    DamagedDataException.catchIn(view -> listMarks(view, markPrefix, interval)),
                    marks -> marks.ifPresentOrElse(
                            onRead,
                            () -> callback.accept(Response.ErrorResponse.of(
                                    ErrorCode.UNAVAILABLE, "the store has found more damage"))));
        }

        /** Also a salvage that has emptied nothing is logged, because its replica may have stopped at the entry of an earlier one. */
        private void finishSalvage() {
            Runnable unfreeze = () -> store.flush(() -> continueAfter(List.of(), this::unfreezeReplica));
            if (replica.getArcId() == Arc.CONTROLLER_ID) {
                unfreeze.run();
            } else {
                prepareReplay(List.of(), unfreeze);
            }
        }

        private static List<Interval> listMarks(StoreView view, int markPrefix, Interval interval) {
            List<Interval> marks = new ArrayList<>();
            Interval remainder = interval;
            Interval mark;
            while (marks.size() < IntervalSource.MAX_INTERVALS
                    && !remainder.isEmpty()
                    && (mark = view.findDamagedInterval(markPrefix, remainder)) != null) {
                marks.add(mark);
                remainder = new Interval(mark.end(), remainder.end());
            }
            return marks;
        }

        private void fillMarks(List<Interval> marks, Map<String, Response> responses) {
            IntervalSet missing = IntervalSet.copyOf(marks);
            for (Response response : responses.values()) {
                IntervalContents contents = response.requireType(IntervalContents.class);
                replaceIntervals(contents.intervals(), contents.documents());
                contents.intervals().forEach(missing::remove);
                Position continuation = contents.continuation();
                if (continuation != null) {
                    // The next round asks for the marks after the end of this reply.
                    missing.remove(new Interval(continuation, marks.getLast().end()));
                }
            }
            List<Interval> lost = missing.toList();
            if (lost.isEmpty()) {
                copyRemainingChunks(responses);
            } else if (replica.getArcId() == Arc.CONTROLLER_ID) {
                // Every node also keeps the topology outside the arc of the controller.
                replaceIntervals(
                        lost,
                        ControllerStore.createInitialDocuments(topology.get()).stream()
                                .filter(document -> missing.findContaining(document.position()) != null)
                                .toList());
                salvageNextMarks();
            } else {
                callOwners(
                        new RepairRequest.SaveIntervals(replica.getArcId(), fileId, keyPrefix, lost),
                        () -> prepareReplay(lost, this::salvageNextMarks));
            }
        }

        private void prepareReplay(List<Interval> lost, Runnable nextStep) {
            owners.callOwners(
                    replica,
                    new RepairRequest.PrepareReplay(replica.getArcId(), fileId, lost),
                    STEP_TIMEOUT_NANOS,
                    responses -> continueAfter(responses.values(), () -> {
                        emptyIntervals(lost, responses.values());
                        nextStep.run();
                    }));
        }

        /** The most current log of an arc holds all its committed entries. The state is durable no later than the deletion. */
        private void emptyIntervals(List<Interval> lost, Collection<Response> responses) {
            Map<Long, LoggedOutcomes> logsByArcId = new TreeMap<>();
            List<LoggedOutcomes> logs = new ArrayList<>();
            for (Response response : responses) {
                for (LoggedOutcomes log :
                        response.requireType(OutcomeList.class).logs()) {
                    if (log.logEnd().equals(LogPosition.NONE)) {
                        logs.add(log);
                    } else {
                        logsByArcId.merge(
                                log.arcId(),
                                log,
                                (first, second) -> second.logEnd().isAfter(first.logEnd()) ? second : first);
                    }
                }
            }
            logs.addAll(logsByArcId.values());
            machine.getOutcomes().beginReplay(salvageId, lost, logs);
            machine.scheduleStore();
            replaceIntervals(lost, List.of());
            counters.add(Counter.EMPTIED_RANGES, lost.size());
        }

        /** Replaces whole intervals, so that a deleted document stays absent. */
        private void replaceIntervals(List<Interval> intervals, List<StoredDocument> documents) {
            long arcId = replica.getArcId();
            intervals.forEach(interval -> store.add(new StoreOperation.DeleteInterval(arcId, keyPrefix, interval), 0));
            documents.forEach(document ->
                    store.add(new StoreOperation.PutDocument(arcId, keyPrefix, document), document.getByteCount()));
            counters.add(Counter.REPAIRED_DOCUMENTS, documents.size());
        }

        private void unfreezeReplica() {
            machine.invalidateCache();
            machine.storeFrozen(false);
            machine.getDamage().setNextEntryUnreadable(false);
            machine.getDamage().updateMarks(false);
            replica.markDirty();
            store.flush(() -> callback.accept(new Response.Done()));
        }

        void callOwners(Request request, Runnable nextStep) {
            owners.callOwners(
                    replica, request, STEP_TIMEOUT_NANOS, responses -> continueAfter(responses.values(), nextStep));
        }

        private void continueAfter(Collection<Response> responses, Runnable nextStep) {
            if (machine.equals(replica.findMachine())) {
                responses.stream()
                        .filter(Response.ErrorResponse.class::isInstance)
                        .findFirst()
                        .ifPresentOrElse(callback, nextStep);
            } else {
                callback.accept(new Response.Done());
            }
        }
    }
}
