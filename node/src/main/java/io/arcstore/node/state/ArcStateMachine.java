package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Split;
import io.arcstore.model.Usage;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.node.change.ArcIndexes;
import io.arcstore.node.change.CaptureState;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeRows;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ChangeWriter;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.Command.ApplyWrite;
import io.arcstore.node.state.Command.DecideTransaction;
import io.arcstore.node.state.Command.FinishTransaction;
import io.arcstore.node.state.Command.ForgetTransaction;
import io.arcstore.node.state.Command.PrepareTransaction;
import io.arcstore.node.state.Command.SetFence;
import io.arcstore.node.state.Command.SplitArc;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;
import io.arcstore.protocol.ArcLineage;
import io.arcstore.protocol.Request;
import io.arcstore.raft.Entry;
import io.arcstore.raft.Membership;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries to one arc. A {@link ChangeSet} is applied as it is, because its leader has decided everything.
 *
 * <p>Until the arc {@link #usesChangeSets}, its log has requests, which {@link RequestRules} and {@link TransactionRules} decide.
 */
public final class ArcStateMachine {
    private final BufferedStore store;
    private final Counters counters;
    private final ArcDamage damage = new ArcDamage();
    private final DeduplicationTable results;

    private final WriteSample writeSample = new WriteSample();
    private final TransactionRules transactionRules;
    private final RequestRules requestRules;
    private final ArcMetadataWriter metadataWriter;
    private final OutcomeTracker outcomes;
    private final ArcExpiry expiry;
    private final TransactionRows transactionRows = new TransactionRows();
    private Keyspace keyspace;
    private Arc arc;
    private Membership membership;
    private List<Arc> lastSplitChildren;
    private long appliedIndex;
    private long appliedTerm;
    private long lastVersion;

    /** The versions to skip when the fence opens, since none may change behind it. */
    private long pendingVersionGap;

    private long overrideId;
    private ArcLineage lineage;
    private boolean usesChangeSets;
    private long lastTimeMicros;
    private KeyRowClock keyRowClock;

    /** Counts the applied entries that have stored a secondary intent with changes, or a commit row that lists a secondary. */
    private long visibilityStepCount;

    private CaptureState capture;
    private final ArcIndexes indexes;
    /** Counts the applied changes of the descriptor and the membership, after which a read must be confirmed again. */
    private long changeCount;

    private @Nullable Extent releasedExtent;
    private @Nullable ChangeHistory changeHistory;

    /** Opens the state machine of documents that are in the store. The caller then loads {@link #getResults}. */
    public ArcStateMachine(NodeContext context, ArcState state, Keyspace keyspace) {
        this.store = context.store();
        this.counters = context.counters();

        this.keyspace = keyspace;
        this.results = new DeduplicationTable(
                context.options().maxDeduplicationEntries(),
                state.evictedIndex(),
                state.evictedKeyIndex(),
                new KeyClock(state.keyTickIndexes(), context::getNanos));
        this.arc = state.arc();
        this.membership = state.membership();
        this.lastSplitChildren = state.lastSplitChildren();
        this.appliedIndex = state.appliedIndex();
        this.appliedTerm = state.appliedTerm();
        this.lastVersion = state.lastVersion();
        this.pendingVersionGap = state.pendingVersionGap();
        this.overrideId = state.overrideId();
        this.lineage = state.lineage() == null ? ArcLineage.EMPTY : state.lineage();
        this.usesChangeSets = state.usesChangeSets();
        this.lastTimeMicros = state.lastTimeMicros();
        this.keyRowClock = state.getKeyRowClock();
        this.visibilityStepCount = state.visibilityStepCount();
        this.capture = state.getCapture();
        this.indexes = new ArcIndexes(state.indexes());
        this.expiry = new ArcExpiry(state.expiry());
        this.outcomes = new OutcomeTracker(arc.id(), state.outcomes());
        this.requestRules = new RequestRules(this, store, counters);
        this.transactionRules = new TransactionRules(this, requestRules, state.transactions());
        this.metadataWriter = new ArcMetadataWriter(this, store);
    }

    public ArcState getState() {
        return new ArcState(
                arc,
                membership,
                appliedIndex,
                appliedTerm,
                lastVersion,
                results.getEvictedIndex(),
                results.getEvictedKeyIndex(),
                lastSplitChildren,
                getTransactions(),
                usesChangeSets,
                lastTimeMicros,
                keyRowClock.equals(KeyRowClock.INITIAL) ? null : keyRowClock,
                visibilityStepCount,
                capture.equals(CaptureState.INITIAL) ? null : capture,
                indexes.findStoredState(),
                expiry.findState(),
                outcomes.getState(),
                results.getKeyClock().getTickIndexes(),
                pendingVersionGap,
                overrideId,
                lineage.equals(ArcLineage.EMPTY) ? null : lineage);
    }

    public Arc getArc() {
        return arc;
    }

    public List<Arc> getLastSplitChildren() {
        return lastSplitChildren;
    }

    public Membership getMembership() {
        return membership;
    }

    public Keyspace getKeyspace() {
        return keyspace;
    }

    /** Makes all later reads ignore what the cache holds now. */
    public void invalidateCache() {
        keyspace = store.createKeyspace(arc);
    }

    public ArcDamage getDamage() {
        return damage;
    }

    public DeduplicationTable getResults() {
        return results;
    }

    public KeyRowClock getKeyRowClock() {
        return keyRowClock;
    }

    public CaptureState getCapture() {
        return capture;
    }

    public ArcIndexes getIndexes() {
        return indexes;
    }

    public ArcExpiry getExpiry() {
        return expiry;
    }

    public RequestRules getRequestRules() {
        return requestRules;
    }

    public OutcomeTracker getOutcomes() {
        return outcomes;
    }

    public Transactions getTransactions() {
        return transactionRules.getTransactions();
    }

    public TransactionRows getTransactionRows() {
        return transactionRows;
    }

    public @Nullable ChangeHistory findChangeHistory() {
        return changeHistory;
    }

    public void setChangeHistory(@Nullable ChangeHistory changeHistory) {
        this.changeHistory = changeHistory;
    }

    public Seals getSeals() {
        return transactionRules.getSeals();
    }

    /** Sets the seals of a state from the store, a snapshot or a split, before any entry is applied. */
    public void loadSeals(Seals seals) {
        transactionRules.setSeals(seals);
    }

    /** Returns an upper bound of the {@linkplain Transactions#toNumber number} of the entry that last invalidated the seals of its readers. */
    public long getLastDecisionIndex() {
        return transactionRules.getLastDecisionIndex();
    }

    public WriteSample getWriteSample() {
        return writeSample;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public long getAppliedTerm() {
        return appliedTerm;
    }

    public ArcLineage getLineage() {
        return lineage;
    }

    /** Returns the version of the last write. It changes whenever a document does. */
    public long getLastVersion() {
        return lastVersion;
    }

    /** Returns a number that rises with every entry that a page depends on. Unlike the last version, it can rise behind a closed fence. */
    public long getValidationNumber() {
        return lastVersion + visibilityStepCount;
    }

    /** Returns what the {@link Command.RecoverArc} that was just applied has ceded to the children of a lost split, or null. */
    public @Nullable Extent findReleasedExtent() {
        return releasedExtent;
    }

    /** Returns the {@link Command.RecoverArc#overrideId} that the arc has applied last. */
    public long getOverrideId() {
        return overrideId;
    }

    /** Returns whether the arc has applied an effective {@link Command.EnableChangeSets}. */
    public boolean usesChangeSets() {
        return usesChangeSets;
    }

    /** Returns the time of the last change set, or 0. */
    public long getLastTimeMicros() {
        return lastTimeMicros;
    }

    public long getChangeCount() {
        return changeCount;
    }

    /** Returns whether the next entry belongs to a {@linkplain OutcomeTracker#beginCatchUp catch-up}. */
    public boolean isCatchingUp() {
        return outcomes.isCatchUpIndex(appliedIndex + 1);
    }

    /** Returns whether the replica may try to apply its next entry. */
    public boolean canApply() {
        return !damage.isRebuilding() && (!damage.isFrozen() || isCatchingUp());
    }

    /** Returns whether the next entry may be applied. If that would undo or ignore a salvage, it freezes the replica. */
    public boolean admitEntry(Entry entry, @Nullable Command command) {
        if (canApply()
                && command != null
                && !outcomes.getReplay().permitsCommand(entry.term(), appliedIndex + 1, command)) {
            outcomes.endCatchUp();
            damage.setFrozen(true);
            if (command instanceof Command.RecordSalvage salvage) {
                damage.setUnsavedIntervals(salvage.lostIntervals());
            }
        }
        return canApply();
    }

    /** Adds what {@code command} depends on to {@code workingSet}. */
    public void collectDependencies(Command command, WorkingSet workingSet) {
        if (isCatchingUp()) {
            // Each entry that reads a document is then evaluated alone, which tolerates marks.
            return;
        }
        if (command instanceof ApplyWrite apply) {
            workingSet.require(apply.write().mutations(), arc.extent());
        } else if (command instanceof PrepareTransaction prepare) {
            workingSet.require(prepare.writes().stream().flatMap(List::stream).toList(), arc.extent());
        } else if (command instanceof DecideTransaction) {
            Transactions.Coordinated open = getTransactions().coordinated();
            workingSet.require(
                    open == null
                            ? List.of()
                            : open.getMutations().stream().flatMap(List::stream).toList(),
                    arc.extent());
        } else if (command instanceof Command.SealInterval seal) {
            workingSet.requireLastPosition(seal.interval());
        } else if (command instanceof SplitArc splitArc) {
            Interval collection = findStripedCollection(splitArc.split());
            if (collection != null) {
                workingSet.requireLastPosition(collection);
            }
        }
    }

    /**
     * Applies the next entry, whose decoded command is {@code command}. Returns null, having changed nothing, if it
     * exceeds the limits of {@code workingSet}.
     */
    public @Nullable Outcome apply(Entry entry, @Nullable Command command, WorkingSet workingSet) {
        outcomes.endReplayAt(appliedIndex + 1, command);
        workingSet.setToleratingMarks(isCatchingUp());
        Outcome outcome;
        try {
            outcome = switch (command) {
                case null -> applyMembership(entry.membership());
                case Command.ApplyChangeSet apply -> applyChangeSet(apply.changeSet());
                case Command.EnableChangeSets _ -> {
                    usesChangeSets |= getTransactions().isIdle(getArc().extent());
                    yield new Outcome.Completed();
                }
                case ApplyWrite apply -> requestRules.applyWrite(apply, workingSet);
                case Command.EvictResults eviction -> {
                    results.applyEviction(eviction, appliedIndex + 1);
                    yield new Outcome.Completed();
                }
                case Command.TickKeyClock tick -> {
                    results.applyTick(tick, appliedIndex + 1);
                    if (results.getKeyClock().getLastTickIndex() == appliedIndex + 1) {
                        keyRowClock = keyRowClock.addTick();
                    }
                    yield new Outcome.Completed();
                }
                case Command.TrimResults trim -> {
                    counters.increment(Counter.RESULT_TRIMS);
                    results.trimRequestIds(trim.maxCount(), appliedIndex + 1);
                    yield new Outcome.Completed();
                }
                case Command.RecordOutcomes record -> {
                    outcomes.applyRecord(record);
                    yield new Outcome.Completed();
                }
                case Command.BeginComparison _ -> new Outcome.Completed();
                case Command.RecordSalvage salvage -> {
                    // Reads across partitions take equal last versions for equal documents.
                    lastVersion += salvage.lostIntervals().isEmpty() ? 0 : 1;
                    expiry.applyLoss(appliedIndex + 1);
                    capture = capture.withGap(lastTimeMicros);
                    indexes.applyLoss(lastTimeMicros);
                    yield new Outcome.Completed();
                }
                case Command.ConfigureCapture configure -> {
                    lastTimeMicros = Math.max(lastTimeMicros, configure.timeMicros());
                    capture = capture.withSettings(configure.settings(), configure.confirmedEpoch(), lastTimeMicros)
                            .withExpiry(configure.expiredSecond());
                    yield new Outcome.Completed();
                }
                case Command.ConfigureIndexes configure -> {
                    indexes.applyCatalog(configure.epoch(), configure.catalog(), lastTimeMicros);
                    yield new Outcome.Completed();
                }
                case Command.AdvanceIndexes advance -> {
                    indexes.applyStep(advance.step(), advance.rows(), store.rows());
                    yield new Outcome.Completed();
                }
                case Command.RecordExpiryAudit record -> {
                    expiry.applyAudit(record.audit());
                    yield new Outcome.Completed();
                }
                case Command.AdvanceVersion advance -> advanceVersion(advance);
                case Command.RecoverArc recovery -> applyRecovery(recovery);
                case SetFence setFence -> applyFence(setFence.fence());
                case SplitArc splitArc -> applySplit(splitArc.split(), workingSet);
                case Command.BeginTransaction begin -> transactionRules.begin(begin, appliedIndex + 1);
                case PrepareTransaction prepare -> transactionRules.prepare(prepare, workingSet);
                case DecideTransaction decide -> transactionRules.decide(decide, workingSet);
                case FinishTransaction finish -> transactionRules.finish(finish, workingSet);
                case ForgetTransaction forget -> transactionRules.forget(forget);
                case Command.SealInterval seal -> transactionRules.sealInterval(seal, workingSet);
                case Command.InvalidateSeals invalidation -> transactionRules.invalidateSeals(invalidation);
                case Command.RemoveSeals _ -> transactionRules.removeSeals();
                case Command.BeginUnsealing begin -> transactionRules.beginUnsealing(begin, appliedIndex + 1);
            };
        } catch (MutationEvaluator.DocumentNotLoadedException notLoaded) {
            return null;
        }
        appliedIndex++;
        if (entry.term() != appliedTerm) {
            lineage = lineage.withTermStart(appliedTerm, entry.term(), appliedIndex);
        }
        appliedTerm = entry.term();
        if (command instanceof ApplyWrite || command instanceof DecideTransaction) {
            outcomes.recordWrittenRoot(appliedIndex, entry.key());
        }
        if (workingSet.hasMetMark()) {
            // The cache can hold a marked document whose patch was skipped.
            invalidateCache();
        }
        scheduleStore();
        return outcome;
    }

    /** Returns the recorded result of {@code write}, or why the arc cannot take it by the applied state, or null. */
    public @Nullable Outcome screenWrite(Request.Write write) {
        Outcome recorded = results.find(write.id());
        if (recorded != null) {
            counters.increment(Counter.DEDUPLICATED_WRITES);
            return recorded;
        }
        if (!arc.extent().contains(write.getDeciderPosition()) || write.arcEpoch() < arc.getEpoch()) {
            return new Outcome.Refused(
                    ErrorCode.STALE_EPOCH,
                    "arc " + arc.id() + " changed in epoch " + arc.getEpoch() + "; the write relies on epoch "
                            + write.arcEpoch(),
                    false);
        }
        if (write.lowWatermark() < results.getEvictedIndex()) {
            return new Outcome.Refused(
                    ErrorCode.STALE_FLOOR,
                    "arc " + arc.id() + " has evicted the results up to index " + results.getEvictedIndex(),
                    false);
        }
        if (!write.canSpanArcs() && !write.isEnclosedBy(arc.extent())) {
            return new Outcome.Refused(
                    ErrorCode.SPANS_ARCS, "arc " + arc.id() + " holds only a part of the write", false);
        }
        return null;
    }

    public Outcome.Refused createDrainingRefusal() {
        return new Outcome.Refused(
                ErrorCode.DRAINING,
                "arc " + arc.id() + " refuses writes because of a drain; they are accepted again after resume",
                true);
    }

    /** Starts counting the documents of the arc, and adds its state to the open batch. */
    public void register(Usage estimate) {
        store.add(
                new StoreOperation.TrackUsage(
                        arc.id(), keyspace.keyPrefix(), arc.extent().interval(), estimate),
                0);
        scheduleStore();
    }

    /** Narrows the state of a snapshot that is not yet stored. Entries could then have other effects, so it freezes the replica. */
    public void freezeWithExtent(Extent extent) {
        arc = arc.withExtent(extent);
        damage.setFrozen(true);
    }

    /** Freezes or unfreezes the replica, also for later processes once the store is flushed. */
    public void storeFrozen(boolean isFrozen) {
        outcomes.endCatchUp();
        damage.setFrozen(isFrozen);
        metadataWriter.storeFrozen();
    }

    /** Adds the state of the arc to the open batch. */
    public void scheduleStore() {
        metadataWriter.scheduleStore();
    }

    /** Deletes the state of the arc from the store, but not its documents. The object is not used afterwards. */
    public void deleteState() {
        storeFrozen(false);
        transactionRows.removeAll();
        metadataWriter.deleteState();
    }

    /** Stores the write results of a snapshot, which a start without a state deletes. Returns the changes that store the rest. */
    public List<StoreOperation.MetadataChange> prepareStore() {
        return metadataWriter.prepareStore();
    }

    /** Raises the last version to at least {@code minVersion}. */
    void raiseLastVersion(long minVersion) {
        lastVersion = Math.max(lastVersion, minVersion);
    }

    private Outcome applyChangeSet(ChangeSet changeSet) {
        long previousNumber = getValidationNumber();
        lastTimeMicros = changeSet.timeMicros();
        lastVersion = changeSet.advanceVersion(lastVersion);
        ChangeWriter.writeChanges(changeSet, store, keyspace, arc.extent());
        expiry.applyChangeSet(changeSet, store.rows());
        capture = ChangeRows.writeRows(capture, changeSet, arc.extent(), store.rows());
        for (Change change : changeSet.changes()) {
            if (change instanceof Change.DocumentChange documentChange) {
                writeSample.add(documentChange.position());
                indexes.applyChange(documentChange, arc.extent());
                counters.increment(Counter.APPLIED_WRITES);
            } else if (change instanceof Change.PutRow(Row row) && row.key().family() == KeyFamily.IDEMPOTENCY_KEY) {
                keyRowClock = keyRowClock.addRow();
            }
        }
        if (changeSet.hasPatch()) {
            // The cache can hold a marked document whose patch was skipped.
            invalidateCache();
        }
        visibilityStepCount += changeSet.step() != null && changeSet.step().affectsPages() ? 1 : 0;
        if (changeHistory != null) {
            changeHistory.recordChangeSet(
                    changeSet, transactionRows.getSecondaries(), previousNumber, getValidationNumber());
        }
        if (changeSet.step() != null) {
            transactionRows.applyStep(changeSet.step());
        }
        if (changeSet.result() != null) {
            results.addResult(changeSet.result(), appliedIndex + 1, changeSet.getResultVersion(lastVersion));
        }
        return new Outcome.Completed();
    }

    private Outcome applyMembership(@Nullable Membership next) {
        if (next != null) {
            membership = next;
            changeCount++;
            counters.increment(Counter.MEMBERSHIP_CHANGES);
            if (!next.isJoint() && next.epoch() > arc.moveEpoch()) {
                arc = arc.withOwners(next.getNodeIds(), next.epoch());
            }
        }
        return new Outcome.Completed();
    }

    private Outcome advanceVersion(Command.AdvanceVersion advance) {
        if (!arc.extent().equals(advance.extent())) {
            return transactionRules.createSplitRefusal();
        }
        if (arc.fence().isClosed()) {
            return createDrainingRefusal();
        }
        lastVersion = Math.max(lastVersion, advance.minVersion());
        return new Outcome.Applied(lastVersion);
    }

    private Outcome applyRecovery(Command.RecoverArc recovery) {
        Extent previousExtent = arc.extent();
        if (recovery.placedArc().revision() > arc.revision()) {
            arc = recovery.placedArc();
        }
        Interval released = new Interval(
                arc.extent().interval().end(), previousExtent.interval().end());
        releasedExtent = released.isEmpty() ? null : new Extent(released, previousExtent.stripe());
        if (releasedExtent != null) {
            transactionRows.applyLostSplit(arc.extent());
        }
        overrideId = recovery.overrideId();
        if (recovery.isLossAccepted()) {
            lineage = lineage.withAcceptedLoss(recovery.timeMillis());
            indexes.applyLoss(lastTimeMicros);
            if (capture.settings().isRecording()) {
                // The lost entries may have resolved any time up to now.
                lastTimeMicros = Math.max(lastTimeMicros, TimeUnit.MILLISECONDS.toMicros(recovery.timeMillis()));
                capture = capture.withGap(lastTimeMicros);
            }
        }
        pendingVersionGap += recovery.versionGap();
        skipPendingVersions();
        transactionRules.recover(recovery, releasedExtent != null);
        changeCount++;
        return new Outcome.Completed();
    }

    private void skipPendingVersions() {
        if (!arc.fence().isClosed()) {
            lastVersion += pendingVersionGap;
            pendingVersionGap = 0;
        }
    }

    private Outcome applyFence(Fence fence) {
        if (fence.epoch() > arc.fence().epoch() && !getTransactions().isOpen() && transactionRows.permitsFence(fence)) {
            arc = arc.withFence(fence);
            skipPendingVersions();
            changeCount++;
        }
        return new Outcome.Completed();
    }

    private Outcome applySplit(Split split, WorkingSet workingSet) {
        if (split.epoch() <= arc.splitEpoch() || getTransactions().isOpen() || transactionRows.hasIntent()) {
            return new Outcome.Completed();
        }
        long splitIndex = appliedIndex + 1;
        boolean readsLastPosition = findStripedCollection(split) != null;
        Position lastPosition = readsLastPosition ? outcomes.findLastPosition(splitIndex, workingSet) : null;
        List<Extent> extents = SplitExtents.divide(arc.extent(), split, lastPosition);
        List<Arc> childArcs = new ArrayList<>();
        for (Extent extent : extents.subList(1, extents.size())) {
            childArcs.add(arc.createChildArc(split.firstArcId() + childArcs.size(), extent, splitIndex, split.epoch()));
        }
        // The copies can exceed the memory for one batch, so they precede every change of the state.
        results.storeCopies(store, childArcs);
        if (readsLastPosition) {
            outcomes.decideLastPosition(splitIndex, workingSet);
        }
        arc = arc.createChildArc(arc.id(), extents.getFirst(), splitIndex, split.epoch());
        lastSplitChildren = childArcs;
        changeCount++;
        counters.increment(Counter.SPLITS);

        return new Outcome.Completed();
    }

    /** Returns the non-empty interval on whose highest position {@code split} depends, or null. */
    private @Nullable Interval findStripedCollection(Split split) {
        Interval collection = split instanceof Split.StripeSplit stripeSplit
                ? SplitExtents.getStripedCollection(arc.extent(), stripeSplit)
                : null;
        return collection == null || collection.isEmpty() ? null : collection;
    }
}
