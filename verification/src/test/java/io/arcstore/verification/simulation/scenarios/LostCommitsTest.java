package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An operator lets an arc continue without committed entries, while clients and other arcs remember them. The history cannot
 * express a loss, so each script overwrites a lost write before a client reads its document.
 */
class LostCommitsTest extends OutcomeScenario {
    private static final List<SubringQuery> LAST_ORDER = List.of(SubringQuery.ofDescendants(ORDERS, 1, 1, true));

    @BeforeEach
    void storeDocuments() {
        client.put(BILLING, OLD_VALUE).awaitValue();
        client.put(PROFILE, OLD_VALUE).awaitValue();
    }

    @Test
    void lostVersionIsNotUsedAgain() {
        AtomicLong lostVersion = new AtomicLong();
        loseEntries(OWNERS, () -> lostVersion.set(putValue(PROFILE, 1)));
        acceptLogLoss();

        assertThat(putValue(PROFILE, 2)).isGreaterThan(lostVersion.get());
    }

    @Test
    void lostVersionIsNotUsedAgainAfterADrain() {
        AtomicLong lostVersion = new AtomicLong();
        loseEntries(OWNERS, () -> {
            lostVersion.set(putValue(PROFILE, 1));
            operator.awaitDrain(List.of("n1"));
        });
        acceptLogLoss();
        assertThat(awaitErrorCode(cluster.createClient().put(PROFILE, NEW_VALUE)))
                .isEqualTo(ErrorCode.DRAINING);

        operator.awaitResume();

        assertThat(putValue(PROFILE, 2)).isGreaterThan(lostVersion.get());
    }

    @Test
    void versionOfTwoLostDisksIsNotUsedAgain() {
        cluster.getNode("n3").kill();
        long lostVersion = putValue(PROFILE, 1);

        continueFromThirdOwner();

        assertThat(putValue(PROFILE, 2)).isGreaterThan(lostVersion);
    }

    /** The override on each node expires before 120 s. */
    @ParameterizedTest
    @ValueSource(ints = {0, 120})
    void versionIsNotUsedAgainAfterAnOverrideOnUnmarkedOldDisks(int startDelaySeconds) {
        long lostVersion = rollBackPutAndStartTwoOwners();
        overrideOnRunningNodes(new Request.DeclareNodesLost(List.of()));
        cluster.runFor(startDelaySeconds * SECOND);
        cluster.getNode("n3").start();
        cluster.awaitHealthy();

        assertThat(putValue(PROFILE, 2)).isGreaterThan(lostVersion);
    }

    @Test
    void versionIsNotUsedAgainOnUnmarkedOldDisksWithALostOwner() {
        long lostVersion = rollBackPutAndStartTwoOwners();
        overrideOnRunningNodes(new Request.DeclareNodesLost(List.of("n3")));
        cluster.runFor(10 * SECOND);

        assertThat(putValue(PROFILE, 2)).isGreaterThan(lostVersion);
    }

    @Test
    void overrideOnUnmarkedOldDisksSurvivesARestartBeforeTheElection() {
        long lostVersion = rollBackPutAndStartTwoOwners();
        overrideOnRunningNodes(new Request.DeclareNodesLost(List.of()));
        cluster.runFor(5 * SECOND);
        restartNodes(OWNERS);
        cluster.awaitHealthy();

        // A write to another root takes the lost version, so that the history stays linearizable.
        roots.add("users/2");
        long version = putValue("users/2/profile", 3);
        putValue(PROFILE, 2);

        assertThat(version).as("the version after the override").isGreaterThan(lostVersion);
    }

    @OnBothWritePaths
    void partitionsAcceptBatchesOfARewoundCoordinator() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        assertBatchSucceedsAfterLostBatches();
    }

    @OnBothWritePaths
    void partitionAbortsAndSavesABatchThatItsCoordinatorHasLost() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        loseEntries(OWNERS, () -> writeBatch(1).awaitCompletion());
        finishes.stopCapturing();
        acceptLogLoss();

        writeBatch(2).awaitValue();

        assertThat(client.awaitJson(BILLING)).isEqualTo(createValue(2));
        assertThat(client.awaitJson(PROFILE)).isEqualTo(createValue(2));
        assertThat(listSavedValues("n4")).containsExactly(createValue(1));
    }

    @OnBothWritePaths
    void partitionThatHasLostTheEndOfABatchIsUnlocked() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        writeBatch(1);
        awaitHeldMessage(finishes);
        loseEntries(OTHER_NODES, finishes::release);
        acceptLogLoss();
        assertThat(listSavedValues("n4")).containsExactly(createValue(1));

        putValue(PROFILE, 2);

        assertThat(client.awaitJson(PROFILE)).isEqualTo(createValue(2));
    }

    @Test
    @LegacyWritePath
    void partOfABatchThatOnlyTheLogOfItsCoordinatorHoldsIsSaved() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        loseEntries(OTHER_NODES, () -> writeBatch(1).awaitValue());
        acceptLogLoss();
        putValue(PROFILE, 2);

        assertThat(cluster.getNodeIds().stream().flatMap(nodeId -> listSavedValues(nodeId).stream()))
                .as("the saved values")
                .contains(createValue(1));
    }

    @Test
    void putIsVisibleAfterTheLossOfASeal() {
        putValue(ORDERS + "/1", 1);
        moveArc(splitBefore(ORDERS + "/20"), OTHER_NODES);
        SimulatedClient reader = createDelegatingClientOf("n1");
        loseEntries(
                OTHER_NODES,
                () -> cluster.waitUntil("n1 skips the sealed partition", () -> {
                    reader.read(LAST_ORDER).awaitValue();
                    cluster.runFor(300 * MILLISECOND);
                    return getCounter("n1", "sealed_scans_skipped") > 0;
                }));
        acceptLogLoss();

        putValue(ORDERS + "/35", 35);

        assertThat(awaitValues(reader.read(LAST_ORDER))).containsExactly(createValue(35));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childArcsOfALostSplitAreCreatedAgain(boolean isStriped) {
        // The children stay on the owners of their parent.
        MessageHold chunks = holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        loseEntries(OWNERS, () -> {
            (isStriped ? operator.requestStripeSplit(ORDERS, 3) : operator.requestRangeSplit(ORDERS)).awaitValue();
            cluster.waitUntil(
                    "the arc has split", () -> inspector.getArc(PROFILE).id() != ARC_ID);
            putValue(ORDERS + "/1", 1);
        });
        chunks.stopCapturing();
        acceptLogLoss();

        IntStream.rangeClosed(1, 9).forEach(orderId -> putValue(ORDERS + "/" + orderId, 2));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
        assertThat(client.awaitJson(BILLING)).isEqualTo(OLD_VALUE);
    }

    @Test
    void childWithoutAStoredStateKeepsTheWritesBeforeALogGap() {
        flushStores();
        // The child stays on the owners of its parent.
        MessageHold chunks = holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        splitBefore(PROFILE);
        putValue(PROFILE, 1);
        cluster.runFor(200 * MILLISECOND);
        Map<String, Integer> startIndexes = countLogRecords(OWNERS);
        putValue(PROFILE + "/1", 2);
        cluster.runFor(200 * MILLISECOND);
        Map<String, Integer> endIndexes = countLogRecords(OWNERS);
        putValue(PROFILE + "/1", 3);
        cluster.runFor(200 * MILLISECOND);
        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartWithLostLogRecords(startIndexes, endIndexes);
        chunks.stopCapturing();
        acceptLogLoss();
        putValue(PROFILE + "/1", 4);

        assertThat(client.awaitJson(PROFILE)).isEqualTo(createValue(1));
        assertThat(listSavedValues("n1")).containsExactly(createValue(3));
    }

    @Test
    void childThatHasMovedKeepsItsWritesWhenItsParentLosesTheSplit() {
        loseEntries(OWNERS, () -> {
            OWNERS.forEach(nodeId -> getDisk(nodeId).setStoreHung(true));
            moveArc(splitBefore(PROFILE), OTHER_NODES);
            putValue(PROFILE, 1);
        });
        acceptLogLoss();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(createValue(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorThatHasMissedASplitServesBothArcs(boolean hasParentSnapshot) {
        MessageHold childChunks = splitWithoutThirdOwner();
        if (hasParentSnapshot) {
            cluster.getNode("n3").start();
            cluster.waitUntil("n3 has skipped the split", () -> getCounter("n3", "snapshots_installed") > 0);
        }
        List.of("n1", "n2").forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        childChunks.stopCapturing();

        continueFromThirdOwner();

        putValue(BILLING, 1);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
    }

    @Test
    void survivorThatHasMissedASplitRecoversIfTheLostNodeOwnsTheMovedChild() {
        assertParentRecoversAfterChildMove(List.of("n2", "n4", "n5"));
    }

    @Test
    void survivorThatHasMissedASplitRecoversIfTheEmptiedNodeOwnsTheMovedChild() {
        assertParentRecoversAfterChildMove(List.of("n1", "n4", "n5"));
    }

    @Test
    void survivorThatHasMissedAMoveNeedsNoVoteOfTheFormerOwner() {
        moveArc(ARC_ID, List.of("n1", "n4", "n3"));
        checker.awaitIdle();
        cluster.getNode("n3").kill();
        moveArc(ARC_ID, OWNERS);

        continueFromThirdOwner();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
    }

    @Test
    void arcWithoutAnyCopyStartsEmptyOnlyAfterAnAcceptedLogLoss() {
        long lostVersion = putValue(PROFILE, 1);
        restartNodes(OWNERS, () -> OWNERS.forEach(this::eraseDisk));
        overrideOnRunningNodes(new Request.DeclareNodesLost(List.of(), false));
        cluster.runFor(10 * SECOND);
        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);

        acceptLogLoss();

        assertThat(writeBatch(2).awaitValue()).isGreaterThan(lostVersion);
    }

    @Test
    void controllerWithoutAnyCopyIsCreatedFromTheTopology() {
        splitBefore(PROFILE);
        checker.awaitIdle();
        moveArc(ARC_ID, OWNERS);
        moveArc(inspector.getArc(PROFILE).id(), OWNERS);
        restartNodes(OTHER_NODES, () -> OTHER_NODES.forEach(this::eraseDisk));

        acceptLogLoss();

        assertThat(inspector.findLeader(Arc.CONTROLLER_ID)).isNotNull();
        splitBefore(ORDERS);
    }

    @Test
    void lostEpochIsNotUsedAgain() {
        AtomicLong lostEpoch = new AtomicLong();
        loseEntries(cluster.getNodeIds(), () -> {
            operator.awaitDrain(List.of("n1"));
            operator.awaitResume();
            lostEpoch.set(cluster.getTopology().getEpoch());
        });
        overrideOnRunningNodes(new Request.DeclareNodesLost(List.of(), true));
        cluster.runFor(10 * SECOND);

        assertThat(inspector.findTopology("n1").getEpoch()).isGreaterThan(lostEpoch.get());
    }

    @Test
    void lossIsNotAcceptedUntilEveryOwnerWithLostEntriesHasAcceptedIt() {
        loseEntries(OWNERS, () -> putValue(PROFILE, 1));
        List.of("n1", "n2").forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.runFor(10 * SECOND);
        assertThat(inspector.findLeader(ARC_ID)).isNull();

        acceptLogLoss();

        putValue(PROFILE, 2);
    }

    /** Returns a hold of all snapshot chunks, except those of the parent for n3. */
    private MessageHold splitWithoutThirdOwner() {
        MessageHold childChunks = holdMessages(envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk
                && (chunk.arcId() != ARC_ID || !envelope.receiverId().equals("n3")));
        flushStores();
        cluster.getNode("n3").kill();
        exceedRetainedLog();
        splitBefore(PROFILE);
        return childChunks;
    }

    private void assertParentRecoversAfterChildMove(List<String> childOwnerIds) {
        flushStores();
        cluster.getNode("n3").kill();
        MessageHold parentChunks = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk && chunk.arcId() == ARC_ID);
        moveArc(splitBefore(PROFILE), childOwnerIds);
        parentChunks.stopCapturing();

        continueFromThirdOwner();

        assertThat(awaitErrorCode(cluster.createClient().get(BILLING)))
                .as("the error of a read of the parent")
                .isNull();
    }

    private void assertBatchSucceedsAfterLostBatches() {
        loseEntries(
                OWNERS,
                () -> IntStream.range(0, 9).forEach(number -> writeBatch(number).awaitValue()));
        acceptLogLoss();

        ErrorCode errorCode = awaitErrorCode(writeBatch(10));

        putValue(BILLING, 11);
        assertThat(errorCode).as("the error of the batch").isNull();
    }

    private long putValue(String coordinate, int number) {
        return cluster.createClient().put(coordinate, createValue(number)).awaitValue();
    }

    private Reply<Long> writeBatch(int number) {
        return cluster.createClient()
                .write(List.of(Mutation.put(BILLING, createValue(number)), Mutation.put(PROFILE, createValue(number))));
    }

    /** Restarts {@code nodeIds} without anything that they have logged or stored during {@code action}. */
    private void loseEntries(List<String> nodeIds, Runnable action) {
        cluster.runFor(2 * SECOND);
        Map<String, Integer> startIndexes = countLogRecords(nodeIds);
        action.run();
        cluster.runFor(SECOND);
        nodeIds.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartNodes(
                nodeIds,
                () -> startIndexes.forEach((nodeId, startIndex) -> {
                    DiskImage image = cluster.getNode(nodeId).copyDisk();
                    cluster.getNode(nodeId)
                            .restoreDisk(image.withLostLogRecords(startIndex, image.getLogRecordCount()));
                }));
    }

    /** Returns the version of the lost put. The power cut deletes the watermarks, so no owner knows that its disk is old. */
    private long rollBackPutAndStartTwoOwners() {
        cluster.runFor(2 * SECOND);
        Map<SimulatedNode, DiskImage> oldDisks =
                OWNERS.stream().map(cluster::getNode).collect(Collectors.toMap(node -> node, SimulatedNode::copyDisk));
        long lostVersion = putValue(PROFILE, 1);
        OWNERS.stream().map(cluster::getNode).forEach(node -> {
            node.cutPower();
            node.restoreDisk(oldDisks.get(node));
        });
        checker.allowLostCommits();
        List.of("n1", "n2").forEach(nodeId -> cluster.getNode(nodeId).start());
        return lostVersion;
    }

    /** Follows the runbook for two owners that never return. */
    private void continueFromThirdOwner() {
        List.of("n1", "n2").forEach(this::eraseDisk);
        List.of("n1", "n3").forEach(nodeId -> cluster.getNode(nodeId).start());
        overrideOnRunningNodes(new Request.DeclareNodesLost(List.of("n2"), false));
        cluster.runFor(10 * SECOND);
    }

    private void eraseDisk(String nodeId) {
        cluster.getNode(nodeId).cutPower();
        cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY);
    }

    private void acceptLogLoss() {
        overrideOnRunningNodes(new Request.DeclareNodesLost(List.of(), true));
        cluster.awaitHealthy();
    }

    private void overrideOnRunningNodes(Request.DeclareNodesLost override) {
        checker.allowLostCommits();
        cluster.runFor(5 * SECOND);
        cluster.getNodes().stream().filter(SimulatedNode::isRunning).forEach(node -> callNode(node.getId(), override));
    }
}
