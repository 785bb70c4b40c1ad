package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.StopSafety;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** n3 has missed writes. */
class LaggingReplicaTest extends Scenario {
    private static final int MISSED_COUNT = 3;

    /** What n3 still waits for. */
    enum Missing {
        SNAPSHOT,
        ENTRIES,
        FIRST_APPEND,
        REPLICA
    }

    @ParameterizedTest
    @EnumSource
    void replicaThatIsCatchingUpBlocksAResumeAndTheStopOfAnotherOwner(Missing missing) {
        cluster.getNode("n3").kill();
        putMissedDocuments();
        if (missing == Missing.SNAPSHOT) {
            exceedRetainedLog();
        } else if (missing == Missing.REPLICA) {
            cluster.getNode("n3").restoreDisk(DiskImage.EMPTY);
        }
        operator.awaitDrain(OWNERS);
        MessageHold hold = holdMessages(envelope -> envelope.receiverId().equals("n3")
                && switch (missing) {
                    case SNAPSHOT -> envelope.carries(PeerMessage.SnapshotChunk.class);
                    case ENTRIES -> hasEntry(envelope, _ -> true);
                    case REPLICA ->
                        envelope.message() instanceof PeerMessage.Consensus consensus && consensus.arcId() == ARC_ID;
                    case FIRST_APPEND -> envelope.carries(RaftMessage.Append.class);
                });
        cluster.getNode("n3").start();
        cluster.runFor(2 * SECOND);

        assertThat(operator.requestResume().awaitValue()).isInstanceOf(ControllerResponse.ResumeRefused.class);
        assertThat(Backlog.compute(cluster.getTopology(), fetchStatuses()).getRecords("n3"))
                .isGreaterThanOrEqualTo(MISSED_COUNT);
        assertThat(canStopNode("n2")).isFalse();
        assertThat(canStopNode("n3")).isTrue();

        hold.release();
        operator.awaitResume();
        cluster.waitUntil("n2 can be stopped", () -> canStopNode("n2"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerThatIsCutOffFromItsLeaderBlocksAResume(boolean isLeaderRestarted) {
        partitionHosts(List.of("n3"), List.of("n1", "n2"));
        putMissedDocuments();
        operator.awaitDrain(OWNERS);
        if (isLeaderRestarted) {
            restartNodes(List.of("n1"));
        }
        cluster.runFor(5 * SECOND);

        requireResumeRefusalUntilHealed();
    }

    @Test
    void ownerThatHasNotAnsweredANewLeaderBlocksAResume() {
        holdMessagesTo("n3", RaftMessage.Append.class);
        putMissedDocuments();
        operator.awaitDrain(OWNERS);
        restartNodes(List.of("n1"));
        cluster.runFor(5 * SECOND);

        requireResumeRefusalUntilHealed();
    }

    /** n3 answers the status query before it reads the appends that the leader sent until the link failed. */
    @Test
    void reconnectedOwnerBlocksAResumeUntilItAcknowledgesItsEntries() {
        holdMessagesTo("n3", RaftMessage.Append.class);
        putMissedDocuments();
        operator.awaitDrain(OWNERS);
        Runnable reconnect = cluster.isolateNodes("n3");
        cluster.runFor(5 * SECOND);
        reconnect.run();
        cluster.runFor(3 * SECOND);

        requireResumeRefusalUntilHealed();
    }

    @Test
    void ownerOfAnArcWithoutALeaderBlocksAResume() {
        partitionHosts(List.of("n3"), List.of("n1", "n2"));
        putMissedDocuments();
        operator.awaitDrain(OWNERS);
        partitionHosts(List.of("n1"), List.of("n2"));
        cluster.runFor(5 * SECOND);

        requireResumeRefusalUntilHealed();
    }

    private void putMissedDocuments() {
        for (int id = 0; id < MISSED_COUNT; id++) {
            client.put(ORDERS + "/" + id, NEW_VALUE).awaitValue();
        }
    }

    private void requireResumeRefusalUntilHealed() {
        assertThat(Backlog.compute(cluster.getTopology(), fetchStatuses()).getRecords("n3"))
                .isGreaterThanOrEqualTo(MISSED_COUNT);
        assertThat(operator.requestResume().awaitValue()).isInstanceOf(ControllerResponse.ResumeRefused.class);
        assertThat(canStopNode("n2")).isFalse();

        healCluster();
        operator.awaitResume();
    }

    private boolean canStopNode(String nodeId) {
        return StopSafety.check(cluster.getTopology(), fetchStatuses(), List.of(nodeId))
                .isSafe();
    }

    private List<Response.NodeStatus> fetchStatuses() {
        return cluster.getNodeIds().stream()
                .map(nodeId -> (Response.NodeStatus)
                        operator.callNode(nodeId, new Request.GetNodeStatus()).awaitValue())
                .toList();
    }
}
