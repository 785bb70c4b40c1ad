package io.arcstore.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.RouterFixture.Completion;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A retried write takes effect once, and an error says whether it was refused or its outcome is unknown. */
class WriteOutcomeTest {
    private static final Operation PUT = Operation.put("users/1/profile", "{}".getBytes(UTF_8));
    private static final Operation DELETE = Operation.delete("users/1/billing");

    private final RouterFixture fixture = new RouterFixture();

    @Test
    void overloadedControllerDoesNotRefuseARequestWhoseEarlierAttemptIsUnanswered() {
        List<Response> responses = new ArrayList<>();
        fixture.router.callController(new ControllerRequest.Resume(1), RouterFixture.TIMEOUT_NANOS, responses::add);
        fixture.sendResponse(
                fixture.takeRequest("n1"), Response.ErrorResponse.of(ErrorCode.OUTCOME_UNKNOWN, "not confirmed"));
        fixture.requestListener = request -> fixture.defer(
                () -> fixture.sendResponse(request, Response.ErrorResponse.of(ErrorCode.OVERLOADED, "overloaded")));
        List.copyOf(fixture.sent).forEach(fixture.requestListener);

        fixture.advanceMillis(RouterFixture.TIMEOUT_MILLIS + 100);

        assertThat(responses).singleElement().hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void writeFollowsTheLeaderHintAndLaterWritesRememberIt() {
        Completion<Long> write = fixture.startWrite(PUT);
        fixture.sendResponse(
                fixture.takeRequest("n1"),
                new Response.ErrorResponse(ErrorCode.NOT_OWNER, "", false, 1, 0, "n3", List.of()));
        Sent redirected = fixture.takeRequest("n3");
        fixture.sendResponse(redirected, new Response.WriteResult(1, 5, 41));

        assertThat(write.getResult()).isEqualTo(41);
        assertThat(redirected.asWrite().isRetry()).isFalse();
        fixture.startWrite(PUT);
        assertThat(fixture.takeRequest("n3").asWrite().id())
                .isNotEqualTo(redirected.asWrite().id());
    }

    @Test
    void newTopologyDropsAHintToAFormerOwner() {
        Arc moved = Arc.createInitial(1, RouterFixture.ARC.extent(), List.of("n1", "n2", "n4"));
        RouteTable table = new RouteTable(List.of(), new SeenPositions());
        table.adoptTopology(RouterFixture.createTopology(2, moved));
        table.getRoute(moved).setLeader("n3");

        table.adoptTopology(RouterFixture.createTopology(3, moved));

        assertThat(table.getRoute(moved).leader).isNull();
    }

    @Test
    void lowWatermarkFollowsAnArcThatHasLostEntries() {
        raiseLowWatermark(1000);
        fixture.startWrite(PUT);
        fixture.sendResponse(fixture.takeRequest("n1"), new Response.WriteResult(1, 5, 41));

        fixture.startWrite(PUT);

        assertThat(fixture.takeRequest("n1").asWrite().lowWatermark()).isEqualTo(5);
    }

    @Test
    void retryKeepsTheRequestIdAndTheLowWatermark() {
        raiseLowWatermark(10);
        fixture.startWrite(PUT);
        Request.Write first = fixture.takeRequest("n1").asWrite();
        raiseLowWatermark(20);
        Request.Write retry = disconnectLeader().asWrite();

        assertThat(retry.id()).isEqualTo(first.id());
        assertThat(retry.lowWatermark()).isEqualTo(10);
        assertThat(retry.isRetry()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"DRAINING", "OVERLOADED", "DISK_FULL"})
    void refusalOfTheOnlyAttemptIsReported(ErrorCode code) {
        Completion<Long> write = fixture.startWrite(PUT);
        fixture.sendResponse(fixture.takeRequest("n1"), Response.ErrorResponse.of(code, ""));
        assertThat(write.getErrorCode()).isEqualTo(code);
    }

    @ParameterizedTest
    @EnumSource(names = {"DRAINING", "OVERLOADED", "DISK_FULL", "UNAUTHENTICATED", "UNAVAILABLE", "STALE_FLOOR"})
    void refusalAfterALostAttemptIsNeverReportedAsARefusal(ErrorCode code) {
        raiseLowWatermark(10);
        Completion<Long> write = fixture.startWrite(PUT);
        fixture.takeRequest("n1");
        fixture.sendResponse(disconnectLeader(), Response.ErrorResponse.of(code, ""));
        fixture.advanceMillis(RouterFixture.TIMEOUT_MILLIS + 2);
        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void finalRefusalAfterALostAttemptIsReported() {
        raiseLowWatermark(10);
        Completion<Long> write = fixture.startWrite(PUT.ifAbsent());
        fixture.takeRequest("n1");
        fixture.sendResponse(
                disconnectLeader(),
                new Response.ErrorResponse(ErrorCode.CONDITION_FAILED, "", true, 1, 0, null, List.of()));
        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    }

    @Test
    void writeThatWasNeverSentIsUnavailable() {
        fixture.pausedNodes.addAll(RouterFixture.OWNERS);
        Completion<Long> write = fixture.startWrite(PUT);
        for (int millis = 0; millis < RouterFixture.TIMEOUT_MILLIS + 2; millis++) {
            while (!fixture.sent.isEmpty()) {
                Sent request = fixture.sent.remove();
                fixture.router.onDisconnected(request.node() + ":1", "Connection refused", List.of(request.callId()));
            }
            fixture.advanceMillis(1);
        }
        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(write.failures().get(0)).hasMessageContaining("Connection refused");
    }

    @Test
    void staleLowWatermarkOfAFirstAttemptIsRaised() {
        fixture.startWrite(PUT);
        fixture.sendResponse(
                fixture.takeRequest("n1"),
                new Response.ErrorResponse(ErrorCode.STALE_FLOOR, "", false, 1, 900, null, List.of()));
        assertThat(fixture.takeRequest("n1").asWrite().lowWatermark()).isEqualTo(900);
    }

    @Test
    void lostAttemptWithoutARecentLowWatermarkLeavesNoDoubt() {
        raiseLowWatermark(10);
        fixture.advanceMillis(20_000);
        fixture.startWrite(PUT);
        assertThat(fixture.takeRequest("n1").asWrite().lowWatermark()).isEqualTo(Request.Write.NO_LOW_WATERMARK);
        fixture.sendResponse(
                disconnectLeader(),
                new Response.ErrorResponse(ErrorCode.STALE_FLOOR, "", false, 1, 900, null, List.of()));

        Request.Write next = fixture.takeRequest("n2").asWrite();
        assertThat(next.lowWatermark()).isEqualTo(900);
        assertThat(next.isRetry()).isFalse();
    }

    @Test
    void staleLowWatermarkOfARetryAwaitsThePendingFirstAttempt() {
        Response staleLowWatermark =
                new Response.ErrorResponse(ErrorCode.STALE_FLOOR, "", false, 1, 900, null, List.of());
        raiseLowWatermark(10);
        fixture.startWrite(PUT);
        Sent first = fixture.takeRequest("n1");
        fixture.advanceMillis(110);
        fixture.sendResponse(fixture.takeRequest("n2"), staleLowWatermark);
        fixture.sendResponse(first, Response.ErrorResponse.of(ErrorCode.NOT_OWNER, ""));
        fixture.advanceMillis(30);

        Request.Write next = fixture.takeRequest("n2").asWrite();
        assertThat(next.lowWatermark()).isEqualTo(900);
        assertThat(next.isRetry()).isFalse();
    }

    @Test
    void lowWatermarkFallsToTheSplitIndexInAnotherArc() {
        raiseLowWatermark(50);
        fixture.startWrite(PUT);
        fixture.sendResponse(
                fixture.takeRequest("n1"),
                RouterFixture.createStaleEpoch(RouterFixture.splitArc("users/1/orders", 30)));
        Request.Write retry = fixture.takeRequest("n1").asWrite();

        assertThat(retry.arcId()).isEqualTo(2);
        assertThat(retry.lowWatermark()).isEqualTo(30);
    }

    @Test
    void batchInDoubtSpansArcsOnlyAfterTheProofThatItWasNotApplied() {
        raiseLowWatermark(10);
        fixture.startWrite(PUT, DELETE);
        fixture.takeRequest("n1");
        RouterFixture.splitArc("users/1/orders", 30).forEach(fixture.router::learnDescriptor);
        Sent retry = disconnectLeader();
        assertThat(retry.asWrite().isCrossArc()).isFalse();
        assertThat(retry.asWrite().arcId()).isEqualTo(2);

        fixture.sendResponse(retry, new Response.ErrorResponse(ErrorCode.SPANS_ARCS, "", false, 1, 0, "n2", List.of()));
        Request.Write crossArc = fixture.takeRequest("n2").asWrite();
        assertThat(crossArc.canSpanArcs()).isTrue();
        assertThat(crossArc.isRetry()).isFalse();
        assertThat(crossArc.getDeciderPosition()).isEqualTo(retry.asWrite().getDeciderPosition());
    }

    @Test
    void failoverLoadDoesNotGrowWithTheWaitingWrites() {
        fixture.pausedNodes.add("n1");
        for (int index = 0; index < 1000; index++) {
            fixture.startWrite(PUT);
        }
        fixture.sent.clear();
        fixture.advanceMillis(100);
        assertThat(fixture.sent).hasSizeBetween(1, 12);
    }

    @Test
    void invalidBatchIsRefusedWithoutARequest() {
        assertThat(fixture.startWrite().getErrorCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(fixture.startWrite(PUT, Operation.delete("users/2")).getErrorCode())
                .isEqualTo(ErrorCode.NOT_LOCAL);
        assertThat(fixture.startWrite(Operation.deleteSubtree("users")).getErrorCode())
                .isEqualTo(ErrorCode.NOT_LOCAL);
        assertThat(fixture.startWrite(Operation.delete("a//b")).getErrorCode()).isEqualTo(ErrorCode.INVALID_COORDINATE);
        assertThat(fixture.startWrite(Operation.put("a/b", new byte[Limits.MAX_DOCUMENT_BYTES + 1]))
                        .getErrorCode())
                .isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(fixture.sent).isEmpty();
    }

    private void raiseLowWatermark(long appliedIndex) {
        fixture.startWrite(PUT);
        fixture.sendResponse(fixture.takeRequest("n1"), new Response.WriteResult(1, appliedIndex, 2));
    }

    /** Ends the connection to n1, and returns the retry that follows. */
    private Sent disconnectLeader() {
        fixture.pausedNodes.add("n1");
        fixture.router.onDisconnected("n1:1");
        return fixture.takeRequest("n2");
    }
}
