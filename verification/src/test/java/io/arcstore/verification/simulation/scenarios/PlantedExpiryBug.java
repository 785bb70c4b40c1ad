package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;

import java.util.List;
import java.util.function.Consumer;

/** Like {@link PlantedBug}, for expiry times. */
enum PlantedExpiryBug implements Defect {
    EXPIRE_EARLY,
    TRUST_STALE_ROW,
    MISS_EARLIER_ROW,
    FORGET_TIME_AT_PATCH,
    FORGET_STATE_AT_RESTART,
    IGNORE_FENCE,
    IGNORE_LOCKS,
    SKIP_FAILED_ROWS,
    STOP_AFTER_FIRST_PAGE,
    KEEP_STALE_ROWS,
    TRUST_ROWS_AFTER_SALVAGE;

    @Override
    public List<CodeChange> getChanges() {
        return switch (this) {
            case EXPIRE_EARLY ->
                List.of(new CodeChange(
                        "node.expiry.ArcExpirer",
                        "getNowSecond",
                        (code, call) -> code.with(call).loadConstant(1L).ladd()));
            case TRUST_STALE_ROW -> List.of(replaceCalls("node.evaluation.StatementEvaluator", "isDueAt", 1));
            case MISS_EARLIER_ROW ->
                List.of(replaceCalls("node.expiry.ArcExpirer", "takeFirstAddedSecond", Long.MAX_VALUE));
            case FORGET_TIME_AT_PATCH -> List.of(replaceCalls("node.evaluation.Document", "expiresAt", 0L));
            case FORGET_STATE_AT_RESTART ->
                List.of(new CodeChange(
                        "node.state.ArcStateMachine",
                        "findState",
                        (code, _) -> code.pop().aconst_null()));
            case IGNORE_FENCE ->
                List.of(
                        replaceCalls("node.expiry.ArcExpirer", "isClosed", 0),
                        replaceCalls("node.expiry.ExpiryPart", "isClosed", 0));
            case IGNORE_LOCKS -> List.of(replaceCalls("node.expiry.ExpiryPart", "admitLocks", 1));
            case SKIP_FAILED_ROWS -> List.of(replaceCalls("node.expiry.ArcExpirer", "booleanValue", 1));
            case STOP_AFTER_FIRST_PAGE -> List.of(replaceCalls("node.expiry.ArcExpirer", "hasMore", 0));
            case KEEP_STALE_ROWS -> List.of(replaceCalls("node.expiry.ExpiryService", "startDueAudit", 0));
            case TRUST_ROWS_AFTER_SALVAGE -> List.of(replaceCalls("node.expiry.ArcExpirer", "lacksRows", 0));
        };
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case EXPIRE_EARLY, TRUST_STALE_ROW -> "has expired early";
            case MISS_EARLIER_ROW, FORGET_TIME_AT_PATCH, FORGET_STATE_AT_RESTART, TRUST_ROWS_AFTER_SALVAGE ->
                "the document after its expiry time";
            case IGNORE_FENCE -> "behind ClosedFence";
            case IGNORE_LOCKS -> "the expiries beside the lock";
            case SKIP_FAILED_ROWS, KEEP_STALE_ROWS -> "has the expiry rows";
            case STOP_AFTER_FIRST_PAGE -> "the expiries of the backlog";
        };
    }

    @Override
    public void run() {
        Consumer<ExpiryTest> script = switch (this) {
            case EXPIRE_EARLY, MISS_EARLIER_ROW -> ExpiryTest::shorterTtlPrecedesAnEarlierWrite;
            case TRUST_STALE_ROW -> ExpiryTest::putWithoutTtlOutlivesTheRowThatItLeaves;
            case FORGET_TIME_AT_PATCH -> ExpiryTest::patchAndIncrementKeepTheExpiryTime;
            case FORGET_STATE_AT_RESTART ->
                test -> test.expirySurvivesAChangeOfTheArcAndARestart(Scenario.ArcChange.MOVE);
            case IGNORE_FENCE -> ExpiryTest::drainPostponesTheExpiryUntilResume;
            case IGNORE_LOCKS, SKIP_FAILED_ROWS -> ExpiryTest::lockedDocumentWaitsForItsTransactionAndDelaysNoOther;
            case STOP_AFTER_FIRST_PAGE -> ExpiryTest::backlogOfSeveralPagesIsDeleted;
            case KEEP_STALE_ROWS -> ExpiryTest::auditDeletesTheDistantRowOfADeletedDocument;
            case TRUST_ROWS_AFTER_SALVAGE -> ExpiryTest::salvageThatLosesTheRowsRestoresThem;
        };
        ExpiryTest test = new ExpiryTest();
        test.awaitPreferredLeaders();
        script.accept(test);
        test.checkExpiryTimes();
        test.checkCluster();
    }
}
