package io.arcstore.node.replica;

import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the committed entries of one replica in runs. It first loads the documents that a run depends on, off the event
 * loop if the cache lacks them. Nothing else writes to the arc meanwhile, so they are still current afterwards.
 */
final class Applier {

    private static final int MAX_RUN_BYTES = 1 << 20;

    /** A long backlog refills the store as soon as it has room, so it must leave a part to the other replicas. */
    private static final double BACKLOG_STORE_SHARE = 0.75;

    private final ArcReplica replica;
    private final ArcStateMachine machine;
    private final BufferedStore store;
    private boolean isWaiting;

    private record DecodedEntry(Entry entry, @Nullable Command command) {}

    Applier(ArcReplica replica, ArcStateMachine machine, BufferedStore store) {
        this.replica = replica;
        this.machine = machine;
        this.store = store;
    }

    void applyCommitted() {
        while (!isWaiting
                && isAttached()
                && !machine.getDamage().hasDivergedState()
                && !machine.getDamage().isStoreBehind()
                && machine.getAppliedIndex() < replica.getRaft().getLog().getCommitIndex()) {
            if (store.isBackedUp(getStoreShare())) {
                isWaiting = true;
                store.runAfterWrites(this::resume);
                return;
            }
            List<DecodedEntry> run = decodeRun();
            WorkingSet workingSet = new WorkingSet();
            for (DecodedEntry decoded : run) {
                if (decoded.command() != null) {
                    machine.collectDependencies(decoded.command(), workingSet);
                }
            }
            if (workingSet.loadFromCache(store, machine.getKeyspace())) {
                applyRun(run, workingSet);
            } else {
                isWaiting = true;
                workingSet.loadFromStore(store, machine.getKeyspace(), isLoaded -> {
                    if (isLoaded) {
                        continueRun(run, workingSet);
                    } else {
                        replica.suspendApplying(machine, this::resume);
                    }
                });
            }
        }
    }

    /** Returns whether a new entry would wait for more than one run, or for the store. */
    boolean hasBacklog() {
        RaftLog log = replica.getRaft().getLog();
        return log.getByteCount(machine.getAppliedIndex(), log.getLastIndex()) > MAX_RUN_BYTES || store.isBackedUp(1);
    }

    /** Returns the share of the store's limit of unwritten bytes up to which this replica may apply entries. */
    private double getStoreShare() {
        RaftLog log = replica.getRaft().getLog();
        return isAttached() && log.getByteCount(machine.getAppliedIndex(), log.getCommitIndex()) > MAX_RUN_BYTES
                ? BACKLOG_STORE_SHARE
                : 1;
    }

    /** A run is consecutive writes, or one other entry, because those change what later entries depend on. */
    private List<DecodedEntry> decodeRun() {
        RaftLog log = replica.getRaft().getLog();
        List<DecodedEntry> run = new ArrayList<>();
        long appliedIndex = machine.getAppliedIndex();
        for (long index = appliedIndex + 1;
                index <= log.getCommitIndex() && log.getByteCount(appliedIndex, index - 1) < MAX_RUN_BYTES;
                index++) {
            Entry entry = log.getEntry(index);
            Command command = entry.command().length == 0 ? null : Command.CODEC.decode(entry.command());
            boolean isWrite = command instanceof Command.ApplyWrite;
            if (isWrite || run.isEmpty()) {
                run.add(new DecodedEntry(entry, command));
            }
            if (!isWrite) {
                break;
            }
        }
        return run;
    }

    private void applyRun(List<DecodedEntry> run, WorkingSet workingSet) {
        machine.getDamage().setSuspended(false);
        double storeShare = getStoreShare();
        for (int offset = 0; offset < run.size() && isAttached(); offset++) {
            DecodedEntry decoded = run.get(offset);
            List<ArcState> pieces = new ArrayList<>(0);
            Outcome outcome = machine.apply(decoded.entry(), decoded.command(), workingSet, pieces::add);
            if (outcome == null) {
                List<DecodedEntry> remainder = run.subList(offset, run.size());
                isWaiting = workingSet.startDeferredEvaluation(
                        store, isEvaluated -> continueRun(isEvaluated ? remainder : List.of(), workingSet));
                if (!isWaiting && offset == 0) {
                    throw new IllegalStateException("the working set of arc " + replica.getArcId()
                            + " lacks a document of entry " + (machine.getAppliedIndex() + 1));
                }
                break;
            }
            replica.onApplied(decoded.entry(), decoded.command(), outcome, pieces);
            if (store.isBackedUp(storeShare)) {
                break; // Small patches can produce large documents.
            }
        }
        store.submitIfFull();
    }

    private void continueRun(List<DecodedEntry> run, WorkingSet workingSet) {
        resume();
        applyRun(run, workingSet);
    }

    private void resume() {
        isWaiting = false;
        replica.markDirty();
    }

    private boolean isAttached() {
        return machine.equals(replica.findMachine());
    }
}
