package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the retry of an evaluated request gets, after the answer to its first attempt was lost. */
class RecordedResultTest extends ChangeSetScenario {
    private final SimulatedClient writer = cluster.createClient();

    @ParameterizedTest
    @EnumSource
    void retryRepeatsTheWholeResult(ArcChange change) {
        Reply<WriteResult> reply = commitWithoutAnswer(createIncrement(2), Mutation.get(PROFILE));
        cluster.getNode("n1").kill();
        changeArc(change);
        writer.getProcess().getRouter().adoptTopology(cluster.getTopology());
        sendBatch(client, createIncrement(100)).awaitValue();

        healCluster();

        checkRepeatedResult(reply);
    }

    @ParameterizedTest
    @EnumSource
    void resultSurvivesACheckpointAndARestartOfAllOwners(ArcChange change) {
        Reply<WriteResult> reply = commitWithoutAnswer(createIncrement(2), Mutation.get(PROFILE));
        changeArc(change);
        writer.getProcess().getRouter().adoptTopology(cluster.getTopology());
        exceedRetainedLog();
        client.setPadding(() -> 1 << 17);
        client.put(BILLING, OLD_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);
        restartNodes(change == ArcChange.MOVE ? OTHER_NODES : OWNERS);

        healCluster();

        checkRepeatedResult(reply);
    }

    @Test
    void retryRepeatsAFailureWithItsOperationIndex() {
        Reply<WriteResult> reply = commitWithoutAnswer(Mutation.put(BILLING, OLD_VALUE), createIncrement(-6));
        cluster.getNode("n1").kill();
        sendBatch(client, createIncrement(100)).awaitValue();

        healCluster();

        assertThatExceptionOfType(ArcstoreException.class)
                .isThrownBy(reply::awaitValue)
                .satisfies(failure -> {
                    assertThat(failure.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
                    assertThat(failure.getOperationIndex()).hasValue(1);
                });
        assertThat(client.awaitJson(BILLING)).isNull();
    }

    @Test
    void retryWithoutItsValuesHasAnUnknownOutcomeAndNoEffect() {
        client.setPadding(() -> 300 << 10);
        client.put(BILLING, OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        Reply<WriteResult> reply = commitWithoutAnswer(createIncrement(2), Mutation.get(BILLING));
        cluster.getNode("n1").kill();

        healCluster();

        assertThat(awaitErrorCode(reply)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(formatCounter(7));
    }

    private static void checkRepeatedResult(Reply<WriteResult> reply) {
        assertThat(awaitErrorCode(reply)).as("the error of the retry").isNull();
        WriteResult result = reply.awaitValue();
        assertThat(result.getCounterValue(0)).isEqualByComparingTo("7");
        assertThat(result.findDocument(1).orElseThrow().json()).asString(UTF_8).isEqualTo(formatCounter(7));
    }

    /** The counter starts at 5. The client never gets the first answer, and stays paused until the healing. */
    private Reply<WriteResult> commitWithoutAnswer(Mutation... mutations) {
        writer.setTimeout(60 * SECOND);
        writer.put(PROFILE, formatCounter(5)).awaitValue();
        MessageHold answers = cluster.getNetwork()
                .holdMessages(envelope -> envelope.receiverId().equals(writer.getId())
                        && (envelope.carries(Response.WriteResult.class)
                                || envelope.carries(Response.ErrorResponse.class)));
        Reply<WriteResult> reply = sendBatch(writer, mutations);
        awaitHeldMessage(answers);
        answers.stopCapturing();
        enableUntilHealed(writer.getProcess().getLoop()::setPaused);
        return reply;
    }
}
