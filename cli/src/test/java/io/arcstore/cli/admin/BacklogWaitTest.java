package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.Usage;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"80,false", "90,true"})
    void stalledWaitNamesANearlyFullDisk(long usedBytes, boolean isNamed) {
        ReplicaStatus replica = createReplica(List.of("n1"), "n1", usedBytes, List.of());
        DiskSpace space = new DiskSpace(100 - usedBytes, 100, false, false, false);
        Response.NodeStatus node =
                new Response.NodeStatus("n1", "test", 1, 1, List.of(), List.of(replica), null, 0, null, space);
        ClusterStatus status = new ClusterStatus(TOPOLOGY, List.of(new NodeReport(MEMBERS.getFirst(), node)));

        assertThatThrownBy(() -> backlogWait.waitForEmptyBacklog(() -> status, 0, Deadline.NONE))
                .hasMessageContaining("the migration backlog is still")
                .matches(failure -> failure.getMessage().contains("n1 in zone z1 has a nearly full disk") == isNamed);
    }

    @Test
    void waitForMembersEndsWithTheJoin() throws InterruptedException {
        Iterator<Topology> topologies = List.of(createTopology(MEMBERS.subList(0, 1), List.of()), TOPOLOGY)
                .iterator();

        assertThat(new BacklogWait().waitForMembers(topologies::next, 2, Deadline.NONE))
                .isSameAs(TOPOLOGY);
    }

    @Test
    void waitForMembersCountsNoLeavingNodeAndEndsWithoutAJoin() {
        Topology topology =
                createTopology(List.of(MEMBERS.getFirst(), new Member("n2", "n2:1", "z1", "n2", 1, true)), List.of());

        assertThatThrownBy(() -> backlogWait.waitForMembers(() -> topology, 2, Deadline.NONE))
                .hasMessageContaining("only 1 of 2 nodes have joined");
        assertThatThrownBy(() -> backlogWait.waitForMembers(() -> topology, 0, Deadline.NONE))
                .hasMessageContaining("--nodes is 0");
    }

    @Test
    void backlogIsALowerBoundWhileAJoiningNodeIsUnreachable() {
        ClusterStatus status = new ClusterStatus(
                createTopology(MEMBERS, List.of("n2")), createStatus(0, "n2").nodes());

        assertThatThrownBy(() -> backlogWait.waitForEmptyBacklog(() -> status, 0, Deadline.NONE))
                .hasMessageContaining("still at least 1 records");
    }

    @ParameterizedTest
    @CsvSource({"n1,true", ",false"})
    void waitCountsAnUnreachableOwnerThatMayBeBehind(@Nullable String leaderId, boolean isLagging)
            throws InterruptedException {
        ClusterStatus status = createStatusWithoutSecondOwner(leaderId, isLagging);

        assertThatThrownBy(() -> backlogWait.waitForCurrentReplicas(() -> status, 0, Deadline.NONE))
                .hasMessageContainingAll("still at least 1 records", "n2 in zone z1 is unreachable");
        assertThat(backlogWait.waitForEmptyBacklog(() -> status, 0, Deadline.NONE))
                .isSameAs(status);
    }

    @Test
    void waitEndsBesideAnUnreachableOwnerThatIsCurrent() throws InterruptedException {
        ClusterStatus status = createStatusWithoutSecondOwner("n1", /* isLagging= */ false);

        assertThat(backlogWait.waitForCurrentReplicas(() -> status, 0, Deadline.NONE))
                .isSameAs(status);
    }

    private static ClusterStatus createStatusWithoutSecondOwner(@Nullable String leaderId, boolean isLagging) {
        ReplicaStatus replica = createReplica(List.of("n1", "n2"), leaderId, 1, isLagging ? List.of("n2") : List.of());
        Placement row = new Placement(1, replica.arc(), "n1", Fence.NONE, null, null);
        Response.NodeStatus node =
                new Response.NodeStatus("n1", "test", 1, 0, List.of(), List.of(replica), null, 0, null, null);
        return new ClusterStatus(
                Topology.create(new TopologyDelta("test", 0, 1, TOPOLOGY.getCluster(), List.of(row))),
                List.of(new NodeReport(MEMBERS.getFirst(), node), new NodeReport(MEMBERS.getLast(), null)));
    }

    private static ReplicaStatus createReplica(
            List<String> owners, @Nullable String leaderId, long usedBytes, List<String> laggingIds) {
        return new ReplicaStatus(
                Arc.createInitial(1, new Extent(Interval.ALL, null), owners),
                List.of(),
                leaderId,
                true,
                new Usage(1, usedBytes),
                true,
                List.of(),
                List.of(),
                0,
                0,
                false,
                false,
                false,
                false,
                false,
                laggingIds,
                List.of());
    }

    private static Topology createTopology(List<Member> members, List<String> joiningNodeIds) {
        ClusterState cluster = new ClusterState(1, ClusterSettings.DEFAULT, members, List.of(), List.of())
                .copyWith(copy -> {
                    copy.isRebalancing = !joiningNodeIds.isEmpty();
                    copy.version = null;
                    copy.joiningNodeIds = joiningNodeIds;
                });
        return Topology.create(new TopologyDelta("test", 0, 1, cluster, List.of()));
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
