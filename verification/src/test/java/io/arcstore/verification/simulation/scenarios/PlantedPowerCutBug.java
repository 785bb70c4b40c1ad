package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;
import static io.arcstore.verification.simulation.scenarios.CodeChange.runCallbackAtOnce;
import static io.arcstore.verification.simulation.scenarios.PlantedBug.runScript;

import io.arcstore.verification.simulation.ProvisionalForkTest;
import java.util.List;
import java.util.function.Consumer;

/** Like {@link PlantedBug}, for the recovery without an owner. */
enum PlantedPowerCutBug implements Defect {
    NEVER_RECOVER_PROVISIONALLY,
    TRUST_MINORITY_OF_CONTROLLER,
    IGNORE_LOGGED_MOVE,
    FORGET_COMMIT_OF_EPOCH,
    IGNORE_WITNESSES,
    JOIN_WITH_OLDER_EPOCH,
    JOIN_WITH_LATER_EPOCH,
    TRUST_SINGLE_OWNER,
    FORGET_PROVISIONAL_EPOCH,
    READ_FROM_PROVISIONAL_FORK,
    ADOPT_CONTRADICTING_TOPOLOGY,
    TRUST_MAJORITY_BY_DEFAULT,
    TRUST_EMPTY_DISK,
    TRUST_DISK_BEHIND_WATERMARK,
    IGNORE_REACHABLE_OWNER,
    TRUST_MAJORITY_WITHOUT_CONFIRMATION;

    private static final String RECOVERY = "node.topology.ProvisionalRecovery";

    @Override
    public List<CodeChange> getChanges() {
        if (this == JOIN_WITH_LATER_EPOCH) {
            // A node that has joined also ignores the frames of a later epoch.
            return List.of(
                    replaceCalls(RECOVERY, "hasJoined", 1),
                    replaceCalls("node.topology.TopologyService", "lacksEpoch", 0));
        }
        return List.of(
                switch (this) {
                    case NEVER_RECOVER_PROVISIONALLY ->
                        replaceCalls("node.topology.TopologyService", "recoverProvisionally", 0);
                    case TRUST_MINORITY_OF_CONTROLLER -> replaceCalls(RECOVERY, "hasControllerMajority", 1);
                    case IGNORE_LOGGED_MOVE -> replaceCalls(RECOVERY, "replaceAll", 0);
                    case FORGET_COMMIT_OF_EPOCH -> replaceCalls("node.topology.ControllerStore", "persistAfter", 0);
                    case IGNORE_WITNESSES -> replaceCalls(RECOVERY, "hasObjection", 0);
                    case JOIN_WITH_OLDER_EPOCH, JOIN_WITH_LATER_EPOCH -> replaceCalls(RECOVERY, "hasJoined", 1);
                    case TRUST_SINGLE_OWNER -> replaceCalls(RECOVERY, "toleratesOldDisk", 1);
                    case FORGET_PROVISIONAL_EPOCH -> replaceCalls("node.topology.ProvisionalHistory", "putMetadata", 0);
                    case READ_FROM_PROVISIONAL_FORK -> replaceCalls("routing.IdentityCheck", "provisionalEpoch", 0L);
                    case ADOPT_CONTRADICTING_TOPOLOGY ->
                        replaceCalls("node.topology.HistoryGuard", "isContradictedBy", 0);
                    case TRUST_EMPTY_DISK, TRUST_DISK_BEHIND_WATERMARK ->
                        replaceCalls("raft.Election", "hasWholeMajority", 1);
                    case TRUST_MAJORITY_BY_DEFAULT -> replaceCalls("raft.Election", "getAutoRecoveryDelayNanos", 1L);
                    case IGNORE_REACHABLE_OWNER -> replaceCalls("raft.Election", "lacksReachableNode", 0);
                    case TRUST_MAJORITY_WITHOUT_CONFIRMATION ->
                        runCallbackAtOnce("raft.Election", "confirmInvolvedNodes");
                });
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case NEVER_RECOVER_PROVISIONALLY, FORGET_COMMIT_OF_EPOCH -> "no result from arc 1";
            case IGNORE_WITNESSES, JOIN_WITH_LATER_EPOCH -> "was committed with term";
            case FORGET_PROVISIONAL_EPOCH, READ_FROM_PROVISIONAL_FORK -> "the refusal for a client with a later epoch";
            case ADOPT_CONTRADICTING_TOPOLOGY -> "the replica of the fork";
            default -> "the refusal of an arc that must wait|was committed with term";
        };
    }

    @Override
    public void run() {
        switch (this) {
            case NEVER_RECOVER_PROVISIONALLY ->
                runScript(new PowerCutTest(), test -> test.arcWithAllItsOwnersServesWithoutTheController("n9"));
            case TRUST_MINORITY_OF_CONTROLLER ->
                runScript(new PowerCutTest(), PowerCutTest::arcWaitsWithoutAMajorityOfTheController);
            case IGNORE_LOGGED_MOVE ->
                runScript(new PowerCutTest(), PowerCutTest::moveThatIsOnlyLoggedMakesOldDisksWait);
            case FORGET_COMMIT_OF_EPOCH ->
                runScript(
                        new PowerCutTest(), PowerCutTest::arcServesAfterAMoveOffTheMissingNodeThatNoTopologyHasStored);
            case IGNORE_WITNESSES ->
                runScript(new PowerCutTest(), test -> test.clientThatHasSeenALaterEpochMakesOldDisksWait("n7"));
            case JOIN_WITH_OLDER_EPOCH ->
                runScript(new PowerCutTest(), PowerCutTest::oldDiskHasARevocationBeforeItsArcServes);
            case JOIN_WITH_LATER_EPOCH ->
                runScript(new PowerCutTest(), PowerCutTest::voterThatKnowsOfAMoveMakesTheOldOwnersWait);
            case TRUST_SINGLE_OWNER -> runScript(new PowerCutTest(), PowerCutTest::singleOwnerWaitsForTheController);
            case FORGET_PROVISIONAL_EPOCH, READ_FROM_PROVISIONAL_FORK ->
                runForkScript(ProvisionalForkTest::clientThatHasSeenALaterEpochStopsTheForkInsteadOfReadingIt);
            case ADOPT_CONTRADICTING_TOPOLOGY ->
                runForkScript(ProvisionalForkTest::forkThatMeetsTheNewOwnersKeepsItsReplicasAndOverwritesNothing);
            case TRUST_MAJORITY_BY_DEFAULT ->
                runScript(new AutoRecoveryTest(), AutoRecoveryTest::majorityWaitsByDefault);
            case TRUST_EMPTY_DISK -> runScript(new AutoRecoveryTest(), AutoRecoveryTest::emptyDiskCompletesNoMajority);
            case TRUST_DISK_BEHIND_WATERMARK ->
                runScript(new AutoRecoveryTest(), AutoRecoveryTest::diskBehindItsWatermarkCompletesNoMajority);
            case IGNORE_REACHABLE_OWNER ->
                runScript(new AutoRecoveryTest(), AutoRecoveryTest::reachableOwnerThatHasNotVotedPreventsTheRecovery);
            case TRUST_MAJORITY_WITHOUT_CONFIRMATION ->
                runScript(new AutoRecoveryTest(), AutoRecoveryTest::clientThatHasSeenALaterEpochPreventsTheRecovery);
        }
    }

    private static void runForkScript(Consumer<ProvisionalForkTest> script) {
        script.accept(new ProvisionalForkTest());
    }
}
