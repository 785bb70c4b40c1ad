package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.RetryBudget.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final RetryBudget budget = new RetryBudget(new SplittableRandom(1));

    @Test
    void outageLeavesTheRetriesOfAFailoverAndAFailoverThoseOfOtherCalls() {
        spendBudget(Kind.OUTAGE);
        assertThat(spendBudget(Kind.FAILOVER)).isGreaterThan(200);

        assertThat(budget.allowsRetry(Kind.FIRST, 0)).isTrue();
    }

    @Test
    void answeredCallsCostNothing() {
        int retryCount = spendBudget(Kind.FAILOVER);

        budget.refundRetries(retryCount, 0);

        assertThat(spendBudget(Kind.FAILOVER)).isEqualTo(retryCount);
    }

    @Test
    void jitterSpreadsABackoffAndNeverLengthensIt() {
        assertThat(LongStream.generate(() -> budget.addJitter(1000)).limit(100).distinct())
                .hasSizeGreaterThan(50)
                .allMatch(nanos -> nanos >= 500 && nanos <= 1000);
    }

    /** The reads make n1 look slow, but it keeps its leadership. */
    @Test
    void fewWritesBypassALeaderThatOnlyLooksSlow() {
        RouterFixture fixture = new RouterFixture();
        List<String> refusingNodes = new ArrayList<>();
        fixture.roundTripNanos = node -> node.equals("n1") ? 20_000_000 : 0;
        fixture.requestListener = sent -> fixture.schedule(fixture.roundTripNanos.applyAsLong(sent.node()), () -> {
            if (!(sent.request() instanceof Request.Write)) {
                fixture.answerRead(sent);
            } else if (sent.node().equals("n1")) {
                fixture.sendResponse(sent, new Response.WriteResult(1, 1, 1));
            } else {
                refusingNodes.add(sent.node());
                fixture.sendResponse(
                        sent,
                        new Response.ErrorResponse(ErrorCode.NOT_OWNER, "follower", false, 1, 1, "n1", List.of()));
            }
        });

        for (int count = 0; count < 2000; count++) {
            fixture.startRead("users/1", Subring.ofDocument("profile"));
            fixture.startWrite(Operation.delete("users/1"));
            fixture.advanceMillis(5);
        }

        assertThat(refusingNodes).hasSizeBetween(1, 100);
    }

    private int spendBudget(Kind kind) {
        int retryCount = 0;
        for (; budget.allowsRetry(kind, 0); retryCount++) {
            budget.recordRetry(kind);
        }
        return retryCount;
    }
}
