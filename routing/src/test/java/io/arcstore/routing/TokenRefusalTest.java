package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.CredentialResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that a rotation skipped refuses the valid token. */
class TokenRefusalTest {
    private static final Operation PUT = Operation.put("users/1", new byte[] {'1'});
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void refusalByOneOwnerFailsNoCall() {
        var write = fixture.startWrite(PUT);
        answerRequests(List.of("n1"));
        assertThat(write.getResult()).isEqualTo(7);

        var read = fixture.startRead("users/1", Subring.of("").withDepth(0));
        answerRequests(List.of(fixture.sent.element().node()));
        assertThat(read.getResult().subrings()).hasSize(1);
    }

    @Test
    void refusalByAMajorityIsReportedBeforeTheTimeout() {
        var write = fixture.startWrite(PUT);
        var read = fixture.startRead("users/1");
        answerRequests(RouterFixture.OWNERS);
        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void refusalByAMajorityNeedsNoAnswerOfTheThirdOwner() {
        fixture.requestListener = sent -> {
            if (!sent.node().equals("n3")) {
                fixture.schedule(
                        0, () -> fixture.sendResponse(sent, Response.ErrorResponse.of(ErrorCode.UNAUTHENTICATED, "")));
            }
        };
        var read = fixture.startRead("users/1");
        fixture.advanceMillis(RouterFixture.TIMEOUT_MILLIS / 2);
        assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void refusalByOneNodeFailsNoResolutionOfTheRootToken() {
        assertThat(resolveToken(false, true, true).getResult()).isEqualTo(AccessToken.ROOT);
    }

    @Test
    void oneLaggingNodeDoesNotOverruleARevocation() {
        assertThat(resolveToken(false, true, false).getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(resolveToken(false, false).getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    /** {@code acceptances} has the answers of the nodes, in the order in which they are asked. */
    private RouterFixture.Completion<AccessToken> resolveToken(boolean... acceptances) {
        var resolution = new RouterFixture.Completion<AccessToken>();
        fixture.router.resolveToken(
                "root-token", 0, RouterFixture.TIMEOUT_NANOS, resolution.results()::add, resolution.failures()::add);
        for (boolean isAccepted : acceptances) {
            fixture.sendResponse(
                    fixture.sent.remove(),
                    isAccepted
                            ? new CredentialResponse.Permissions(AccessToken.ROOT)
                            : Response.ErrorResponse.of(ErrorCode.UNAUTHENTICATED, ""));
        }
        return resolution;
    }

    private void answerRequests(List<String> refusingNodes) {
        for (int millis = 0; millis < 50; millis++) {
            while (!fixture.sent.isEmpty()) {
                RouterFixture.Sent sent = fixture.sent.remove();
                if (refusingNodes.contains(sent.node())) {
                    fixture.sendResponse(sent, Response.ErrorResponse.of(ErrorCode.UNAUTHENTICATED, ""));
                } else if (sent.request() instanceof Request.Write) {
                    fixture.sendResponse(sent, new Response.WriteResult(1, 1, 7));
                } else {
                    fixture.answerRead(sent);
                }
            }
            fixture.advanceMillis(1);
        }
    }
}
