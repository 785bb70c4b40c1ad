package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Interval;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.simulation.SavedDocumentsCheck;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The check permits a salvage without a stopped owner only if that owner is removed and the demotion timeout has elapsed. */
class SavedDocumentsCheckTest extends DamageScenario {
    private final SavedDocumentsCheck check = new SavedDocumentsCheck(cluster);

    @BeforeEach
    void stopThirdOwner() {
        cluster.getNetwork().addObserver(check::observeMessage);
        cluster.runFor(DEMOTION_NANOS);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.getNode("n3").kill();
    }

    @Test
    void salvageWithoutARemovedOwnerIsPermittedAfterTheDemotionTimeout() {
        damageOrders("n1", 20, 30);
        damageOrders("n2", 20, 30);
        removeThirdOwner();
        List.of("n1", "n2").forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(DEMOTION_NANOS + SECOND);

        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));

        assertThat(getCounter("n1", "emptied_ranges")).isPositive();
    }

    @Test
    void salvageWithoutARemovedOwnerIsRejectedBeforeTheDemotionTimeout() {
        holdEntries();
        removeThirdOwner();
        cluster.runFor(DEMOTION_NANOS - SECOND);

        assertSalvageIsRejected();
    }

    @Test
    void salvageWithoutAnOwnerThatIsNotRemovedIsRejected() {
        cluster.runFor(2 * DEMOTION_NANOS);

        assertSalvageIsRejected();
    }

    private void removeThirdOwner() {
        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of("n3"))).awaitValue();
    }

    private void assertSalvageIsRejected() {
        List<Interval> intervals = List.of(Interval.ofDocument(getPosition(0)));
        observeCall(new RepairRequest.SaveIntervals(ARC_ID, 1, 0, intervals));

        assertThatThrownBy(() -> observeCall(new RepairRequest.PrepareReplay(ARC_ID, 1, intervals)))
                .hasMessageContaining("without the copy of the stopped owner n3");
    }

    private void observeCall(RepairRequest request) {
        check.observeMessage(new Envelope("n1", "n2", new PeerMessage.Call(1, request)));
    }
}
