package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BacklogWaitTest {
    private static final List<Member> MEMBERS = Stream.of("n1", "n2")
            .map(nodeId -> new Member(nodeId, nodeId + ":1", "z1", nodeId, 1, false))
            .toList();
    private static final Topology TOPOLOGY = Topology.create(new TopologyDelta(
            "test", 0, 1, new ClusterState(1, ClusterSettings.DEFAULT, MEMBERS, List.of(), List.of()), List.of()));

    private final BacklogWait backlogWait = new BacklogWait(Duration.ofNanos(1));

    @Test
    void aWaitWithoutProgressEndsAndNamesTheUnreachableNode() {
        assertThatThrownBy(() -> backlogWait.waitForEmptyBacklog(() -> createStatus(1, "n1"), 0, Deadline.NONE))
                .hasMessageContaining("n1 in zone z1 is unreachable")
                .hasMessageNotContaining("n2");
    }

    @Test
    void aWaitWithProgressContinuesDespiteAnUnreachableNode() throws InterruptedException {
        AtomicLong backlogRecords = new AtomicLong(3);

        ClusterStatus last = backlogWait.waitForEmptyBacklog(
                () -> createStatus(backlogRecords.decrementAndGet(), "n1"), 0, Deadline.NONE);

        assertThat(last.getBacklogRecords()).isZero();
    }

    private static ClusterStatus createStatus(long backlogRecords, String unreachableId) {
        return new ClusterStatus(
                TOPOLOGY,
                MEMBERS.stream()
                        .map(member -> new NodeReport(
                                member,
                                member.id().equals(unreachableId)
                                        ? null
                                        : new Response.NodeStatus(
                                                member.id(),
                                                "test",
                                                1,
                                                backlogRecords,
                                                List.of(),
                                                List.of(),
                                                null,
                                                0,
                                                null,
                                                null)))
                        .toList());
    }
}
