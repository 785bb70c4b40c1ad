package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.server.health.StatusSummary;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest extends Scenario {
    @Test
    void replicaWithTheLatestWriteIsElected() {
        isolateNodes("n2");
        client.put(PROFILE, NEW_VALUE).awaitValue();
        healCluster();
        isolateNodes("n1");

        cluster.waitUntil(
                "another node leads",
                () -> inspector.findLeader(ARC_ID) != null && !"n1".equals(inspector.findLeader(ARC_ID)));

        assertThat(inspector.findLeader(ARC_ID)).isEqualTo("n3");
    }

    @Test
    void votesForACandidateThatCrashedElectNobody() {
        MessageHold requests = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Consensus(long _, RaftMessage.VoteRequest request)
                        && !request.isPreVote());
        isolateNodes("n1");
        awaitHeldMessage(requests);
        String candidateId = requests.getHeldMessages().getFirst().senderId();

        restartNodes(List.of(candidateId));
        requests.release();
        cluster.runFor(3 * SECOND);

        assertThat(getCounter(candidateId, "leaderships_gained")).isZero();
        healCluster();
        assertThat(client.put(PROFILE, NEW_VALUE).awaitValue()).isPositive();
    }

    @Test
    void syncOfAnOverwrittenEntryDoesNotAcknowledgeItsReplacement() {
        RaftLog log = Objects.requireNonNull(inspector.findReplica("n1", ARC_ID))
                .getRaft()
                .getLog();
        long durableIndex = log.getLastIndex();
        long oldTerm = log.getLastTerm();
        enableUntilHealed(getDisk("n1")::setLogHung);
        Runnable reconnect = cluster.getNetwork().blockOneWay(List.of("n1"), OWNERS, false);
        createClientOf("n1").put(PROFILE, OLD_VALUE);
        cluster.waitUntil("n1 has logged the write", () -> log.getLastIndex() > durableIndex);
        Stream.of("n2", "n3")
                .forEach(nodeId ->
                        cluster.getNode(nodeId).getProcess().getEndpoint().onPeerDisconnected("n1"));
        cluster.waitUntil("another node leads", () -> !"n1".equals(inspector.findLeader(ARC_ID)));
        reconnect.run();
        cluster.waitUntil("the entry is overwritten", () -> log.getLastTerm() > oldTerm);
        MessageHold acknowledgements = holdMessages(envelope -> envelope.senderId()
                        .equals("n1")
                && envelope.message() instanceof PeerMessage.Consensus(long _, RaftMessage.AppendAccepted accepted)
                && accepted.matchIndex() > durableIndex);

        getDisk("n1").completeOldestAppend();
        cluster.runFor(200 * MILLISECOND);

        assertThat(acknowledgements.getHeldMessages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restartRecoversByItselfAfterAnotherOwnerWasLost(boolean isPaused) {
        if (isPaused) {
            enableUntilHealed(getLoop("n2")::setPaused);
        } else {
            cluster.getNode("n2").kill();
        }
        cluster.runFor(DEMOTION_NANOS + 2 * SECOND);
        long version = client.put(PROFILE, OLD_VALUE).awaitValue();

        restartNodes(List.of("n1"));

        assertThat(client.put(PROFILE, NEW_VALUE).awaitValue()).isGreaterThan(version);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoOfThreeRestartedOwnersWaitForTheThirdOrTheOperator(boolean isDeclaredLost) {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        List<String> survivorIds = List.of("n1", "n2");
        restartNodes(survivorIds, cluster.getNode("n3")::kill);

        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.getNode("n1").getProcess().getStatus().replicas())
                .flatMap(ReplicaStatus::awaitedNodes)
                .containsExactly("n3");

        if (isDeclaredLost) {
            survivorIds.forEach(nodeId -> operator.callNode(nodeId, new Request.DeclareNodesLost(List.of("n3"))));
        } else {
            cluster.getNode("n3").start();
        }
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void statusNamesTheArcsThatWaitForTheController() {
        OTHER_NODES.forEach(nodeId -> cluster.getNode(nodeId).kill());
        restartNodes(List.of("n1"));
        assertThat(findArcsAwaitingController()).isEmpty();

        restartNodes(OWNERS);
        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(findArcsAwaitingController()).containsExactly(ARC_ID);

        healCluster();
        cluster.awaitHealthy();
        assertThat(findArcsAwaitingController()).isEmpty();
    }

    private List<Long> findArcsAwaitingController() {
        List<NodeReport> reports = cluster.getTopology().getCluster().members().stream()
                .map(member -> new NodeReport(
                        member,
                        OWNERS.contains(member.id())
                                ? cluster.getNode(member.id()).getProcess().getStatus()
                                : null))
                .toList();
        return StatusSummary.compute(new ClusterStatus(cluster.getTopology(), reports))
                .arcsAwaitingController();
    }
}
