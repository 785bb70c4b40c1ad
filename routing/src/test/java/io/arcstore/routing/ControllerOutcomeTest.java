package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A caller sends a new request after CONDITION_FAILED, so that code must prove that no attempt has taken effect. */
class ControllerOutcomeTest {
    private static final ControllerRequest RESUME = new ControllerRequest.Resume(1);
    private static final Response STALE_REQUEST =
            Response.ErrorResponse.of(ErrorCode.CONDITION_FAILED, "the request relies on epoch 1");

    private final RouterFixture fixture = new RouterFixture();
    private final List<Response> responses = new ArrayList<>();

    @Test
    void staleEpochOfTheOnlyAttemptIsReported() {
        fixture.sendResponse(startCall(RESUME), STALE_REQUEST);

        assertErrorCode(ErrorCode.CONDITION_FAILED);
    }

    @Test
    void staleEpochAfterALostAttemptIsAnUnknownOutcome() {
        refuseAfterLostAttempt(RESUME);

        assertErrorCode(ErrorCode.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @MethodSource("createIrreversibleRequests")
    void irreversibleRequestCanContinueAfterALostAttempt(ControllerRequest request) {
        refuseAfterLostAttempt(request);

        assertErrorCode(ErrorCode.CONDITION_FAILED);
    }

    @Test
    void staleEpochAwaitsTheResultOfAPendingAttempt() {
        Sent first = startCall(RESUME);
        fixture.advanceMillis(110);
        fixture.sendResponse(fixture.takeRequest("n2"), STALE_REQUEST);
        Response committed = new ControllerResponse.Committed(2);

        fixture.sendResponse(first, committed);

        assertThat(responses).containsExactly(committed);
    }

    @Test
    void staleEpochIsReportedOnceThePendingAttemptIsRefused() {
        Sent first = startCall(RESUME);
        fixture.advanceMillis(110);
        fixture.sendResponse(first, STALE_REQUEST);
        fixture.requestListener = request -> fixture.defer(() -> fixture.sendResponse(
                request,
                request.node().equals("n1")
                        ? STALE_REQUEST
                        : new Response.ErrorResponse(ErrorCode.NOT_OWNER, "", false, 1, 0, "n1", List.of())));
        List.copyOf(fixture.sent).forEach(fixture.requestListener);

        fixture.advanceMillis(200);

        assertErrorCode(ErrorCode.CONDITION_FAILED);
    }

    static List<ControllerRequest> createIrreversibleRequests() {
        return List.of(
                new ControllerRequest.SplitRoot("users/1/orders", new ControllerRequest.Stripes(2), 1),
                new ControllerRequest.FinalizeUpgrade(Release.CURRENT, 1));
    }

    private Sent startCall(ControllerRequest request) {
        fixture.router.callController(request, RouterFixture.TIMEOUT_NANOS, responses::add);
        return fixture.takeRequest("n1");
    }

    private void refuseAfterLostAttempt(ControllerRequest request) {
        startCall(request);
        fixture.pausedNodes.add("n1");
        fixture.router.onDisconnected("n1:1");
        fixture.sendResponse(fixture.takeRequest("n2"), STALE_REQUEST);
    }

    private void assertErrorCode(ErrorCode expectedCode) {
        assertThat(responses).singleElement().hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
