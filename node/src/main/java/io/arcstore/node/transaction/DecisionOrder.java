package io.arcstore.node.transaction;

import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.state.TransactionRows;
import io.arcstore.protocol.CommitResponse.Predecessor;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The running attempts of one leader, and the order of their decisions. An attempt whose vote names a {@link Predecessor} has incremented
 * what that intent will store. So it may commit only after a commit row that lists that intent, in the same log.
 */
final class DecisionOrder {
    /** The progress of a running attempt. */
    enum Stage {
        VOTING,
        /** It has all votes, and its own part is being evaluated. */
        EVALUATING,
        PROPOSED
    }

    private final Scheduler scheduler;
    private final TransactionRows rows;

    /** From before the first prepare until the attempt can no longer commit, or until its commit row is applied. */
    private final Map<Long, Attempt> attemptsById = new HashMap<>();

    private static final class Attempt {
        Stage stage = Stage.VOTING;
        TransactionRow.@Nullable Commit proposedRow;
        List<Runnable> listeners = List.of();
    }

    DecisionOrder(Scheduler scheduler, TransactionRows rows) {
        this.scheduler = scheduler;
        this.rows = rows;
    }

    void addAttempt(long attemptId) {
        attemptsById.put(attemptId, new Attempt());
    }

    /** Returns whether it was running. */
    boolean removeAttempt(long attemptId) {
        Attempt attempt = attemptsById.remove(attemptId);
        if (attempt != null) {
            notifyListeners(attempt);
        }
        return attempt != null;
    }

    boolean isRunning(long attemptId) {
        return attemptsById.containsKey(attemptId);
    }

    /** {@code proposedRow} is present for {@link Stage#PROPOSED}. */
    void advanceAttempt(long attemptId, Stage stage, TransactionRow.@Nullable Commit proposedRow) {
        Attempt attempt = attemptsById.get(attemptId);
        if (attempt != null) {
            attempt.stage = stage;
            attempt.proposedRow = proposedRow;
            notifyListeners(attempt);
        }
    }

    /** Returns whether one of {@code predecessors} runs and is before {@code stage}. Then {@code listener} runs after its next change. */
    boolean awaitStage(List<Predecessor> predecessors, Stage stage, Runnable listener) {
        for (Predecessor predecessor : predecessors) {
            Attempt attempt = attemptsById.get(predecessor.attemptId());
            if (attempt != null && attempt.stage.compareTo(stage) < 0) {
                attempt.listeners = new ArrayList<>(attempt.listeners);
                attempt.listeners.add(listener);
                return true;
            }
        }
        return false;
    }

    /** Returns the proposed or applied row that commits {@code predecessor}. It is null also once that row is forgotten. */
    TransactionRow.@Nullable Commit findCommit(Predecessor predecessor) {
        Attempt attempt = attemptsById.get(predecessor.attemptId());
        TransactionRow.Commit commit = attempt == null ? rows.findCommit(predecessor.attemptId()) : attempt.proposedRow;
        return commit != null && commit.listsIntent(predecessor.intentId()) ? commit : null;
    }

    /** A chain can be long, so each attempt continues from a new stack. */
    private void notifyListeners(Attempt attempt) {
        attempt.listeners.forEach(scheduler::defer);
        attempt.listeners = List.of();
    }
}
