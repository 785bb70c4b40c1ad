package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All new owners of an arc lose the membership entries of its move, after the former owners have deleted their replicas. */
class LostMoveTest extends Scenario {
    private final Map<SimulatedNode, DiskImage> disksDuringMove = new LinkedHashMap<>();

    @BeforeEach
    void moveArcAndCopyDisks() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        moveArc(ARC_ID, OTHER_NODES);
        awaitDeletedReplicas(OWNERS);
        MessageHold memberships = holdMessages(envelope -> hasEntry(envelope, entry -> entry.membership() != null));
        operator.requestMove(ARC_ID, OWNERS).awaitValue();
        awaitHeldMessage(memberships);
        cluster.runFor(3 * SECOND);
        OWNERS.stream().map(cluster::getNode).forEach(node -> disksDuringMove.put(node, node.copyDisk()));
        memberships.release();
        awaitDeletedReplicas(OTHER_NODES);
    }

    @Test
    void lostLogRecordsAreReported() {
        restartNodes(
                OWNERS,
                () -> disksDuringMove.forEach((node, oldDisk) -> {
                    int startIndex = oldDisk.getLogRecordCount();
                    node.restoreDisk(oldDisk.withLostLogRecords(startIndex - 1, startIndex));
                }));

        assertArcIsReportedAndRecovers(ReplicaStatus::isBlockedByLogLoss, /* acceptsLogLoss= */ true);
    }

    @Test
    void oldDisksAreReported() {
        disksDuringMove.keySet().forEach(SimulatedNode::kill);
        disksDuringMove.forEach(SimulatedNode::restoreDisk);
        disksDuringMove.keySet().forEach(SimulatedNode::start);

        assertArcIsReportedAndRecovers(ReplicaStatus::isBlockedByOldCopies, /* acceptsLogLoss= */ false);
    }

    private void assertArcIsReportedAndRecovers(Predicate<ReplicaStatus> isBlocked, boolean acceptsLogLoss) {
        checker.allowLostCommits();
        cluster.runFor(10 * SECOND);
        assertThat(inspector.findLeader(ARC_ID))
                .as("the leader before the override")
                .isNull();
        boolean isReported = cluster.getNodes().stream()
                .flatMap(node -> node.getProcess().getStatus().replicas().stream())
                .anyMatch(replica -> replica.arc().id() == ARC_ID && isBlocked.test(replica));

        cluster.getNodeIds()
                .forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of(), acceptsLogLoss)));
        cluster.awaitHealthy();

        assertThat(isReported).as("whether a status reports the arc").isTrue();
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
    }

    private void awaitDeletedReplicas(List<String> nodeIds) {
        cluster.waitUntil(
                nodeIds + " have deleted their replicas",
                () -> nodeIds.stream().allMatch(nodeId -> inspector.findReplica(nodeId, ARC_ID) == null));
        cluster.runFor(2 * SECOND);
    }
}
