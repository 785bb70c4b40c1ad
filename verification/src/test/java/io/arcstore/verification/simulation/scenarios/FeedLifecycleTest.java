package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Role;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a feed costs, when its changes expire, and what it tells a consumer that has lost some. */
class FeedLifecycleTest extends FeedScenario {
    @Test
    void onlyChangesUnderThePrefixOfAFeedAreRecorded() {
        sendCheckout(1).awaitValue();
        createFeed(FEED, "sellers", 600, false);
        sendCheckout(2).awaitValue();
        cluster.runFor(2 * SECOND);

        assertThat(countChangeRows()).isEqualTo(2 * OWNERS.size());
    }

    @Test
    void stalledConsumerIsToldAndItsRowsAreDeleted() {
        String cursor = createFeed(FEED, null, 10, false);
        sendCheckout(1).awaitValue();
        cluster.runFor(8 * SECOND);
        assertThat(countChangeRows()).as("the rows within the retention").isEqualTo(4 * OWNERS.size());

        cluster.runFor(20 * SECOND);
        assertThat(countChangeRows()).as("the expired rows").isZero();
        sendCheckout(2).awaitValue();

        assertThat(awaitErrorCode(sendRead(cursor, 100, 0)))
                .as("the old cursor")
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(listChanges(null)).containsExactlyInAnyOrderElementsOf(listCheckoutChanges(2));
    }

    @Test
    void fullDiskExpiresOldChangesAndSparesACurrentConsumer() {
        String stalledCursor = createFeed();
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        cluster.runFor(100 * SECOND);
        client.put(ORDERS + "/2", OLD_VALUE).awaitValue();
        String cursor = readToEnd(FEED, stalledCursor).cursor();

        cluster.getNodes().forEach(node -> enableUntilHealed(node::setDiskFull));
        cluster.runFor(5 * SECOND);
        assertThat(listChanges(stalledCursor)).hasSize(2);
        cluster.runFor(55 * SECOND);
        healCluster();
        cluster.runFor(5 * SECOND);

        assertThat(countChangeRows()).isZero();
        assertThat(awaitErrorCode(sendRead(stalledCursor, 100, 0))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        client.put(ORDERS + "/3", OLD_VALUE).awaitValue();
        assertThat(listChanges(cursor)).containsExactly("put " + ORDERS + "/3");
    }

    /** The slow clock keeps the node that serves the feed from noticing the age of the cursor. */
    @Test
    void arcRefusesACursorBeforeItsOldestRow() {
        String cursor = createFeed(FEED, null, 10, false);
        client.put(ORDERS + "/1", NEW_VALUE).awaitValue();
        getLoop(Role.DECIDER.leaderId).jumpClock(0, -3_600_000);
        cluster.runFor(30 * SECOND);

        assertThat(awaitErrorCode(sendRead(cursor, 100, 0)))
                .as("the old cursor")
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(listChanges(null)).isEmpty();
    }

    @Test
    void cursorOfAnIdleFeedDoesNotExpire() {
        String cursor = createFeed(FEED, null, 10, false);
        cursor = sendRead(cursor, 100, 60_000).awaitValue().cursor();
        client.put(STOCK, formatCounter(1)).awaitValue();

        assertThat(listChanges(cursor)).containsExactly("put " + STOCK);
    }

    @Test
    void idleArcsLogNothingForAWaitingConsumer() {
        String cursor = createFeed();
        long entryCount = sumCounters("change_sets");
        Reply<FeedPage> page = sendRead(cursor, 100, 60_000);
        cluster.runFor(50 * SECOND);
        assertThat(sumCounters("change_sets")).isEqualTo(entryCount);

        client.put(STOCK, formatCounter(1)).awaitValue();
        long writtenNanos = getNanos();

        assertThat(describeChanges(page.awaitValue())).containsExactly("put " + STOCK);
        assertThat(getNanos() - writtenNanos).isLessThan(1200 * MILLISECOND);
    }

    @Test
    void cursorFitsOnlyItsOwnFeed() {
        long feedId = defineFeed(FEED, null, 600, false);
        String cursor = sendRead(null, 0, 0).awaitValue().cursor();
        assertThat(awaitErrorCode(sendRead(cursor.substring(1), 1, 0))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(awaitErrorCode(sendRead(new ChangeRequest.ReadFeed(FEED, 1, null, 1, 0))))
                .isEqualTo(ErrorCode.INVALID_REQUEST);

        operator.callController(new ControllerRequest.DeleteFeed(feedId)).awaitValue();
        cluster.runFor(SECOND);
        assertThat(awaitErrorCode(sendRead(cursor, 1, 0))).isEqualTo(ErrorCode.NOT_FOUND);
        createFeed();

        assertThat(awaitErrorCode(sendRead(cursor, 1, 0))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void consumerContinuesOnAnotherNodeWhileEachOneIsUnreachable() {
        String cursor = createFeed();
        client.setTimeout(5 * SECOND);
        for (String nodeId : cluster.getNodeIds()) {
            client.put(STOCK, formatCounter(1)).awaitValue();
            Runnable reconnect = cluster.getNetwork().partition(List.of(client.getId()), List.of(nodeId), false);
            Reply<FeedPage> page = sendRead(cursor, 100, 0).awaitCompletion();
            page = page.findValue() == null ? sendRead(cursor, 100, 0) : page;
            assertThat(describeChanges(page.awaitValue())).containsExactly("put " + STOCK);
            cursor = page.awaitValue().cursor();
            reconnect.run();
        }
    }

    @Test
    void salvageIsAGapAfterTheLostChanges() {
        String cursor = createFeed();
        client.put(ORDERS + "/1", NEW_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);
        OTHER_NODES.forEach(nodeId ->
                getDisk(nodeId).getStore().injectDamage(0, Interval.ofSubtree(inspector.getPosition(ORDERS))));
        client.get(ORDERS + "/1");
        cluster.runFor(5 * SECOND);
        OTHER_NODES.forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));
        cluster.awaitHealthy();
        cluster.runFor(2 * SECOND);
        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        client.delete(ORDERS + "/1").awaitValue();

        assertThat(listChanges(cursor))
                .as("the changes around the salvage")
                .containsExactly("put " + ORDERS + "/1", "gap", "delete " + ORDERS + "/1");
    }
}
