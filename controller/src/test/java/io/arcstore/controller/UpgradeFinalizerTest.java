package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Release;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpgradeFinalizerTest {
    private static final Release NEXT = new Release("next", Release.CURRENT.formatVersion() + 1);
    private static final ControllerRequest REQUEST = new ControllerRequest.FinalizeUpgrade(NEXT);

    private final FakeCluster cluster = new FakeCluster(9, 3);

    @BeforeEach
    void upgradeNodes() {
        cluster.getTopology().getCluster().members().forEach(member -> cluster.releases.put(member.id(), NEXT));
    }

    @Test
    void repeatedFinalizationSucceedsWhileANodeIsDown() {
        cluster.call(REQUEST).requireType(ControllerResponse.Committed.class);
        cluster.downNodes.add("n8");

        assertThat(cluster.call(REQUEST)).isInstanceOf(ControllerResponse.Committed.class);
        assertThat(getVersion()).isEqualTo(ClusterVersion.of(NEXT));
    }

    @Test
    void refusalNamesOldAndUnreachableNodesAndKeepsRollbackPossible() {
        cluster.releases.remove("n4");
        cluster.downNodes.add("n8");

        assertRefused(
                cluster.call(REQUEST),
                "node n4 runs release " + Release.CURRENT.version() + "; node n8 is unreachable");
        assertThat(getVersion()).isEqualTo(ClusterVersion.of(Release.CURRENT));
    }

    @Test
    void nothingIsEnabledIfANodeIsRolledBackDuringTheRequest() {
        List<Response> responses = cluster.send(REQUEST);
        cluster.runUntil(() -> getVersion().required() == NEXT.formatVersion());
        cluster.releases.remove("n4");
        cluster.runUntil(() -> !responses.isEmpty());

        assertRefused(responses.getFirst(), "node n4 runs release", "can no longer be rolled back");
    }

    @Test
    void formatsAreEnabledOnlyAfterEveryDiskRefusesThePreviousRelease() {
        cluster.unsyncedNodes.add("n5");
        assertRefused(cluster.call(REQUEST), "node n5 has not stored");

        cluster.unsyncedNodes.clear();
        assertThat(cluster.call(REQUEST)).isInstanceOf(ControllerResponse.Committed.class);
        assertThat(getVersion()).isEqualTo(ClusterVersion.of(NEXT));
    }

    @Test
    void leavingNodeThatIsDownDoesNotBlockTheFinalization() {
        startBlockedRemoval("n8");
        cluster.downNodes.add("n8");
        cluster.runForSeconds(30);

        assertThat(cluster.call(REQUEST)).isInstanceOf(ControllerResponse.Committed.class);
        assertThat(getVersion()).isEqualTo(ClusterVersion.of(NEXT));
        assertThat(cluster.getTopology().findMember("n8")).isNotNull();
    }

    @Test
    void leavingNodeOnThePreviousReleaseAndRemainingNodeThatIsDownBlockTheFinalization() {
        startBlockedRemoval("n8");
        cluster.releases.remove("n8");
        cluster.downNodes.add("n5");
        cluster.runForSeconds(30);

        assertRefused(cluster.call(REQUEST), "node n5 is unreachable", "node n8 runs release");
    }

    @Test
    void refusalVoidsADelayedCopy() {
        ControllerRequest request = createFencedRequest();
        cluster.downNodes.add("n8");
        assertRefused(cluster.call(request), "node n8 is unreachable");

        cluster.downNodes.clear();
        cluster.failOver();

        assertRefused(cluster.call(request), "the request relies on epoch");
        assertThat(getVersion()).isEqualTo(ClusterVersion.of(Release.CURRENT));
        assertThat(cluster.call(createFencedRequest())).isInstanceOf(ControllerResponse.Committed.class);
    }

    @Test
    void refusalVoidsARequestThatReliesOnALaterEpoch() {
        cluster.unsyncedNodes.add("n5");
        List<Response> first = cluster.send(createFencedRequest());
        cluster.runForSeconds(6);
        List<Response> second = cluster.send(createFencedRequest());
        cluster.runUntil(() -> !first.isEmpty());
        assertThat(second).isEmpty();

        cluster.unsyncedNodes.clear();
        cluster.runForSeconds(10);

        assertRefused(first.getFirst(), "node n5 has not stored");
    }

    private ControllerRequest createFencedRequest() {
        return new ControllerRequest.FinalizeUpgrade(NEXT, cluster.getTopology().getEpoch());
    }

    private void startBlockedRemoval(String nodeId) {
        cluster.isMigrationSuspended = true;
        cluster.changeMembers(new ControllerRequest.RemoveNodes(List.of(nodeId)))
                .requireType(ControllerResponse.Committed.class);
    }

    private void assertRefused(Response response, String... messageParts) {
        assertThatThrownBy(() -> response.requireType(ControllerResponse.Committed.class))
                .hasMessageContainingAll(messageParts);
        assertThat(getVersion().enabled()).isEqualTo(Release.CURRENT.formatVersion());
    }

    private ClusterVersion getVersion() {
        return cluster.getTopology().getCluster().getVersion();
    }
}
