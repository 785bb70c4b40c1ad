package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Maintenance, outages of zones and requested rebuilds, on nine nodes in three zones. */
class MaintenanceTest {
    private static final List<String> SECOND_ZONE = List.of("n2", "n5", "n8");
    private static final List<String> THIRD_ZONE = List.of("n3", "n6", "n9");

    private final FakeCluster cluster = new FakeCluster(9, 3);

    @BeforeEach
    void shortenRebuildDelay() {
        setRebuildDelay(30_000);
        cluster.runForSeconds(20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 30_000})
    void outageOfAZoneStartsNoRebuild(long delayMillis) {
        setRebuildDelay(delayMillis);
        cluster.downNodes.add("n2");
        cluster.runForSeconds(1);
        cluster.downNodes.addAll(SECOND_ZONE);
        long movedBytes = cluster.getMovedBytes();

        cluster.runForSeconds(100);
        cluster.failOver();
        cluster.runForSeconds(100);

        assertThat(cluster.getMovedBytes()).isEqualTo(movedBytes);
        assertThat(cluster.countZoneOutages()).isOne();
    }

    @Test
    void nodeThatStaysDownAfterAnOutageGetsTheWholeDelayAndIsThenRebuilt() {
        cluster.downNodes.addAll(SECOND_ZONE);
        cluster.runForSeconds(100);
        long movedBytes = cluster.getMovedBytes();

        cluster.downNodes.remove("n2");
        cluster.runForSeconds(100);
        cluster.downNodes.remove("n5");
        cluster.runForSeconds(25);

        assertThat(cluster.getMovedBytes()).isEqualTo(movedBytes);
        assertThat(cluster.countZoneOutages()).isZero();
        waitUntilRebuilt(List.of("n8"));
    }

    @Test
    void nodesOfAZoneThatFailOneAfterAnotherAreRebuilt() {
        cluster.downNodes.add("n2");
        waitUntilRebuilt(List.of("n2"));

        cluster.downNodes.add("n5");

        waitUntilRebuilt(List.of("n2", "n5"));
        assertThat(cluster.countZoneOutages()).isZero();
    }

    @Test
    void requestedRebuildSurvivesAFailoverAndEndsWithTheReturnOfTheZone() {
        setRebuildDelay(3_600_000);
        cluster.downNodes.addAll(SECOND_ZONE);
        cluster.runForSeconds(10);

        assertThat(requestRebuild(SECOND_ZONE)).isInstanceOf(ControllerResponse.Committed.class);
        cluster.failOver();
        cluster.runUntilBacklogIsZero();

        assertThat(isInvolved(SECOND_ZONE)).isFalse();
        cluster.downNodes.clear();
        cluster.runUntil(() -> cluster.getTopology().getPlacements().stream()
                .noneMatch(row -> Collections.disjoint(row.arc().owners(), SECOND_ZONE)));
        assertThat(cluster.getTopology().getCluster().failedNodeIds()).isEmpty();
    }

    @Test
    void rebuildOfARunningNodeIsRefused() {
        assertRefusal(requestRebuild(SECOND_ZONE), ErrorCode.UNAVAILABLE, "n2 does not count as down");
    }

    @Test
    void maintenanceMovesLeadershipsUntilItsEndAndNoData() {
        long movedBytes = cluster.getMovedBytes();

        startMaintenance(SECOND_ZONE, 3600);
        cluster.runUntil(() -> countPreferredLeaderships(SECOND_ZONE) == 0);
        cluster.runForSeconds(60);
        assertThat(countPreferredLeaderships(SECOND_ZONE)).isZero();
        cluster.call(new ControllerRequest.EndMaintenance(cluster.getTopology().getEpoch(), SECOND_ZONE));

        cluster.runUntil(() -> countPreferredLeaderships(SECOND_ZONE) >= 55);
        assertThat(cluster.getMovedBytes()).isEqualTo(movedBytes);
    }

    @Test
    void nodeIsRebuiltOnlyAfterItsRenewedMaintenanceAndTheDelay() {
        startMaintenance(List.of("n2"), 100);
        cluster.downNodes.add("n2");
        long movedBytes = cluster.getMovedBytes();
        cluster.runForSeconds(90);

        startMaintenance(List.of("n2"), 100);
        cluster.runForSeconds(125);

        assertThat(cluster.getTopology().getCluster().maintenances()).isEmpty();
        assertThat(cluster.getMovedBytes()).isEqualTo(movedBytes);
        waitUntilRebuilt(List.of("n2"));
    }

    @Test
    void zoneInMaintenanceRaisesNoAlert() {
        startMaintenance(SECOND_ZONE, 60);
        cluster.downNodes.addAll(SECOND_ZONE);
        cluster.runForSeconds(50);
        assertThat(cluster.countZoneOutages()).isZero();

        cluster.runForSeconds(20);

        assertThat(cluster.countZoneOutages()).isOne();
    }

    @Test
    void twoOperatorsCannotEachTakeAnOwnerOfAnArc() {
        long epoch = cluster.getTopology().getEpoch();
        cluster.send(new ControllerRequest.StartMaintenance(epoch, SECOND_ZONE, 60_000));

        assertThat(cluster.call(new ControllerRequest.StartMaintenance(epoch, THIRD_ZONE, 60_000)))
                .isInstanceOf(Response.ErrorResponse.class);
        assertRefusal(
                startMaintenance(THIRD_ZONE, 60), ErrorCode.INVALID_REQUEST, "already in maintenance: n2, n5, n8");
        assertThat(cluster.getTopology().getCluster().listMaintenanceNodeIds()).isEqualTo(SECOND_ZONE);
    }

    @Test
    void ownerThatIsDownRefusesANewMaintenanceButNoRenewal() {
        startMaintenance(List.of("n2"), 60);
        cluster.downNodes.add("n3");
        cluster.runForSeconds(10);

        assertRefusal(startMaintenance(SECOND_ZONE, 60), ErrorCode.INVALID_REQUEST, "would lose their majority");
        assertThat(startMaintenance(List.of("n2"), 60)).isInstanceOf(ControllerResponse.Committed.class);
    }

    @Test
    void copyOfAStartSucceedsWithoutARenewal() {
        ControllerRequest start =
                new ControllerRequest.StartMaintenance(cluster.getTopology().getEpoch(), SECOND_ZONE, 60_000);
        cluster.call(start);
        var maintenances = cluster.getTopology().getCluster().maintenances();

        assertThat(cluster.call(start)).isInstanceOf(ControllerResponse.Committed.class);
        assertThat(cluster.getTopology().getCluster().maintenances()).isEqualTo(maintenances);
    }

    @Test
    void delayedStartCannotUndoAnEnd() {
        ControllerRequest start =
                new ControllerRequest.StartMaintenance(cluster.getTopology().getEpoch(), SECOND_ZONE, 60_000);
        cluster.call(start);
        cluster.call(new ControllerRequest.EndMaintenance(cluster.getTopology().getEpoch(), SECOND_ZONE));

        assertRefusal(cluster.call(start), ErrorCode.CONDITION_FAILED, "relies on epoch");
        assertThat(cluster.getTopology().getCluster().maintenances()).isEmpty();
    }

    @Test
    void rebuildOfAnotherNodeGivesNoReplicaToNodesInMaintenance() {
        startMaintenance(List.of("n5"), 3600);
        long storedBytes = cluster.getStoredBytes("n5");

        cluster.downNodes.add("n2");
        waitUntilRebuilt(List.of("n2"));

        assertThat(cluster.getStoredBytes("n5")).isLessThanOrEqualTo(storedBytes);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 31 * 86_400})
    void durationOutsideItsLimitsIsRefused(long durationSeconds) {
        assertRefusal(startMaintenance(SECOND_ZONE, durationSeconds), ErrorCode.INVALID_REQUEST, "1 second to 30 days");
    }

    private void setRebuildDelay(long delayMillis) {
        cluster.call(new ControllerRequest.ChangeSettings(null, null, delayMillis));
    }

    private Response startMaintenance(List<String> nodeIds, long durationSeconds) {
        return cluster.call(new ControllerRequest.StartMaintenance(
                cluster.getTopology().getEpoch(), nodeIds, durationSeconds * 1000));
    }

    private Response requestRebuild(List<String> nodeIds) {
        return cluster.call(
                new ControllerRequest.RebuildNodes(cluster.getTopology().getEpoch(), nodeIds));
    }

    private void waitUntilRebuilt(List<String> nodeIds) {
        cluster.runUntil(() -> !isInvolved(nodeIds));
    }

    private boolean isInvolved(List<String> nodeIds) {
        return cluster.getTopology().getPlacements().stream()
                .anyMatch(row -> !Collections.disjoint(row.getInvolvedNodes(), nodeIds));
    }

    private long countPreferredLeaderships(List<String> nodeIds) {
        return cluster.getTopology().getPlacements().stream()
                .map(Placement::preferredLeader)
                .filter(nodeIds::contains)
                .count();
    }

    private static void assertRefusal(Response response, ErrorCode expectedCode, String expectedText) {
        assertThat(response).isInstanceOfSatisfying(Response.ErrorResponse.class, error -> {
            assertThat(error.code()).isEqualTo(expectedCode);
            assertThat(error.message()).contains(expectedText);
        });
    }
}
