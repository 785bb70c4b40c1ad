package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.cluster.Operator;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainTest extends Scenario {
    @Test
    void deadBystanderDoesNotStopAMoveButBlocksTheResume() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.getNode("n5").kill();

        operator.awaitDrain(OWNERS);
        moveArc(ARC_ID, List.of("n1", "n2", "n4"));
        cluster.runFor(SECOND);

        assertThat(awaitResumeBlockers()).containsExactly("n5");
    }

    @Test
    void pausedLeaderOnTheOldEpochBlocksTheResumeAndAcceptsNoWrite() {
        SimulatedClient staleClient = createClientOf("n1");
        getLoop("n1").setPaused(true);
        isolateNodes("n1");
        operator.awaitDrain(OWNERS);
        assertThat(awaitResumeBlockers()).containsExactly("n1");

        Reply<Long> write = staleClient.put(PROFILE, NEW_VALUE);
        cluster.runFor(2 * MILLISECOND);
        getLoop("n1").setPaused(false);
        cluster.runFor(SECOND);
        healCluster();

        assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.DRAINING);
    }

    @Test
    void drainWaitsForAWriteThatIsStalledAfterItsEpochCheck() {
        MessageHold entries = holdEntries();
        client.setTimeout(30 * SECOND);
        client.put(PROFILE, NEW_VALUE);
        awaitHeldMessage(entries);

        assertThat(Operator.isComplete(operator.requestDrain(OWNERS).awaitValue(), true))
                .isFalse();
        entries.release();
        operator.awaitDrain(OWNERS);

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void writeStalledOnADeposedLeaderDoesNotLandAfterTheDrain() {
        MessageHold entries = holdMessages(
                envelope -> envelope.senderId().equals("n1") && envelope.carries(RaftMessage.Append.class));
        Reply<Long> write = createClientOf("n1").put(PROFILE, NEW_VALUE);
        awaitHeldMessage(entries);
        isolateNodes("n1");
        operator.awaitDrain(OWNERS);

        healCluster();

        assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.DRAINING);
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @Test
    void drainOfAllNodesSurvivesARestartOfAll() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        operator.awaitDrain(cluster.getNodeIds());
        cluster.getNodeIds().forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());

        restartNodes(cluster.getNodeIds());

        assertThat(awaitErrorCode(client.put(PROFILE, createValue(1)))).isEqualTo(ErrorCode.DRAINING);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
        operator.awaitResume();
        assertThat(client.put(PROFILE, NEW_VALUE).awaitValue()).isPositive();
    }

    private List<String> awaitResumeBlockers() {
        Response response = operator.requestResume().awaitValue();
        return response.requireType(ControllerResponse.ResumeRefused.class).blockers().stream()
                .map(ControllerResponse.Blocker::node)
                .toList();
    }
}
