package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Move;
import io.arcstore.model.Placement;
import io.arcstore.model.Split;
import io.arcstore.model.Usage;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.lifecycle.DurableReplica;
import io.arcstore.node.lifecycle.PartialSnapshots;
import io.arcstore.node.lifecycle.ReplicaLifecycle;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.OutcomeTracker;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.wire.FormatVersions;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.RaftMessage;
import io.arcstore.raft.RaftNode;
import io.arcstore.raft.TargetConfiguration;
import io.arcstore.raft.Voter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a replica of one arc. It has no state machine before its first snapshot, while a snapshot replaces
 * its documents, and after it is closed.
 */
public final class ArcReplica {
    /** The bytes of unapplied entries beyond which a leader refuses writes and a follower drops appends. */
    private static final long MAX_UNAPPLIED_BYTES = 24 << 20;

    /** Any key other than {@link Entry#ALL_KEYS}, so that reads on followers do not wait for the entry. */
    public static final long NO_ROOT_KEY = ~Entry.ALL_KEYS;

    /** Makes an entry a barrier for evaluations. It is not {@link Entry#ALL_KEYS}, so reads do not wait for it. */
    public static final long BARRIER_KEY = 1;

    /** The entry with the outcomes can follow the largest patches, whose evaluation takes seconds. */
    private static final long OUTCOME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final Outcome UNLOGGED_OUTCOME =
            new Outcome.Refused(ErrorCode.OUTCOME_UNKNOWN, "the leader could not log the outcome of the write", false);

    private static final int MAX_WAITERS = 4096;
    private static final long SUSPENSION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long arcId;
    private final DurableReplica durable;
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final RaftNode raft;
    private final ReplicaPublisher publisher;
    private final Proposals proposals = new Proposals();
    private final Waiters waiters = new Waiters();
    /** Their writes are already admitted, so they do not count toward {@link #MAX_WAITERS}. */
    private final Waiters outcomeWaiters = new Waiters();

    private final OutcomeProposer outcomeProposer;
    private final AppendAdmission appendAdmission;
    private final RecoveryCommands recoveryCommands;
    private @Nullable ArcStateMachine machine;
    private @Nullable Applier applier;
    private @Nullable Placement placement;
    /** The extent that a snapshot is being written to. */
    private @Nullable Arc installingArc;
    /** How much of that snapshot has arrived. */
    private Usage receivedUsage = Usage.ZERO;
    /** The state of that snapshot, from when it is stored until it is durable. */
    private @Nullable ArcStateMachine installingMachine;

    /** The term in which this replica leads, or 0. */
    private long ledTerm;

    /** The last entry of this leader's log that is from an earlier term, or that can change the arc without being a change set. */
    private long barrierIndex;

    private boolean wasEstablishedLeader;
    private boolean isPlacementOperationProposed;
    private boolean isClosed;

    boolean isDirty;
    boolean isTicking;

    /** The log of {@code durable} is already attached to {@code machine}, if there is one. */
    ArcReplica(
            DurableReplica durable, @Nullable ArcStateMachine machine, ReplicaRegistry replicas, NodeContext context) {
        this.arcId = durable.getId().arcId();
        this.durable = durable;
        this.context = context;
        this.replicas = replicas;
        this.raft = new RaftNode(
                new Voter(context.nodeId(), durable.getIncarnationId()),
                durable.getLog(),
                new ArcRaftHost(this, replicas, context));
        this.publisher = new ReplicaPublisher(arcId, raft, replicas.getPublished(), this::markDirty);
        this.appendAdmission = new AppendAdmission(this, context, replicas.getWriteBudgets());
        this.outcomeProposer = new OutcomeProposer(this, context);
        this.recoveryCommands = new RecoveryCommands(this, context, replicas::isRollbackAccepted);
        this.machine = machine;
        this.applier = machine == null ? null : createApplier(machine);
    }

    public long getArcId() {
        return arcId;
    }

    /** Returns the Raft instance. A caller that gives it input then calls {@link #markDirty}. */
    public RaftNode getRaft() {
        return raft;
    }

    public @Nullable ArcStateMachine findMachine() {
        return machine;
    }

    public @Nullable Placement findPlacement() {
        return placement;
    }

    public RecoveryCommands getRecoveryCommands() {
        return recoveryCommands;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Returns the descriptor of the positions that this replica occupies in the store. */
    public @Nullable Arc findOccupiedArc() {
        return machine == null ? installingArc : machine.getArc();
    }

    /** Returns whether every entry known to be committed is applied. */
    public boolean isApplied() {
        return machine == null || machine.getAppliedIndex() >= raft.getLog().getCommitIndex();
    }

    /** Returns whether the next committed entry is being evaluated off the event loop, or waits for the memory for that. */
    public boolean isApplyingLargeEntry() {
        return applier != null && applier.isApplyingAlone();
    }

    public boolean isOverloaded() {
        return waiters.getCount() >= MAX_WAITERS
                || (applier != null && applier.countLoggedBacklogBytes() > MAX_UNAPPLIED_BYTES);
    }

    /** Returns whether {@link WriteBudgets} refused the last entries from the leader. */
    public boolean isOverEntryBudget() {
        return appendAdmission.isOverEntryBudget();
    }

    public Integrity getIntegrity() {
        return machine == null ? Integrity.INTACT : machine.getDamage().getIntegrity();
    }

    /** Returns whether the replica is frozen or has an unlogged salvage. It then proposes no command but that of a salvage. */
    public boolean isInSalvage() {
        return machine != null
                && (machine.getDamage().isFrozen() || machine.getOutcomes().hasUnloggedSalvage());
    }

    /** Takes note that another replica has committed the entry {@code index} of {@code term}. */
    public void observeCommit(long index, long term) {
        raft.observeCommit(index, term);
        markDirty();
    }

    public void countRead() {
        publisher.getPublished().countRead();
    }

    ReplicaPublisher getPublisher() {
        return publisher;
    }

    /** Makes the replica store, send and apply what it can at the end of this iteration of the event loop. */
    public void markDirty() {
        replicas.markDirty(this);
    }

    /** Proposes a command, which {@link RaftNode#canPropose} must allow. {@code callback} runs exactly once. */
    public void propose(long rootHash, Command command, Consumer<Outcome> callback) {
        if (!context.topology().isEnabled(command)) {
            Outcome refusal =
                    new Outcome.Refused(ErrorCode.INVALID_REQUEST, FormatVersions.describeUnsupported(command), false);
            context.scheduler().defer(() -> callback.accept(refusal));
            return;
        }
        proposeEncoded(
                rootHash,
                Command.CODEC.encode(command),
                command instanceof Command.BeginTransaction || command instanceof Command.RecordSalvage
                        ? command
                        : null,
                callback);
        if (rootHash != NO_ROOT_KEY) {
            barrierIndex = raft.getLog().getLastIndex();
        }
    }

    /** Returns whether this leader has applied every entry that its own change sets do not describe. It may first log a recovery. */
    public boolean hasAppliedBarrier() {
        trackLeadership();
        recoveryCommands.proposeAfterOverride();
        return machine != null && machine.getAppliedIndex() >= barrierIndex;
    }

    /** Returns a number that changes with each new barrier; see {@link #hasAppliedBarrier}. */
    public long getBarrierIndex() {
        return barrierIndex;
    }

    /** Proposes {@code changeSet}, as {@link #hasAppliedBarrier} has just allowed. This replica applies {@code resolved}, which has no patch. */
    public void proposeChangeSet(long rootHash, ChangeSet changeSet, ChangeSet resolved, Consumer<Outcome> callback) {
        long index = raft.propose(
                changeSet.affectsPages() ? rootHash : NO_ROOT_KEY,
                Command.CODEC.encode(new Command.ApplyChangeSet(changeSet)));
        proposals.add(index, raft.getTerm(), new Command.ApplyChangeSet(resolved), callback);
        markDirty();
    }

    /** A caller that holds the mutations until {@code callback} passes {@code decoded}, so that applying does not copy them. */
    public void proposeEncoded(long rootHash, byte[] command, @Nullable Command decoded, Consumer<Outcome> callback) {
        if (isInSalvage() && !(decoded instanceof Command.RecordSalvage)) {
            Outcome refusal = new Outcome.Refused(
                    ErrorCode.UNAVAILABLE, "the leader of arc " + arcId + " awaits its repair", false);
            // Some callers propose again at once.
            context.scheduler().schedule(SUSPENSION_RETRY_NANOS, () -> callback.accept(refusal));
            return;
        }
        trackLeadership();
        recoveryCommands.proposeAfterOverride();
        proposals.add(raft.propose(rootHash, command), raft.getTerm(), decoded, callback);
        markDirty();
    }

    /** Runs {@code task} later, once: when {@code condition} holds, at {@code deadlineNanos}, or when the replica closes. */
    public void await(BooleanSupplier condition, long deadlineNanos, Runnable task) {
        if (isClosed) {
            context.scheduler().defer(task);
        } else {
            waiters.add(condition, deadlineNanos, task);
            replicas.startTicking(this);
        }
    }

    /**
     * Passes {@code outcome} to {@code callback} once the outcomes of all entries applied so far are logged, which is usually at once.
     * After a timeout or the loss of the leadership, it passes OUTCOME_UNKNOWN instead.
     */
    public void confirmOutcome(Outcome outcome, Consumer<Outcome> callback) {
        ArcStateMachine applied = machine;
        if (applied == null) {
            callback.accept(UNLOGGED_OUTCOME);
            return;
        }
        OutcomeTracker outcomes = applied.getOutcomes();
        long index = applied.getAppliedIndex();
        if (outcomes.isLoggedThrough(index)) {
            callback.accept(outcome);
        } else {
            replicas.startTicking(this);
            outcomeWaiters.add(
                    () -> outcomes.isLoggedThrough(index) || !raft.isLeader(),
                    context.getNanos() + OUTCOME_TIMEOUT_NANOS,
                    () -> callback.accept(outcomes.isLoggedThrough(index) ? outcome : UNLOGGED_OUTCOME));
        }
    }

    public @Nullable ReplicaStatus findStatus() {
        Arc arc = machine != null ? machine.getArc() : placement != null ? placement.arc() : null;
        if (arc == null) {
            return null;
        }
        return new ReplicaStatus(
                arc,
                machine == null ? List.of() : machine.getState().lastSplitChildren(),
                raft.hasLiveLeader() ? raft.getLeaderId() : null,
                raft.isVoter(),
                installingArc == null ? context.store().getUsage(arcId) : receivedUsage,
                context.store().isUsageExact(arcId),
                raft.getLiveVoters(),
                raft.getAwaitedNodes(),
                publisher.getPublished().getReadCount(),
                machine == null ? 0 : machine.getWriteSample().getMutationCount(),
                getIntegrity() != Integrity.INTACT,
                getIntegrity() == Integrity.UNREPAIRABLE,
                raft.isBlockedByLogLoss(),
                raft.isBlockedByOldCopies(),
                machine == null || installingArc != null || machine.getDamage().isRebuilding() || raft.isCatchingUp(),
                raft.getLaggingFollowerIds(),
                raft.getSnapshotReceiverIds());
    }

    /** Returns whether the snapshot of {@code state} should replace this replica's own state. */
    public boolean needsSnapshot(ArcState state) {
        if (machine == null) {
            // A snapshot from before the log would not connect to its acknowledged entries.
            LogPosition base = raft.getLog().getPosition(raft.getLog().getBaseIndex());
            return !isClosed && !base.isAfter(new LogPosition(state.appliedTerm(), state.appliedIndex()));
        }
        observeCommit(state.appliedIndex(), state.appliedTerm());
        if (!durable.canDiscardState()) {
            return false;
        }
        // Entries that are committed but not applied may include a split, whose child arcs have acknowledged entries
        // here.
        if (getIntegrity() != Integrity.INTACT) {
            boolean skipsSplit = state.arc().splitEpoch() > machine.getArc().splitEpoch();
            return state.appliedIndex() >= machine.getAppliedIndex() && (!skipsSplit || isAppliedOrSuspended());
        }
        return state.appliedIndex() > raft.getLog().getCommitIndex() && isAppliedOrSuspended();
    }

    /**
     * Deletes the state and the documents that a snapshot replaces. If there are any, that snapshot must be complete.
     */
    public void beginSnapshot(ArcState state) {
        discardState();
        installingArc = state.arc();
        replicas.getRetainedRanges().deleteReplaced(state.arc().extent());
        receivedUsage = Usage.ZERO;
    }

    public void addReceivedUsage(Usage usage) {
        receivedUsage = receivedUsage.add(usage);
    }

    /** Deletes the documents of a snapshot that will not be completed. */
    public void abortSnapshot() {
        if (installingMachine != null) {
            installingMachine.deleteState();
        }
        if (installingArc != null) {
            PartialSnapshots.deleteSnapshot(context.store(), installingArc);
        }
        installingMachine = null;
        installingArc = null;
    }

    /** Takes note that the caller stores {@code restored}, so that {@link #abortSnapshot} deletes it. */
    public void setInstallingMachine(ArcStateMachine restored) {
        installingMachine = restored;
    }

    /** Starts from a snapshot that is durable in the store. */
    public void completeSnapshot(ArcStateMachine restored) {
        ArcState state = restored.getState();
        installingArc = null;
        installingMachine = null;
        machine = restored;
        applier = createApplier(restored);
        if (raft.getLog().getTerm(state.appliedIndex()) == state.appliedTerm()) {
            raft.resumeFromState(state.appliedIndex(), state.appliedTerm(), state.membership());
        } else {
            raft.restore(state.appliedIndex(), state.appliedTerm(), state.membership());
            durable.recordSnapshot();
        }
        markDirty();
    }

    /** Abandons the entries whose documents are being loaded, so that a stopped machine keeps its applied index. */
    public void restartApplier() {
        applier = createApplier(Objects.requireNonNull(machine));
        markDirty();
    }

    boolean isCurrentApplier(Applier candidate) {
        return candidate.equals(applier);
    }

    /** Returns the applied index, or {@link ReplicaLifecycle#NO_STATE}. */
    long getRestartIndex() {
        return machine == null ? ReplicaLifecycle.NO_STATE : machine.getAppliedIndex();
    }

    boolean isRebuilding() {
        return machine != null && machine.getDamage().isRebuilding();
    }

    /** Takes note that the next entries of {@code suspended} read a damaged document, and runs {@code retry} later. */
    void suspendApplying(ArcStateMachine suspended, Runnable retry) {
        suspended.getDamage().setNextEntryUnreadable(true);
        context.scheduler().schedule(SUSPENSION_RETRY_NANOS, retry);
    }

    /** Starts a leadership transfer to an intact owner, if there is one, so that the retry of the refused write succeeds. */
    public void recordDamageRefusal() {
        Objects.requireNonNull(machine).getDamage().recordRefusedWrite();
        markDirty();
    }

    /** A damaged replica counts as having one, so that it is the last choice for a leadership. */
    boolean hasApplyBacklog() {
        return (applier != null && applier.hasBacklog()) || getIntegrity() != Integrity.INTACT;
    }

    boolean isAwaitedByWrites() {
        return raft.isLeader() || appendAdmission.isBlockingCommit();
    }

    /** Returns whether the replica has applied all that it can. */
    boolean isAppliedOrSuspended() {
        return isApplied() || (machine != null && machine.getDamage().isSuspended());
    }

    public DurableReplica getDurable() {
        return durable;
    }

    void onMessage(String senderId, RaftMessage message) {
        if (!(message instanceof RaftMessage.Append append)
                || appendAdmission.admitAppend(
                        append, applier != null && applier.countCommittedBacklogBytes() > MAX_UNAPPLIED_BYTES)) {
            raft.step(senderId, message);
            markDirty();
        }
    }

    void setPlacement(Placement newPlacement) {
        placement = newPlacement;
        Move move = newPlacement.move();
        raft.setTargetConfiguration(new TargetConfiguration(
                move == null ? 0 : move.epoch(), newPlacement.getTargetOwners(), newPlacement.preferredLeader()));
        markDirty();
    }

    /** Acts on all input since the last call. */
    void process() {
        trackLeadership();
        raft.flush();
        if (applier != null && !isApplied()) {
            publisher.publishLog();
            applier.applyCommitted();
        }
        if (machine != null) {
            publisher.publishApplied(machine);
            durable.clearLostEntriesIfAdmitted(context.nodeId(), machine.getMembership());
        }
        // A salvage also saves the entries that a frozen replica applies, so they are not compacted.
        if (machine != null && !isInSalvage()) {
            recoveryCommands.proposeAfterOverride();
            outcomeProposer.proposeOutcomes(machine.getOutcomes());
            proposePlacementOperation(machine);
            raft.compactLog(machine.getAppliedIndex(), false);
        }
        waiters.runDue(context.getNanos(), false);
        outcomeWaiters.runDue(context.getNanos(), false);
    }

    /** Runs the timeouts, and returns whether there are more to come. */
    boolean tick() {
        boolean isActive = raft.tick();
        process();
        return isActive || waiters.getCount() > 0 || outcomeWaiters.getCount() > 0;
    }

    /** Returns the command of {@code entry}, which has {@code index}, or null if it has none. */
    @Nullable
    Command decodeCommand(long index, Entry entry) {
        Command proposed = proposals.findDecoded(index, entry.term());
        return proposed != null || entry.command().length == 0 ? proposed : Command.CODEC.decode(entry.command());
    }

    void onApplied(Entry entry, @Nullable Command command, Outcome outcome) {
        ArcStateMachine applied = Objects.requireNonNull(machine);
        if (command instanceof Command.ApplyChangeSet apply) {
            for (ChangeSetListener listener : replicas.getChangeSetListeners()) {
                listener.onApplied(applied.getArc(), apply.changeSet());
            }
        }
        boolean isPlainWrite = Command.isPlainWrite(command);
        if (!isPlainWrite) {
            // Reads on the followers wait for these entries, so their commit is announced at once.
            List.copyOf(raft.getFollowerIds()).forEach(raft::contactFollower);
        }
        startChildArcs(applied, command);
        Extent released = command instanceof Command.RecoverArc ? applied.findReleasedExtent() : null;
        if (released != null) {
            replicas.getRetainedRanges().retainRange(released, durable.getMinEpoch(), applied.getState());
            applied.register(context.store().getUsage(arcId));
        }
        if (command instanceof Command.BeginComparison) {
            replicas.getEnvironment().onComparisonBegun(applied);
        }
        proposals.onApplied(applied.getAppliedIndex(), entry.term(), outcome);
        if (!isPlainWrite) {
            replicas.getEnvironment().onReplicaChanged(this);
        }
    }

    /** Deletes everything that the replica has stored. */
    void close() {
        isClosed = true;
        replicas.getPublished().removeReplica(arcId);
        discardState();
        waiters.runDue(context.getNanos(), true);
        outcomeWaiters.runDue(context.getNanos(), true);
    }

    /** Starts the child arcs, if {@code command}, the last one of {@code applied}, has created any. */
    private void startChildArcs(ArcStateMachine applied, @Nullable Command command) {
        if (!(command instanceof Command.SplitArc split)) {
            return;
        }
        List<ArcState> childArcs = applied.getState().listNewChildStates(split.inheritsOutcomes());
        if (!childArcs.isEmpty()) {
            // A restart must replay the split before anything else, because the child arcs will acknowledge entries.
            raft.persistAfter(raft.getLog().getLastIndex());
            replicas.addChildArcs(this, applied, childArcs, split.leader());
        }
    }

    private Applier createApplier(ArcStateMachine applied) {
        return new Applier(this, applied, context, replicas.getWriteBudgets());
    }

    private void discardState() {
        publisher.withdrawApplied();
        abortSnapshot();
        if (machine != null) {
            machine.deleteState();
            replicas.getRetainedRanges()
                    .retainRange(machine.getArc().extent(), durable.getMinEpoch(), machine.getState());
        }
        machine = null;
        applier = null;
        raft.discardState();
        proposals.abandonAfter(0);
        trackLeadership();
    }

    private void trackLeadership() {
        long term = raft.isLeader() ? raft.getTerm() : 0;
        if (term == ledTerm && wasEstablishedLeader == raft.isEstablishedLeader()) {
            return;
        }
        boolean hasLostTerm = ledTerm != 0 && term != ledTerm;
        if (term != 0 && term != ledTerm) {
            context.counters().increment(Counter.LEADERSHIPS_GAINED);
            barrierIndex = raft.getLog().getLastIndex();
        }
        ledTerm = term;
        wasEstablishedLeader = raft.isEstablishedLeader();
        if (hasLostTerm) {
            proposals.abandonAfter(raft.getLog().getCommitIndex());
        }
        replicas.getEnvironment().onReplicaChanged(this);
    }

    /** Proposes the fence, the split or the switch to change sets that the topology asks for, one at a time. */
    private void proposePlacementOperation(ArcStateMachine current) {
        if (placement == null || isPlacementOperationProposed || !canChangePlacement()) {
            return;
        }
        Split split = placement.split();
        if (placement.arc().splitEpoch() > current.getArc().splitEpoch()
                && placement.arc().revision() > current.getArc().revision()
                && isApplied()) {
            // The topology has a split that the election did not know to be lost.
            isPlacementOperationProposed = true;
            propose(
                    Entry.ALL_KEYS,
                    recoveryCommands.createCommand(/* keepsTransaction= */ false),
                    _ -> isPlacementOperationProposed = false);
        } else if (placement.isFenceNext(current.getArc())) {
            if (!current.getTransactionRows().permitsFence(placement.desiredFence())) {
                return;
            }
            isPlacementOperationProposed = true;
            propose(
                    Entry.ALL_KEYS,
                    new Command.SetFence(placement.desiredFence(), List.of()),
                    _ -> isPlacementOperationProposed = false);
        } else if (split != null
                && split.epoch() > current.getArc().splitEpoch()
                && !current.getTransactionRows().hasIntent()) {
            isPlacementOperationProposed = true;
            Command command = new Command.SplitArc(split, raft.getSelf(), /* inheritsOutcomes= */ true);
            propose(Entry.ALL_KEYS, command, _ -> isPlacementOperationProposed = false);
        } else if (!current.usesChangeSets()
                && arcId != Arc.CONTROLLER_ID
                && context.topology().isEnabled(Feature.CHANGE_SETS)
                && current.getTransactions().isIdle(current.getArc().extent())) {
            isPlacementOperationProposed = true;
            propose(Entry.ALL_KEYS, new Command.EnableChangeSets(), _ -> isPlacementOperationProposed = false);
        }
    }

    private boolean canChangePlacement() {
        return machine != null
                && raft.isEstablishedLeader()
                && raft.canPropose()
                && !machine.getTransactions().isOpen();
    }
}
