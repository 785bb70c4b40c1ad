package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportedNodesTest {
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void repeatedReadListsTheNodesOfItsRefusedAttempt() {
        RouterFixture.Completion<Page> read =
                fixture.startRead("users/1", new Subring("", 0, 1, false, null, null, null));
        RouterFixture.Sent attempt = fixture.sent.remove();
        fixture.sendResponse(attempt, Response.ErrorResponse.of(ErrorCode.TOO_LARGE, "large result"));

        Page page = Router.addNodesOfRefusal(
                new Page(1, List.of("n4"), List.of()), read.failures().get(0));

        assertThat(page.nodes()).containsExactly("n4", attempt.node(), fixture.probedNodes.get(0));
    }

    /** A reader may confirm a tentative read itself, with a voter that the client cannot reach. */
    @Test
    void unansweredTentativeReadListsAllOwners() {
        RouterFixture.Completion<Page> read =
                fixture.startRead("users/1", new Subring("", 0, 1, false, null, null, null));
        assertThat(fixture.sent.remove().request()).isInstanceOf(Request.TentativeRead.class);
        RouterFixture.Sent unsentHedge = awaitRequest();
        fixture.pausedNodes.add(unsentHedge.node());
        fixture.router.onNotSent(unsentHedge.callId());

        fixture.answerRead(awaitRequest());

        assertThat(read.getResult().nodes()).containsExactlyInAnyOrderElementsOf(RouterFixture.OWNERS);
    }

    private RouterFixture.Sent awaitRequest() {
        for (int millis = 0; fixture.sent.isEmpty() && millis < RouterFixture.TIMEOUT_MILLIS; millis++) {
            fixture.advanceMillis(1);
        }
        return fixture.sent.remove();
    }
}
