package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A feed has every committed change once and in order, whatever happens between two pages. */
class FeedOrderTest extends FeedScenario {
    /** The decider has committed and its participant has not finished, while later writes to the same arc move its time on. */
    @Test
    void cursorNeverPassesAnUnresolvedWrite() {
        String cursor = createFeed();
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(finishes);
        cluster.runFor(2 * SECOND);
        client.put(ORDERS + "/2", NEW_VALUE).awaitValue();

        Reply<FeedPage> page = sendRead(cursor, 100, 0);
        cluster.runFor(3 * SECOND);
        assertThat(page.isDone()).as("a page before the finish").isFalse();
        finishes.release();
        checkout.awaitValue();

        assertThat(describeChanges(page.awaitValue())).containsAll(listCheckoutChanges(1));
        List<ChangeRecord> changes = readToEnd(FEED, cursor).changes();
        assertThat(changes.subList(0, 4).stream().map(ChangeRecord::timeMicros).distinct())
                .as("the commit times")
                .hasSize(1);
        assertThat(changes.getLast().findCoordinate()).hasToString(ORDERS + "/2");
    }

    /** The retention is shorter than the age of the feed, so a child that began at the start of its parent would fail. */
    @Test
    void childOfASplitResumesAtTheCursorOfItsParent() {
        String cursor = createFeed(FEED, null, 10, false);
        for (int round = 0; round < 6; round++) {
            client.put(ORDERS + "/" + round, OLD_VALUE).awaitValue();
            cluster.runFor(4 * SECOND);
            cursor = readToEnd(FEED, cursor).cursor();
        }
        client.write(IntStream.range(1, 5)
                        .mapToObj(id -> Mutation.put(ORDERS + "/" + id, NEW_VALUE))
                        .toList())
                .awaitValue();
        cursor = sendRead(cursor, 1, 0).awaitValue().cursor();

        splitBefore(ORDERS + "/3");
        client.put(ORDERS + "/9", NEW_VALUE).awaitValue();

        assertThat(listChanges(cursor))
                .as("the changes after the split")
                .isEqualTo(Stream.of(2, 3, 4, 9)
                        .map(id -> "put " + ORDERS + "/" + id)
                        .toList());
    }

    /** The writes of one millisecond have consecutive commit times, and those of one request the same. */
    @Test
    void resumeAtAnyCursorYieldsExactlyTheLaterChanges() {
        List<String> cursors = new ArrayList<>(List.of(createFeed()));
        for (int round = 0; round < 3; round++) {
            IntStream.range(0, 3)
                    .mapToObj(id -> client.put(ORDERS + "/" + (100 + id), NEW_VALUE))
                    .toList()
                    .forEach(Reply::awaitValue);
            sendCheckout(round).awaitValue();
            client.write(List.of(Mutation.deleteRecursive(ORDERS), Mutation.put(ORDERS, NEW_VALUE)))
                    .awaitValue();
            cluster.runFor(600 * MILLISECOND);
        }
        List<String> expected = listChanges(cursors.getFirst());
        assertThat(expected).as("all changes").hasSize(27);

        for (String change : expected) {
            FeedPage page = sendRead(cursors.getLast(), 1, 0).awaitValue();
            assertThat(describeChanges(page)).as("the next change").containsExactly(change);
            cursors.add(page.cursor());
        }
        for (int index = 0; index < cursors.size(); index++) {
            assertThat(listChanges(cursors.get(index)))
                    .as("the later changes")
                    .isEqualTo(expected.subList(index, expected.size()));
        }
    }

    @Test
    void newLeaderWithASlowClockWritesAfterTheCursor() {
        String cursor = createFeed();
        cluster.runFor(5 * SECOND);
        client.put(STOCK, formatCounter(1)).awaitValue();
        cursor = readToEnd(FEED, cursor).cursor();
        OTHER_NODES.forEach(nodeId -> getLoop(nodeId).jumpClock(0, -3_600_000));
        cluster.getNode(Role.SECONDARY.leaderId).kill();

        client.put(ORDERS + "/1", NEW_VALUE).awaitValue();

        assertThat(listChanges(cursor)).as("the change of the new leader").containsExactly("put " + ORDERS + "/1");
    }

    @Test
    void changesOfAFastClockArriveAndExpireNothing() {
        String cursor = createFeed(FEED, null, 600, false);
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        getLoop(Role.SECONDARY.leaderId).jumpClock(0, TimeUnit.DAYS.toMillis(400));
        client.put(ORDERS + "/2", NEW_VALUE).awaitValue();
        cluster.runFor(5 * SECOND);

        long startNanos = getNanos();
        assertThat(listChanges(cursor)).containsExactly("put " + ORDERS + "/1", "put " + ORDERS + "/2");
        assertThat(getNanos() - startNanos).isLessThan(5 * SECOND);
    }

    @Test
    void cursorNowSeparatesTheVisibleChangesFromTheLaterOnes() {
        createFeed();
        client.put(ORDERS + "/2", OLD_VALUE).awaitValue();
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        sendCheckout(1);
        awaitHeldMessage(finishes);

        Reply<FeedPage> start = sendRead(ChangeRequest.ReadFeed.NOW, 0, 0);
        cluster.runFor(2 * SECOND);
        assertThat(start.isDone()).isFalse();
        finishes.release();
        String cursor = start.awaitValue().cursor();
        client.put(ORDERS + "/3", NEW_VALUE).awaitValue();

        assertThat(listChanges(cursor)).containsExactly("put " + ORDERS + "/3");
    }

    @Test
    void abortedAndRefusedWritesAreAbsent() {
        String cursor = createFeed();
        client.put(CART + "/1", OLD_VALUE).awaitValue();
        assertThat(awaitErrorCode(sendCheckout(1))).isEqualTo(ErrorCode.CONDITION_FAILED);
        operator.awaitDrain(cluster.getNodeIds());
        assertThat(awaitErrorCode(sendCheckout(2))).isEqualTo(ErrorCode.DRAINING);

        assertThat(listChanges(cursor)).as("during the drain").containsExactly("put " + CART + "/1");
        operator.awaitResume();
    }

    @Test
    void changesMoveWithTheirArc() {
        String cursor = createFeed();
        sendCheckout(1).awaitValue();

        moveArc(getArcId(Role.SECONDARY), OWNERS);
        cluster.awaitHealthy();

        assertThat(listChanges(cursor)).containsExactlyInAnyOrderElementsOf(listCheckoutChanges(1));
    }

    @Test
    void subtreeDeleteAcrossArcsIsOneChangeAndIsClippedToThePrefix() {
        String cursor = createFeed();
        createFeed("orders", ORDERS, 600, false);
        sendCheckout(1).awaitValue();

        client.write(List.of(Mutation.deleteRecursive(ROOT))).awaitValue();

        assertThat(listChanges(cursor))
                .filteredOn(change -> change.startsWith("delete"))
                .as("the deletes")
                .containsExactly("delete_subtree " + ROOT);
        assertThat(describeChanges(readToEnd("orders", null)))
                .containsExactly("put " + ORDERS + "/1", "delete_subtree " + ORDERS);
    }

    @Test
    void feedStartsAfterAnIntentThatLacksItsPreviousDocument() {
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        MessageHold prepares = holdCalls(CommitRequest.Prepare.class, Role.SELLER_SECONDARY);
        Reply<WriteResult> transaction = sendTransaction(
                Mutation.put(ORDERS + "/1", NEW_VALUE),
                Mutation.put(SELLER_ORDERS + "/1", NEW_VALUE),
                createIncrement(STOCK, -1));
        awaitIntent(Role.SECONDARY);
        defineFeed(FEED, null, 600, /* hasPrevious= */ true);
        cluster.waitUntil(
                "all arcs record changes",
                () -> Stream.of(Role.values())
                        .allMatch(
                                role -> getMachine(role).getCapture().settings().isRecording()));
        Reply<FeedPage> start = sendRead(null, 0, 0);
        cluster.runFor(300 * MILLISECOND);
        // The commit time is then after any start that has been chosen so far.
        getLoop(Role.DECIDER.leaderId).jumpClock(0, 5000);
        prepares.release();
        transaction.awaitValue();
        String cursor = start.awaitValue().cursor();
        client.put(ORDERS + "/1", createValue(3)).awaitValue();

        List<ChangeRecord> changes = readToEnd(FEED, cursor).changes();
        assertThat(changes).as("the changes after the start").allMatch(ChangeRecord::isPreviousKnown);
        assertThat(changes.getLast().previousJson()).asString(UTF_8).isEqualTo(NEW_VALUE);
    }

    @Test
    void largePatchHasItsWholeDocumentOnEveryReplica() {
        String text = "\"text\":\"" + "x".repeat(1 << 17) + "\"";
        client.put(ORDERS + "/1", "{" + text + "}").awaitValue();
        String cursor = createFeed();
        client.write(List.of(Mutation.patch(ORDERS + "/1", "{\"a\":1}"))).awaitValue();
        cluster.runFor(SECOND);
        cluster.getNode(Role.SECONDARY.leaderId).kill();

        assertThat(readToEnd(FEED, cursor).changes().getFirst().json())
                .asString(UTF_8)
                .isEqualTo("{" + text + ",\"a\":1}");
    }

    @Test
    void previousDocumentsOfOneRequestAreBounded() {
        client.setPadding(() -> 3 << 20);
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        client.put(ORDERS + "/2", OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        String cursor = createFeed(FEED, null, 600, /* hasPrevious= */ true);

        client.write(List.of(Mutation.delete(ORDERS + "/1"), Mutation.delete(ORDERS + "/2")))
                .awaitValue();

        assertThat(readToEnd(FEED, cursor).changes())
                .extracting(ChangeRecord::isPreviousKnown)
                .containsExactly(true, false);
    }
}
