package io.arcstore.node.lifecycle;

import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs steps on one node, records what it tells its peers, and checks recoveries against that. */
final class ModelNode {
    static final long PARENT_ARC_ID = 1;
    static final long LAST_ARC_ID = 3;

    /** What the messages of a replica have promised to keep. */
    private static final class Promise {
        long term;
        LogPosition logEnd = LogPosition.NONE;
    }

    /** Promises that depend on a completed sync. They hold after any crash, until the arc moves away. */
    private final Map<Long, Promise> promisesByArcId = new HashMap<>();

    /** These include terms that are not synced, and hold for any process that uses the incarnation id. */
    private final Map<List<Long>, Promise> promisesByIncarnation = new HashMap<>();

    private final List<ModelDisk> earlierDisks = new ArrayList<>();
    private ModelProcess process;
    private long lastNumber;
    private long lastTerm = 1;
    private long lastArcId = PARENT_ARC_ID;

    ModelNode() {
        process = startProcess(new ModelDisk(List.of(), Map.of(PARENT_ARC_ID, new LogPosition(1, 1)), null));
        syncLog();
    }

    // Each step returns false, having changed nothing, if it is not possible now.

    /** Appends an entry that is not committed yet. */
    boolean appendWrite(long arcId) {
        return appendEntry(arcId, ModelProcess.WRITE_KEY);
    }

    boolean applyEntries(long arcId) {
        if (!hasState(arcId) || process.getAppliedIndex(arcId) == getLog(arcId).getLastIndex()) {
            return false;
        }
        process.applyEntries(arcId, getLog(arcId).getLastIndex());
        return true;
    }

    boolean splitArc(long arcId) {
        return lastArcId < LAST_ARC_ID && hasState(arcId) && appendEntry(arcId, ++lastArcId) && applyEntries(arcId);
    }

    /** Votes in a new term, as an empty replica if the arc has moved away. */
    boolean castVote(long arcId) {
        DurableReplica replica = process.openReplicas.computeIfAbsent(arcId, this::openEmptyIfKnown);
        if (replica == null) {
            return false;
        }
        long term = ++lastTerm;
        replica.getLog().observeTerm(term);
        replica.recordHardState();
        getPromise(replica).term = term;
        Promise promise = getPromise(arcId);
        process.log.runWhenDurable(() -> promise.term = term);
        return true;
    }

    boolean moveAway(long arcId) {
        if (!process.openReplicas.containsKey(arcId) || !isApplied(arcId)) {
            return false;
        }
        process.openReplicas.remove(arcId);
        promisesByArcId.remove(arcId);
        deleteState(arcId);
        process.lifecycle.destroyReplica(arcId);
        return true;
    }

    /** Discards the state if there is one, and otherwise installs a later one. */
    boolean advanceSnapshot(long arcId) {
        DurableReplica replica = process.openReplicas.computeIfAbsent(arcId, this::openEmptyIfKnown);
        if (replica == null || !isApplied(arcId) || !replica.canDiscardState()) {
            return false;
        }
        if (hasState(arcId)) {

            deleteState(arcId);
            return true;
        }
        LogPosition position = new LogPosition(lastTerm, 100 * ++lastNumber);
        process.appliedPositions.put(arcId, position);
        process.disk.writeStore(process.appliedPositions);
        flushStore();
        process.attachState(replica, position);
        replica.recordSnapshot();

        getPromise(arcId).logEnd = position;
        getPromise(replica).logEnd = position;
        return true;
    }

    boolean startCheckpoint() {
        return process.checkpointer.runMaintenance();
    }

    boolean syncLog() {
        return process.disk.syncLog();
    }

    boolean flushStore() {
        return process.disk.flushStore();
    }

    boolean restartProcess() {
        process = startProcess(process.disk.copyDurableContent());
        return true;
    }

    /** Does what the event loop does after every input. */
    void finishStep() {
        process.lifecycle.runMaintenance(0, _ -> false);
        process.log.flush();
        earlierDisks.add(process.disk.copyDurableContent());
    }

    /** Recovers from every disk that a crash, damage or a rollback can leave now, and returns their number. */
    int checkRecoveries() {
        List<ModelDisk> crashImages = process.disk.listCrashImages();
        List<ModelDisk> damagedImages = process.disk.listDamagedImages();
        crashImages.forEach(image -> checkPromises(recoverReplicas(image), false));
        damagedImages.forEach(image -> checkPromises(recoverReplicas(image), true));
        earlierDisks.forEach(earlier -> checkIncarnations(recoverReplicas(earlier.restoreOver(process.disk))));
        return crashImages.size() + damagedImages.size() + earlierDisks.size();
    }

    /** Checks that a restart after a sync leaves every replica with a state machine a voter. */
    void checkIncarnationsSurvive() {
        syncLog();
        ModelProcess recovered = recoverReplicas(process.disk.copyDurableContent());
        for (long arcId : process.appliedPositions.keySet()) {
            require(
                    recovered.openReplicas.get(arcId).getIncarnationId()
                            == process.openReplicas.get(arcId).getIncarnationId(),
                    arcId,
                    "has a new incarnation id");
        }
    }

    private ModelProcess recoverReplicas(ModelDisk image) {
        ModelProcess recovered = startProcess(image);
        for (long arcId = PARENT_ARC_ID; arcId <= lastArcId; arcId++) {
            DurableReplica replica = recovered.openReplicas.computeIfAbsent(arcId, recovered.lifecycle::openEmpty);
            require(replica != null, arcId, "awaits a split that its parent does not apply");
            if (recovered.appliedPositions.containsKey(arcId)) {
                recovered.applyEntries(arcId, replica.getLog().getCommitIndex());
            }
        }
        return recovered;
    }

    private void checkPromises(ModelProcess recovered, boolean isDamaged) {
        checkIncarnations(recovered);
        promisesByArcId.forEach((arcId, promise) -> {
            RaftLog log = recovered.openReplicas.get(arcId).getLog();
            if (isDamaged) {
                // A replica without a state counts as a copy in no election.
                require(
                        !recovered.appliedPositions.containsKey(arcId)
                                || !promise.logEnd.isAfter(LogPosition.max(log.getEnd(), log.getLostEnd())),
                        arcId,
                        "has lost entries and does not report it");
            } else {
                require(log.getCurrentTerm() >= promise.term, arcId, "has lost a synced term");
                require(!promise.logEnd.isAfter(log.getEnd()), arcId, "has lost acknowledged entries");
            }
        });
    }

    private void checkIncarnations(ModelProcess recovered) {
        recovered.openReplicas.forEach((arcId, replica) -> {
            Promise promise =
                    promisesByIncarnation.getOrDefault(List.of(arcId, replica.getIncarnationId()), new Promise());
            require(
                    replica.getLog().getCurrentTerm() >= promise.term
                            && !promise.logEnd.isAfter(replica.getLog().getEnd()),
                    arcId,
                    "keeps the id of an incarnation whose term or entries it lacks");
        });
    }

    private static void require(boolean condition, long arcId, String violation) {
        if (!condition) {
            throw new AssertionError("arc " + arcId + " " + violation);
        }
    }

    private boolean appendEntry(long arcId, long key) {
        if (!hasState(arcId)) {
            return false;
        }
        DurableReplica replica = process.openReplicas.get(arcId);
        RaftLog log = replica.getLog();
        long term = log.getCurrentTerm();
        LogSlice slice = new LogSlice(
                log.getLastIndex(),
                log.getLastTerm(),
                List.of(new Entry(term, key, new byte[1], null)),
                log.getCommitIndex(),
                term);
        log.replay(slice, 0);
        List<Promise> promises = List.of(getPromise(arcId), getPromise(replica));
        replica.appendEntries(
                slice,
                () -> promises.forEach(promise -> promise.logEnd = LogPosition.max(promise.logEnd, slice.getEnd())));
        return true;
    }

    /** A node creates no empty replica while an older arc on it may still split into that one. */
    private DurableReplica openEmptyIfKnown(long arcId) {
        boolean mayBeSplitOff = process.appliedPositions.keySet().stream()
                .anyMatch(otherId -> otherId < arcId
                        && process.getAppliedIndex(otherId) < getLog(otherId).getLastIndex());
        return arcId > lastArcId || mayBeSplitOff ? null : process.lifecycle.openEmpty(arcId);
    }

    private void deleteState(long arcId) {
        process.appliedPositions.remove(arcId);
        process.disk.writeStore(process.appliedPositions);
    }

    private boolean hasState(long arcId) {
        return process.appliedPositions.containsKey(arcId);
    }

    private boolean isApplied(long arcId) {
        return !hasState(arcId)
                || process.getAppliedIndex(arcId) >= getLog(arcId).getCommitIndex();
    }

    private RaftLog getLog(long arcId) {
        return process.openReplicas.get(arcId).getLog();
    }

    private Promise getPromise(long arcId) {
        return promisesByArcId.computeIfAbsent(arcId, _ -> new Promise());
    }

    private Promise getPromise(DurableReplica replica) {
        return promisesByIncarnation.computeIfAbsent(
                List.of(replica.getId().arcId(), replica.getIncarnationId()), _ -> new Promise());
    }

    private ModelProcess startProcess(ModelDisk disk) {
        return new ModelProcess(disk, () -> ++lastNumber);
    }
}
