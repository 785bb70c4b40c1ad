package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ControllerResponse.FenceProgress;
import io.arcstore.protocol.ControllerResponse.ResumeRefused;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client sends several copies of a request. After the refusal of one, no other may take effect. */
class RefusalTest {
    private final FakeCluster cluster = new FakeCluster(4, 1);

    @Test
    void refusedResumeVoidsACopyThatIsStillPolling() {
        ControllerRequest resume = drainAndCreateResume();
        cluster.downNodes.add("n4");
        List<Response> first = cluster.send(resume);
        cluster.runUntil(() -> cluster.lostStatusCallCount > 0);
        runForMillis(900);
        List<Response> second = cluster.send(resume);

        cluster.runUntil(() -> !first.isEmpty());
        assertThat(second).isEmpty();
        cluster.downNodes.clear();
        cluster.runForSeconds(10);

        assertThat(first).singleElement().isInstanceOf(ResumeRefused.class);
        assertThat(cluster.getTopology().getCluster().isDraining()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedResumeVoidsADelayedCopy(boolean hasFailover) {
        ControllerRequest resume = drainAndCreateResume();
        cluster.downNodes.add("n4");
        assertThat(cluster.call(resume)).isInstanceOf(ResumeRefused.class);

        cluster.downNodes.clear();
        if (hasFailover) {
            cluster.failOver();
        }

        assertError(cluster.call(resume), ErrorCode.CONDITION_FAILED);
        assertThat(cluster.getTopology().getCluster().isDraining()).isTrue();
    }

    @Test
    void resumeIsNotRefusedAfterAnotherCopyHasEndedTheDrain() {
        ControllerRequest resume = drainAndCreateResume();
        cluster.downNodes.add("n4");
        List<Response> first = cluster.send(resume);
        cluster.runUntil(() -> cluster.lostStatusCallCount > 0);

        cluster.downNodes.clear();
        assertThat(cluster.call(resume)).isInstanceOf(FenceProgress.class);
        cluster.runUntil(() -> !first.isEmpty());

        assertThat(first).singleElement().isInstanceOf(FenceProgress.class);
    }

    @Test
    void refusalWithAnUnconfirmedCommitHasAnUnknownOutcome() {
        ControllerRequest resume = drainAndCreateResume();
        cluster.downNodes.add("n4");
        cluster.isNextCommitUnconfirmed = true;

        assertError(cluster.call(resume), ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void repeatedRefusalsDoNotStarveThePlanner() {
        drainAndCreateResume();
        cluster.addNode("n5");

        for (int count = 0; count < 1000 && cluster.getBacklogRecords() > 0; count++) {
            assertError(
                    cluster.call(new ControllerRequest.Drain(getEpoch(), List.of("n9"))), ErrorCode.INVALID_REQUEST);
            runForMillis(50);
        }

        assertThat(cluster.getBacklogRecords()).isZero();
        assertThat(cluster.getStoredBytes("n5")).isPositive();
    }

    @Test
    void refusedRemovalVoidsADelayedCopy() {
        cluster.downNodes.add("n4");
        cluster.runForSeconds(3600);
        ControllerRequest removal = new ControllerRequest.ChangeMembers(
                new ControllerRequest.RemoveNodes(List.of("n2")), false, getEpoch());
        assertError(cluster.call(removal), ErrorCode.INVALID_REQUEST);

        cluster.downNodes.clear();
        cluster.runForSeconds(2);

        assertError(cluster.call(removal), ErrorCode.CONDITION_FAILED);
        assertThat(cluster.getTopology().getMember("n2").isLeaving()).isFalse();
    }

    @Test
    void refusedTokenVoidsADelayedCopy() {
        AccessToken existing = new AccessToken("shop", "a".repeat(64), Role.ADMIN, List.of(), false);
        cluster.call(new ControllerRequest.CreateToken(existing)).requireType(ControllerResponse.Committed.class);
        ControllerRequest creation = new ControllerRequest.CreateToken(
                new AccessToken("shop", "b".repeat(64), Role.ADMIN, List.of(), false), getEpoch());
        assertError(cluster.call(creation), ErrorCode.INVALID_REQUEST);

        cluster.call(new ControllerRequest.RevokeToken(existing.digest()));

        assertError(cluster.call(creation), ErrorCode.CONDITION_FAILED);
        assertThat(cluster.getTopology().getCluster().tokens()).allMatch(AccessToken::isRevoked);
    }

    @Test
    void refusedSplitVoidsADelayedCopy() {
        ControllerRequest split =
                new ControllerRequest.SplitRoot("sellers/1/orders", new ControllerRequest.Stripes(0), getEpoch());
        assertError(cluster.call(split), ErrorCode.INVALID_REQUEST);

        assertError(cluster.call(split), ErrorCode.CONDITION_FAILED);
    }

    private ControllerRequest drainAndCreateResume() {
        cluster.call(new ControllerRequest.Drain(getEpoch(), List.of("n2")));
        cluster.runForSeconds(5);
        return new ControllerRequest.Resume(getEpoch());
    }

    private void runForMillis(long millis) {
        long endNanos = cluster.getNanos() + TimeUnit.MILLISECONDS.toNanos(millis);
        cluster.runUntil(() -> cluster.getNanos() >= endNanos);
    }

    private long getEpoch() {
        return cluster.getTopology().getEpoch();
    }

    private static void assertError(Response response, ErrorCode expectedCode) {
        assertThat(response).hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
