package io.arcstore.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.routing.RouterFixture.Completion;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The connections to all owners share one link equally. Calls that it can carry within their timeout must succeed. */
class SlowClientLinkTest {
    private static final int WRITE_COUNT = 4;
    private static final int SLOW_TRANSFER_MILLIS = RouterFixture.TIMEOUT_MILLIS * 3 / 5;
    private static final int FAST_TRANSFER_MILLIS = RouterFixture.TIMEOUT_MILLIS / 10;

    private final RouterFixture fixture = new RouterFixture(RequestClass.LARGE);

    private final Map<String, Queue<Transfer>> transfersByNode = new TreeMap<>();

    private static final class Transfer {
        final Sent request;
        double linkMillis;

        Transfer(Sent request) {
            this.request = request;
        }
    }

    @Test
    void pageThatNeedsATenthOfTheTimeoutArrives() {
        assertReadSucceeds(FAST_TRANSFER_MILLIS);
    }

    @Test
    void pageThatNeedsMostOfTheTimeoutArrives() {
        assertReadSucceeds(SLOW_TRANSFER_MILLIS);
    }

    @Test
    void writesThatNeedATenthOfTheTimeoutSucceed() {
        assertWritesSucceed(FAST_TRANSFER_MILLIS);
    }

    @Test
    void writesThatNeedMostOfTheTimeoutSucceed() {
        assertWritesSucceed(SLOW_TRANSFER_MILLIS);
    }

    @Test
    void largeReadLeavesAPausedOwnerWithinAFifthOfASecond() {
        fixture.startRead("users/1", Subring.ofDocument("profile"));
        fixture.pausedNodes.add(fixture.sent.remove().node());

        fixture.advanceMillis(200);

        assertThat(fixture.sent).extracting(Sent::node).hasSize(1).doesNotContainAnyElementsOf(fixture.pausedNodes);
    }

    @Test
    void largeReadLeavesAnOwnerThatAnswersOnlyPings() {
        fixture.startRead("users/1", Subring.ofDocument("profile"));
        String firstNode = fixture.sent.remove().node();

        fixture.advanceMillis(RouterFixture.TIMEOUT_MILLIS / 4);

        assertThat(fixture.sent).extracting(Sent::node).hasSize(1).doesNotContain(firstNode);
    }

    @Test
    void largeWriteGoesToTheLeaderThatAProbeNames() {
        startLargeWrite();
        fixture.pausedNodes.add("n1");
        fixture.leaderHint = "n3";

        fixture.advanceMillis(100);

        assertThat(fixture.takeRequest("n3").asWrite().isRetry()).isTrue();
    }

    @Test
    void largeWriteGoesToOwnersThatNameNoLeader() {
        startLargeWrite();
        fixture.pausedNodes.add("n1");
        fixture.leaderHint = null;

        fixture.advanceMillis(100);

        assertThat(fixture.sent).extracting(Sent::node).containsExactlyInAnyOrder("n2", "n3");
    }

    @Test
    void largeWriteIsRepeatedAtALeaderThatAnswersLaterRequests() {
        startLargeWrite();

        fixture.advanceMillis(RouterFixture.TIMEOUT_MILLIS / 2);

        assertThat(fixture.takeRequest("n1").asWrite().isRetry()).isTrue();
    }

    @Test
    void largeWriteGoesOnlyToALeaderWhosePingsWereLate() {
        fixture.roundTripNanos = node -> TimeUnit.MILLISECONDS.toNanos(node.equals("n1") ? 200 : 0);
        startLargeWrite();
        fixture.advanceMillis(900);

        fixture.startWrite(Operation.put("users/2", new byte[100 << 10]));

        assertThat(fixture.sent).extracting(Sent::node).containsExactly("n1");
    }

    private void startLargeWrite() {
        fixture.startWrite(Operation.put("users/1", new byte[1]));
        fixture.sendResponse(fixture.takeRequest("n1"), new Response.WriteResult(1, 5, 41));
        fixture.startWrite(Operation.put("users/1", new byte[100 << 10]));
        fixture.takeRequest("n1");
    }

    private void assertReadSucceeds(int transferMillis) {
        Completion<Page> read = fixture.startRead("users/1", Subring.ofDocument("profile"));

        runLink(transferMillis, fixture::answerRead);

        assertThat(read.getResult().subrings()).hasSize(1);
        assertThat(transfersByNode).hasSize(1);
    }

    private void assertWritesSucceed(int totalTransferMillis) {
        byte[] json = ('"' + "x".repeat(1 << 20) + '"').getBytes(UTF_8);
        List<Completion<Long>> writes = IntStream.range(0, WRITE_COUNT)
                .mapToObj(index -> fixture.startWrite(Operation.put("users/" + index, json)))
                .toList();
        Response result = new Response.WriteResult(1, 5, 41);
        Response redirect = new Response.ErrorResponse(ErrorCode.NOT_OWNER, "", false, 1, 0, "n1", List.of());

        runLink(
                totalTransferMillis / WRITE_COUNT,
                request -> fixture.sendResponse(request, request.node().equals("n1") ? result : redirect));

        writes.forEach(write -> assertThat(write.getResult()).isEqualTo(41));
        assertThat(transfersByNode).containsOnlyKeys("n1");
    }

    /** Runs until the timeout. An attempt is answered once it has had the equivalent of the whole link for {@code attemptMillis}. */
    private void runLink(int attemptMillis, Consumer<Sent> responder) {
        for (int millis = 0; millis <= RouterFixture.TIMEOUT_MILLIS; millis++) {
            while (!fixture.sent.isEmpty()) {
                Sent request = fixture.sent.remove();

                transfersByNode
                        .computeIfAbsent(request.node(), node -> new ArrayDeque<>())
                        .add(new Transfer(request));
            }
            List<Transfer> activeTransfers = transfersByNode.values().stream()
                    .map(Queue::peek)
                    .filter(Objects::nonNull)
                    .toList();
            for (Transfer transfer : activeTransfers) {
                transfer.linkMillis += 1.0 / activeTransfers.size();
                if (transfer.linkMillis >= attemptMillis) {
                    responder.accept(
                            transfersByNode.get(transfer.request.node()).remove().request);
                } else {
                    fixture.router.onPartialResponse(transfer.request.node() + ":1");
                }
            }
            fixture.advanceMillis(1);
        }
    }
}
