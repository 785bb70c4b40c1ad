package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The setting with which a majority of rebooted owners continues by itself. */
class AutoRecoveryTest extends PowerCutScenario {
    private static final long DELAY_NANOS = 20 * SECOND;
    private static final List<String> MISSING_IDS = List.of("n1", "n9");

    @Test
    void majorityWaitsByDefault() {
        copyDisks();

        cutPower();
        startAllExcept(MISSING_IDS);
        cluster.runFor(300 * SECOND);

        assertUnavailable();
    }

    @Test
    void arcAndControllerContinueAfterTheDelayWithTheLaterLog() {
        commitOnFirstTwoOwners();
        cutPower();
        startAllExcept(MISSING_IDS);

        cluster.runFor(DELAY_NANOS - SECOND);
        assertThat(inspector.findLeader(ARC_ID))
                .as("the leader before the delay")
                .isNull();
        assertThat(inspector.findLeader(Arc.CONTROLLER_ID)).isNull();

        assertServed(NEW_VALUE);
        cluster.waitUntil("the controller has a leader", () -> inspector.findLeader(Arc.CONTROLLER_ID) != null);
        moveArc(ARC_ID, List.of("n2", "n3", "n4"));
        assertThat(cluster.getTopology().getCluster().findLastOverride()).isNull();
    }

    @Test
    void emptyDiskCompletesNoMajority() {
        commitOnFirstTwoOwners();
        cutPower();
        cluster.getNode("n2").restoreDisk(DiskImage.EMPTY);

        assertUnavailableAfterTheDelay();
    }

    @Test
    void diskBehindItsWatermarkCompletesNoMajority() {
        commitOnFirstTwoOwners();
        cluster.getNode("n1").cutPower();
        restoreCopies(List.of("n2"));

        assertUnavailableAfterTheDelay();
    }

    @Test
    void clientThatHasSeenALaterEpochPreventsTheRecovery() {
        commitOnFirstTwoOwners();
        cluster.getNode("n8").cutPower();
        operator.requestLeader(ARC_ID, "n2").awaitValue();
        Request report = new Request.ReportHistory(
                cluster.getTopology().getClusterId(), cluster.getTopology().getHistory());
        cutPower();
        restoreCopies(List.of("n2", "n4", "n5", "n6", "n7"));
        cluster.getNode("n4").start();
        callNode("n4", report);

        assertUnavailableAfterTheDelay();
        assertThat(inspector.findLeader(Arc.CONTROLLER_ID)).isNull();
    }

    @Test
    void reachableOwnerThatHasNotVotedPreventsTheRecovery() {
        commitOnFirstTwoOwners();
        cutPower();
        restoreCopies(List.of("n2"));
        holdMessages(envelope -> envelope.senderId().equals("n1") && envelope.carries(RaftMessage.VoteRequest.class));
        cluster.getNode("n1").start();

        assertUnavailableAfterTheDelay();
    }

    @ParameterizedTest
    @ValueSource(strings = {"n2", "n3", "n2,n3"})
    void recoveryContinuesAfterARebootAtEachMessage(String nodeIds) {
        setDelay(SECOND);
        cluster.getNetwork().addObserver(envelope -> {
            boolean isStep =
                    envelope.carries(RaftMessage.Append.class) || envelope.carries(RaftMessage.AppendAccepted.class);
            if (isStep && OWNERS.contains(envelope.senderId()) && --messagesUntilCrash == 0) {
                cluster.getEnvironment().events().schedule(0, () -> restartNodes(List.of(nodeIds.split(",", -1))));
            }
        });
        for (int step = 1; step <= 8; step++) {
            client.put(PROFILE, createValue(step)).awaitValue();
            cutPower();
            messagesUntilCrash = step;
            startAllExcept(MISSING_IDS);
            cluster.runFor(SERVICE_TIMEOUT_NANOS);
            assertServed(createValue(step));
            messagesUntilCrash = 0;
            healCluster();
            cluster.awaitHealthy();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 999})
    void shortDelayIsRefused(long millis) {
        assertThat(operator.callController(ControllerRequest.ChangeSettings.ofAutoRecoveryDelay(millis))
                        .awaitValue())
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("expected 0, or at least 1000"));
    }

    /** Leaves n3 stopped, without {@link #NEW_VALUE}. */
    private void commitOnFirstTwoOwners() {
        setDelay(DELAY_NANOS);
        copyDisks();
        cluster.getNode("n3").cutPower();
        client.put(PROFILE, NEW_VALUE).awaitValue();
    }

    private void setDelay(long nanos) {
        operator.callController(ControllerRequest.ChangeSettings.ofAutoRecoveryDelay(nanos / MILLISECOND))
                .awaitValue()
                .requireType(Response.class);
        cluster.runFor(SECOND);
    }

    private void assertUnavailableAfterTheDelay() {
        startAllExcept(MISSING_IDS);
        cluster.runFor(2 * DELAY_NANOS);
        assertUnavailable();
    }
}
