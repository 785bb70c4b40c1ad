package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader has a damage mark, and its rebuild has not started. */
class DamagedLeaderTest extends DamageScenario {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    @LegacyWritePath
    void intactOwnerTakesAndKeepsTheLeadership(int damagedCount) {
        markWithoutRebuild(OWNERS.subList(0, damagedCount));

        assertThat(awaitErrorCode(patchOrders(5))).isNull();
        assertThat(inspector.findLeader(ARC_ID)).isIn(OWNERS.subList(damagedCount, OWNERS.size()));
        assertPutsSucceedInOneTerm();
        assertThat(awaitErrorCode(patchOrders(1))).isNull();
    }

    @Test
    @LegacyWritePath
    void leadershipIsStableIfAllOwnersAreDamaged() {
        markWithoutRebuild(OWNERS);

        assertThat(awaitErrorCode(patchOrders(5))).isNotNull();
        assertPutsSucceedInOneTerm();

        client.put(getOrder(1), NEW_VALUE).awaitValue();
        awaitRepair();
    }

    @Test
    void putSucceedsAfterAPatchThatNoOwnerCanApply() {
        MessageHold sources = markWithoutRebuild(List.of("n1"));
        damageOrders("n2", 2, 3);
        damageOrders("n3", 3, 4);
        assertThat(awaitErrorCode(patchOrders(1, 2, 3))).isNotNull();

        ErrorCode errorCode = awaitErrorCode(client.put(PROFILE, NEW_VALUE));
        sources.release();
        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        awaitRepair();

        assertThat(errorCode).as("error of the put").isNull();
    }

    @OnBothWritePaths
    void participantOfABatchTransfersItsLeadership() {
        long childId = splitBefore(getOrder(1));
        cluster.runFor(5 * SECOND);
        markWithoutRebuild(List.of(inspector.findLeader(childId)));

        assertThat(awaitErrorCode(patchOrders(0, 5))).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void leaderEvaluatesIntactDocumentsAndHandsOverForADamagedOne(int damagedCount) {
        markWithoutRebuild(OWNERS.subList(0, damagedCount));

        assertThat(awaitErrorCode(patchOrders(5))).isNull();
        assertThat(awaitErrorCode(patchOrders(1))).isNull();

        assertThat(inspector.findLeader(ARC_ID)).isIn(OWNERS.subList(damagedCount, OWNERS.size()));
        // The logged result of the patch has replaced the damaged document, so the leadership returns.
        awaitRepair();
        awaitLeader(ARC_ID, "n1");
        assertPutsSucceedInOneTerm();
    }

    @Test
    void onlyWritesThatReadTheDamageFailIfAllOwnersAreDamaged() {
        markWithoutRebuild(OWNERS);

        assertThat(awaitErrorCode(patchOrders(5))).isNull();
        assertThat(awaitErrorCode(patchOrders(1))).isNotNull();

        assertPutsSucceedInOneTerm();
        client.put(getOrder(1), NEW_VALUE).awaitValue();
        awaitRepair();
    }

    /** Holds the replies that name a snapshot source, which delays the rebuild as a queue of other arcs does. */
    private MessageHold markWithoutRebuild(List<String> nodeIds) {
        MessageHold sources = holdMessages(envelope -> envelope.message() instanceof PeerMessage.CallReply reply
                && reply.response() instanceof RepairResponse.IntervalContents);
        nodeIds.forEach(nodeId -> getStore(nodeId)
                .injectDamage(0, new Interval(getPosition(1), getPosition(1).getSuccessor())));
        long arcId = inspector.getArc(getOrder(1)).id();
        for (String nodeId : nodeIds) {
            callNode(nodeId, new ScrubRequest.VerifyFiles());
            cluster.waitUntil(
                    nodeId + " has a mark",
                    () -> inspector.findReplica(nodeId, arcId).getIntegrity() != Integrity.INTACT);
        }
        cluster.runFor(SECOND);
        return sources;
    }

    private void assertPutsSucceedInOneTerm() {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        long term = inspector.findReplica("n1", ARC_ID).getRaft().getTerm();
        for (int second = 0; second < 30; second++) {
            client.put(PROFILE, createValue(second)).awaitValue();
            cluster.runFor(SECOND);
        }
        assertThat(inspector.findReplica("n1", ARC_ID).getRaft().getTerm()).isEqualTo(term);
    }
}
