package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Response;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Without damage, the second entry of a conditional write changes no answer. */
@LegacyWritePath
class LoggedOutcomeTest extends OutcomeScenario {
    /** More than the waiters at which a replica is overloaded. */
    private static final int BURST_WRITE_COUNT = 4200;

    enum Disturbance {
        LEADERSHIP_TRANSFER,
        SPLIT,
        MOVE,
        DRAIN,
        FULL_DISKS
    }

    LoggedOutcomeTest() {
        super(ClusterConfig.of(6, 1));
    }

    /** The leader cannot resolve the insertion, because an earlier write of its root is unapplied. */
    @ParameterizedTest
    @EnumSource
    void insertionIsAcknowledgedAfterADisturbanceBetweenItsEntries(Disturbance disturbance) {
        MessageHold entries = holdEntries();
        client.put(BILLING, OLD_VALUE);
        awaitHeldMessage(entries);
        Reply<Long> insertion =
                client.write(List.of(Mutation.put(PROFILE, NEW_VALUE).withIfAbsent()), "insertion-key");
        cluster.runFor(10 * MILLISECOND);
        switch (disturbance) {
            case LEADERSHIP_TRANSFER -> operator.requestLeader(ARC_ID, "n2").awaitValue();
            case SPLIT -> operator.requestRangeSplit(ORDERS).awaitValue();
            case MOVE -> operator.requestMove(ARC_ID, OTHER_NODES).awaitValue();
            case DRAIN -> operator.requestDrain(OWNERS).awaitValue();
            case FULL_DISKS -> OWNERS.forEach(nodeId -> enableUntilHealed(cluster.getNode(nodeId)::setDiskFull));
        }
        cluster.runFor(50 * MILLISECOND);

        entries.release();

        insertion.awaitValue();
        assertThat(OWNERS).anyMatch(nodeId -> getCounter(nodeId, "logged_outcomes") > 0);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        if (disturbance == Disturbance.DRAIN) {
            operator.awaitResume();
        }
    }

    @Test
    void backupCapturesAConditionalWriteOnlyWhenItsOutcomeIsLogged() {
        MessageHold outcomes = holdMessages(OutcomeScenario::hasOutcomes);
        MessageHold entries = holdEntries();
        client.put(BILLING, OLD_VALUE);
        awaitHeldMessage(entries);
        write(Mutation.put(PROFILE, NEW_VALUE).withIfAbsent());
        cluster.runFor(10 * MILLISECOND);
        entries.release();
        awaitHeldMessage(outcomes);

        Reply<Response> capture = operator.callNode(
                "n1",
                new BackupRequest.CaptureArc(
                        ARC_ID,
                        inspector.getArc(ROOT).extent(),
                        1,
                        0,
                        /* isRetained= */ true,
                        /* appliesIntents= */ true));
        cluster.runFor(50 * MILLISECOND);
        assertThat(capture.isDone()).isFalse();

        outcomes.release();
        assertThat(capture.awaitValue()).isInstanceOf(Response.PartitionResult.class);
    }

    @Test
    void writesThatAwaitTheirOutcomesDoNotOverloadTheArc() {
        SimulatedClient otherClient = createClientOf("n1");
        client.put(BILLING, OLD_VALUE).awaitValue();
        MessageHold entries = holdEntries();
        List<Reply<Long>> burst = Stream.generate(
                        () -> write(Mutation.delete(BILLING).withIfVersion(1)))
                .limit(BURST_WRITE_COUNT)
                .toList();
        cluster.waitUntil("the leader has all writes", () -> getCounter("n1", "writes") > BURST_WRITE_COUNT);
        MessageHold outcomes = holdMessages(OutcomeScenario::hasOutcomes);
        entries.release();
        cluster.waitUntil("all writes are applied", () -> getCounter("n1", "logged_outcomes") == BURST_WRITE_COUNT);

        List<Reply<Long>> puts = List.of(otherClient.put(PROFILE, OLD_VALUE), otherClient.put(PROFILE, NEW_VALUE));
        cluster.runFor(20 * MILLISECOND);
        outcomes.release();

        assertThat(puts).extracting(Scenario::awaitErrorCode).containsOnlyNulls();
        assertThat(burst).extracting(Scenario::awaitErrorCode).containsOnly(ErrorCode.CONDITION_FAILED);
    }

    @Test
    void arcFromARelease020DirectoryStartsToLogOutcomes() {
        flushStores();
        restartWithoutOutcomeLogging(OWNERS);
        cluster.awaitHealthy();

        write(Mutation.check(BILLING).withIfAbsent(), Mutation.put(PROFILE, NEW_VALUE))
                .awaitValue();

        assertThat(getCounter(inspector.findLeader(ARC_ID), "logged_outcomes")).isEqualTo(1);
    }
}
