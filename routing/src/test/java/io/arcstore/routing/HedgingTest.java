package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Response;
import io.arcstore.routing.RouterFixture.Completion;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HedgingTest {
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void timelyReadContactsTwoOwnersAndLeavesNoTimer() {
        Completion<Page> read = startRead();
        fixture.advanceMillis(2);
        fixture.answerRead(fixture.takeRequest("n1"));
        fixture.advanceMillis(1000);

        assertThat(read.getResult().nodes()).containsExactly("n1", "n3");
        assertThat(fixture.sent).isEmpty();
        assertThat(fixture.hasTimers()).isFalse();
    }

    @Test
    void lateReadIsHedgedAndCompletesOnce() {
        Completion<Page> read = startRead();
        Sent first = fixture.takeRequest("n1");
        fixture.advanceMillis(5);
        fixture.answerRead(fixture.takeRequest("n2"));
        fixture.answerRead(first);

        assertThat(read.getResult().nodes()).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void everyReadOfAPausedNodeIsHedgedWithinThePageBudget() {
        fixture.pausedNodes.add("n1");
        List<Completion<Page>> reads =
                Stream.generate(this::startRead).limit(500).toList();
        fixture.sent.clear();
        for (int millis = 0; millis < 12; millis++) {
            fixture.advanceMillis(1);
            while (!fixture.sent.isEmpty()) {
                fixture.answerRead(fixture.sent.remove());
            }
        }

        assertThat(reads)
                .allSatisfy(read -> assertThat(read.getResult().nodes()).contains("n2"));
    }

    @Test
    void pausedNodeIsAvoidedUntilItAnswersAPing() {
        fixture.pausedNodes.add("n1");
        startRead();
        fixture.takeRequest("n1");
        fixture.advanceMillis(5);
        fixture.answerRead(fixture.takeRequest("n2"));
        assertThat(Stream.generate(this::runReadAndWait).limit(20)).containsOnly("n2");

        fixture.pausedNodes.clear();
        assertThat(Stream.generate(this::runReadAndWait).limit(10)).endsWith("n1");
    }

    @Test
    void nodeGetsNoReadsInTheFirstSecondsAfterALongPause() {
        fixture.pausedNodes.add("n1");
        startRead();
        fixture.takeRequest("n1");
        fixture.advanceMillis(5);
        fixture.answerRead(fixture.takeRequest("n2"));
        assertThat(Stream.generate(this::runReadAndWait).limit(50)).containsOnly("n2");

        fixture.pausedNodes.clear();
        assertThat(Stream.generate(this::runReadAndWait).limit(50)).containsOnly("n2");
        assertThat(Stream.generate(this::runReadAndWait).limit(150)).endsWith("n1");
    }

    @Test
    void overloadOfAllNodesIsNotAmplified() {
        int requestCount = 0;
        for (int millis = 0; millis < 1000; millis++) {
            for (int index = 0; index < 10; index++) {
                startRead();
            }
            fixture.advanceMillis(1);
            for (; !fixture.sent.isEmpty(); requestCount++) {
                Sent request = fixture.sent.remove();
                fixture.schedule(30_000_000, () -> fixture.answerRead(request));
            }
        }
        assertThat(requestCount).isBetween(10_000, 10_500);
    }

    @Test
    void pauseOfTheClientIsNotAttributedToTheNode() {
        startRead();
        Sent request = fixture.takeRequest("n1");
        fixture.skipMillis(50);
        fixture.advanceMillis(0);
        fixture.answerRead(request);

        assertThat(fixture.sent).isEmpty();
        assertThat(runReadAndWait()).isEqualTo("n1");
    }

    @Test
    void lostConnectionOrRefusalMovesAReadAtOnce() {
        Completion<Page> read = startRead();
        fixture.takeRequest("n1");
        fixture.router.onDisconnected("n1:1");
        fixture.sendResponse(fixture.takeRequest("n2"), Response.ErrorResponse.of(ErrorCode.NOT_OWNER, "recovering"));
        fixture.answerRead(fixture.takeRequest("n3"));

        assertThat(read.getResult().nodes()).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void readFollowsAMoveThatNoOldOwnerReports() {
        fixture.topology = RouterFixture.createTopology(2, RouterFixture.ARC.withOwners(List.of("n4"), 2));
        Completion<Page> read = startRead();
        fixture.advanceMillis(500);
        fixture.sent.removeIf(request -> !request.node().equals("n4"));
        fixture.answerRead(fixture.takeRequest("n4"));

        assertThat(read.getResult().nodes()).contains("n4");
    }

    @Test
    void unansweredReadIsUnavailableAtItsTimeout() {
        Completion<Page> read = startRead();
        fixture.advanceMillis(RouterFixture.TIMEOUT_MILLIS - 1);
        assertThat(read.isPending()).isTrue();
        fixture.advanceMillis(3);
        assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private Completion<Page> startRead() {
        return fixture.startRead("users/1", Subring.ofDocument("profile"));
    }

    /** Completes one read, lets 100 ms pass, and returns the node that got the read. */
    private String runReadAndWait() {
        startRead();
        Sent request = fixture.sent.remove();
        fixture.answerRead(request);
        fixture.advanceMillis(100);
        return request.node();
    }
}
