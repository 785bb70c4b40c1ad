package io.arcstore.node.transaction;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.PreparedPart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Finishes and forgets the transactions that one leader's arc has decided. It works only from applied commit rows, and every call is
 * idempotent, so a new leader starts again from the first step.
 *
 * <ol>
 *   <li>In each root the primary finishes, and then the secondaries, also those that only read. The decider has finished with its row.
 *   <li>The transaction is visible everywhere, so its callers get their results.
 *   <li>The primaries that have a row forget it, and then the decider does, for many transactions in one entry.
 * </ol>
 */
final class CommitFinisher {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long FORGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final CommitServices services;
    private final ArcLeader leader;
    private final RowStep.Submitter submitter;
    private final DeferredTask forgetTask;
    private final Map<Long, Progress> progressById = new HashMap<>();
    private final List<Long> forgettableIds = new ArrayList<>();

    private record Waiter(Consumer<List<ArcPosition>> onFinished, Consumer<Outcome.Refused> onFailure) {}

    CommitFinisher(CommitServices services, ArcLeader leader, RowStep.Submitter submitter) {
        this.services = services;
        this.leader = leader;
        this.submitter = submitter;
        this.forgetTask = new DeferredTask(services.scheduler(), FORGET_DELAY_NANOS, this::forgetDecisions);
    }

    void resumeCommits() {
        // In this order, no finish has to wait for that of a predecessor.
        leader.getMachine().getTransactionRows().listCommits().stream()
                .filter(commit -> commit.decision() != null)
                .sorted(Comparator.comparingLong(TransactionRow.Commit::timeMicros))
                .forEach(this::startCommit);
    }

    /**
     * Passes the positions of the other parts to {@code onFinished} once all have finished. If a part does not answer in time, it
     * passes OUTCOME_UNKNOWN to {@code onFailure} instead, and continues without the caller.
     */
    void awaitFinish(
            TransactionRow.Commit commit, Consumer<List<ArcPosition>> onFinished, Consumer<Outcome.Refused> onFailure) {
        Progress progress = startCommit(commit);
        if (progress.isFinished()) {
            onFinished.accept(progress.positions);
        } else if (leader.isLeading()) {
            progress.waiters.add(new Waiter(onFinished, onFailure));
        } else {
            onFailure.accept(createUnknownOutcome("its decider has changed its leader"));
        }
    }

    private Progress startCommit(TransactionRow.Commit commit) {
        Progress progress = progressById.get(commit.id());
        if (progress == null) {
            progress = new Progress(commit);
            progressById.put(commit.id(), progress);
            services.steps().sendTogether(commit.owner().getRootHash(), progress::finishRoots);
        }
        return progress;
    }

    private void forgetDecisions() {
        List<Long> ids = List.copyOf(forgettableIds);
        forgettableIds.clear();
        submitter.submitStep(step -> step.forgetCommits(ids), response -> {
            if (response instanceof Response.Done) {
                ids.forEach(progressById::remove);
            } else if (leader.isLeading()) {
                forgettableIds.addAll(ids);
                forgetTask.request();
            }
        });
    }

    private static Outcome.Refused createUnknownOutcome(String reason) {
        return new Outcome.Refused(
                ErrorCode.OUTCOME_UNKNOWN,
                "the transaction has committed, but is not yet visible in all its roots: " + reason,
                false);
    }

    /** Runs {@code task} for all {@code items} at once, and {@code onComplete} after each has run its second argument. */
    private static <T> void runInParallel(Collection<T> items, BiConsumer<T, Runnable> task, Runnable onComplete) {
        int[] remainingCount = {items.size() + 1};
        Runnable onItemComplete = () -> {
            if (--remainingCount[0] == 0) {
                onComplete.run();
            }
        };
        items.forEach(item -> task.accept(item, onItemComplete));
        onItemComplete.run();
    }

    private final class Progress {
        private final TransactionRow.Commit commit;
        private final List<Waiter> waiters = new ArrayList<>(1);
        private final List<ArcPosition> positions = new ArrayList<>();
        private final List<PreparedPart> primariesWithRows = new ArrayList<>();
        private boolean isFinished;

        Progress(TransactionRow.Commit commit) {
            this.commit = commit;
        }

        boolean isFinished() {
            return isFinished;
        }

        void finishRoots() {
            Map<Position, List<PreparedPart>> partsByPrimary = new LinkedHashMap<>();
            commit.parts()
                    .forEach(part -> partsByPrimary
                            .computeIfAbsent(part.primary(), _ -> new ArrayList<>(1))
                            .add(part));
            runInParallel(partsByPrimary.values(), this::finishRoot, this::onFinished);
        }

        /** A primary is the first of the {@code parts} of its root, unless it is the decider. */
        private void finishRoot(List<PreparedPart> parts, Runnable onComplete) {
            PreparedPart first = parts.getFirst();
            if (!first.isPrimary()) {
                finishSecondaries(parts, onComplete);
                return;
            }
            List<PreparedPart> secondaries = List.copyOf(parts.subList(1, parts.size()));
            if (!secondaries.isEmpty()) {
                primariesWithRows.add(first);
            }
            finishPart(first, secondaries, () -> finishSecondaries(secondaries, onComplete));
        }

        private void finishSecondaries(List<PreparedPart> secondaries, Runnable onComplete) {
            runInParallel(
                    secondaries, (part, onPartComplete) -> finishPart(part, List.of(), onPartComplete), onComplete);
        }

        private void finishPart(PreparedPart part, List<PreparedPart> secondaries, Runnable onComplete) {
            List<OperationResult> keyResults = part.equals(commit.parts().getFirst())
                    ? Objects.requireNonNull(commit.decision()).keyResults()
                    : null;
            callUntilAnswered(
                    part,
                    arcId -> new CommitRequest.Finish(
                            arcId,
                            part.address(),
                            part.intentId(),
                            commit.version(),
                            commit.timeMicros(),
                            secondaries,
                            keyResults),
                    response -> {
                        positions.add(((CommitResponse.Finished) response).position());
                        onComplete.run();
                    });
        }

        private void onFinished() {
            isFinished = true;
            takeWaiters().forEach(waiter -> waiter.onFinished().accept(positions));
            runInParallel(primariesWithRows, this::forgetPrimary, () -> {
                forgettableIds.add(commit.id());
                forgetTask.request();
            });
        }

        private void forgetPrimary(PreparedPart primary, Runnable onComplete) {
            callUntilAnswered(
                    primary,
                    arcId -> new CommitRequest.Forget(arcId, primary.address(), primary.intentId()),
                    _ -> onComplete.run());
        }

        private void callUntilAnswered(
                PreparedPart part, LongFunction<CommitRequest> requestFactory, Consumer<Response> onResult) {
            if (!leader.isLeading()) {
                failWaiters("its decider has changed its leader");
                return;
            }
            services.callPart(part.address(), requestFactory, response -> {
                if (response instanceof Response.ErrorResponse error) {
                    failWaiters(error.message());
                    services.scheduler().schedule(RETRY_NANOS, () -> callUntilAnswered(part, requestFactory, onResult));
                } else {
                    onResult.accept(response);
                }
            });
        }

        private void failWaiters(String reason) {
            takeWaiters().forEach(waiter -> waiter.onFailure().accept(createUnknownOutcome(reason)));
        }

        private List<Waiter> takeWaiters() {
            List<Waiter> taken = List.copyOf(waiters);
            waiters.clear();
            return taken;
        }
    }
}
