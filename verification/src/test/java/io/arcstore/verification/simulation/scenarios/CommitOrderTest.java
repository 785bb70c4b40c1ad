package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each step of the commit protocol waits for. */
class CommitOrderTest extends TransactionScenario {
    private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

    @Test
    void resultWaitsForTheLastFinish() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(finishes);

        // The client repeats its attempt meanwhile.
        assertUnanswered(checkout, "answered before the finish");
        cluster.getNode(Role.DECIDER.leaderId).kill();
        cluster.runFor(5 * SECOND);
        assertUnanswered(checkout, "answered before the finish");

        finishes.release();
        checkout.awaitValue();
        assertCheckout(true);
    }

    @Test
    void retryAtTheParentOfTheDeciderWaitsForTheLastFinish() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        holdMessagesTo(client.getId(), Response.TopologyResult.class);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(finishes);
        splitBefore(STOCK);
        cluster.runFor(5 * SECOND);

        assertUnanswered(checkout, "answered before the finish");
        finishes.release();
        checkout.awaitValue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondaryFinishesAfterItsPrimary(boolean isSecondaryWrite) {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.PRIMARY);
        Mutation secondary = isSecondaryWrite ? Mutation.put(PROFILE, NEW_VALUE) : Mutation.get(PROFILE);
        sendTransaction(Mutation.put(CART, NEW_VALUE), secondary, createIncrement(STOCK, -1));
        awaitHeldMessage(finishes);
        cluster.runFor(SECOND);

        assertThat(getRows(Role.SECONDARY).listIntents())
                .as("the intents of the secondary")
                .hasSize(1);
    }

    @Test
    void commitRowsOutliveTheirIntents() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        sendCheckout(1);
        awaitHeldMessage(finishes);
        cluster.runFor(3 * SECOND);

        long intentId = getRows(Role.SECONDARY).listIntents().getFirst().id();
        for (Role role : List.of(Role.PRIMARY, Role.DECIDER)) {
            assertThat(getRows(role).listCommits())
                    .as("the commit rows of " + role)
                    .singleElement()
                    .matches(commit -> commit.listsIntent(intentId));
        }
    }

    @Test
    void repeatedFinishWaitsForThePendingOne() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.PRIMARY);
        Reply<WriteResult> transaction = sendTransaction(Mutation.put(CART, NEW_VALUE), createIncrement(STOCK, -1));
        cluster.waitUntil(
                "the finish is repeated", () -> finishes.getHeldMessages().size() > 1);
        holdAcknowledgements(Role.PRIMARY);
        finishes.release();

        assertUnanswered(transaction, "answered before the finish");
    }

    @Test
    void failedVoteWaitsForACommit() {
        holdAcknowledgements(Role.PRIMARY);
        client.put(CART + "/1", OLD_VALUE);
        cluster.runFor(50 * MILLISECOND);

        assertUnanswered(sendCheckout(1), "answered before a commit");
    }

    @Test
    void intentIsAbortedOnlyAfterItsDeciderHasCommittedAnEntry() {
        MessageHold prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        Reply<WriteResult> transaction = sendTransaction(Mutation.put(PROFILE, NEW_VALUE), createIncrement(STOCK, -1));
        awaitHeldMessage(prepares);
        prepares.stopCapturing();
        transaction.awaitValue();
        awaitNoRows();
        MessageHold acknowledgements = holdAcknowledgements(Role.DECIDER);
        prepares.release();
        awaitIntent(Role.SECONDARY);
        cluster.runFor(500 * MILLISECOND);

        assertThat(getRows(Role.SECONDARY).hasIntent())
                .as("the intent before the commit of the decider")
                .isTrue();
        acknowledgements.release();
    }

    /** Seen in TiDB: a delayed lock request arrives after the commit. */
    @Test
    void latePrepareIsNotAppliedByARepeatedFinish() {
        MessageHold prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        MessageHold replies = holdReplies(CommitResponse.Finished.class, Role.SECONDARY);
        Reply<WriteResult> transaction = sendTransaction(createIncrement(STOCK, -1), createIncrement(PROFILE, 1));
        awaitHeldMessage(prepares);
        prepares.stopCapturing();
        awaitHeldMessage(replies);
        prepares.release();
        awaitIntent(Role.SECONDARY);
        cluster.runFor(500 * MILLISECOND);
        replies.release();

        transaction.awaitValue();
        awaitNoRows();
        assertThat(client.awaitJson(PROFILE))
                .as("the counter of the participant")
                .isEqualTo(formatCounter(1));
    }

    /** Seen in TiDB: the recovery commits a part after the caller has got a definite error. */
    @Test
    void refusedCheckoutNeverAppliesAfterACrashBeforeItsAborts() {
        client.put(ORDERS + "/7", OLD_VALUE).awaitValue();
        holdMessages(envelope -> hasCall(envelope, CommitRequest.Abort.class));
        List<Mutation> mutations = new ArrayList<>(createCheckout(1));
        mutations.set(1, Mutation.check(ORDERS + "/7").withIfAbsent());

        assertThat(awaitErrorCode(client.executeTransaction(mutations, null))).isEqualTo(ErrorCode.CONDITION_FAILED);
        assertThat(getRows(Role.PRIMARY).hasIntent()).isTrue();
        cluster.getNode(Role.DECIDER.leaderId).kill();
        awaitNoRows();
        assertCheckout(false);
    }

    /** Seen in TiKV: a read just after the acknowledgement skips an intent. */
    @Test
    void everyOwnerServesAnAcknowledgedCheckout() {
        List<SimulatedClient> readers =
                OTHER_NODES.stream().map(this::createClientOf).toList();
        sendCheckout(1).awaitValue();

        List<Reply<Page>> reads =
                readers.stream().map(reader -> reader.get(ORDERS + "/1")).toList();
        assertThat(reads).allSatisfy(read -> assertThat(awaitValues(read)).containsExactly(createValue(1)));
    }

    @Test
    void versionExceedsThoseOfAllParts() {
        long lastVersion = 0;
        for (int count = 0; count < 5; count++) {
            lastVersion = client.put(CART, createValue(count)).awaitValue();
        }

        assertThat(sendTransaction(Mutation.put(CART, NEW_VALUE), createIncrement(STOCK, -1))
                        .awaitValue()
                        .version())
                .as("the version of the transaction")
                .isGreaterThan(lastVersion);
    }

    @Test
    void commitTimeFollowsTheClockOfAnyPart() {
        getLoop(Role.SECONDARY.leaderId).jumpClock(0, HOUR_MILLIS);
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        sendCheckout(1);
        awaitHeldMessage(finishes);

        long commitTimeMicros = getRows(Role.DECIDER).listCommits().getFirst().timeMicros();
        assertThat(commitTimeMicros)
                .as("the commit time")
                .isGreaterThan(getRows(Role.SECONDARY).listIntents().getFirst().timeMicros());
        assertThat(getMachine(Role.PRIMARY).getLastTimeMicros())
                .as("the time of the finish")
                .isGreaterThan(commitTimeMicros);
    }
}
