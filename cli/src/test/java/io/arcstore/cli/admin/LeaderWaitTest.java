package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LeaderWaitTest {
    private static final List<Member> MEMBERS = Stream.of("n1", "n2", "n3")
            .map(nodeId -> new Member(nodeId, nodeId + ":1", "z1", nodeId, 1, false))
            .toList();
    private static final Topology TOPOLOGY =
            Topology.create(InitialPlacement.create("test", ClusterSettings.DEFAULT, MEMBERS));

    private final LeaderWait leaderWait = new LeaderWait(Duration.ofNanos(1), List.of(), false);

    @Test
    void waitFailsOnlyAfterTheCopyHasStopped() {
        AtomicLong pollCount = new AtomicLong();

        assertThatThrownBy(
                        () -> leaderWait.waitForLeaders(() -> createStatus(Math.min(5, pollCount.incrementAndGet()))))
                .hasMessageContaining("without progress");

        assertThat(pollCount).hasValue(6);
    }

    @Test
    void failureNamesTheAwaitedNodesAndSuggestsNoLossOfIntactLogs() {
        assertThatThrownBy(() -> leaderWait.waitForLeaders(() -> createStatus(0)))
                .hasMessageContaining("wait for n2, n3")
                .hasMessageNotContaining("--accept-log-loss");
    }

    @Test
    void failureSuggestsAcceptingTheLossOfArcsWhoseOwnersAreEmptyOrLost() {
        LeaderWait waitWithLostNodes = new LeaderWait(Duration.ofNanos(1), List.of("n2", "n3"), false);

        assertThatThrownBy(() -> waitWithLostNodes.waitForLeaders(() -> createStatus(0)))
                .hasMessageContaining("--accept-log-loss");
    }

    @Test
    void failureAfterAnAcceptedLossSuggestsTheLostOptionInstead() {
        LeaderWait waitWithAcceptedLoss = new LeaderWait(Duration.ofNanos(1), List.of("n2", "n3"), true);

        assertThatThrownBy(() -> waitWithAcceptedLoss.waitForLeaders(() -> createStatus(0)))
                .hasMessageContaining("--lost")
                .hasMessageNotContaining("--accept-log-loss");
    }

    private static ClusterStatus createStatus(long receivedBytes) {
        Response.NodeStatus status = new Response.NodeStatus(
                "n1",
                "test",
                1,
                0,
                List.of(new CounterValue("migrated_bytes_in", receivedBytes)),
                List.of(),
                null,
                0,
                null,
                null);
        return new ClusterStatus(
                TOPOLOGY,
                MEMBERS.stream()
                        .map(member -> new NodeReport(member, member.id().equals("n1") ? status : null))
                        .toList());
    }
}
