package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;

import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.function.Consumer;

/** Like {@link PlantedBug}, for indexes. */
enum PlantedIndexBug implements Defect {
    BUILD_CHANGED_DOCUMENT,
    SKIP_UNCHANGED_ENTRY_DURING_BUILD,
    BUILD_BEFORE_OLD_INTENT,
    IGNORE_ENTRIES_OF_INTENTS,
    TRUST_STALE_ENTRY,
    SWEEP_REWRITTEN_ENTRY,
    OMIT_SWEEP,
    IGNORE_OWN_SUBTREE_DELETE,
    OMIT_REBUILD_AFTER_SALVAGE,
    REFUSE_LONG_KEY_IN_FINISH;

    @Override
    public List<CodeChange> getChanges() {
        return List.of(
                switch (this) {
                    case BUILD_CHANGED_DOCUMENT -> replaceCalls("node.index.BuildStep", "hasChanged", 0);
                    case SKIP_UNCHANGED_ENTRY_DURING_BUILD -> replaceCalls("node.change.IndexWriter", "isComplete", 1);
                    case BUILD_BEFORE_OLD_INTENT -> replaceCalls("node.index.IndexMaintenance", "hasEarlierIntent", 0);
                    case IGNORE_ENTRIES_OF_INTENTS -> replaceCalls("node.read.IndexIntents", "addEntry", 0);
                    case TRUST_STALE_ENTRY -> replaceCalls("node.read.IndexScan", "isEntryOf", 1);
                    case SWEEP_REWRITTEN_ENTRY -> replaceCalls("node.index.SweepStep", "findJson", ConstantDescs.NULL);
                    case OMIT_SWEEP -> replaceCalls("node.index.SweepStep", "isStale", 0);
                    case IGNORE_OWN_SUBTREE_DELETE -> replaceCalls("node.change.IndexWriter", "isInDeletedSubtree", 0);
                    case OMIT_REBUILD_AFTER_SALVAGE -> replaceCalls("node.state.ArcStateMachine", "applyLoss", 0);
                    case REFUSE_LONG_KEY_IN_FINISH -> replaceCalls("node.evaluation.ArcLeader", "derivesRows", 1);
                });
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case BUILD_CHANGED_DOCUMENT, OMIT_SWEEP -> "stale index entries";
            case SWEEP_REWRITTEN_ENTRY, IGNORE_OWN_SUBTREE_DELETE -> "lacks the index entries";
            case REFUSE_LONG_KEY_IN_FINISH -> "the patched order";
            case SKIP_UNCHANGED_ENTRY_DURING_BUILD,
                    BUILD_BEFORE_OLD_INTENT,
                    IGNORE_ENTRIES_OF_INTENTS,
                    TRUST_STALE_ENTRY,
                    OMIT_REBUILD_AFTER_SALVAGE -> "the orders";
        };
    }

    @Override
    public void run() {
        runScript(
                new IndexTest(),
                switch (this) {
                    case BUILD_CHANGED_DOCUMENT, SKIP_UNCHANGED_ENTRY_DURING_BUILD ->
                        IndexTest::buildNeverOverridesAConcurrentWrite;
                    case BUILD_BEFORE_OLD_INTENT -> IndexTest::buildWaitsForAnIntentWithoutEntries;
                    case IGNORE_ENTRIES_OF_INTENTS ->
                        IndexTest::queryHasTheWholeOfATransactionOnceItsPrimaryHasFinished;
                    case TRUST_STALE_ENTRY, SWEEP_REWRITTEN_ENTRY, OMIT_SWEEP ->
                        IndexTest::recursiveDeleteHidesItsEntriesAndItsSweepSparesNewOnes;
                    case IGNORE_OWN_SUBTREE_DELETE ->
                        IndexTest::putAfterTheRecursiveDeleteOfItsOwnPositionKeepsItsEntry;
                    case OMIT_REBUILD_AFTER_SALVAGE -> IndexTest::salvageRebuildsTheEntriesThatItHasDeleted;
                    case REFUSE_LONG_KEY_IN_FINISH -> IndexTest::committedPatchWithALongKeyFailsTheBuildAndIsKept;
                });
    }

    static <T extends IndexScenario> void runScript(T scenario, Consumer<T> script) {
        scenario.awaitPreferredLeaders();
        scenario.createArcs();
        script.accept(scenario);
        scenario.checkEntries();
        scenario.checkCluster();
    }
}
