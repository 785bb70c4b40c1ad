package io.arcstore.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.TrafficPeriod;
import io.arcstore.server.health.ClusterHealth.State;
import io.arcstore.server.health.Problem.Kind;
import io.arcstore.server.health.SlowNodes.Cause;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes, each of which owns every arc. */
class ClusterHealthTest {
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");

    private final Set<String> silentNodeIds = new HashSet<>();
    private final Set<String> damagedNodeIds = new HashSet<>();
    private final Map<String, NodeDelays> delays = new HashMap<>();
    private final Map<String, List<FeedLag>> feedLags = new HashMap<>();
    private List<String> zones = List.of("z1", "z2", "z3");
    private List<String> liveVoters = NODE_IDS;
    private List<String> unreachablePeerIds = List.of();
    private CallReport calls = CallReport.EMPTY;
    private boolean hasArchive;

    @Test
    void completeClusterHasNoProblem() {
        ClusterHealth health = computeHealth();

        assertThat(health.getState()).isEqualTo(State.HEALTHY);
        assertThat(health.problems()).isEmpty();
        assertThat(health.arcs()).isEqualTo(new ArcCounts(60, 0, 0, 0, 3, true));
    }

    @Test
    void silentNodeIsNoCopyAlthoughItsLeaderStillCountsIt() {
        silentNodeIds.add("n3");

        ClusterHealth health = computeHealth();

        assertThat(health.getState()).isEqualTo(State.DEGRADED);
        assertThat(health.arcs()).isEqualTo(new ArcCounts(60, 60, 0, 0, 2, true));
        assertThat(health.findSlowness(health.status().nodes().getLast())).isNull();
    }

    @Test
    void clusterWithoutAnswersIsUnavailable() {
        silentNodeIds.addAll(NODE_IDS);

        ClusterHealth health = computeHealth();

        assertThat(health.getState()).isEqualTo(State.UNAVAILABLE);
        assertThat(health.arcs()).isEqualTo(new ArcCounts(60, 60, 60, 0, 0, false));
        assertThat(health.telemetry().periods()).isEmpty();
    }

    @Test
    void handoverBetweenTwoAnswersIsNoOutage() {
        liveVoters = List.of();

        assertThat(computeHealth().getState()).isEqualTo(State.HEALTHY);
    }

    @Test
    void leaderThatAwaitsItsFirstAcknowledgementsIsNoOutage() {
        liveVoters = List.of("n1");
        assertThat(computeHealth().getState()).isEqualTo(State.HEALTHY);

        unreachablePeerIds = NODE_IDS;
        assertThat(computeHealth().getState()).isEqualTo(State.UNAVAILABLE);
    }

    @Test
    void moveBetweenTwoAnswersIsNoOutage() {
        Topology topology = computeHealth().status().topology();
        Arc before = topology.getPlacement(1).arc();
        // The old owners have answered after they deleted their replicas, and the receiver before its admission.
        ReplicaStatus learner = new ReplicaStatus(
                before,
                List.of(),
                "n1",
                false,
                Usage.ZERO,
                true,
                List.of(),
                List.of(),
                0,
                0,
                false,
                false,
                false,
                false,
                true,
                List.of(),
                List.of());
        List<ArcAssessment.Report> reports = List.of(new ArcAssessment.Report(createStatus("n4", topology), learner));

        assertThat(ArcAssessment.compute(before, true, reports, Set.of("n1", "n2", "n3", "n4")))
                .isEqualTo(new ArcAssessment(3, 3, 3, true));
        assertThat(ArcAssessment.compute(before, true, reports, Set.of("n1", "n4"))
                        .hasMajority())
                .isFalse();
    }

    @Test
    void leaderCountsVotersThatItHasNotAppliedAsOwners() {
        liveVoters = List.of("n1", "n4", "n5");
        Topology topology = computeHealth().status().topology();
        Arc arc = topology.getPlacement(1).arc();
        ArcAssessment.Report leader = new ArcAssessment.Report(createStatus("n1", topology), createReplica("n1", arc));

        assertThat(ArcAssessment.compute(arc, true, List.of(leader), Set.of("n1", "n2", "n3", "n4", "n5")))
                .isEqualTo(new ArcAssessment(3, 3, 3, true));
    }

    @Test
    void nodesThatAnswerButReachNoPeerHaveNoMajority() {
        liveVoters = List.of();
        unreachablePeerIds = NODE_IDS;

        ClusterHealth health = computeHealth();

        assertThat(health.arcs()).isEqualTo(new ArcCounts(60, 60, 60, 0, 1, false));
        assertThat(health.problems()).extracting(Problem::kind).contains(Kind.LINK_DOWN);
    }

    @Test
    void damagedReplicaIsNoCopy() {
        damagedNodeIds.add("n2");

        assertThat(computeHealth().arcs()).isEqualTo(new ArcCounts(60, 60, 0, 0, 2, true));
    }

    @Test
    void majorityInOneOfSeveralZonesIsCounted() {
        zones = List.of("z1", "z1", "z2");
        assertThat(computeHealth().arcs().unseparatedCount()).isEqualTo(60);
        assertThat(computeHealth().problems()).extracting(Problem::kind).containsExactly(Kind.UNSEPARATED_ARCS);

        zones = List.of("z1", "z1", "z1");
        assertThat(computeHealth().problems()).isEmpty();
    }

    @Test
    void healthyNodeIsNotBlamedForTwoFrozenZones() {
        setDelays("n1", false, 60, 1, 80);
        setDelays("n2", false, 60, 1, 80);
        setDelays("n3", true, 0, 80, 80);

        assertThat(computeHealth().slowNodes()).isEqualTo(Map.of("n1", Cause.PAUSES, "n2", Cause.PAUSES));
    }

    @Test
    void roundTripsAreAttributedToTwoDelayedZones() {
        setDelays("n1", false, 0, 41, 21);
        setDelays("n2", false, 0, 41, 21);
        setDelays("n3", false, 0, 21, 21);

        assertThat(computeHealth().slowNodes()).isEqualTo(Map.of("n1", Cause.NETWORK, "n2", Cause.NETWORK));
    }

    @Test
    void slowDisksAreComparedWithThoseThatSync() {
        delays.put("n1", new NodeDelays(false, 0, 90_000, List.of()));
        delays.put("n2", new NodeDelays(false, 0, 21_000, List.of()));

        assertThat(computeHealth().slowNodes()).isEqualTo(Map.of("n1", Cause.DISK));
    }

    @Test
    void uniformDelaysMakeNoNodeSlow() {
        NODE_IDS.forEach(nodeId -> setDelays(nodeId, false, 30, 40, 40));

        assertThat(computeHealth().slowNodes()).isEmpty();
    }

    @Test
    void ownVerdictHoldsAmongHealthyPeers() {
        setDelays("n1", true, 0, 1, 1);

        assertThat(computeHealth().slowNodes()).containsOnlyKeys("n1");
    }

    @Test
    void pagesAreOverBudgetFromOnePercentOn() {
        calls = createCalls(990, 10);
        assertThat(computeHealth().problems()).isEmpty();

        calls = createCalls(989, 11);
        assertThat(computeHealth().problems()).extracting(Problem::kind).containsExactly(Kind.PAGES_OVER_BUDGET);
        assertThat(computeHealth().getState()).isEqualTo(State.HEALTHY);
    }

    @Test
    void feedHasTheLagOfItsSlowestShardOnTheNodeThatServesIt() {
        feedLags.put("n1", List.of(new FeedLag("search", 0, 900, 3600), new FeedLag("search", 1, 70, 3600)));
        feedLags.put("n2", List.of(new FeedLag("search", 0, 1, 3600)));

        ClusterHealth health = computeHealth();

        assertThat(health.telemetry().feedLags()).containsExactly(new FeedLag("search", 1, 70, 3600));
        assertThat(health.problems()).extracting(Problem::kind).containsExactly(Kind.FEED_LAG);
    }

    @Test
    void archiveWithAnUnknownLagIsAProblem() {
        hasArchive = true;

        assertThat(computeHealth().problems())
                .singleElement()
                .extracting(Problem::message)
                .asString()
                .contains("no coordinator");
    }

    private static CallReport createCalls(long inBudgetCount, long lateCount) {
        long[] counts = new long[LatencyHistogram.BUCKET_COUNT];
        counts[LatencyHistogram.findBucket(15_000_000)] = inBudgetCount;
        counts[LatencyHistogram.findBucket(15_000_001)] = lateCount;
        return new CallReport(LatencyHistogram.copyOf(counts, 0), LatencyHistogram.EMPTY, 0);
    }

    /** The round trips are to the other nodes, in their order. */
    private void setDelays(String nodeId, boolean isSlow, long lagMillis, long... roundTripMillis) {
        List<String> peerIds =
                NODE_IDS.stream().filter(peerId -> !peerId.equals(nodeId)).toList();
        List<NodeDelays.RoundTrip> roundTrips = IntStream.range(0, peerIds.size())
                .mapToObj(index -> new NodeDelays.RoundTrip(peerIds.get(index), 1000 * roundTripMillis[index]))
                .toList();
        delays.put(nodeId, new NodeDelays(isSlow, 1000 * lagMillis, 0, roundTrips));
    }

    private ClusterHealth computeHealth() {
        List<Member> members = IntStream.range(0, NODE_IDS.size())
                .mapToObj(index ->
                        new Member(NODE_IDS.get(index), "host" + index + ":1", zones.get(index), "m" + index, 1, false))
                .toList();
        Topology topology = Topology.create(InitialPlacement.create("test", ClusterSettings.DEFAULT, members));
        return ClusterHealth.compute(new ClusterStatus(
                topology,
                members.stream()
                        .map(member -> new NodeReport(
                                member,
                                silentNodeIds.contains(member.id()) ? null : createStatus(member.id(), topology)))
                        .toList()));
    }

    private Response.NodeStatus createStatus(String nodeId, Topology topology) {
        NodeTelemetry telemetry = new NodeTelemetry(
                List.of(new TrafficPeriod(10_000, LatencyHistogram.EMPTY, LatencyHistogram.EMPTY, 0, calls)),
                delays.getOrDefault(nodeId, NodeDelays.NONE),
                List.of(),
                feedLags.getOrDefault(nodeId, List.of()),
                hasArchive,
                null);
        return new Response.NodeStatus(
                nodeId,
                "test",
                topology.getEpoch(),
                0,
                List.of(),
                topology.getPlacements().stream()
                        .map(row -> createReplica(nodeId, row.arc()))
                        .toList(),
                Release.CURRENT,
                0,
                null,
                null,
                false,
                false,
                unreachablePeerIds.stream()
                        .filter(peerId -> !peerId.equals(nodeId))
                        .toList(),
                telemetry);
    }

    private ReplicaStatus createReplica(String nodeId, Arc arc) {
        return new ReplicaStatus(
                arc,
                List.of(),
                "n1",
                true,
                Usage.ZERO,
                true,
                nodeId.equals("n1") ? liveVoters : List.of(),
                List.of(),
                0,
                0,
                damagedNodeIds.contains(nodeId),
                false,
                false,
                false,
                false,
                List.of(),
                List.of());
    }
}
