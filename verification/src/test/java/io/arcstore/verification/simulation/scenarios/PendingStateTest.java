package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The state on which a leader evaluates, while its entries are not committed. */
class PendingStateTest extends ChangeSetScenario {
    /** A request whose answer would reveal the pending state. */
    enum Probe {
        GET,
        FAILED_CONDITION,
        INCREMENT
    }

    @Test
    void incrementsOfOneCounterAreLoggedWithoutWaitingForEachOther() {
        client.put(PROFILE, formatCounter(20)).awaitValue();
        MessageHold acknowledgements = holdAcknowledgements();

        List<Reply<WriteResult>> purchases = awaitProposals(
                30,
                () -> Stream.generate(() -> sendBatch(client, createIncrement(-1)))
                        .limit(30)
                        .toList());

        assertThat(purchases).noneMatch(Reply::isDone);
        acknowledgements.release();
        assertThat(awaitCounterValues(purchases.stream()
                        .filter(reply -> awaitErrorCode(reply) != ErrorCode.CONDITION_FAILED)
                        .toList()))
                .as("the counter values")
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 20).boxed().toList());
    }

    @Test
    void pageSeesNoPendingIncrement() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        holdEntries();
        awaitProposals(1, () -> sendBatch(client, createIncrement(1)));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(formatCounter(0));
    }

    @ParameterizedTest
    @EnumSource
    void deposedLeaderSendsNoResult(Probe probe) {
        client.put(PROFILE, formatCounter(1)).awaitValue();
        SimulatedClient staleClient = createClientOf("n1");
        isolateNodes("n1");
        awaitProposals(1, () -> sendBatch(staleClient, createIncrement(-1)));

        Reply<WriteResult> reply = sendBatch(
                staleClient,
                switch (probe) {
                    case GET -> Mutation.get(PROFILE);
                    case FAILED_CONDITION -> createIncrement(-1);
                    case INCREMENT -> createIncrement(5);
                });
        cluster.runFor(2 * SECOND);

        assertThat(reply.isDone()).as("answered before a commit").isFalse();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(formatCounter(1));
    }

    @Test
    void newLeaderWaitsForTheEntriesOfItsPredecessor() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        SimulatedClient firstClient = createClientOf("n1");
        MessageHold acknowledgements = holdAcknowledgements();
        Reply<WriteResult> first = awaitProposals(1, () -> sendBatch(firstClient, createIncrement(1)));
        cluster.runFor(50 * MILLISECOND);
        cluster.getNode("n1").kill();
        cluster.waitUntil(
                "a follower leads",
                () -> Stream.of("n2", "n3")
                        .anyMatch(nodeId -> getReplica(nodeId).getRaft().isLeader()));

        Reply<WriteResult> second = sendBatch(client, createIncrement(10));
        cluster.runFor(300 * MILLISECOND);
        acknowledgements.release();
        second.awaitCompletion();
        healCluster();

        assertThat(awaitCounterValues(List.of(first, second)))
                .as("the counter values")
                .containsExactly(1, 11);
    }

    @Test
    void retryBehindAnUnappliedFenceIsRefused() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        MessageHold attempts = holdMessagesTo("n1", Request.Write.class);
        Reply<WriteResult> increment = sendBatch(client, createIncrement(1));
        cluster.waitUntil(
                "a retry is held",
                () -> attempts.getHeldMessages().stream()
                        .anyMatch(envelope -> ((Request.Write) envelope.message()).isRetry()));
        MessageHold acknowledgements = holdAcknowledgements();
        long lastIndex = getReplica("n1").getRaft().getLog().getLastIndex();
        operator.requestDrain(OWNERS);
        cluster.waitUntil(
                "the fence is logged", () -> getReplica("n1").getRaft().getLog().getLastIndex() > lastIndex);

        attempts.release();
        cluster.runFor(100 * MILLISECOND);
        acknowledgements.release();

        assertThat(awaitErrorCode(increment)).isEqualTo(ErrorCode.DRAINING);
        assertThat(sendBatch(client, Mutation.get(PROFILE)).awaitValue().findDocument(0))
                .isPresent();
        operator.awaitResume();
    }

    @Test
    void pendingSubtreeDeleteHidesOnlyEarlierDocuments() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        MessageHold acknowledgements = holdAcknowledgements();
        awaitProposals(1, () -> sendBatch(client, createIncrement(1)));
        awaitProposals(1, () -> sendBatch(client, Mutation.deleteRecursive(ROOT)));
        Reply<WriteResult> afterDelete = awaitProposals(1, () -> sendBatch(client, createIncrement(1)));
        awaitProposals(
                1, () -> sendBatch(client, Mutation.deleteRecursive(ROOT), Mutation.put(PROFILE, formatCounter(7))));
        Reply<WriteResult> afterPut = awaitProposals(1, () -> sendBatch(client, createIncrement(1)));

        acknowledgements.release();

        assertThat(awaitErrorCode(afterDelete)).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(awaitCounterValues(List.of(afterPut))).containsExactly(8);
    }

    @Test
    void retryOfAPendingIncrementCountsOnce() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        MessageHold acknowledgements = holdAcknowledgements();
        long writeCount = getCounter("n1", "writes");
        Reply<WriteResult> retried = sendBatch(client, createIncrement(1));
        cluster.waitUntil("n1 has a second attempt", () -> getCounter("n1", "writes") >= writeCount + 2);
        acknowledgements.release();
        retried.awaitCompletion();

        assertThat(awaitCounterValues(List.of(retried, sendBatch(client, createIncrement(1)))))
                .as("the counter values")
                .containsExactly(1, 2);
    }

    @Test
    void putThatPassesALoadReplacesItsDocument() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        MessageHold acknowledgements = holdAcknowledgements();
        enableUntilHealed(isSlow -> getDisk("n1").setAddedLatency(isSlow ? 10 * MILLISECOND : 0));
        Reply<WriteResult> increment = sendBatch(client, createIncrement(1));
        cluster.waitUntil("n1 loads the counter", () -> getCounter("n1", "write_loads") == 1);

        awaitProposals(2, () -> client.put(PROFILE, formatCounter(100)));
        acknowledgements.release();

        assertThat(awaitCounterValues(List.of(increment)))
                .as("the counter values")
                .containsExactly(101);
    }

    @Test
    void loadedCounterStaysInTheCache() {
        client.put(PROFILE, formatCounter(0)).awaitValue();

        IntStream.range(0, 3).forEach(_ -> sendBatch(client, createIncrement(1)).awaitValue());

        assertThat(getCounter("n1", "write_loads")).isEqualTo(1);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(formatCounter(3));
    }

    @Test
    void unansweredBatchOfGetsHasNoUnknownOutcome() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        holdMessages(envelope -> envelope.carries(Response.WriteResult.class));

        assertThat(awaitErrorCode(sendBatch(client, Mutation.get(PROFILE)))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void timesRiseAcrossASplitAndAFailover() {
        client.put(PROFILE, formatCounter(0)).awaitValue();
        long parentTimeMicros =
                Objects.requireNonNull(getReplica("n2").findMachine()).getLastTimeMicros();
        long childId = splitBefore(PROFILE);
        ArcStateMachine child = Objects.requireNonNull(
                Objects.requireNonNull(inspector.findReplica("n2", childId)).findMachine());
        long inheritedTimeMicros = child.getLastTimeMicros();
        cluster.getNode("n1").kill();

        sendBatch(client, createIncrement(1)).awaitValue();
        cluster.runFor(SECOND);

        assertThat(inheritedTimeMicros).isPositive().isGreaterThanOrEqualTo(parentTimeMicros);
        assertThat(child.getLastTimeMicros()).isGreaterThan(inheritedTimeMicros);
    }
}
