package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.protocol.LoggedOutcomes;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult.Failure;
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
 *   <li>The leader logs it in a {@link Command.RecordOutcomes}, and sends no result, vote or decision that can depend on it until that
 *       entry is applied. So a majority has every outcome that was reported.
 *   <li>A salvage stores the lost intervals, and the outcomes from the most current log, in the state of the arc.
 *   <li>Up to the end of that log, an entry takes its logged outcome. Without one, a write that reads a lost document has no effect
 *       and ends with OUTCOME_UNKNOWN.
 * </ol>
 *
 * <p>A successful write of one patch is not logged, since its only effect is lost together with the document that it read. Neither is
 * a prepare, whose outcome is the decision of the coordinator arc. See journal/logged-outcomes.md.
 */
public final class OutcomeTracker {
    private final long arcId;
    private final Deque<EntryOutcome> unloggedOutcomes = new ArrayDeque<>();
    private boolean isLogging;
    private IntervalSet lostIntervals = new IntervalSet();
    private List<LoggedOutcomes> replayedLogs = List.of();
    private Map<Long, EntryOutcome> replayedOutcomesByIndex = Map.of();
    private long lastReplayedIndex;

    /**
     * The replicated and stored form.
     *
     * @param isLogging is false in an upgraded cluster until the arc has applied its first {@link Command.RecordOutcomes}
     * @param replayedLogs those of this arc, and of the arcs that its unapplied splits create
     */
    public record State(
            boolean isLogging,
            List<EntryOutcome> unloggedOutcomes,
            List<Interval> lostIntervals,
            List<LoggedOutcomes> replayedLogs) {
        static final State INITIAL = new State(true, List.of(), List.of(), List.of());

        State createChildState() {
            return new State(isLogging, List.of(), lostIntervals, replayedLogs);
        }
    }

    OutcomeTracker(long arcId, @Nullable State state) {
        this.arcId = arcId;
        if (state != null) {
            isLogging = state.isLogging();
            unloggedOutcomes.addAll(state.unloggedOutcomes());
            beginReplay(state.lostIntervals(), state.replayedLogs());
        }
    }

    /** Returns null for the state of format version 4. */
    @Nullable
    State getState() {
        return isLogging || !lostIntervals.isEmpty()
                ? new State(isLogging, List.copyOf(unloggedOutcomes), lostIntervals.toList(), replayedLogs)
                : null;
    }

    public boolean isLogging() {
        return isLogging;
    }

    /** Returns whether no entry up to {@code index} has an unlogged outcome. */
    public boolean isLoggedThrough(long index) {
        return unloggedOutcomes.isEmpty() || unloggedOutcomes.getFirst().index() > index;
    }

    public List<EntryOutcome> listUnloggedAfter(long index) {
        return unloggedOutcomes.isEmpty() || unloggedOutcomes.getLast().index() <= index
                ? List.of()
                : unloggedOutcomes.stream()
                        .filter(outcome -> outcome.index() > index)
                        .toList();
    }

    /** Takes note that a salvage empties {@code intervals}. {@code logs} must hold every committed entry that is not applied. */
    public void beginReplay(List<Interval> intervals, List<LoggedOutcomes> logs) {
        intervals.forEach(lostIntervals::add);
        replayedLogs = logs;
        replayedOutcomesByIndex = new HashMap<>();
        for (LoggedOutcomes log : logs) {
            if (log.arcId() == arcId) {
                lastReplayedIndex = log.logEnd().index();
                log.outcomes().forEach(outcome -> replayedOutcomesByIndex.put(outcome.index(), outcome));
            }
        }
    }

    /** Ends the replay if the next entry, {@code index}, was logged after the salvage. */
    void endReplayBefore(long index) {
        if (isReplaying() && index > lastReplayedIndex) {
            lostIntervals = new IntervalSet();
            replayedLogs = List.of();
            replayedOutcomesByIndex = Map.of();
        }
    }

    /** Returns whether the next entry may have been applied before, with documents that are now lost. */
    boolean isReplaying() {
        return !lostIntervals.isEmpty();
    }

    /** Returns whether the entry {@code index} has no logged outcome, and may once have found other documents in {@code interval}. */
    boolean isUndecidable(long index, Interval interval) {
        return !replayedOutcomesByIndex.containsKey(index)
                && !lostIntervals.intersect(interval).isEmpty();
    }

    void applyRecord(Command.RecordOutcomes record) {
        isLogging = true;
        while (!record.outcomes().isEmpty()
                && !isLoggedThrough(record.outcomes().getLast().index())) {
            unloggedOutcomes.removeFirst();
        }
    }

    /** Evaluates {@code writes} without logging the outcome. A mutation that reads a lost document fails with OUTCOME_UNKNOWN. */
    Evaluation evaluateWrites(List<List<Mutation>> writes, Extent extent, WorkingSet workingSet) {
        return workingSet.evaluateWrites(writes, extent, lostIntervals);
    }

    /** Returns the effects and the failure of the {@code writes} of the entry {@code index}, and keeps that outcome for the log. */
    Evaluation decideWrites(long index, List<List<Mutation>> writes, Extent extent, WorkingSet workingSet) {
        EntryOutcome logged = isReplaying() ? replayedOutcomesByIndex.get(index) : null;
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
        EntryOutcome logged = replayedOutcomesByIndex.get(index);
        return logged == null ? workingSet.getLastPosition() : logged.lastPosition();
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
