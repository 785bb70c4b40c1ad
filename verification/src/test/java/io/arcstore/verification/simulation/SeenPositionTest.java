package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only clients have seen the writes after a copy of the disks, and no epoch separates the two. Arc 1 is on n4 to n6, the controller on n1 to n3. */
class SeenPositionTest {
    private static final String PROFILE = "users/1/profile";
    private static final List<String> OWNER_IDS = List.of("n4", "n5", "n6");

    private final Map<String, DiskImage> oldDisks = new HashMap<>();
    private SimulatedCluster cluster;
    private SimulatedClient writer;

    SeenPositionTest() {
        startCluster(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void writerStopsTheClusterUntilAnOverride(int forkWriteCount) {
        writer.put(PROFILE, "\"new\"").awaitValue();
        rebootOwnersOnOldDisks();
        SimulatedClient forked = cluster.createClient();
        for (int index = 0; index < forkWriteCount; index++) {
            forked.put("users/2/orders/" + index, "1").awaitValue();
        }
        assertThat(forked.awaitJson(PROFILE)).isEqualTo("\"old\"");

        assertUnavailable(writer);
        assertUnavailable(forked);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);
        assertUnavailable(cluster.createClient());

        overrideEvidence();
        assertThat(writer.awaitJson(PROFILE)).isEqualTo("\"old\"");
        cluster.runFor(120 * SECOND);
        assertThat(writer.awaitJson(PROFILE)).isEqualTo("\"old\"");
    }

    /** Each recovery draws its term, so that of the lost branch is higher in some seeds and lower in others. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "3, 0", "4, 0", "5, 0", "1, 3", "2, 3", "3, 3", "4, 3", "5, 3"})
    void lossIsDetectedAfterRecoveriesOnBothBranches(long seed, int forkRebootCount) {
        startCluster(seed);
        rebootOwners();
        writer.put(PROFILE, "\"new\"").awaitValue();
        rebootOwnersOnOldDisks();
        for (int count = 0; count < forkRebootCount; count++) {
            cluster.createClient().put("users/2", "1").awaitValue();
            rebootOwners();
        }

        assertUnavailable(writer);
        assertUnavailable(cluster.createClient());
    }

    @Test
    void readThatWaitsForTheRecoveryGetsNoOldDocument() {
        writer.put(PROFILE, "\"new\"").awaitValue();
        restoreOwners();
        writer.setTimeout(30 * SECOND);

        assertUnavailable(writer);
    }

    @Test
    void writeIsNotAppliedToTheOldDisks() {
        writer.put(PROFILE, "\"new\"").awaitValue();
        rebootOwnersOnOldDisks();
        cluster.getNetwork().holdMessages(envelope -> envelope.message() instanceof Request.ReportPosition);

        assertThat(writer.put(PROFILE, "\"forked\"").awaitCompletion().findErrorCode())
                .isIn(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
    }

    @Test
    void readerRefusesOldDocumentsAndStopsNoOtherClient() {
        writer.put(PROFILE, "\"new\"").awaitValue();
        SimulatedClient reader = cluster.createClient();
        assertThat(reader.awaitJson(PROFILE)).isEqualTo("\"new\"");
        rebootOwnersOnOldDisks();

        assertUnavailable(reader);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
    }

    @Test
    void childOfALaterSplitRefusesThePositionOfItsParent() {
        String order = "users/1/orders/7";
        writer.put(order, "\"new\"").awaitValue();
        rebootOwnersOnOldDisks();
        cluster.createClient()
                .getProcess()
                .getRouter()
                .callController(
                        new ControllerRequest.SplitRoot("users/1/orders", new ControllerRequest.Stripes(2)),
                        5 * SECOND,
                        _ -> {});
        cluster.runFor(20 * SECOND);
        assertThat(cluster.getTopology().getPlacements()).hasSizeGreaterThan(2);

        assertThat(writer.get(order).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertUnavailable(cluster.createClient());
    }

    @Test
    void batchAcrossPartitionsIsWitnessedInEach() {
        cluster.getOperator().requestRangeSplit(PROFILE).awaitValue();
        cluster.awaitHealthy();
        cluster.getOperator().requestMove(1, List.of("n1", "n2", "n3")).awaitValue();
        cluster.awaitHealthy();
        SimulatedClient batchWriter = cluster.createClient();
        copyOwnerDisks();
        batchWriter
                .write(List.of(Mutation.put("users/1/billing", "\"new\""), Mutation.put(PROFILE, "\"new\"")))
                .awaitValue();
        cluster.runFor(5 * SECOND);
        rebootOwnersOnOldDisks();

        assertThat(batchWriter.get(PROFILE).awaitCompletion().findErrorCode())
                .as("a read of the partition that has lost the batch")
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writerRefusesAPartitionOnOldDisksInAReadThatANodeCoordinates(boolean isSplitAfterwards) {
        separateProfileFromItsCoordinatorArc();
        writer.put(PROFILE + "/orders/7", "\"new\"").awaitValue();
        rebootOwnersOnOldDisks();
        if (isSplitAfterwards) {
            cluster.getOperator().requestStripeSplit(PROFILE + "/orders", 2).awaitValue();
            cluster.awaitHealthy();
        }

        assertThat(readThroughNode(writer).findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertUnavailable(cluster.createClient());
    }

    @Test
    void readThatANodeCoordinatesIsWitnessedInEachPartition() {
        separateProfileFromItsCoordinatorArc();
        writer.put(PROFILE, "\"new\"").awaitValue();
        SimulatedClient reader = cluster.createClient();
        readThroughNode(reader).awaitValue();
        rebootOwnersOnOldDisks();

        assertThat(readThroughNode(reader).findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertUnavailable(reader);
        assertThat(readThroughNode(cluster.createClient()).findErrorCode()).isNull();
    }

    @Test
    void partitionThatIsSealedOnOldDisksIsWitnessed() {
        assertSealedPartitionIsRefused(/* lostRebootCount= */ 0);
    }

    /** The lost write then has a higher term than the old disks, as a write after the seal would. */
    @Test
    @ExpectedFailure("a read that skips the sealed partition")
    void partitionThatIsSealedOnOldDisksIsWitnessedAfterRebootsOnTheLostBranch() {
        assertSealedPartitionIsRefused(/* lostRebootCount= */ 6);
    }

    private void assertSealedPartitionIsRefused(int lostRebootCount) {
        writer.delete(PROFILE).awaitValue();
        separateProfileFromItsCoordinatorArc();
        for (int count = 0; count < lostRebootCount; count++) {
            rebootOwners();
        }
        writer.put(PROFILE, "\"new\"").awaitValue();
        rebootOwnersOnOldDisks();
        SimulatedClient forked = cluster.createClient();
        for (int count = 0; count < 100; count++) {
            readThroughNode(forked).awaitValue();
            cluster.runFor(SECOND / 10);
        }

        assertThat(readThroughNode(writer).findErrorCode())
                .as("a read that skips the sealed partition")
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void snapshotsOfMachinesAreDetected() {
        List<Runnable> restorations = cluster.getNodes().stream()
                .map(SimulatedNode::killAndSnapshotMachine)
                .toList();
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        writer.put(PROFILE, "\"new\"").awaitValue();
        restorations.forEach(Runnable::run);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);

        assertUnavailable(writer);
        assertUnavailable(cluster.createClient());
    }

    @Test
    void secondRollbackAfterAnOverrideIsDetected() {
        overrideEvidence();
        cluster.runFor(120 * SECOND);
        copyOwnerDisks();
        writer.put(PROFILE, "\"new\"").awaitValue();
        rebootOwnersOnOldDisks();

        assertUnavailable(writer);
    }

    @Test
    void powerCutsAreNotTakenForOldDisks() {
        for (int count = 0; count < 12; count++) {
            writer.put(PROFILE, Integer.toString(count)).awaitValue();
            cluster.getNodes().forEach(SimulatedNode::cutPower);
            cluster.getNodes().forEach(SimulatedNode::start);
            cluster.awaitHealthy();

            assertThat(writer.awaitJson(PROFILE)).isEqualTo(Integer.toString(count));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedLossIsNotTakenForOldDisks(boolean hasNoCopy) {
        writer.put(PROFILE, "\"new\"").awaitValue();
        for (String nodeId : OWNER_IDS) {
            cluster.getNode(nodeId).restoreDisk(hasNoCopy ? DiskImage.EMPTY : oldDisks.get(nodeId));
        }
        OWNER_IDS.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(20 * SECOND);
        assertUnavailable(writer);

        callEveryNode(new Request.DeclareNodesLost(List.of(), /* acceptsLogLoss= */ true));
        cluster.runFor(90 * SECOND);

        assertThat(cluster.getTopology().getCluster().findLastOverride()).isNull();
        writer.put(PROFILE, "\"accepted\"").awaitValue();
        assertThat(writer.awaitJson(PROFILE)).isEqualTo("\"accepted\"");
    }

    @Test
    void reportOfAWriteOnAnotherHistoryIsIgnored() {
        History history = cluster.getTopology().getHistory();
        ArcPosition future = new ArcPosition(1, 0, 0, 1, 1_000_000);

        callEveryNode(new Request.ReportPosition(new SignedPosition(future, history.epoch(), 7, ""), false));
        assertThat(writer.awaitJson(PROFILE)).isEqualTo("\"old\"");

        callEveryNode(new Request.ReportPosition(
                new SignedPosition(future, history.epoch(), history.getRecoveryId(), ""), false));
        Response.NodeStatus status = cluster.getOperator()
                .callNode("n1", new Request.GetNodeStatus())
                .awaitValue()
                .requireType(Response.NodeStatus.class);
        assertThat(status.stalenessEvidence()).extracting("rolledBackArcId").isEqualTo(1L);
    }

    private void separateProfileFromItsCoordinatorArc() {
        cluster.getOperator().requestRangeSplit(PROFILE).awaitValue();
        cluster.awaitHealthy();
        cluster.getOperator().requestMove(1, List.of("n1", "n2", "n3")).awaitValue();
        cluster.awaitHealthy();
        copyOwnerDisks();
    }

    private static Reply<Page> readThroughNode(SimulatedClient client) {
        client.getProcess().refusePartitionSteps();
        return client.read(List.of(SubringQuery.ofDescendants("users/1", 3, 100, false)))
                .awaitCompletion();
    }

    private void startCluster(long seed) {
        cluster = WritePath.startCluster(seed, ClusterConfig.of(6, 1));
        cluster.getOperator().requestMove(0, List.of("n1", "n2", "n3")).awaitValue();
        cluster.awaitHealthy();
        cluster.getOperator().requestMove(1, OWNER_IDS).awaitValue();
        cluster.awaitHealthy();
        writer = cluster.createClient();
        writer.put(PROFILE, "\"old\"").awaitValue();
        cluster.runFor(SECOND);
        copyOwnerDisks();
    }

    private void copyOwnerDisks() {
        OWNER_IDS.forEach(nodeId -> oldDisks.put(nodeId, cluster.getNode(nodeId).copyDisk()));
    }

    private void restoreOwners() {
        OWNER_IDS.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        OWNER_IDS.forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(oldDisks.get(nodeId)));
        OWNER_IDS.forEach(nodeId -> cluster.getNode(nodeId).start());
    }

    private void rebootOwnersOnOldDisks() {
        restoreOwners();
        cluster.runFor(20 * SECOND);
    }

    private void rebootOwners() {
        OWNER_IDS.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        OWNER_IDS.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(20 * SECOND);
    }

    private void overrideEvidence() {
        callEveryNode(new Request.DeclareNodesLost(List.of()));
    }

    private void callEveryNode(Request request) {
        cluster.getNodeIds().forEach(nodeId -> cluster.getOperator().callNode(nodeId, request));
        cluster.runFor(5 * SECOND);
    }

    private static void assertUnavailable(SimulatedClient client) {
        assertThat(client.get(PROFILE).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
