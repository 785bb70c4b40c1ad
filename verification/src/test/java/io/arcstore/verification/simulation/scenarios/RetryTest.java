package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetryTest extends Scenario {
    private static final long RETRY_TIMEOUT_NANOS = 30 * SECOND;

    /** A committed write whose client has had no answer, and stays paused until the healing. */
    private record UnansweredWrite(Reply<Long> reply, long version) {}

    @ParameterizedTest
    @EnumSource
    void retryAfterAFailoverGetsTheOriginalAnswerAndHasNoEffect(ArcChange change) {
        UnansweredWrite write = commitWithoutAnswer();
        cluster.getNode("n1").kill();
        changeArc(change);
        client.delete(PROFILE).awaitValue();

        healCluster();

        assertThat(write.reply().awaitValue()).as("the version of the retry").isEqualTo(write.version());
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWhoseClockIsAheadEvictsNoRecentResult(boolean isIdle) {
        List.of("n2", "n3").forEach(nodeId -> getLoop(nodeId).jumpClock(0, TimeUnit.MINUTES.toMillis(10)));
        UnansweredWrite write = commitWithoutAnswer();
        cluster.getNode("n1").kill();
        if (isIdle) {
            cluster.runFor(12 * SECOND);
        } else {
            client.put(BILLING, NEW_VALUE).awaitValue();
        }

        healCluster();

        assertThat(awaitErrorCode(write.reply())).isNull();
        assertThat(write.reply().awaitValue()).isEqualTo(write.version());
    }

    @OnBothWritePaths
    void firstAttemptThatArrivesAfterItsRetryAndADeleteHasNoEffect() {
        MessageHold firstAttempt = holdMessagesTo("n1", Request.Write.class);
        Reply<Long> write = client.put(PROFILE, OLD_VALUE);
        awaitHeldMessage(firstAttempt);
        firstAttempt.stopCapturing();
        write.awaitValue();
        client.delete(PROFILE).awaitValue();

        firstAttempt.release();
        cluster.runFor(SECOND);

        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @OnBothWritePaths
    void retryWhoseResultWasEvictedHasAnUnknownOutcomeAndNoEffect() {
        UnansweredWrite write = commitWithoutAnswer();
        for (int count = 0; count <= MAX_DEDUPLICATION_ENTRIES; count++) {
            client.delete(PROFILE).awaitValue();
        }

        healCluster();

        assertThat(awaitErrorCode(write.reply())).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 60})
    void firstWriteOfANewClientSucceedsWhileTheLeaderIsPaused(long pauseSeconds) {
        for (int count = 0; count <= MAX_DEDUPLICATION_ENTRIES; count++) {
            client.put(PROFILE, OLD_VALUE).awaitValue();
        }
        SimulatedClient newClient = cluster.createClient();
        newClient.getProcess().getRouter().adoptTopology(cluster.getTopology());
        enableUntilHealed(cluster.getNode("n1")::setPaused);

        Reply<Long> write = newClient.put(PROFILE, NEW_VALUE);
        cluster.runFor(pauseSeconds * SECOND);
        healCluster();

        assertThat(awaitErrorCode(write)).isNull();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @OnBothWritePaths
    void idleArcFreesItsResultsOnEveryReplica() {
        for (int count = 0; count < MAX_DEDUPLICATION_ENTRIES; count++) {
            client.put(PROFILE, OLD_VALUE).awaitValue();
        }
        long arcId = cluster.getInspector().getArc(PROFILE).id();
        Function<String, Integer> countResults = nodeId -> cluster.getInspector()
                .findReplica(nodeId, arcId)
                .findMachine()
                .getResults()
                .getRequestCount();

        cluster.runFor(240 * SECOND);
        assertThat(OWNERS.stream().map(countResults)).containsOnly(MAX_DEDUPLICATION_ENTRIES);
        cluster.runFor(120 * SECOND);
        assertThat(OWNERS.stream().map(countResults)).containsOnly(0);

        client.delete(PROFILE).awaitValue();
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @OnBothWritePaths
    void retryDuringADrainGetsTheOriginalAnswer() {
        UnansweredWrite write = commitWithoutAnswer();
        operator.awaitDrain(OWNERS);

        healCluster();

        assertThat(write.reply().awaitValue()).isEqualTo(write.version());
    }

    @OnBothWritePaths
    void retryDuringAnOverloadIsNotReportedAsRefused() {
        UnansweredWrite write = commitWithoutAnswer();
        MessageHold acknowledgements = cluster.getNetwork()
                .holdMessages(envelope ->
                        envelope.receiverId().equals("n1") && envelope.carries(RaftMessage.AppendAccepted.class));
        client.setPadding(() -> 3 << 20);
        cluster.waitUntil("n1 is overloaded", () -> {
            client.put(BILLING, NEW_VALUE);
            return getCounter("n1", "overload_refusals") > 0;
        });

        healCluster();

        assertThat(awaitErrorCode(write.reply())).isIn(null, ErrorCode.OUTCOME_UNKNOWN);
        acknowledgements.release();
    }

    private UnansweredWrite commitWithoutAnswer() {
        SimulatedClient writer = cluster.createClient();
        writer.setTimeout(RETRY_TIMEOUT_NANOS);
        MessageHold answers =
                cluster.getNetwork().holdMessages(envelope -> envelope.carries(Response.WriteResult.class));
        Reply<Long> reply = writer.put(PROFILE, OLD_VALUE);
        awaitHeldMessage(answers);
        answers.stopCapturing();
        enableUntilHealed(writer.getProcess().getLoop()::setPaused);
        return new UnansweredWrite(
                reply,
                ((Response.WriteResult) answers.getHeldMessages().getFirst().message()).version());
    }
}
