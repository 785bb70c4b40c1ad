package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.OptionalField;
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.protocol.LoggedOutcomes;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult.Failure;
import io.arcstore.raft.Entry;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the outcome of an entry independent of the documents that it read, which may be lost before the entry is replayed.
 *
 * <ol>
 *   <li>Each replica keeps the outcome of such an entry as unlogged.
 *   <li>The leader logs it in a {@link Command.RecordOutcomes}, and no replica sends a result, vote, decision or document that can depend on it until that
 *       entry is applied. So a majority has every outcome that was reported.
 *   <li>A salvage stores the lost intervals, and the outcomes from the most current log, as a {@link SalvageReplay}.
 *   <li>Up to the end of that log, an entry takes its logged outcome. Without one, a write that reads a lost document has no effect
 *       and ends with OUTCOME_UNKNOWN.
 * </ol>
 *
 * <p>The same outcomes let a damaged replica {@linkplain #beginCatchUp catch up} with another one, so that the writes in its log are
 * not lost with the other's copy.
 *
 * <p>A successful write of one patch is not logged, since its only effect is lost together with the document that it read. Neither is
 * a prepare, whose outcome is the decision of the coordinator arc. See journal/logged-outcomes.md.
 */
public final class OutcomeTracker {

    private final long arcId;
    private final Deque<EntryOutcome> unloggedOutcomes = new ArrayDeque<>();
    /** The last write of each root that depends on an unlogged outcome. The outcomes of a loaded state count for {@link Entry#ALL_KEYS}. */
    private final Long2LongOpenHashMap unloggedIndexesByRootHash = new Long2LongOpenHashMap();

    private boolean isLogging;
    private SalvageReplay replay;
    private Map<Long, EntryOutcome> catchUpOutcomesByIndex = Map.of();
    private long lastCatchUpIndex;

    /**
     * The replicated and stored form.
     *
     * @param isLogging is false in a state from release 0.2.0 or earlier, until the arc has applied its first {@link Command.RecordOutcomes}
     * @param replayedLogs those of this arc, and of the arcs that its unapplied splits create
     * @param salvageId see {@link SalvageReplay}
     */
    public record State(
            boolean isLogging,
            List<EntryOutcome> unloggedOutcomes,
            List<Interval> lostIntervals,
            List<LoggedOutcomes> replayedLogs,
            @OptionalField(1) long salvageId) {
        static final State INITIAL = new State(true, List.of(), List.of(), List.of(), 0);

        /** A child arc has the results and documents of its parent, so it must log their outcomes before it answers with them. */
        State createChildState(boolean inheritsOutcomes) {
            return new State(
                    isLogging, inheritsOutcomes ? unloggedOutcomes : List.of(), lostIntervals, replayedLogs, salvageId);
        }
    }

    OutcomeTracker(long arcId, @Nullable State state) {
        this.arcId = arcId;
        replay = SalvageReplay.create(arcId, 0, List.of(), List.of());
        if (state != null) {
            isLogging = state.isLogging();
            unloggedOutcomes.addAll(state.unloggedOutcomes());
            unloggedOutcomes.forEach(outcome -> unloggedIndexesByRootHash.put(Entry.ALL_KEYS, outcome.index()));
            replay = SalvageReplay.create(arcId, state.salvageId(), state.lostIntervals(), state.replayedLogs());
        }
    }

    /** Returns null for a state from release 0.2.0 or earlier. */
    @Nullable
    State getState() {
        return isLogging || isReplaying()
                ? new State(
                        isLogging,
                        List.copyOf(unloggedOutcomes),
                        replay.lostIntervals().toList(),
                        replay.logs(),
                        replay.salvageId())
                : null;
    }

    public boolean isLogging() {
        return isLogging;
    }

    /** Returns whether neither a salvage nor the outcome of an entry up to {@code index} is unlogged. */
    public boolean isLoggedThrough(long index) {
        return !replay.isUnlogged() && !hasUnloggedOutcomeThrough(index);
    }

    /** Returns the index through which a read of the root, or of {@link Entry#ALL_KEYS}, needs {@link #isLoggedThrough}. */
    public long getLastUnloggedWriteIndex(long rootHash) {
        if (unloggedOutcomes.isEmpty()) {
            return 0;
        }
        return rootHash == Entry.ALL_KEYS
                ? unloggedOutcomes.getLast().index()
                : Math.max(unloggedIndexesByRootHash.get(rootHash), unloggedIndexesByRootHash.get(Entry.ALL_KEYS));
    }

    public List<EntryOutcome> listUnloggedAfter(long index) {
        return unloggedOutcomes.isEmpty() || unloggedOutcomes.getLast().index() <= index
                ? List.of()
                : unloggedOutcomes.stream()
                        .filter(outcome -> outcome.index() > index)
                        .toList();
    }

    /** Takes note that a salvage empties {@code intervals}. {@code logs} must hold every committed entry that is not applied. */
    public void beginReplay(long salvageId, List<Interval> intervals, List<LoggedOutcomes> logs) {
        replay = SalvageReplay.create(arcId, salvageId, replay.lostIntervals().toList(), logs);
        intervals.forEach(replay.lostIntervals()::add);
    }

    /** Returns the entry that the salvage of this replica awaits, or null. */
    public Command.@Nullable RecordSalvage findUnloggedSalvage() {
        return hasUnloggedSalvage() ? replay.createEntry() : null;
    }

    public boolean hasUnloggedSalvage() {
        return replay.isUnlogged();
    }

    /** Returns whether each applied or future entry that needs an outcome has one, either in the log or as unlogged. */
    public boolean hasCompleteOutcomes() {
        return isLogging && !isReplaying();
    }

    /**
     * Lets the replica apply the entries up to {@code lastIndex}, even if it is frozen or they read marked documents. It skips a patch
     * of such a document, which stays marked. So every other document has the same content as on an intact replica.
     *
     * @param outcomes all that a replica which has applied those entries has ever kept for them
     */
    public void beginCatchUp(long lastIndex, List<EntryOutcome> outcomes) {
        lastCatchUpIndex = lastIndex;
        catchUpOutcomesByIndex = new HashMap<>();
        outcomes.forEach(outcome -> catchUpOutcomesByIndex.put(outcome.index(), outcome));
    }

    public boolean isCatchUpIndex(long index) {
        return index <= lastCatchUpIndex;
    }

    void endCatchUp() {
        lastCatchUpIndex = 0;
        catchUpOutcomesByIndex = Map.of();
    }

    SalvageReplay getReplay() {
        return replay;
    }

    /** Ends the replay if the next entry, {@code index} with {@code command}, is its last. */
    void endReplayAt(long index, @Nullable Command command) {
        if (replay.endsAt(index, command)) {
            replay = SalvageReplay.create(arcId, 0, List.of(), List.of());
        }
    }

    /** Takes note that the last applied entry, {@code index}, writes the root. Even the version of a plain put depends on all earlier outcomes. */
    void recordWrittenRoot(long index, long rootHash) {
        if (!unloggedOutcomes.isEmpty()) {
            unloggedIndexesByRootHash.put(rootHash, index);
        }
    }

    /** Returns whether the next entry may have been applied before, with documents that are now lost. */
    boolean isReplaying() {
        return replay.isActive();
    }

    /** Returns whether the entry {@code index} has no logged outcome, and may once have found other documents in {@code interval}. */
    boolean isUndecidable(long index, Interval interval) {
        return findKnownOutcome(index) == null
                && !replay.lostIntervals().intersect(interval).isEmpty();
    }

    void applyRecord(Command.RecordOutcomes record) {
        isLogging = true;
        long lastIndex =
                record.outcomes().isEmpty() ? 0 : record.outcomes().getLast().index();
        while (hasUnloggedOutcomeThrough(lastIndex)) {
            unloggedOutcomes.removeFirst();
        }
        unloggedIndexesByRootHash.values().removeIf((long index) -> !hasUnloggedOutcomeThrough(index));
    }

    /** Evaluates {@code writes} without logging the outcome. A mutation that reads a lost document fails with OUTCOME_UNKNOWN. */
    Evaluation evaluateWrites(List<List<Mutation>> writes, Extent extent, WorkingSet workingSet) {
        return workingSet.evaluateWrites(writes, extent, replay.lostIntervals());
    }

    /** Returns the effects and the failure of the {@code writes} of the entry {@code index}, and keeps that outcome for the log. */
    Evaluation decideWrites(long index, List<List<Mutation>> writes, Extent extent, WorkingSet workingSet) {
        EntryOutcome logged = findKnownOutcome(index);
        if (logged == null && isCatchUpIndex(index) && isSinglePatch(writes)) {
            return new Evaluation(workingSet.evaluateDecidedWrites(writes, extent), null, /* hasReadDocuments= */ true);
        }
        if (logged != null) {
            List<List<Mutation>> effects = workingSet.evaluateDecidedWrites(
                    writes.subList(0, MutationEvaluator.countValidWrites(writes, logged.failure())), extent);
            addUnloggedOutcome(logged);
            return new Evaluation(
                    effects,
                    replaceMessage(logged.failure(), "the write was refused before documents of its arc were lost"),
                    /* hasReadDocuments= */ true);
        }
        Evaluation evaluation = evaluateWrites(writes, extent, workingSet);
        if (evaluation.hasReadDocuments() && !(evaluation.failure() == null && isSinglePatch(writes))) {
            addUnloggedOutcome(new EntryOutcome(index, replaceMessage(evaluation.failure(), ""), null));
        }
        return evaluation;
    }

    /** Like {@link #decideWrites}, for an entry that depends on {@link WorkingSet#getLastPosition}. */
    @Nullable
    Position decideLastPosition(long index, WorkingSet workingSet) {
        Position lastPosition = findLastPosition(index, workingSet);
        addUnloggedOutcome(new EntryOutcome(index, null, lastPosition));
        return lastPosition;
    }

    /** Returns the result of {@link #decideLastPosition}, and changes nothing. */
    @Nullable
    Position findLastPosition(long index, WorkingSet workingSet) {
        EntryOutcome logged = findKnownOutcome(index);
        return logged == null ? workingSet.getLastPosition() : logged.lastPosition();
    }

    private @Nullable EntryOutcome findKnownOutcome(long index) {
        if (isCatchUpIndex(index)) {
            return catchUpOutcomesByIndex.get(index);
        }
        return isReplaying() ? replay.outcomesByIndex().get(index) : null;
    }

    private boolean hasUnloggedOutcomeThrough(long index) {
        return !unloggedOutcomes.isEmpty() && unloggedOutcomes.getFirst().index() <= index;
    }

    private void addUnloggedOutcome(EntryOutcome outcome) {
        if (isLogging) {
            unloggedOutcomes.addLast(outcome);
        }
    }

    private static boolean isSinglePatch(List<List<Mutation>> writes) {
        return writes.size() == 1
                && writes.getFirst().size() == 1
                && writes.getFirst().getFirst().kind() == Mutation.Kind.PATCH;
    }

    private static @Nullable Failure replaceMessage(@Nullable Failure failure, String message) {
        return failure == null ? null : new Failure(failure.mutationIndex(), failure.code(), message);
    }
}
