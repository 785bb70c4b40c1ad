package io.arcstore.node.state;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.protocol.EntryOutcome;
import io.arcstore.protocol.LoggedOutcomes;
import io.arcstore.raft.LogPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A salvage that has changed the documents of this replica outside the log, until the log has its {@link Command.RecordSalvage}.
 *
 * <p>Invariant: all replicas that answer for an entry hold the same documents. So the salvaged replica answers nothing until it has
 * applied that entry, no other replica passes it, and no command lies between the end of the salvaged logs and it.
 *
 * @param salvageId 0 for a salvage of format version 5, which has no entry and ends with the salvaged log
 * @param logs those of this arc, and of the arcs that its unapplied splits create
 * @param logEnd the end of the most current log of this arc at the salvage
 */
record SalvageReplay(
        long salvageId,
        IntervalSet lostIntervals,
        List<LoggedOutcomes> logs,
        LogPosition logEnd,
        Map<Long, EntryOutcome> outcomesByIndex) {
    /** An entry names more lost intervals than this by one interval that encloses them. */
    private static final int MAX_ENTRY_INTERVALS = 4096;

    static SalvageReplay create(long arcId, long salvageId, List<Interval> lostIntervals, List<LoggedOutcomes> logs) {
        LogPosition logEnd = LogPosition.NONE;
        Map<Long, EntryOutcome> outcomesByIndex = new HashMap<>();
        for (LoggedOutcomes log : logs) {
            if (log.arcId() == arcId) {
                logEnd = LogPosition.max(logEnd, log.logEnd());
                log.outcomes().forEach(outcome -> outcomesByIndex.put(outcome.index(), outcome));
            }
        }
        return new SalvageReplay(salvageId, IntervalSet.copyOf(lostIntervals), logs, logEnd, outcomesByIndex);
    }

    boolean isActive() {
        return isUnlogged() || !lostIntervals.isEmpty();
    }

    boolean isUnlogged() {
        return salvageId != 0;
    }

    boolean endsAt(long index, @Nullable Command command) {
        return isUnlogged() ? isOwnEntry(command) : isActive() && index > logEnd.index();
    }

    /** Returns false if the leader that logged {@code command} at {@code term} and {@code index} had other documents than this replica. */
    boolean permitsCommand(long term, long index, Command command) {
        return isUnlogged()
                ? isOwnEntry(command)
                        || command instanceof Command.RecoverArc
                        || !new LogPosition(term, index).isAfter(logEnd)
                : !(command instanceof Command.RecordSalvage);
    }

    Command.RecordSalvage createEntry() {
        List<Interval> intervals = lostIntervals.toList();
        return new Command.RecordSalvage(
                salvageId,
                intervals.size() <= MAX_ENTRY_INTERVALS
                        ? intervals
                        : List.of(new Interval(
                                intervals.getFirst().start(),
                                intervals.getLast().end())));
    }

    private boolean isOwnEntry(@Nullable Command command) {
        return command instanceof Command.RecordSalvage record && record.salvageId() == salvageId;
    }
}
