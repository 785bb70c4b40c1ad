package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Response;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MigrationTest extends Scenario {
    private static final List<String> OWNERS_WITH_N4 = List.of("n1", "n2", "n4");

    @Test
    void everyAcknowledgedInsertStaysVisibleWhileArcsMoveAndSplit() {
        RandomSource random = cluster.getEnvironment().random().fork();
        List<Reply<Long>> inserts = new ArrayList<>();
        Map<Reply<Page>, List<String>> expectedValues = new LinkedHashMap<>();
        for (int id = 0; id < 200; id++) {
            String coordinate = ORDERS + "/" + id;
            if (id % 30 == 29) {
                operator.requestRangeSplit(coordinate);
            } else if (id == 105) {
                operator.requestStripeSplit(ORDERS, 3);
            } else if (id % 10 == 0) {
                operator.requestMove(inspector.getArc(coordinate).id(), random.drawElements(cluster.getNodeIds(), 3));
            }
            inserts.add(client.put(coordinate, createValue(id)));
            cluster.runFor(random.nextLong(60 * MILLISECOND));
            expectedValues.put(
                    client.read(List.of(SubringQuery.ofDescendants(ORDERS, 1, 1000, false))),
                    IntStream.rangeClosed(0, id)
                            .filter(index -> inserts.get(index).isDone())
                            .mapToObj(Scenario::createValue)
                            .toList());
        }

        assertThat(inserts).allMatch(insert -> insert.awaitValue() > 0);
        expectedValues.forEach((read, expected) ->
                assertThat(awaitValues(read).containsAll(expected)).isTrue());
        assertThat(List.of("arc_moves", "range_arcs_created", "stripe_arcs_created"))
                .allMatch(name -> cluster.getEnvironment().coverage().getCount(name) >= 3);
    }

    @Test
    void documentDeletedElsewhereStaysDeletedWhenItsArcMovesBack() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        moveArc(ARC_ID, OTHER_NODES);
        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartNodes(OWNERS);
        client.delete(PROFILE).awaitValue();
        cluster.awaitHealthy();

        moveArc(ARC_ID, OWNERS);

        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @Test
    void lateChunkOfAnAbortedMoveDoesNotRestoreADeletedDocument() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        MessageHold oldChunks = holdMessagesTo("n4", PeerMessage.SnapshotChunk.class);
        operator.requestMove(ARC_ID, OWNERS_WITH_N4);
        awaitHeldMessage(oldChunks);
        moveArc(ARC_ID, OWNERS);
        client.delete(PROFILE).awaitValue();
        oldChunks.stopCapturing();
        MessageHold newChunks = holdMessagesTo("n4", PeerMessage.SnapshotChunk.class);
        operator.requestMove(ARC_ID, OWNERS_WITH_N4);
        awaitHeldMessage(newChunks);

        oldChunks.release();
        newChunks.release();
        cluster.awaitHealthy();

        assertThat(createClientOf("n4").awaitJson(PROFILE)).isNull();
    }

    @Test
    void removedReplicasThatReturnTogetherFormNoSecondCopy() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        SimulatedClient staleClient = createClientOf("n1", "n2", "n3");
        Map<String, DiskImage> oldDisks = new LinkedHashMap<>();
        OWNERS.forEach(nodeId -> oldDisks.put(nodeId, cluster.getNode(nodeId).copyDisk()));
        moveArc(ARC_ID, OTHER_NODES);
        client.put(PROFILE, NEW_VALUE).awaitValue();

        isolateNodes("n1", "n2", "n3");
        restartNodes(
                OWNERS,
                () -> oldDisks.forEach(
                        (nodeId, image) -> cluster.getNode(nodeId).restoreDisk(image)));

        assertThat(awaitErrorCode(staleClient.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(awaitErrorCode(staleClient.delete(BILLING))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(OWNERS).allMatch(nodeId -> inspector.findReplica(nodeId, ARC_ID) != null);
        healCluster();
        assertThat(staleClient.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void removingThreeOfSixNodesCompletesAndRemovingAFourthIsRefused() {
        client.put(PROFILE, OLD_VALUE).awaitValue();

        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of("n1", "n2", "n6")))
                .awaitValue();
        cluster.awaitHealthy();

        Topology topology = cluster.getTopology();
        assertThat(topology.getCluster().members()).map(Member::id).containsExactly("n3", "n4", "n5");
        List<Response.NodeStatus> statuses = cluster.getNodes().stream()
                .map(node -> node.getProcess().getStatus())
                .toList();
        assertThat(Backlog.compute(topology, statuses).getTotalRecords()).isZero();
        assertThat(operator.changeMembers(new ControllerRequest.RemoveNodes(List.of("n3")))
                        .awaitValue())
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        errorResponse -> assertThat(errorResponse.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }
}
