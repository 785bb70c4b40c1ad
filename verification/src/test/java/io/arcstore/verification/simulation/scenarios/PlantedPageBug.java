package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;

import io.arcstore.verification.simulation.scenarios.IntentPageTest.Coordinator;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.function.Consumer;

/** Like {@link PlantedCommitBug}, for the reads of a split root beside transactions. */
enum PlantedPageBug implements Defect {
    PAGE_IGNORES_INTENTS,
    PAGE_APPLIES_UNLISTED_INTENT,
    GET_IGNORES_INTENTS,
    PUBLISHED_GET_IGNORES_INTENTS,
    PRIMARY_IS_NOT_SCANNED,
    PRIMARY_IS_NOT_VALIDATED,
    VALIDATION_IGNORES_INTENTS,
    VALIDATION_IGNORES_COMMIT_ROWS,
    DELETES_SHORTEN_THE_PAGE,
    TRUST_THE_PARENT_OF_A_PRIMARY,
    SNAPSHOT_KEEPS_LATER_INSERTS,
    SNAPSHOT_IGNORES_LISTED_INTENTS,
    SNAPSHOT_IGNORES_PLAIN_WRITES,
    SNAPSHOT_IGNORES_EVICTED_CHANGES,
    SNAPSHOT_OMITS_REPLACED_DOCUMENTS,
    SNAPSHOT_IGNORES_OTHER_PRIMARIES,
    BACKUP_IGNORES_INTENTS,
    REMOVE_SEALS_WITHOUT_INVALIDATION,
    REMOVE_A_LATER_SEAL;

    @Override
    public List<CodeChange> getChanges() {
        return List.of(
                switch (this) {
                    case PAGE_IGNORES_INTENTS -> replaceCalls("node.read.ScanReport", "isAffected", 0);
                    case PAGE_APPLIES_UNLISTED_INTENT -> replaceCalls("protocol.IntentOverlay", "containsKey", 1);
                    case GET_IGNORES_INTENTS -> replaceCalls("node.read.ReadService$PendingRead", "isAnyAffected", 0);
                    case PUBLISHED_GET_IGNORES_INTENTS ->
                        replaceCalls("node.read.PublishedReader$CapturedRead", "isAnyAffected", 0);
                    case PRIMARY_IS_NOT_SCANNED -> replaceCalls("routing.IntentResolution", "add", 0);
                    case PRIMARY_IS_NOT_VALIDATED -> replaceCalls("routing.ReadAttempt", "removeAll", 0);
                    case VALIDATION_IGNORES_INTENTS ->
                        replaceCalls("node.change.TransactionStep", "isSecondaryWrite", 0);
                    case VALIDATION_IGNORES_COMMIT_ROWS -> replaceCalls("node.change.TransactionStep", "isEmpty", 1);
                    case DELETES_SHORTEN_THE_PAGE ->
                        replaceCalls("routing.ScanMerger", "remainder", ConstantDescs.NULL);
                    case TRUST_THE_PARENT_OF_A_PRIMARY -> replaceCalls("routing.IntentResolution", "splitEpoch", 0L);
                    case SNAPSHOT_KEEPS_LATER_INSERTS -> replaceCalls("node.crossarc.SnapshotScan", "removeIf", 0);
                    case SNAPSHOT_IGNORES_LISTED_INTENTS -> replaceCalls("node.crossarc.SnapshotScan", "isAffected", 0);
                    case SNAPSHOT_IGNORES_PLAIN_WRITES -> replaceCalls("node.crossarc.SnapshotScan", "hasConflict", 0);
                    case SNAPSHOT_IGNORES_EVICTED_CHANGES ->
                        replaceCalls("node.state.ChangeHistory$ChangeQueue", "maxStamp", 0L);
                    case SNAPSHOT_OMITS_REPLACED_DOCUMENTS ->
                        replaceCalls("node.state.ChangeHistory", "isInsertOnly", 1);
                    case SNAPSHOT_IGNORES_OTHER_PRIMARIES ->
                        replaceCalls("node.crossarc.SnapshotScan", "changesInterval", 0);
                    case BACKUP_IGNORES_INTENTS ->
                        replaceCalls("node.crossarc.BackupSnapshots$PendingRead", "isAffected", 0);
                    case REMOVE_SEALS_WITHOUT_INVALIDATION ->
                        replaceCalls("node.crossarc.SealCheck", "getLastDecisionIndex", 0L);
                    case REMOVE_A_LATER_SEAL -> replaceCalls("node.crossarc.SealRemover", "isUnchanged", 1);
                });
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case PAGE_IGNORES_INTENTS -> "the page beside a visible intent";
            case PAGE_APPLIES_UNLISTED_INTENT -> "the page beside an undecided intent";
            case GET_IGNORES_INTENTS, PUBLISHED_GET_IGNORES_INTENTS, PRIMARY_IS_NOT_SCANNED ->
                "the gets beside a visible intent";
            case VALIDATION_IGNORES_INTENTS -> "has scanned before the intent";
            case PRIMARY_IS_NOT_VALIDATED, VALIDATION_IGNORES_COMMIT_ROWS -> "has scanned before the commit row";
            case DELETES_SHORTEN_THE_PAGE -> "the refilled page";
            case TRUST_THE_PARENT_OF_A_PRIMARY -> "after the split of the primary";
            case SNAPSHOT_KEEPS_LATER_INSERTS, SNAPSHOT_IGNORES_LISTED_INTENTS -> "the page at its snapshot";
            case SNAPSHOT_IGNORES_PLAIN_WRITES, SNAPSHOT_IGNORES_EVICTED_CHANGES ->
                "the page beside a later plain write";
            case SNAPSHOT_OMITS_REPLACED_DOCUMENTS -> "the page beside a later replacement";
            case SNAPSHOT_IGNORES_OTHER_PRIMARIES -> "the page beside an intent of another primary";
            case BACKUP_IGNORES_INTENTS -> "the backup beside intents";
            case REMOVE_SEALS_WITHOUT_INVALIDATION, REMOVE_A_LATER_SEAL -> "the last order";
        };
    }

    @Override
    public void run() {
        switch (this) {
            case PAGE_IGNORES_INTENTS ->
                runScript(test -> test.pageShowsATransactionOnceItsPrimaryHasFinished(Coordinator.CLIENT));
            case PAGE_APPLIES_UNLISTED_INTENT ->
                runScript(test -> test.pageIgnoresAnUndecidedIntentAndCallsNoArcOfAnotherRoot(Coordinator.CLIENT));
            case GET_IGNORES_INTENTS, PUBLISHED_GET_IGNORES_INTENTS, PRIMARY_IS_NOT_SCANNED ->
                runScript(IntentPageTest::getShowsAVisibleIntentWithTheVersionOfItsTransaction);
            case VALIDATION_IGNORES_INTENTS -> runScript(IntentPageTest::intentBetweenTheScansMakesTheValidationFail);
            case PRIMARY_IS_NOT_VALIDATED, VALIDATION_IGNORES_COMMIT_ROWS ->
                runScript(IntentPageTest::commitRowBetweenTheScansMakesTheValidationFail);
            case DELETES_SHORTEN_THE_PAGE ->
                runScript(test -> test.pageIsRefilledAfterTheDeletesOfAnIntent(Coordinator.CLIENT));
            case TRUST_THE_PARENT_OF_A_PRIMARY ->
                runScript(test -> test.pageFindsACommitRowThatASplitHasMoved(Coordinator.CLIENT));
            case SNAPSHOT_KEEPS_LATER_INSERTS, SNAPSHOT_IGNORES_LISTED_INTENTS ->
                runSnapshotScript(SnapshotPageTest::pageOmitsLaterCheckoutsAndPausesNoCommit);
            case SNAPSHOT_IGNORES_PLAIN_WRITES ->
                runSnapshotScript(test -> test.laterPlainWriteInTheResultRepeatsTheAttempt(false));
            case SNAPSHOT_IGNORES_EVICTED_CHANGES ->
                runSnapshotScript(test -> test.laterPlainWriteInTheResultRepeatsTheAttempt(true));
            case SNAPSHOT_OMITS_REPLACED_DOCUMENTS ->
                runSnapshotScript(SnapshotPageTest::laterTransactionThatReplacesAnOrderRepeatsTheAttempt);
            case SNAPSHOT_IGNORES_OTHER_PRIMARIES ->
                runSnapshotScript(SnapshotPageTest::pageShowsAVisibleIntentOfAnotherPrimary);
            case BACKUP_IGNORES_INTENTS -> runScript(IntentPageTest::backupHasTheVisibleIntentsAndNoOthers);
            case REMOVE_SEALS_WITHOUT_INVALIDATION ->
                runSealScript(SealRemovalTest::putInvalidatesTheSealWithoutTheOldProtocol);
            case REMOVE_A_LATER_SEAL -> runSealScript(SealRemovalTest::sealAfterTheInvalidationNeedsAnother);
        }
    }

    private static void runScript(Consumer<IntentPageTest> script) {
        IntentPageTest test = new IntentPageTest();
        test.awaitPreferredLeaders();
        test.createArcs();
        script.accept(test);
    }

    private static void runSnapshotScript(Consumer<SnapshotPageTest> script) {
        SnapshotPageTest test = new SnapshotPageTest();
        test.awaitPreferredLeaders();
        test.createArcs();
        script.accept(test);
    }

    private static void runSealScript(Consumer<SealRemovalTest> script) {
        SealRemovalTest test = new SealRemovalTest();
        test.awaitPreferredLeaders();
        script.accept(test);
    }
}
