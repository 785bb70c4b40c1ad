package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Document;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Operator;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;

class DrainTest extends Scenario {
    @OnBothWritePaths
    void deadBystanderDoesNotStopAMoveButBlocksTheResume() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.getNode("n5").kill();

        operator.awaitDrain(OWNERS);
        moveArc(ARC_ID, List.of("n1", "n2", "n4"));
        cluster.runFor(SECOND);

        assertThat(awaitResumeBlockers()).containsExactly("n5");
    }

    @OnBothWritePaths
    void exportIsCompleteByTheRoutesBetweenASplitAndALaterFence() {
        client.put(BILLING, OLD_VALUE).awaitValue();
        client.put(PROFILE, OLD_VALUE).awaitValue();
        long initialRevision = inspector.getArc(PROFILE).revision();
        restartNodes(OWNERS, () -> {
            operator.requestRangeSplit(PROFILE).awaitValue();
            operator.requestDrain(OWNERS).awaitValue();
        });
        MessageHold secondChange = holdMessages(envelope -> hasEntry(envelope, _ -> true)
                && inspector
                                .findReplica(envelope.senderId(), ARC_ID)
                                .findMachine()
                                .getArc()
                                .revision()
                        > initialRevision);
        cluster.waitUntil(
                "the topology has the first change",
                () -> cluster.getTopology().getPlacement(ARC_ID).arc().revision() > initialRevision);
        Topology intermediate = cluster.getTopology();
        secondChange.release();
        operator.awaitDrain(OWNERS);
        cluster.awaitHealthy();

        SimulatedClient staleClient = cluster.createClient();
        staleClient.getProcess().getRouter().adoptTopology(intermediate);

        assertThat(staleClient.awaitExport()).map(Document::getPath).containsExactly(BILLING, PROFILE);
    }

    @OnBothWritePaths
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

    @OnBothWritePaths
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

    @OnBothWritePaths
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

    @OnBothWritePaths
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
