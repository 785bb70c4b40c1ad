package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Split;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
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
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.Entry;
import io.arcstore.raft.Membership;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries to one arc. Every decision that a promise depends on is taken here, in log order: whether a
 * write is a retry, whether the arc still holds its positions, its epoch, the fence, and its conditions. Checks that a
 * leader makes before it proposes only save work.
 */
public final class ArcStateMachine {
    private final BufferedStore store;
    private final Counters counters;
    private final ArcDamage damage = new ArcDamage();
    private final DeduplicationTable results;

    private final WriteSample writeSample = new WriteSample();
    private final TransactionRules transactionRules;
    private final OutcomeTracker outcomes;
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
    /** Counts the applied changes of the descriptor and the membership, after which a read must be confirmed again. */
    private long changeCount;

    private @Nullable Extent releasedExtent;
    private boolean isStoreScheduled;
    private boolean isDeleted;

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
        this.outcomes = new OutcomeTracker(arc.id(), state.outcomes());
        this.transactionRules = new TransactionRules(this, state.transactions());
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
                outcomes.getState(),
                results.getKeyClock().getTickIndexes(),
                pendingVersionGap,
                overrideId);
    }

    public Arc getArc() {
        return arc;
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

    public OutcomeTracker getOutcomes() {
        return outcomes;
    }

    public Transactions getTransactions() {
        return transactionRules.getTransactions();
    }

    public Seals getSeals() {
        return transactionRules.getSeals();
    }

    /** Sets the seals of a state from the store, a snapshot or a split, before any entry is applied. */
    public void loadSeals(Seals seals) {
        transactionRules.setSeals(seals);
    }

    /** Returns an upper bound of the {@linkplain Transactions#toNumber number} of the entry that last decided a transaction. */
    public long getLastDecisionIndex() {
        return transactionRules.getLastDecisionIndex();
    }

    public WriteSample getWriteSample() {
        return writeSample;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns the version of the last write. It changes whenever a document does. */
    public long getLastVersion() {
        return lastVersion;
    }

    /** Returns what the {@link Command.RecoverArc} that was just applied has ceded to the children of a lost split, or null. */
    public @Nullable Extent findReleasedExtent() {
        return releasedExtent;
    }

    /** Returns the {@link Command.RecoverArc#overrideId} that the arc has applied last. */
    public long getOverrideId() {
        return overrideId;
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
                case ApplyWrite apply -> applyWrite(apply, workingSet);
                case Command.EvictResults eviction -> {
                    results.applyEviction(eviction, appliedIndex + 1);
                    yield new Outcome.Completed();
                }
                case Command.TickKeyClock tick -> {
                    results.applyTick(tick, appliedIndex + 1);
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
                    yield new Outcome.Completed();
                }
                case Command.AdvanceVersion advance -> advanceVersion(advance);
                case Command.RecoverArc recovery -> applyRecovery(recovery);
                case SetFence setFence -> {
                    outcomes.removeTransientOutcomes(setFence.outcomes());
                    yield applyFence(setFence.fence());
                }
                case SplitArc splitArc -> applySplit(splitArc.split(), workingSet);
                case Command.BeginTransaction begin -> transactionRules.begin(begin, appliedIndex + 1);
                case PrepareTransaction prepare -> transactionRules.prepare(prepare, workingSet);
                case DecideTransaction decide -> transactionRules.decide(decide, workingSet);
                case FinishTransaction finish -> transactionRules.finish(finish, workingSet);
                case ForgetTransaction forget -> transactionRules.forget(forget);
                case Command.SealInterval seal -> transactionRules.sealInterval(seal, workingSet);
                case Command.BeginUnsealing begin -> transactionRules.beginUnsealing(begin, appliedIndex + 1);
            };
        } catch (MutationEvaluator.DocumentNotLoadedException notLoaded) {
            return null;
        }
        appliedIndex++;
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
        if (!arc.extent()
                        .contains(
                                write.isCrossArc()
                                        ? write.root()
                                        : write.mutations().getFirst().position())
                || write.arcEpoch() < arc.getEpoch()) {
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
        if (!write.isCrossArc() && !enclosesAll(write.mutations())) {
            return new Outcome.Refused(
                    ErrorCode.SPANS_ARCS, "arc " + arc.id() + " holds only a part of the write", false);
        }
        return null;
    }

    /** Returns whether {@code write} must wait for a transaction. */
    public boolean isBlocked(Request.Write write) {
        return write.isCrossArc()
                ? getTransactions().coordinated() != null
                : getTransactions().isLocked(write.root().getRootHash());
    }

    /** Returns a position that must be unsealed before {@code write} can be evaluated, or null. */
    public @Nullable Position findSealedPut(Request.Write write) {
        return arc.fence().isClosed() ? null : getSeals().findSealedPut(write.mutations());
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
        byte[] key = MetadataKind.FROZEN_REPLICA.createKey(arc.id(), 0);
        store.add(
                isFrozen
                        ? new StoreOperation.PutMetadata(
                                key, Codec.of(Arc.class).encode(arc))
                        : new StoreOperation.DeleteMetadata(key),
                0);
    }

    /** Deletes the state of the arc from the store, but not its documents. The object is not used afterwards. */
    public void deleteState() {
        isDeleted = true;
        storeFrozen(false);
        store.add(new StoreOperation.UntrackUsage(arc.id()), 0);
        results.deleteChunks(store, arc.id(), Long.MAX_VALUE);
        store.add(new StoreOperation.DeleteMetadata(MetadataKind.ARC_STATE.createKey(arc.id(), 0)), 0);
    }

    /** Deletes every document in the extent of {@code arc}, those of a partial snapshot included. */
    public static void deleteDocuments(BufferedStore store, Arc arc) {
        store.add(new StoreOperation.DeleteMetadata(MetadataKind.PARTIAL_SNAPSHOT.createKey(arc.id(), 0)), 0);
        store.add(new StoreOperation.UntrackUsage(arc.id()), 0);
        store.add(
                new StoreOperation.DeleteInterval(
                        arc.id(), arc.extent().getKeyPrefix(), arc.extent().interval()),
                0);
    }

    /** Applies unconditional puts and deletes, as far as they lie in the arc. */
    void applyEffects(List<Mutation> effects, long version, WorkingSet workingSet) {
        lastVersion = Math.max(lastVersion + 1, version);
        for (Mutation effect : effects) {
            Position position = effect.position();
            if (effect.kind() == Mutation.Kind.PUT) {
                StoredDocument document = new StoredDocument(position, version, effect.json());
                store.putDocument(keyspace, document);
                workingSet.onPut(document);
            } else if (effect.kind() == Mutation.Kind.DELETE) {
                store.deleteDocument(keyspace, position);
                workingSet.onDelete(effect.getInterval());
            } else {
                store.deleteInRoot(
                        keyspace,
                        position,
                        effect.getInterval().intersect(arc.extent().interval()));
                workingSet.onDelete(effect.getInterval());
            }
            writeSample.add(position);
        }
        counters.add(Counter.APPLIED_WRITES, arc.id() == Arc.CONTROLLER_ID ? 0 : effects.size());
    }

    /** Returns the outcome of a logged write that cannot be evaluated now, or null. */
    @Nullable
    Outcome admitWrite(Request.Write write, long timeMillis) {
        Outcome screened = screenWrite(write);
        if (screened != null) {
            return screened;
        }
        if (isBlocked(write) || findSealedPut(write) != null) {
            return new Outcome.Blocked();
        }
        // Recorded, so that a delayed attempt of the same write is refused even after resume.
        return arc.fence().isClosed() ? recordResult(write.id(), timeMillis, createDrainingRefusal()) : null;
    }

    private Outcome applyWrite(ApplyWrite apply, WorkingSet workingSet) {
        Request.Write write = apply.write();
        Outcome early = admitWrite(write, apply.timeMillis());
        if (early != null) {
            return early;
        }
        Evaluation evaluation =
                outcomes.decideWrites(appliedIndex + 1, List.of(write.mutations()), arc.extent(), workingSet);
        if (evaluation.failure() != null) {
            skipVersionsIfUndecidable(evaluation, lastVersion + 1);
            return recordFailure(write.id(), apply.timeMillis(), evaluation.failure());
        }
        applyEffects(evaluation.effects().getFirst(), lastVersion + 1, workingSet);
        return recordResult(write.id(), apply.timeMillis(), new Outcome.Applied(lastVersion));
    }

    /** Undecidable writes may once have taken the versions up to {@code maxVersion}, which must not name other contents. */
    void skipVersionsIfUndecidable(Evaluation evaluation, long maxVersion) {
        if (evaluation.failure() != null && evaluation.failure().code() == ErrorCode.OUTCOME_UNKNOWN) {
            lastVersion = Math.max(lastVersion, maxVersion);
            counters.increment(Counter.UNDECIDABLE_WRITES);
        }
    }

    Outcome recordFailure(RequestId id, long timeMillis, PrepareResult.Failure failure) {
        return recordResult(id, timeMillis, new Outcome.Refused(failure.code(), failure.message(), true));
    }

    Outcome recordResult(RequestId id, long timeMillis, Outcome outcome) {
        results.add(id, appliedIndex + 1, timeMillis, outcome);
        return outcome;
    }

    private boolean enclosesAll(List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            if (!arc.extent().encloses(mutation.getInterval())) {
                return false;
            }
        }
        return true;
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
        overrideId = recovery.overrideId();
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
        if (fence.epoch() > arc.fence().epoch() && !getTransactions().isOpen()) {
            arc = arc.withFence(fence);
            skipPendingVersions();
            changeCount++;
        }
        return new Outcome.Completed();
    }

    private Outcome applySplit(Split split, WorkingSet workingSet) {
        if (split.epoch() <= arc.splitEpoch() || getTransactions().isOpen()) {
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
        results.storeCopies(store, childArcs.stream().map(Arc::id).toList());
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

    /** Adds the state of the arc to the open batch. */
    public void scheduleStore() {
        if (!isStoreScheduled) {
            isStoreScheduled = true;
            store.runBeforeSubmit(this::storeState);
        }
    }

    private void storeState() {
        isStoreScheduled = false;
        if (!isDeleted) {
            store.putMetadata(
                    MetadataKind.ARC_STATE.createKey(arc.id(), 0),
                    getSeals().appendTo(Codec.of(ArcState.class).encode(getState())));
            results.storeChanges(store, arc.id());
        }
    }
}
