package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last copy of an acknowledged put follows a gap in the log of n3, which saves it in a pending file. */
class PendingSavedFilesTest extends DamageScenario {
    private static final int LOST_INDEX = 3;
    private static final List<String> OTHER_OWNERS = List.of("n1", "n2");
    private static final Request SALVAGE = new ScrubRequest.RepairDamage(/* acceptsLoss= */ true);

    @Test
    void ownerThatMissesAnAcceptedLogLossKeepsItsFiles() {
        acceptLogLossWithoutThirdOwner();
        healCluster();
        awaitRepairOfThirdOwner();

        assertThat(listSavedValues("n3")).contains(NEW_VALUE);
    }

    @Test
    void saveThatFailsUntilTheRepairIsRepeated() {
        cluster.getNode("n3").getSavedFiles().setFailing(true);
        acceptLogLossWithoutThirdOwner();
        healCluster();
        cluster.runFor(30 * SECOND);
        assertThat(cluster.getNode("n3").getSavedFiles().getFailedWriteCount()).isPositive();

        cluster.getNode("n3").getSavedFiles().setFailing(false);
        restartNodes(List.of("n3"));
        awaitRepairOfThirdOwner();

        assertThat(listSavedValues("n3"))
                .as("the saved values after the repair")
                .contains(NEW_VALUE);
    }

    @Test
    void failedSaveIsRepeatedWithoutARestart() {
        repairThirdOwnerWhileSavesFail();
        cluster.runFor(60 * SECOND);

        cluster.getNode("n3").getSavedFiles().setFailing(false);
        awaitRepairOfThirdOwner();

        assertThat(listSavedValues("n3")).contains(NEW_VALUE);
    }

    /** The log that the unsaved entries retain can be all that keeps the disk full. */
    @Test
    void failedSaveIsRepeatedOnADiskThatIsFullButNotCritical() {
        repairThirdOwnerWhileSavesFail();
        getDisk("n3").setQuotaExhausted(true);
        cluster.runFor(5 * SECOND);

        cluster.getNode("n3").getSavedFiles().setFailing(false);
        awaitRepairOfThirdOwner();

        assertThat(hasUnsavedSlices("n3")).isFalse();
        assertThat(listSavedValues("n3")).contains(NEW_VALUE);
        getDisk("n3").setQuotaExhausted(false);
    }

    @Test
    void failedSaveBoundsTheLogWhileTheOtherOwnersContinue() {
        repairThirdOwnerWhileSavesFail();
        exceedLogGrowthLimit();
        long lastIndex = getLastIndex("n3");

        exceedLogGrowthLimit();

        assertThat(getLastIndex("n3")).isEqualTo(lastIndex);
        cluster.getNode("n3").getSavedFiles().setFailing(false);
        awaitRepairOfThirdOwner();
        cluster.awaitHealthy();
        assertThat(hasUnsavedSlices("n3")).isFalse();
    }

    @Test
    void saveThatFailsUntilTheLogNeedsACheckpointIsRepeated() {
        repairThirdOwnerWhileSavesFail();
        exceedLogGrowthLimit();

        cluster.getNode("n3").getSavedFiles().setFailing(false);
        awaitRepairOfThirdOwner();

        assertThat(listSavedValues("n3"))
                .as("the saved values after the checkpoint")
                .contains(NEW_VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatMovesAwayKeepsItsUnsavedWrites(boolean restartsAfterMove) {
        repairThirdOwnerWhileSavesFail();
        moveArc(ARC_ID, List.of("n1", "n2", "n4"));
        cluster.runFor(60 * SECOND);
        assertThat(inspector.findReplica("n3", ARC_ID)).isNull();
        if (restartsAfterMove) {
            restartNodes(List.of("n3"));
        }

        cluster.getNode("n3").getSavedFiles().setFailing(false);
        awaitRepairOfThirdOwner();

        assertThat(listSavedValues("n3")).contains(NEW_VALUE);
    }

    @Test
    void salvageWaitsForAFailedSave() {
        cluster.getNode("n3").getSavedFiles().setFailing(true);
        acceptLogLossWithoutThirdOwner();
        healCluster();
        Request save = new RepairRequest.SaveIntervals(ARC_ID, 1, 0, List.of());

        assertThatThrownBy(() -> callNode("n3", save)).hasMessageContaining("cannot save the writes after a gap");
        cluster.getNode("n3").getSavedFiles().setFailing(false);
        callNode("n3", save);

        assertThat(listSavedValues("n3")).contains(NEW_VALUE);
        awaitRepairOfThirdOwner();
    }

    private void repairThirdOwnerWhileSavesFail() {
        cluster.getNode("n3").getSavedFiles().setFailing(true);
        acceptLogLossWithoutThirdOwner();
        healCluster();
        cluster.runFor(30 * SECOND);
    }

    private void exceedLogGrowthLimit() {
        client.setPadding(() -> 1 << 18);
        for (int index = 0; index < 40; index++) {
            client.put(PROFILE, createValue(index)).awaitValue();
            cluster.runFor(SECOND / 5);
        }
    }

    private long getLastIndex(String nodeId) {
        return inspector.findReplica(nodeId, ARC_ID).getRaft().getLog().getLastIndex();
    }

    private boolean hasUnsavedSlices(String nodeId) {
        return !inspector
                .findReplica(nodeId, ARC_ID)
                .getDurable()
                .listDisconnectedSlices()
                .isEmpty();
    }

    private void acceptLogLossWithoutThirdOwner() {
        Map<String, Integer> startIndexes = countLogRecords(OWNERS);
        int gapEndIndex = writeAroundGapEnd();
        Map<String, Integer> endIndexes = new TreeMap<>(countLogRecords(OTHER_OWNERS));
        endIndexes.put("n3", gapEndIndex);
        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartWithLostLogRecords(startIndexes, endIndexes);
        checker.allowLostCommits();
        cluster.runFor(3 * SECOND);
        cluster.getNode("n3").kill();

        cluster.getNodeIds().stream()
                .filter(nodeId -> !nodeId.equals("n3"))
                .forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of("n3"), true)));
        cluster.runFor(5 * SECOND);
    }

    @Test
    void removedOwnerThatMissesASalvageKeepsItsFiles() {
        loseOtherCopies();
        isolateNodes("n3");
        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of("n3"))).awaitValue();
        cluster.runFor(2 * DEMOTION_NANOS);

        callNode("n1", SALVAGE);
        healCluster();
        awaitRepairOfThirdOwner();

        assertThat(listSavedValues("n3")).contains(NEW_VALUE);
    }

    @Test
    void salvageListsTheFilesOfAnOwnerThatIsNotRepairedYet() {
        loseOtherCopies();

        callNode("n1", SALVAGE);
        List<String> savedValues = listSavedValues("n3");
        healCluster();
        awaitRepairOfThirdOwner();

        assertThat(savedValues).contains(NEW_VALUE);
    }

    /** Damages the order in the tables of n1 and n2, which then cannot send n3 the snapshot that it needs. */
    private void loseOtherCopies() {
        Map<String, Integer> startIndexes = countLogRecords(List.of("n3"));
        int gapEndIndex = writeAroundGapEnd();
        MessageHold appends = holdMessagesTo("n3", RaftMessage.Append.class);
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        restartWithLostLogRecords(startIndexes, Map.of("n3", gapEndIndex));
        checker.allowLostCommits();
        exceedRetainedLog();
        OTHER_OWNERS.forEach(nodeId -> damageOrders(nodeId, LOST_INDEX, LOST_INDEX + 1));
        OTHER_OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        appends.stopCapturing();
        cluster.runFor(3 * SECOND);
    }

    /** Returns the index of a log record of n3 between two puts. */
    private int writeAroundGapEnd() {
        client.put(getOrder(LOST_INDEX), OLD_VALUE).awaitValue();
        cluster.runFor(SECOND / 5);
        int recordIndex = cluster.getNode("n3").copyDisk().getLogRecordCount();
        client.put(getOrder(LOST_INDEX), NEW_VALUE).awaitValue();
        cluster.runFor(SECOND / 5);
        return recordIndex;
    }

    private void awaitRepairOfThirdOwner() {
        cluster.runFor(30 * SECOND);
        // The history cannot express a loss, so the order is deleted before a client reads it again.
        cluster.createClient().delete(getOrder(LOST_INDEX)).awaitValue();
    }
}
