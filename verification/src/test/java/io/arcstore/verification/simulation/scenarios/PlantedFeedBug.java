package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.redirectCalls;
import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Like {@link PlantedBug}, for feeds. */
enum PlantedFeedBug implements Defect {
    IGNORE_INTENTS,
    RESOLVE_WITHOUT_ENTRY,
    LET_ENTRY_TIME_DECREASE,
    RECORD_TIME_OF_FINISH,
    REPEAT_LAST_CHANGE,
    START_BEFORE_OLD_INTENT,
    READ_EXPIRED_ROWS,
    KEEP_EXPIRED_ROWS,
    OMIT_GAP,
    RECORD_FOREIGN_SUBTREE_DELETE;

    @Override
    public List<CodeChange> getChanges() {
        return List.of(
                switch (this) {
                    case IGNORE_INTENTS -> replaceCalls("node.capture.ChangeSource", "changesDocuments", 0);
                    case RESOLVE_WITHOUT_ENTRY ->
                        new CodeChange(
                                "node.capture.ChangeSource",
                                "getLastTimeMicros",
                                (code, call) -> code.with(call)
                                        .loadConstant(TimeUnit.SECONDS.toMicros(10))
                                        .ladd());
                    case LET_ENTRY_TIME_DECREASE -> replaceCalls("node.evaluation.ArcLeader", "getLastTimeMicros", 0L);
                    case RECORD_TIME_OF_FINISH ->
                        redirectCalls("node.change.ChangeRows", "getCommitTimeMicros", "timeMicros");
                    case REPEAT_LAST_CHANGE -> new CodeChange("node.feed.FeedRead", "getSuccessor", (_, _) -> {});
                    case START_BEFORE_OLD_INTENT -> replaceCalls("node.capture.ChangeSource", "settingsTimeMicros", 0L);
                    case READ_EXPIRED_ROWS -> replaceCalls("node.capture.ChangeSource", "expiredSecond", 0L);
                    case KEEP_EXPIRED_ROWS -> replaceCalls("node.capture.CaptureMaintenance", "startDuePass", 0);
                    case OMIT_GAP -> new CodeChange("node.state.ArcStateMachine", "withGap", (code, _) -> code.pop2());
                    case RECORD_FOREIGN_SUBTREE_DELETE -> replaceCalls("node.change.ChangeRows", "contains", 1);
                });
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case IGNORE_INTENTS -> "a page before the finish";
            case RESOLVE_WITHOUT_ENTRY, LET_ENTRY_TIME_DECREASE -> "the change of the new leader";
            case RECORD_TIME_OF_FINISH -> "the commit times|but could not find";
            case REPEAT_LAST_CHANGE -> "the later changes|all changes";
            case START_BEFORE_OLD_INTENT -> "the changes after the start";
            case READ_EXPIRED_ROWS -> "the old cursor";
            case KEEP_EXPIRED_ROWS -> "the expired rows";
            case OMIT_GAP -> "the changes around the salvage";
            case RECORD_FOREIGN_SUBTREE_DELETE -> "rows outside its arcs";
        };
    }

    @Override
    public void run() {
        switch (this) {
            case IGNORE_INTENTS, RECORD_TIME_OF_FINISH ->
                runScript(new FeedOrderTest(), FeedOrderTest::cursorNeverPassesAnUnresolvedWrite);
            case RESOLVE_WITHOUT_ENTRY, LET_ENTRY_TIME_DECREASE ->
                runScript(new FeedOrderTest(), FeedOrderTest::newLeaderWithASlowClockWritesAfterTheCursor);
            case REPEAT_LAST_CHANGE ->
                runScript(new FeedOrderTest(), FeedOrderTest::resumeAtAnyCursorYieldsExactlyTheLaterChanges);
            case START_BEFORE_OLD_INTENT ->
                runScript(new FeedOrderTest(), FeedOrderTest::feedStartsAfterAnIntentThatLacksItsPreviousDocument);
            case READ_EXPIRED_ROWS ->
                runScript(new FeedLifecycleTest(), FeedLifecycleTest::arcRefusesACursorBeforeItsOldestRow);
            case KEEP_EXPIRED_ROWS ->
                runScript(new FeedLifecycleTest(), FeedLifecycleTest::stalledConsumerIsToldAndItsRowsAreDeleted);
            case OMIT_GAP -> runScript(new FeedLifecycleTest(), FeedLifecycleTest::salvageIsAGapAfterTheLostChanges);
            case RECORD_FOREIGN_SUBTREE_DELETE ->
                runScript(
                        new FeedOrderTest(), FeedOrderTest::subtreeDeleteAcrossArcsIsOneChangeAndIsClippedToThePrefix);
        }
    }

    private static <T extends FeedScenario> void runScript(T scenario, Consumer<T> script) {
        scenario.awaitPreferredLeaders();
        scenario.createArcs();

        script.accept(scenario);
        scenario.checkCluster();
    }
}
