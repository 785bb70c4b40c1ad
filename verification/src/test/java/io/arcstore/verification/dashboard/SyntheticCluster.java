package io.arcstore.verification.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.Location;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Move;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Release;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.Usage;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ArchiveLag;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.TrafficPeriod;
import io.arcstore.routing.Document;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** A client of no real cluster: 260 nodes under drain, with one unreachable, one on an old epoch, a slow one, and arcs in motion. */
final class SyntheticCluster implements InvocationHandler {
    static final int NODE_COUNT = 260;
    static final String UNREACHABLE_NODE = "n41";
    static final String STALE_NODE = "n187";
    static final String SLOW_NODE = "n78";
    static final String GIANT_ROOT = "sellers/7";

    private static final String READ_ROOT = "products/" + "limited-edition-".repeat(3) + "sneaker-042";
    private static final long EPOCH = 412;
    private static final long ARC_BYTES = 700 << 20;
    private static final int GIANT_PARTITION_COUNT = 4;

    private final Topology topology;
    private final String document;
    private final AtomicLong sampleCount = new AtomicLong();

    private SyntheticCluster(String zonePrefix, String document) {
        this.document = document;
        List<Member> members = IntStream.rangeClosed(1, NODE_COUNT)
                .mapToObj(number -> new Member(
                        "n" + number, "node" + number + ":7401", "z" + (1 + (number - 1) % 4), "m" + number, 1, false))
                .toList();
        List<String> drainedIds = members.stream()
                .filter(member -> member.zone().equals("z1"))
                .map(Member::id)
                .limit(60)
                .toList();
        List<Placement> placements =
                InitialPlacement.create("test", ClusterSettings.DEFAULT, members).placements().stream()
                        .map(placement -> modifyPlacement(placement, drainedIds))
                        .toList();
        List<Member> renamed = members.stream()
                .map(member -> new Member(
                        member.id(), member.address(), zonePrefix + member.zone(), member.machine(), 1, false))
                .toList();
        topology = Topology.create(new TopologyDelta(
                "test",
                0,
                EPOCH,
                new ClusterState(EPOCH, ClusterSettings.DEFAULT, renamed, List.of(), drainedIds),
                placements));
    }

    /** Returns a client whose zone names start with {@code zonePrefix}, and which has {@code document} everywhere. */
    static ArcstoreClient createClient(String zonePrefix, String document) {
        return (ArcstoreClient) Proxy.newProxyInstance(
                ArcstoreClient.class.getClassLoader(),
                new Class<?>[] {ArcstoreClient.class},
                new SyntheticCluster(zonePrefix, document));
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) {
        return CompletableFuture.completedFuture(
                switch (method.getName()) {
                    case "getStatusAsync" -> createStatus(sampleCount.incrementAndGet());
                    case "fetchTopologyAsync" -> topology;
                    case "locateAsync" ->
                        new Location(EPOCH, List.of(new Location.ArcLocation(812, "n7", List.of("n7", "n58", "n132"))));
                    case "getAsync" ->
                        Optional.of(new Document(new StoredDocument(Position.MIN, 1, document.getBytes(UTF_8))));
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private static Placement modifyPlacement(Placement placement, List<String> drainedIds) {
        Arc arc = placement.arc();
        if (isGiantPartition(arc)) {
            Interval interval = new Interval(encodeOrder(arc.id()), encodeOrder(arc.id() + 1));
            arc = Arc.createInitial(arc.id(), new Extent(interval, null), arc.owners());
        }
        String receiver = "n" + (NODE_COUNT - arc.id() % 20);
        List<String> targets = List.of(arc.owners().get(0), arc.owners().get(1), receiver);
        Move move =
                arc.id() % 801 == 100 && !arc.owners().contains(receiver) ? new Move(EPOCH, targets, targets) : null;
        boolean isFenced = arc.id() != Arc.CONTROLLER_ID && !Collections.disjoint(arc.owners(), drainedIds);
        Fence fence = isFenced ? new Fence(EPOCH, true) : Fence.NONE;
        return new Placement(EPOCH, arc.withFence(fence), placement.preferredLeader(), fence, move, null);
    }

    private ClusterStatus createStatus(long sampleNumber) {
        Map<String, List<ReplicaStatus>> replicasByNode = new HashMap<>();
        for (Placement placement : topology.getPlacements()) {
            for (String nodeId : placement.getInvolvedNodes()) {
                replicasByNode
                        .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                        .add(createReplica(placement, nodeId, sampleNumber));
            }
        }
        return new ClusterStatus(
                topology,
                topology.getCluster().members().stream()
                        .map(member -> createReport(member, replicasByNode.get(member.id())))
                        .toList(),
                createRanking());
    }

    private static ControllerResponse.RootRanking createRanking() {
        Position root = PositionCodec.encode(Coordinate.parse(GIANT_ROOT), RootDepths.DEFAULT);
        return new ControllerResponse.RootRanking(
                List.of(new ControllerResponse.HotRoot(root, 8000)),
                List.of(new ControllerResponse.LargeRoot(
                        root, new Usage(5_000_000, GIANT_PARTITION_COUNT * ARC_BYTES))));
    }

    private static ReplicaStatus createReplica(Placement placement, String nodeId, long sampleNumber) {
        Arc arc = placement.arc();
        boolean isOwner = arc.owners().contains(nodeId);
        long byteCount = isOwner ? ARC_BYTES : ARC_BYTES * (1 + arc.id() % 7) / 8;
        long ledSamples = nodeId.equals(placement.preferredLeader()) ? sampleNumber : 0;
        return new ReplicaStatus(
                arc,
                List.of(),
                placement.preferredLeader(),
                isOwner,
                new Usage(byteCount / 1000, byteCount),
                true,
                List.of(),
                List.of(),
                ledSamples * (arc.id() * arc.id() % 101),
                ledSamples * (isGiantPartition(arc) ? 5000 : 8),
                false,
                false,
                false,
                false,
                false,
                List.of(),
                List.of());
    }

    private static NodeReport createReport(Member member, List<ReplicaStatus> replicas) {
        List<CounterValue> counters = List.of(
                new CounterValue(
                        "reads",
                        replicas.stream().mapToLong(ReplicaStatus::readCount).sum()),
                new CounterValue(
                        "writes",
                        replicas.stream().mapToLong(ReplicaStatus::writeCount).sum()));
        long epoch = member.id().equals(STALE_NODE) ? EPOCH - 1 : EPOCH;
        return new NodeReport(
                member,
                member.id().equals(UNREACHABLE_NODE)
                        ? null
                        : new Response.NodeStatus(
                                        member.id(),
                                        "test",
                                        epoch,
                                        0,
                                        counters,
                                        replicas,
                                        Release.CURRENT,
                                        0,
                                        null,
                                        null)
                                .withMeasurements(counters, createTelemetry(member)));
    }

    /** The tail of the pages rose above the budget two minutes ago, for half a minute. */
    private static NodeTelemetry createTelemetry(Member member) {
        List<TrafficPeriod> periods = IntStream.range(0, 30)
                .mapToObj(age -> {
                    boolean isLate = age >= 11 && age < 14;
                    LatencyHistogram pages =
                            createHistogram(4000 + 40L * (age * age % 11), 1, isLate ? 40 : 4 + age % 2);
                    LatencyHistogram writes = createHistogram(900 + 20L * (age % 4), 5, isLate ? 90 : 11);
                    return new TrafficPeriod(10_000, pages, writes, isLate ? 2 : 0, new CallReport(pages, writes, 0));
                })
                .toList();
        return new NodeTelemetry(
                periods,
                new NodeDelays(false, member.id().equals(SLOW_NODE) ? 60_000 : 1000, 2000, List.of()),
                List.of(new NodeTelemetry.ReadRoot(
                        PositionCodec.encode(Coordinate.parse(READ_ROOT), RootDepths.DEFAULT), 7)),
                List.of(new FeedLag("search", 0, 2, 86_400)),
                /* hasArchive= */ true,
                new ArchiveLag(3, 3600L, false));
    }

    private static LatencyHistogram createHistogram(long count, long medianMillis, long tailMillis) {
        long[] counts = new long[LatencyHistogram.BUCKET_COUNT];
        counts[LatencyHistogram.findBucket(medianMillis * 1_000_000)] = count;
        counts[LatencyHistogram.findBucket(tailMillis * 1_000_000)] = count / 25;
        return LatencyHistogram.copyOf(counts, 0);
    }

    private static boolean isGiantPartition(Arc arc) {
        return arc.id() != Arc.CONTROLLER_ID && arc.id() <= GIANT_PARTITION_COUNT;
    }

    private static Position encodeOrder(long orderId) {
        return PositionCodec.encode(Coordinate.parse(GIANT_ROOT + "/orders/" + orderId), RootDepths.DEFAULT);
    }
}
