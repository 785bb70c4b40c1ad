package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.PrimarySnapshot;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.Selection;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that read a split seller at a snapshot of the partition that decides its checkouts. */
class SnapshotPageTest extends TransactionScenario {

    private static final List<SubringQuery> PAGE =
            List.of(SubringQuery.ofDescendants(SELLER_ORDERS, 1, 2, true), SubringQuery.ofDocument(STOCK));

    @Test
    void pageOmitsLaterCheckoutsAndPausesNoCommit() {
        enterSnapshotMode();
        long validationCount = sumCounters("partition_validations");

        Reply<Page> page = readAround(() -> {
            sendCheckout(5).awaitValue();
            sendCheckout(6).awaitValue();
        });

        assertThat(awaitValues(page)).as("the page at its snapshot").isEqualTo(listPageAfter(4));
        assertThat(page.awaitValue().subrings().getFirst().cursor()).isNotNull();
        assertThat(sumCounters("partition_validations")).isEqualTo(validationCount);
    }

    @Test
    void pageOmitsAnIntentThatIsDecidedLater() {
        enterSnapshotMode();

        Reply<Page> page = readAround(() -> stopBeforeSecondary(5));

        assertThat(awaitValues(page)).isEqualTo(listPageAfter(4));
        assertThat(awaitValues(client.read(PAGE))).isEqualTo(listPageAfter(5));
    }

    @Test
    void plainWriteToAnOlderOrderIsNoConflict() {
        enterSnapshotMode();

        Reply<Page> page = readAround(() -> {
            sendCheckout(5).awaitValue();
            client.put(SELLER_ORDERS + "/1", NEW_VALUE).awaitValue();
        });

        assertThat(awaitValues(page)).isEqualTo(listPageAfter(4));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterPlainWriteInTheResultRepeatsTheAttempt(boolean isEvicted) {
        enterSnapshotMode();

        Reply<Page> page = readAround(() -> {
            sendCheckout(5).awaitValue();
            client.put(SELLER_ORDERS + "/4", NEW_VALUE).awaitValue();
            if (isEvicted) {
                sendTransaction(IntStream.range(0, 900)
                                .mapToObj(index ->
                                        Mutation.put(SELLER_ORDERS + "/1/" + "x".repeat(100) + index, OLD_VALUE))
                                .toArray(Mutation[]::new))
                        .awaitValue();
            }
        });

        assertThat(awaitValues(page))
                .as("the page beside a later plain write")
                .containsExactly(createValue(5), NEW_VALUE, formatCounter(INITIAL_STOCK - 5));
    }

    /** It is the document that proves the cursor. */
    @Test
    void laterDeleteJustBeyondTheLimitRepeatsTheAttempt() {
        enterSnapshotMode();

        Reply<Page> page = readAround(() -> {
            sendCheckout(5).awaitValue();
            sendTransaction(Mutation.delete(SELLER_ORDERS + "/1"), Mutation.delete(SELLER_ORDERS + "/2"))
                    .awaitValue();
        });

        assertThat(awaitValues(page)).isEqualTo(listPageAfter(5));
    }

    @Test
    void laterTransactionThatReplacesAnOrderRepeatsTheAttempt() {
        enterSnapshotMode();

        Reply<Page> page = readAround(
                () -> sendTransaction(Mutation.put(SELLER_ORDERS + "/4", NEW_VALUE), createIncrement(STOCK, -1))
                        .awaitValue());

        assertThat(awaitValues(page))
                .as("the page beside a later replacement")
                .containsExactly(NEW_VALUE, createValue(3), formatCounter(INITIAL_STOCK - 5));
    }

    @Test
    void pageShowsAVisibleIntentOfAnotherPrimary() {
        splitBefore(SELLER_ORDERS);
        operator.requestLeader(inspector.getArc(SELLER + "/balance").id(), "n5").awaitValue();
        awaitPreferredLeaders();
        enterSnapshotMode();
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        sendTransaction(createIncrement(SELLER + "/balance", 1), Mutation.put(SELLER_ORDERS + "/9", NEW_VALUE));
        awaitHeldMessage(finishes);

        assertThat(awaitValues(client.read(PAGE)))
                .as("the page beside an intent of another primary")
                .containsExactly(NEW_VALUE, createValue(4), formatCounter(INITIAL_STOCK - 4));
    }

    @Test
    void pageFollowsAChangeOfTheLeaderAndASplitOfThePrimary() {
        enterSnapshotMode();
        operator.requestLeader(getArcId(Role.SELLER_SECONDARY), "n5").awaitValue();
        awaitPreferredLeaders();
        stopBeforeSecondary(5);
        assertThat(awaitValues(client.read(PAGE))).isEqualTo(listPageAfter(5));

        splitBefore(STOCK);

        assertThat(awaitValues(client.read(PAGE))).isEqualTo(listPageAfter(5));
    }

    @Test
    void countAtASnapshotIsRefused() {
        Arc arc = inspector.getArc(STOCK);
        Scan count = Scan.ofDocument(inspector.getPosition(STOCK))
                .withSelection(Selection.ALL.withOutput(Selection.Output.COUNT));
        PartitionStep step = new PartitionStep(
                PartitionStep.Kind.READ,
                arc.splitEpoch(),
                0,
                0,
                0,
                1 << 20,
                false,
                /* appliesIntents= */ true,
                false,
                List.of(),
                new PrimarySnapshot.Query(null, 0));

        Response response = operator.callNode(
                        Role.DECIDER.leaderId,
                        new Request.Read(arc.id(), arc.getEpoch(), inspector.getPosition(SELLER), List.of(count), step))
                .awaitValue();

        assertThat(response)
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
                .asString()
                .contains("snapshotQuery");
    }

    /** Ends after four checkouts, with a history of changes on the leader of the orders. */
    private void enterSnapshotMode() {
        for (int orderId = 1; orderId <= 4; orderId++) {
            MessageHold finishes = stopBeforeSecondary(orderId);
            assertThat(awaitValues(client.read(PAGE)))
                    .as("the page at its snapshot")
                    .isEqualTo(listPageAfter(orderId));
            finishes.release();
            awaitNoRows();
        }
        assertThat(sumCounters("snapshot_reads")).isPositive();
        assertThat(getMachine(Role.SELLER_SECONDARY).findChangeHistory()).isNotNull();
    }

    private MessageHold stopBeforeSecondary(int orderId) {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        sendCheckout(orderId);
        awaitHeldMessage(finishes);
        return finishes;
    }

    /** Runs {@code action} after a page has taken its snapshot, and before the leader of the orders gets its read. */
    private Reply<Page> readAround(Runnable action) {
        MessageHold reads = holdMessages(envelope -> hasSnapshot(envelope.message()));
        Reply<Page> page = client.read(PAGE);
        awaitHeldMessage(reads);
        action.run();
        reads.release();
        return page;
    }

    private static boolean hasSnapshot(Object message) {
        return switch (message) {
            case Request.Read read ->
                read.partitionStep() != null
                        && read.partitionStep().snapshotQuery() != null
                        && read.partitionStep().snapshotQuery().snapshot() != null;
            case Request.TentativeRead tentative -> hasSnapshot(tentative.read());
            default -> false;
        };
    }

    private static List<String> listPageAfter(int orderId) {
        String stock = formatCounter(INITIAL_STOCK - orderId);
        return orderId == 1
                ? List.of(createValue(1), stock)
                : List.of(createValue(orderId), createValue(orderId - 1), stock);
    }
}
