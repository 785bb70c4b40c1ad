package io.arcstore.node.replica;

import io.arcstore.node.change.PatchResolver;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.MutationEvaluator;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the committed entries of one replica in runs. It first loads the documents that a run depends on, off the event
 * loop if the cache lacks them. Nothing else writes to the arc meanwhile, so they are still current afterwards.
 *
 * <p>An entry that is large, or that reads large documents, is applied alone, when {@link WriteBudgets} has room for it.
 */
final class Applier {

    private static final int MAX_RUN_BYTES = ApplyScheduler.MAX_RUN_BYTES;

    /** The ratio of the heap of a decoded run to its encoded size, for the smallest mutations. */
    private static final int DECODED_SIZE_RATIO = 6;

    private static final int MAX_RUN_LENGTH = 1 << 14;

    private final ArcReplica replica;
    private final ArcStateMachine machine;
    private final BufferedStore store;
    private final Scheduler scheduler;
    private final WriteBudgets budgets;
    private final ApplyScheduler.Account account;
    private boolean isWaiting;
    private boolean isApplyingAlone;

    /** It shrinks when a run exceeds its working set, because the rest of that run is decoded again. */
    private int runLengthLimit = MAX_RUN_LENGTH;

    private record DecodedEntry(Entry entry, @Nullable Command command) {}

    Applier(ArcReplica replica, ArcStateMachine machine, NodeContext context, WriteBudgets budgets) {
        this.replica = replica;
        this.machine = machine;
        this.store = context.store();
        this.scheduler = context.scheduler();
        this.budgets = budgets;
        this.account = budgets.getApplyScheduler()
        .new Account(this::hasCommittedBacklog, replica::isAwaitedByWrites, this::resume);
    }

    void applyCommitted() {
        while (!isWaiting
                && isAttached()
                && machine.canApply()
                && machine.getAppliedIndex() < replica.getRaft().getLog().getCommitIndex()) {
            if (!account.tryStartRun()) {
                isWaiting = true;
                return;
            }
            if (countUnappliedBytes(1) > MAX_RUN_BYTES) {
                applyAlone();
            } else {
                startRun();
            }
        }
    }

    boolean isApplyingAlone() {
        return isApplyingAlone;
    }

    /** Returns whether a new entry would wait for more than one run, or for the store. */
    boolean hasBacklog() {
        return countLoggedBacklogBytes() > MAX_RUN_BYTES || store.isOverCapacity(1);
    }

    /** Returns the encoded size of all unapplied entries. */
    long countLoggedBacklogBytes() {
        RaftLog log = replica.getRaft().getLog();
        return log.getByteCount(machine.getAppliedIndex(), log.getLastIndex());
    }

    /** Returns the encoded size of the unapplied entries that are committed. */
    long countCommittedBacklogBytes() {
        RaftLog log = replica.getRaft().getLog();
        return log.getByteCount(machine.getAppliedIndex(), log.getCommitIndex());
    }

    private boolean hasCommittedBacklog() {
        return isAttached() && countCommittedBacklogBytes() > MAX_RUN_BYTES;
    }

    /** Returns the encoded size of the next {@code entryCount} entries. */
    private long countUnappliedBytes(int entryCount) {
        long appliedIndex = machine.getAppliedIndex();
        return replica.getRaft().getLog().getByteCount(appliedIndex, appliedIndex + entryCount);
    }

    private void startRun() {
        List<DecodedEntry> run = decodeRun(runLengthLimit);
        if (hasPatch(run.getFirst().command())) {
            applyAlone();
            return;
        }
        WorkingSet workingSet = createWorkingSet(run);
        if (workingSet.loadFromCache(store, machine.getKeyspace())) {
            applyRun(run, workingSet);
            return;
        }
        isWaiting = true;
        int runLength = run.size();
        long heapBytes = DECODED_SIZE_RATIO * countUnappliedBytes(runLength) + WorkingSet.MAX_JSON_BYTES;
        if (budgets.getRuns().tryAcquire(heapBytes)) {
            loadAndApplyRun(run, workingSet, heapBytes);
        } else {
            acquireWhileAttached(budgets.getRuns(), heapBytes, () -> {
                List<DecodedEntry> decodedAgain = decodeRun(runLength);
                loadAndApplyRun(decodedAgain, createWorkingSet(decodedAgain), heapBytes);
            });
        }
    }

    private WorkingSet createWorkingSet(List<DecodedEntry> run) {
        WorkingSet workingSet = new WorkingSet();
        for (DecodedEntry decoded : run) {
            if (decoded.command() != null) {
                machine.collectDependencies(decoded.command(), workingSet);
            }
        }
        return workingSet;
    }

    private void loadAndApplyRun(List<DecodedEntry> run, WorkingSet workingSet, long heapBytes) {
        workingSet.loadFromStore(store, machine.getKeyspace(), isLoaded -> {
            if (isLoaded) {
                resume();
                applyRun(run, workingSet);
            } else if (run.size() > 1) {
                // An earlier entry of the run may overwrite the damaged document.
                runLengthLimit = run.size() / 2;
                resume();
            } else {
                replica.suspendApplying(machine, this::resume);
            }
            budgets.getRuns().release(heapBytes);
        });
    }

    /** A run is consecutive writes, or one other entry, because those change what later entries depend on. */
    private List<DecodedEntry> decodeRun(int maxLength) {
        RaftLog log = replica.getRaft().getLog();
        List<DecodedEntry> run = new ArrayList<>();
        long appliedIndex = machine.getAppliedIndex();
        long lastIndex = Math.min(log.getCommitIndex(), appliedIndex + maxLength);
        for (long index = appliedIndex + 1;
                index <= lastIndex && (run.isEmpty() || log.getByteCount(appliedIndex, index) <= MAX_RUN_BYTES);
                index++) {
            Entry entry = log.getEntry(index);
            Command command = replica.decodeCommand(index, entry);
            boolean isWrite = Command.isPlainWrite(command) && !hasPatch(command);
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
        double storeShare = account.getStoreShare();
        runLengthLimit = Math.min(MAX_RUN_LENGTH, 2 * runLengthLimit);
        for (int offset = 0; offset < run.size() && isAttached(); offset++) {
            if (!applyEntry(run.get(offset), workingSet)) {
                runLengthLimit = Math.max(1, 2 * offset);
                if (offset == 0) {
                    applyAlone();
                } else {
                    isWaiting = true;
                    scheduler.schedule(0, this::resume); // Lets the event loop serve its sockets.
                }
                break;
            }
            if (store.isOverCapacity(storeShare)) {
                break;
            }
        }
        store.submitIfFull();
    }

    private void applyAlone() {
        isWaiting = true;
        isApplyingAlone = true;
        long heapBytes = MutationEvaluator.getMaxHeapBytes(
                countUnappliedBytes(1) + machine.getTransactions().countBytes());
        acquireWhileAttached(budgets.getLargeWrites(), heapBytes, () -> {
            DecodedEntry decoded = decodeRun(1).getFirst();
            WorkingSet workingSet = new WorkingSet();
            if (decoded.command() instanceof Command.ApplyChangeSet apply && hasPatch(apply)) {
                PatchResolver.resolvePatches(apply.changeSet(), store, machine.getKeyspace(), resolved -> {
                    if (resolved.isPresent() && isAttached()) {
                        applyEntry(
                                new DecodedEntry(decoded.entry(), new Command.ApplyChangeSet(resolved.get())),
                                workingSet);
                    }
                    finishApplyingAlone(heapBytes, resolved.isPresent());
                });
            } else if (applyEntry(decoded, workingSet)) {
                finishApplyingAlone(heapBytes, true);
            } else {
                workingSet.evaluateOffLoop(store, machine.getKeyspace(), isEvaluated -> {
                    if (isEvaluated && isAttached()) {
                        applyEntry(decoded, workingSet);
                    }
                    finishApplyingAlone(heapBytes, isEvaluated);
                });
            }
        });
    }

    private static boolean hasPatch(@Nullable Command command) {
        return command instanceof Command.ApplyChangeSet apply
                && apply.changeSet().hasPatch();
    }

    /** Large effects, and the encoded state of a transaction, stay on the heap until the store has written them. */
    private void finishApplyingAlone(long heapBytes, boolean areDocumentsIntact) {
        isApplyingAlone = false;
        if (areDocumentsIntact) {
            resume();
        } else {
            replica.suspendApplying(machine, this::resume);
        }
        Runnable release = () -> budgets.getLargeWrites().release(heapBytes);
        if (store.isOverCapacity(1) || machine.getTransactions().isOpen()) {
            store.runAfterWrites(release);
        } else {
            store.submitIfFull();
            release.run();
        }
    }

    /** Returns false, having changed nothing, if the entry exceeds the limits of {@code workingSet}. */
    private boolean applyEntry(DecodedEntry decoded, WorkingSet workingSet) {
        if (!machine.admitEntry(decoded.entry(), decoded.command())) {
            replica.restartApplier();
            return true;
        }
        long previousPutBytes = store.getPutBytes();
        Outcome outcome = machine.apply(decoded.entry(), decoded.command(), workingSet);
        if (outcome != null) {
            // A small patch can rewrite a large document.
            account.chargeBytes(Math.max(decoded.entry().getByteCount(), store.getPutBytes() - previousPutBytes));
            machine.getDamage().setNextEntryUnreadable(false);
            replica.onApplied(decoded.entry(), decoded.command(), outcome);
        }
        return outcome != null;
    }

    private void acquireWhileAttached(ByteSemaphore budget, long heapBytes, Runnable task) {
        budget.acquire(heapBytes, () -> {
            if (isAttached()) {
                task.run();
            } else {
                budget.release(heapBytes);
            }
        });
    }

    private void resume() {
        isWaiting = false;
        replica.markDirty();
    }

    private boolean isAttached() {
        return replica.isCurrentApplier(this);
    }
}
