package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.RouterFixture.Completion;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProbeTest {
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void tentativeResultWaitsForTheProbeThatWasSentWithTheRead() {
        Completion<Page> read = startRead();
        assertThat(fixture.probedNodes).containsExactly("n3");
        fixture.answerTentatively(fixture.takeRequest("n1"));
        assertThat(read.isPending()).isTrue();

        fixture.advanceMillis(0);

        assertThat(read.getResult().nodes()).containsExactly("n1", "n3");
    }

    @Test
    void lateProbeIsHedgedWithoutTheRead() {
        fixture.pausedNodes.add("n3");
        Completion<Page> read = startRead();
        fixture.answerTentatively(fixture.takeRequest("n1"));
        fixture.advanceMillis(5);

        assertThat(read.getResult().nodes()).containsExactly("n1", "n3", "n2");
        assertThat(fixture.sent).isEmpty();
        startRead();
        assertThat(fixture.probedNodes).containsExactly("n3", "n2", "n2");
    }

    @Test
    void probeOnALostConnectionIsRepeatedAtOnce() {
        fixture.pausedNodes.add("n3");
        Completion<Page> read = startRead();
        fixture.answerTentatively(fixture.takeRequest("n1"));
        fixture.router.onDisconnected("n3:1");
        fixture.advanceMillis(0);

        assertThat(read.getResult().nodes()).contains("n2");
    }

    @Test
    void hedgedReadReusesTheProbe() {
        Completion<Page> read = startRead();
        fixture.takeRequest("n1");
        fixture.advanceMillis(5);
        fixture.answerTentatively(fixture.takeRequest("n2"));

        assertThat(read.getResult().nodes()).startsWith("n2");
        assertThat(fixture.probedNodes).containsExactly("n3");
    }

    /** A node of protocol 4 does not search its log, and so answers with the index 0. */
    @ParameterizedTest
    @ValueSource(longs = {0, RouterFixture.APPLIED_INDEX + 1})
    void rejectedResultIsReplacedByAnOrdinaryReadAtAnotherOwner(long requiredIndex) {
        fixture.probeResults.put(
                "n3", new Response.ProbeResult(RouterFixture.getIncarnationId("n3"), 1, requiredIndex, false));
        Completion<Page> read = startRead();
        fixture.answerTentatively(fixture.takeRequest("n1"));
        fixture.advanceMillis(0);

        assertThat(read.isPending()).isTrue();
        Sent ordinaryRead = fixture.takeRequest("n2");
        assertThat(ordinaryRead.request()).isInstanceOf(Request.Read.class);
        fixture.answerRead(ordinaryRead);
        assertThat(read.getResult().nodes()).startsWith("n2");
    }

    @Test
    void voterWithAnotherIncarnationIdIsNotProbedByTheNextRead() {
        fixture.probeResults.put("n3", new Response.ProbeResult(99, 1, 1, false));
        startRead();
        fixture.answerTentatively(fixture.takeRequest("n1"));
        fixture.advanceMillis(0);
        fixture.answerRead(fixture.takeRequest("n1"));

        startRead();

        assertThat(fixture.probedNodes).containsExactly("n3", "n2");
    }

    @Test
    void readerThatReportsItselfSlowIsAvoidedUntilAPingShowsItsRecovery() {
        fixture.slowNodes.add("n1");
        completeReadAt("n1");
        for (int count = 0; count < 10; count++) {
            completeReadAt("n2");
        }

        fixture.slowNodes.clear();
        completeReadAt("n2");
        completeReadAt("n1");
    }

    @Test
    void writeAsksAnotherOwnerBeforeALeaderThatReportsItselfSlow() {
        fixture.slowNodes.add("n1");
        completeReadAt("n1");

        Completion<Long> write = fixture.startWrite(Operation.delete("users/1/profile"));
        fixture.sendResponse(
                fixture.takeRequest("n2"),
                new Response.ErrorResponse(ErrorCode.NOT_OWNER, "", false, 1, 0, "n1", List.of()));
        fixture.sendResponse(fixture.takeRequest("n1"), new Response.WriteResult(1, 5, 41));

        assertThat(write.getResult()).isEqualTo(41);
    }

    @Test
    void readsOfASilentConnectionAreHedgedTogether() {
        fixture.pausedNodes.add("n1");
        startRead();
        fixture.advanceMillis(2);
        startRead();
        fixture.sent.clear();
        fixture.advanceMillis(2);

        assertThat(fixture.sent).extracting(Sent::node).containsExactly("n2", "n2");
    }

    private void completeReadAt(String expectedNode) {
        Completion<Page> read = startRead();
        fixture.answerTentatively(fixture.takeRequest(expectedNode));
        fixture.advanceMillis(1000);
        assertThat(read.getResult().nodes()).hasSize(2);
    }

    private Completion<Page> startRead() {
        return fixture.startRead("users/1", Subring.ofDocument("profile"));
    }
}
