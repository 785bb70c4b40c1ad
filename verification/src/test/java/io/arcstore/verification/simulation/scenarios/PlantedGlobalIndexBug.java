package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;

import java.util.List;

/** Like {@link PlantedBug}, for global indexes. */
enum PlantedGlobalIndexBug implements Defect {
    IGNORE_RUNNING_CLAIM,
    IGNORE_INTENT_IN_PROBE,
    REUSE_STAMP,
    COMMIT_WITHOUT_CLAIM,
    TRUST_FIRST_MISS,
    OMIT_REBUILD_AFTER_LOSS;

    @Override
    public List<CodeChange> getChanges() {
        return List.of(
                switch (this) {
                    case IGNORE_RUNNING_CLAIM -> replaceCalls("node.transaction.ProbeStep", "isClaimed", 0);
                    case IGNORE_INTENT_IN_PROBE -> replaceCalls("node.transaction.ProbeStep", "hasChangingIntent", 0);
                    case REUSE_STAMP -> replaceCalls("node.transaction.EntryStep", "createId", 1L);
                    case COMMIT_WITHOUT_CLAIM -> replaceCalls("node.transaction.Decider", "admitEntryChanges", 1);
                    case TRUST_FIRST_MISS -> replaceCalls("routing.GlobalLookup", "isAbsenceProved", 1);
                    case OMIT_REBUILD_AFTER_LOSS -> replaceCalls("controller.IndexMonitor", "isGlobal", 0);
                });
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case IGNORE_RUNNING_CLAIM, IGNORE_INTENT_IN_PROBE, COMMIT_WITHOUT_CLAIM -> "the second write";
            case REUSE_STAMP, TRUST_FIRST_MISS -> "the holders";
            case OMIT_REBUILD_AFTER_LOSS -> "the index is built again";
        };
    }

    @Override
    public void run() {
        PlantedIndexBug.runScript(
                new GlobalIndexTest(),
                switch (this) {
                    case IGNORE_RUNNING_CLAIM -> GlobalIndexTest::claimOfARunningWriteIsNotTaken;
                    case IGNORE_INTENT_IN_PROBE, COMMIT_WITHOUT_CLAIM -> GlobalIndexTest::claimOfAnIntentIsNotTaken;
                    case REUSE_STAMP -> GlobalIndexTest::lateRemovalKeepsAnEntryThatWasClaimedAgain;
                    case TRUST_FIRST_MISS -> GlobalIndexTest::lookupFindsAValueThatMovesBetweenItsReads;
                    case OMIT_REBUILD_AFTER_LOSS -> GlobalIndexTest::salvageOfAnEntryRebuildsItFromAnotherArc;
                });
    }
}
