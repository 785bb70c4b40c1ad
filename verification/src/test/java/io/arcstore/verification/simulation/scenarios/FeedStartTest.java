package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.Response;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On a busy cluster with many arcs, some arc fails in nearly every round of a reader. */
class FeedStartTest extends FeedScenario {
    private static final String SERVER_ID = Role.DECIDER.leaderId;

    @Test
    void startContinuesInTheNextRequestWithoutTheArcsThatHaveAnswered() {
        defineFeed(FEED, null, 600, /* hasPrevious= */ false);
        cluster.runFor(2 * SECOND);
        for (int attempt = 0; attempt < 10 && !isFeedStarted(); attempt++) {
            MessageHold calls = holdReads(attempt % 2 == 0 ? Role.PRIMARY : Role.SECONDARY);
            assertThat(readFirstCursor()).isInstanceOf(Response.ErrorResponse.class);
            calls.stopCapturing();
        }

        assertThat(isFeedStarted()).as("the start of the feed").isTrue();
        client.put(ORDERS + "/1", NEW_VALUE).awaitValue();
        assertThat(listChanges(null)).containsExactly("put " + ORDERS + "/1");
    }

    @Test
    void firstCursorNeedsOneAnswerOfEachArc() {
        createFeed();
        client.put(ORDERS + "/1", NEW_VALUE).awaitValue();
        List<MessageHold.Envelope> calls = new ArrayList<>();
        MessageHold laterCalls = holdMessages(envelope -> isRead(envelope)
                && envelope.receiverId().equals(Role.SECONDARY.leaderId)
                && calls.add(envelope)
                && calls.size() > 1);

        FeedPage page = readFirstCursor().requireType(FeedPage.class);

        laterCalls.stopCapturing();
        assertThat(listChanges(page.cursor())).containsExactly("put " + ORDERS + "/1");
    }

    private boolean isFeedStarted() {
        return cluster.getTopology()
                .getCluster()
                .getChangeConsumers()
                .feeds()
                .getFirst()
                .isStarted();
    }

    private MessageHold holdReads(Role role) {
        return holdMessages(
                envelope -> isRead(envelope) && envelope.receiverId().equals(role.leaderId));
    }

    private static boolean isRead(MessageHold.Envelope envelope) {
        return hasCall(envelope, ChangeRequest.ReadChanges.class);
    }

    private Response readFirstCursor() {
        List<Response> responses = new ArrayList<>();
        client.getProcess()
                .getRouter()
                .callNode(SERVER_ID, new ChangeRequest.ReadFeed(FEED, 0, null, 0, 0), 60 * SECOND, responses::add);
        cluster.waitUntil(SERVER_ID + " answers", () -> !responses.isEmpty());
        return responses.getFirst();
    }
}
