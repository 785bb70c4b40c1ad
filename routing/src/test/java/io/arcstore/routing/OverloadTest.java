package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop calls against three nodes, each of which answers one request per millisecond, in arrival order. */
class OverloadTest {
    private static final long SERVICE_NANOS = 1_000_000;
    private static final int CAPACITY_PER_MILLI = 3;

    private final RouterFixture fixture = new RouterFixture();
    private final Map<String, Long> busyUntilNanos = new HashMap<>();
    private final Set<ErrorCode> errorCodes = EnumSet.noneOf(ErrorCode.class);
    private int successCount;
    private int writeSuccessCount;
    private int misdirectedWriteCount;
    private int nodeRefusalCount;
    private long serviceNanos = SERVICE_NANOS;
    private long maxWaitNanos = Long.MAX_VALUE;

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 20})
    void goodputStaysNearCapacityAndRecovers(int loadFactor) {
        // The leader first works off what it received during the 200 ms that detection takes.
        offerLoad(loadFactor * CAPACITY_PER_MILLI, 200 * loadFactor * CAPACITY_PER_MILLI + 2000);
        resetCounts();
        offerLoad(loadFactor * CAPACITY_PER_MILLI, 4000);
        assertThat(successCount).isGreaterThan(4000 * CAPACITY_PER_MILLI * 9 / 10);
        assertThat(errorCodes).containsExactly(ErrorCode.OVERLOADED);

        offerLoad(1, 2000);
        resetCounts();
        offerLoad(1, 2000);
        assertThat(errorCodes).isEmpty();
    }

    @Test
    void afterARefusalByANodeTheClientRefusesMostOfTheExcessItself() {
        maxWaitNanos = 600 * SERVICE_NANOS;
        offerLoad(5 * CAPACITY_PER_MILLI, 4000);

        assertThat(successCount).isGreaterThan(4000 * CAPACITY_PER_MILLI * 9 / 10);
        assertThat(nodeRefusalCount).isBetween(1, successCount / 10);
    }

    @Test
    void writesAreNotCopiedToOtherOwnersWhileAllAnswersAreLate() {
        offerLoad(2 * CAPACITY_PER_MILLI, 8000);
        for (int index = 0; index < 400; index++) {
            startWrite();
            offerLoad(2 * CAPACITY_PER_MILLI, 10);
        }

        assertThat(writeSuccessCount).isGreaterThan(100);
        assertThat(misdirectedWriteCount).isZero();
    }

    @Test
    void anIdleOwnerDoesNotRedirectTheExcessWritesToAnOverloadedLeader() {
        fixture.slowNodes.add("n1");
        fixture.startRead("users/1", Subring.ofDocument(""));
        fixture.answerTentatively(fixture.takeRequest("n1"));
        for (int millis = 0; millis < 8000; millis++) {
            if (millis == 4000) {
                resetCounts();
            }
            startWrite();
            startWrite();
            serveRequests();
            fixture.advanceMillis(1);
        }

        assertThat(writeSuccessCount).isGreaterThan(4000 * 9 / 10);
        assertThat(errorCodes).containsExactly(ErrorCode.OVERLOADED);
    }

    @Test
    void aCallThatStartsAfterItsDeadlineReportsNoNegativeTimeout() {
        RouterFixture.Completion<Page> read = new RouterFixture.Completion<>();
        fixture.router.read("users/1", List.of(), -1_312_000_000, read.results()::add, read.failures()::add);

        assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(read.failures().get(0)).hasMessageEndingWith(" before the timeout expired");
    }

    @Test
    void burstAfterAPauseOfTheClientIsServed() {
        offerLoad(1, 100);
        startReads(1);
        fixture.skipMillis(1000);
        fixture.advanceMillis(0);
        startReads(1000);
        offerLoad(0, 2000);

        assertThat(successCount).isEqualTo(1101);
    }

    @Test
    void theBacklogOfTwoPausesOfTheNodesIsServed() {
        serviceNanos = SERVICE_NANOS / 20;
        offerLoad(14, 500);
        for (int pauseIndex = 0; pauseIndex < 2; pauseIndex++) {
            RouterFixture.OWNERS.forEach(node -> busyUntilNanos.put(node, getStartNanos(node) + 400 * SERVICE_NANOS));
            offerLoad(14, 20);
        }
        offerLoad(14, 3460);
        offerLoad(0, 1000);

        assertThat(errorCodes).isEmpty();
        assertThat(successCount).isEqualTo(14 * 4000);
    }

    @Test
    void oneRefusalByANodeCausesNoneWhileItsQueueDrains() {
        QueueEstimate queue = new QueueEstimate();
        for (int index = 0; index < 1000; index++) {
            queue.addAttempt();
        }
        queue.recordOverload(300, 0);
        assertThat(queue.isTooLong(RouterFixture.TIMEOUT_NANOS, 0)).isTrue();

        for (int index = 0; index < 3; index++) {
            queue.removeAttempt();
        }
        assertThat(queue.isTooLong(RouterFixture.TIMEOUT_NANOS, 0)).isFalse();
    }

    private long getStartNanos(String node) {
        return Math.max(fixture.getNanos(), busyUntilNanos.getOrDefault(node, 0L));
    }

    private void resetCounts() {
        successCount = 0;
        writeSuccessCount = 0;
        errorCodes.clear();
    }

    private void offerLoad(int readsPerMilli, int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis++) {
            startReads(readsPerMilli);
            fixture.advanceMillis(1);
        }
    }

    private void startReads(int count) {
        for (int index = 0; index < count; index++) {
            fixture.router.read(
                    "users/1",
                    List.of(Subring.ofDocument("")),
                    RouterFixture.TIMEOUT_NANOS,
                    page -> successCount++,
                    failure -> errorCodes.add(failure.getCode()));
        }
        serveRequests();
    }

    private void startWrite() {
        fixture.router.write(
                List.of(Operation.delete("users/1/profile")),
                RouterFixture.TIMEOUT_NANOS,
                version -> writeSuccessCount++,
                failure -> errorCodes.add(failure.getCode()));
    }

    private void answerRequest(Sent request) {
        if (!(request.request() instanceof Request.Write)) {
            fixture.answerRead(request);
        } else if (request.node().equals("n1")) {
            fixture.sendResponse(request, new Response.WriteResult(1, RouterFixture.APPLIED_INDEX, 1));
        } else {
            misdirectedWriteCount++;
            fixture.sendResponse(
                    request,
                    new Response.ErrorResponse(
                            ErrorCode.NOT_OWNER, "", false, 1, RouterFixture.APPLIED_INDEX, "n1", List.of()));
        }
    }

    private void serveRequests() {
        while (!fixture.sent.isEmpty()) {
            Sent request = fixture.sent.remove();
            long endNanos = getStartNanos(request.node()) + serviceNanos;
            if (endNanos - fixture.getNanos() > maxWaitNanos) {
                nodeRefusalCount++;
                fixture.router.onResponse(request.callId(), Response.ErrorResponse.of(ErrorCode.OVERLOADED, "full"));
                continue;
            }
            busyUntilNanos.put(request.node(), endNanos);
            fixture.schedule(endNanos - fixture.getNanos(), () -> answerRequest(request));
        }
    }
}
