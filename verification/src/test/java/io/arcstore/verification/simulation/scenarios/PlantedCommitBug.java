package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.redirectCalls;
import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;
import static io.arcstore.verification.simulation.scenarios.CodeChange.runCallbackAtOnce;

import io.arcstore.verification.simulation.scenarios.TransactionLockTest.Access;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.function.Consumer;

/** Like {@link PlantedBug}, for the commit protocol. */
enum PlantedCommitBug implements Defect {
    IGNORE_SHARED_LOCKS,
    IGNORE_LOCKS_IN_CONDITION,
    IGNORE_LOCKS_IN_DECISION,
    FORGET_LOCKS_IN_FAILOVER,
    WAIT_WITHOUT_DYING,
    PASS_OLDER_WAITER,
    DECIDE_RETRY_AGAIN,
    LOSE_ROWS_IN_SNAPSHOT,
    LOSE_ROWS_IN_RESTART,
    LOSE_ROWS_IN_SPLIT,
    VOTE_BEFORE_COMMIT,
    FAIL_WITHOUT_KEY_VOTE,
    ABORT_WITHOUT_COMMIT,
    REUSE_INTENT_ID,
    REPLY_BEFORE_FINISH,
    REPLY_TO_RETRY_BEFORE_FINISH,
    REPLY_TO_KEY_BEFORE_FINISH,
    REPEAT_FINISH_BEFORE_COMMIT,
    FINISH_SECONDARY_WITH_PRIMARY,
    STORE_NO_ROW_IN_PRIMARY,
    FENCE_OVER_INTENT,
    SPLIT_OVER_INTENT,
    IGNORE_VOTE_VERSIONS,
    IGNORE_VOTE_TIMES,
    IGNORE_COMMIT_TIME,
    COMMIT_WITHOUT_PREDECESSOR,
    FAIL_ON_PREDECESSOR,
    FINISH_BEFORE_PREDECESSOR,
    KEEP_SUCCESSOR_OF_ABORT,
    DECIDE_AFTER_DEADLINE;

    @Override
    public List<CodeChange> getChanges() {
        return switch (this) {
            case IGNORE_SHARED_LOCKS ->
                List.of(replaceCalls("node.evaluation.LockTable", "findOldestSharedHolder", Long.MAX_VALUE));
            case IGNORE_LOCKS_IN_CONDITION -> List.of(replaceCalls("node.transaction.PrepareStep", "admitLocks", 1));
            case IGNORE_LOCKS_IN_DECISION -> List.of(replaceCalls("node.write.DecidingPart", "admitLocks", 1));
            case FORGET_LOCKS_IN_FAILOVER -> List.of(replaceCalls("node.evaluation.ArcLeader", "replaceIntents", 0));
            case WAIT_WITHOUT_DYING -> List.of(replaceCalls("node.write.LeaderPart", "holdsOtherLocks", 0));
            case PASS_OLDER_WAITER -> List.of(replaceCalls("node.evaluation.LockTable", "conflictsWith", 0));
            case DECIDE_RETRY_AGAIN ->
                List.of(
                        replaceCalls("node.state.ArcStateMachine", "find", ConstantDescs.NULL),
                        replaceCalls("node.write.DecidingPart", "find", ConstantDescs.NULL));
            case LOSE_ROWS_IN_SNAPSHOT -> List.of(replaceCalls("node.snapshot.SnapshotHeader", "loadRow", 0));
            case LOSE_ROWS_IN_RESTART -> List.of(replaceCalls("node.replica.StateMachineLoader", "loadRow", 0));
            case LOSE_ROWS_IN_SPLIT -> List.of(replaceCalls("node.replica.ReplicaRegistry", "takeRows", 0));
            case VOTE_BEFORE_COMMIT ->
                List.of(redirectCalls("node.transaction.PrepareStep", "answerAfterCommit", "sendResponse"));
            case FAIL_WITHOUT_KEY_VOTE ->
                List.of(
                        replaceCalls("node.transaction.VoteCollector", "isComplete", 1),
                        replaceCalls("node.transaction.Decider", "isComplete", 1));
            case ABORT_WITHOUT_COMMIT ->
                List.of(redirectCalls("node.transaction.RowStep", "answerAfterCommit", "sendResponse"));
            case REUSE_INTENT_ID -> List.of(replaceCalls("node.transaction.PrepareStep", "createId", 7L));
            case REPLY_BEFORE_FINISH -> List.of(replaceCalls("node.transaction.CommitFinisher", "isFinished", 1));
            case REPLY_TO_RETRY_BEFORE_FINISH ->
                List.of(replaceCalls("node.transaction.Decider", "findDecision", ConstantDescs.NULL));
            case REPLY_TO_KEY_BEFORE_FINISH ->
                List.of(replaceCalls("node.transaction.Decider", "decider", ConstantDescs.NULL));
            case REPEAT_FINISH_BEFORE_COMMIT ->
                List.of(runCallbackAtOnce("node.transaction.FinishStep", "commitPendingState"));
            case FINISH_SECONDARY_WITH_PRIMARY ->
                List.of(replaceCalls("node.transaction.CommitFinisher$Progress", "isPrimary", 0));
            case STORE_NO_ROW_IN_PRIMARY -> List.of(replaceCalls("node.transaction.FinishStep", "isEmpty", 1));
            case FENCE_OVER_INTENT ->
                List.of(
                        replaceCalls("node.replica.ArcReplica", "permitsFence", 1),
                        replaceCalls("node.state.ArcStateMachine", "permitsFence", 1));
            case SPLIT_OVER_INTENT ->
                List.of(
                        replaceCalls("node.replica.ArcReplica", "hasIntent", 0),
                        replaceCalls("node.state.ArcStateMachine", "hasIntent", 0));
            case IGNORE_VOTE_VERSIONS -> List.of(replaceCalls("node.transaction.Decider", "getMaxVersion", 0L));
            case IGNORE_VOTE_TIMES -> List.of(replaceCalls("node.transaction.Decider", "getMaxTimeMicros", 0L));
            case IGNORE_COMMIT_TIME -> List.of(replaceCalls("node.transaction.FinishStep", "commitTimeMicros", 0L));
            case COMMIT_WITHOUT_PREDECESSOR ->
                List.of(replaceCalls("node.transaction.Decider", "admitPredecessors", 1));
            case FAIL_ON_PREDECESSOR -> List.of(replaceCalls("node.transaction.PrepareStep", "isSpeculative", 0));
            case FINISH_BEFORE_PREDECESSOR -> List.of(replaceCalls("node.transaction.FinishStep", "hasPredecessor", 0));
            case KEEP_SUCCESSOR_OF_ABORT -> List.of(replaceCalls("node.evaluation.LockTable", "addSuccessors", 0));
            case DECIDE_AFTER_DEADLINE -> List.of(replaceCalls("node.write.AdmissionRules", "isExpired", 0));
        };
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case IGNORE_SHARED_LOCKS, IGNORE_LOCKS_IN_CONDITION, IGNORE_LOCKS_IN_DECISION, FORGET_LOCKS_IN_FAILOVER ->
                "passed the lock";
            case WAIT_WITHOUT_DYING -> "no wait reaches its timeout|did not vote in time|another transaction locks";
            case PASS_OLDER_WAITER -> "Optional to contain a value";
            case DECIDE_RETRY_AGAIN -> "expected no document";
            case LOSE_ROWS_IN_SNAPSHOT, LOSE_ROWS_IN_RESTART -> "the order in";
            case LOSE_ROWS_IN_SPLIT,
                    REPLY_BEFORE_FINISH,
                    REPLY_TO_RETRY_BEFORE_FINISH,
                    REPLY_TO_KEY_BEFORE_FINISH,
                    REPEAT_FINISH_BEFORE_COMMIT -> "answered before the finish";
            case VOTE_BEFORE_COMMIT -> "answered before a commit";
            case FAIL_WITHOUT_KEY_VOTE -> "answered before the vote of the key";
            case ABORT_WITHOUT_COMMIT -> "the intent before the commit";
            case REUSE_INTENT_ID -> "the counter of the participant";
            case FINISH_SECONDARY_WITH_PRIMARY -> "the intents of the secondary";
            case STORE_NO_ROW_IN_PRIMARY -> "the commit rows of PRIMARY";
            case FENCE_OVER_INTENT -> "a fence over an intent";
            case SPLIT_OVER_INTENT -> "a split over an intent";
            case IGNORE_VOTE_VERSIONS -> "the version of the transaction";
            case IGNORE_VOTE_TIMES -> "the commit time";
            case IGNORE_COMMIT_TIME -> "the time of the finish";
            case COMMIT_WITHOUT_PREDECESSOR -> "the successor of an aborted transaction";
            case FAIL_ON_PREDECESSOR -> "the purchase of the last item";
            case FINISH_BEFORE_PREDECESSOR -> "the successor of an unfinished transaction";
            case KEEP_SUCCESSOR_OF_ABORT -> "the intents after the abort";
            case DECIDE_AFTER_DEADLINE -> "the documents of the batch";
        };
    }

    @Override
    public void run() {
        switch (this) {
            case IGNORE_SHARED_LOCKS ->
                runScript(
                        new TransactionLockTest(),
                        test -> test.requestWaitsExactlyIfOneOfTheTwoWrites(Access.CHECK, Access.PUT, true));
            case IGNORE_LOCKS_IN_CONDITION ->
                runScript(
                        new TransactionLockTest(),
                        test -> test.requestWaitsExactlyIfOneOfTheTwoWrites(Access.PUT, Access.CHECK, true));
            case IGNORE_LOCKS_IN_DECISION ->
                runScript(
                        new TransactionLockTest(),
                        test -> test.requestWaitsExactlyIfOneOfTheTwoWrites(Access.SUBTREE_DELETE, Access.PUT, false));
            case FORGET_LOCKS_IN_FAILOVER ->
                runScript(new TransactionLockTest(), TransactionLockTest::locksSurviveAFailoverAndSpareOtherDocuments);
            case WAIT_WITHOUT_DYING ->
                runScript(
                        new TransactionLockTest(), TransactionLockTest::transactionsThatLockInOppositeOrdersAllCommit);
            case PASS_OLDER_WAITER ->
                runScript(new TransactionLockTest(), TransactionLockTest::youngerSharedLocksDoNotStarveAWrite);
            case DECIDE_RETRY_AGAIN ->
                runScript(
                        new CommitFaultTest(),
                        test -> test.checkoutTakesEffectOnce(
                                CommitFaultTest.Message.RESULT, CommitFaultTest.Fault.DECIDER_CRASH));
            case LOSE_ROWS_IN_SNAPSHOT ->
                runScript(
                        new CommitFaultTest(),
                        test -> test.checkoutTakesEffectOnce(
                                CommitFaultTest.Message.SECONDARY_FINISH, CommitFaultTest.Fault.SECONDARY_MOVE));
            case LOSE_ROWS_IN_RESTART ->
                runScript(
                        new TransactionLifecycleTest(),
                        TransactionLifecycleTest::storedRowsSurviveARestartWithoutTheirEntries);
            case LOSE_ROWS_IN_SPLIT ->
                runScript(new CommitOrderTest(), CommitOrderTest::retryAtTheParentOfTheDeciderWaitsForTheLastFinish);
            case VOTE_BEFORE_COMMIT -> runScript(new CommitOrderTest(), CommitOrderTest::failedVoteWaitsForACommit);
            case FAIL_WITHOUT_KEY_VOTE ->
                runScript(
                        new TransactionKeyTest(),
                        TransactionKeyTest::failedConditionOfARepetitionWaitsForTheVoteOfTheKey);
            case ABORT_WITHOUT_COMMIT ->
                runScript(
                        new CommitOrderTest(), CommitOrderTest::intentIsAbortedOnlyAfterItsDeciderHasCommittedAnEntry);
            case REUSE_INTENT_ID ->
                runScript(new CommitOrderTest(), CommitOrderTest::latePrepareIsNotAppliedByARepeatedFinish);
            case REPLY_BEFORE_FINISH, REPLY_TO_RETRY_BEFORE_FINISH ->
                runScript(new CommitOrderTest(), CommitOrderTest::resultWaitsForTheLastFinish);
            case REPLY_TO_KEY_BEFORE_FINISH ->
                runScript(new TransactionKeyTest(), TransactionKeyTest::repetitionWaitsUntilTheOriginalIsVisible);
            case REPEAT_FINISH_BEFORE_COMMIT ->
                runScript(new CommitOrderTest(), CommitOrderTest::repeatedFinishWaitsForThePendingOne);
            case FINISH_SECONDARY_WITH_PRIMARY ->
                runScript(new CommitOrderTest(), test -> test.secondaryFinishesAfterItsPrimary(false));
            case STORE_NO_ROW_IN_PRIMARY ->
                runScript(new CommitOrderTest(), CommitOrderTest::commitRowsOutliveTheirIntents);
            case FENCE_OVER_INTENT ->
                runScript(new TransactionLifecycleTest(), TransactionLifecycleTest::fenceWaitsForAWriteIntent);
            case SPLIT_OVER_INTENT ->
                runScript(
                        new TransactionLifecycleTest(),
                        TransactionLifecycleTest::splitWaitsForAnIntentAndAdmitsOthersBetweenItsTries);
            case IGNORE_VOTE_VERSIONS ->
                runScript(new CommitOrderTest(), CommitOrderTest::versionExceedsThoseOfAllParts);
            case IGNORE_VOTE_TIMES, IGNORE_COMMIT_TIME ->
                runScript(new CommitOrderTest(), CommitOrderTest::commitTimeFollowsTheClockOfAnyPart);
            case COMMIT_WITHOUT_PREDECESSOR ->
                runScript(new ChainedIntentTest(), ChainedIntentTest::successorOfAnAbortedTransactionIsEvaluatedAgain);
            case FAIL_ON_PREDECESSOR ->
                runScript(
                        new ChainedIntentTest(),
                        ChainedIntentTest::boundThatOnlyAnAbortedTransactionHasReachedFailsNoOther);
            case FINISH_BEFORE_PREDECESSOR ->
                runScript(
                        new ChainedIntentTest(),
                        ChainedIntentTest::finishWaitsForThatOfThePredecessorAlsoAfterAFailover);
            case KEEP_SUCCESSOR_OF_ABORT ->
                runScript(new ChainedIntentTest(), ChainedIntentTest::abortEndsTheSuccessorsInTheSameEntry);
            case DECIDE_AFTER_DEADLINE ->
                runScript(new TransactionRequestTest(), TransactionRequestTest::attemptIsNotDecidedAfterItsDeadline);
        }
    }

    private static <T extends TransactionScenario> void runScript(T scenario, Consumer<T> script) {
        scenario.awaitPreferredLeaders();
        scenario.createArcs();
        script.accept(scenario);
        scenario.checkRows();
        scenario.checkCluster();
    }
}
