package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.IntentReport;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.VisibleIntent;
import io.arcstore.protocol.wire.Codec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a router of its own through the split of a root, with answers from memory. The JVM loads classes and links lambdas at their first
 * execution, and at a real split that would block an I/O thread for tens of milliseconds. See journal/code-warm-up.md.
 */
public final class SplitRehearsal implements Scheduler {
    private static final int PAGE_COUNT = 20;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final String ROOT = "sellers/1";
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
    private static final byte[] JSON = "{}".getBytes(StandardCharsets.UTF_8);
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument("profile"), Subring.of("orders").withLimit(2).withDescendingOrder());

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Router router = new Router(this, new SplittableRandom(1), this::answerRequest, List.of());
    private final Arc parent = Arc.createInitial(1, new Extent(Interval.ALL, null), NODE_IDS);
    private final List<Arc> partitions = createPartitions();
    private int documentCount;

    private SplitRehearsal() {}

    /** Returns the number of documents that the pages have returned. It may run on any thread. */
    public static int runPages() {
        SplitRehearsal rehearsal = new SplitRehearsal();
        rehearsal.router.adoptTopology(createTopology(1, List.of(rehearsal.parent)));
        for (int index = 0; index < PAGE_COUNT; index++) {
            rehearsal.readPage();
            rehearsal.router.adoptTopology(createTopology(2 + index, rehearsal.partitions));
        }
        return rehearsal.documentCount;
    }

    @Override
    public long getNanos() {
        return 1;
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    @Override
    public void defer(Runnable task) {
        tasks.add(task);
    }

    /** The clock never advances. */
    @Override
    public void schedule(long delayNanos, Runnable task) {}

    private void readPage() {
        router.read(
                ROOT,
                PAGE,
                TIMEOUT_NANOS,
                page -> page.subrings()
                        .forEach(subring -> documentCount += subring.documents().size()),
                failure -> {});
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void answerRequest(String address, @Nullable String nodeId, long callId, Request request) {
        Request received = copyByCodec(Request.class, request);
        Request inner = received instanceof Request.TentativeRead tentative ? tentative.read() : received;
        Response response = inner instanceof Request.Read read
                ? answerRead(read)
                : new Response.ProbeResult(1, 1, 1, /* isNodeSlow= */ false);
        tasks.add(() -> router.onResponse(callId, copyByCodec(Response.class, response)));
    }

    /** Each stripe has one order, and a visible intent for another. */
    private Response answerRead(Request.Read read) {
        PartitionStep step = read.partitionStep();
        if (step == null) {
            return new Response.ErrorResponse(ErrorCode.STALE_EPOCH, "split", false, 1, 0, "n1", partitions);
        }
        List<ScanResult> results = new ArrayList<>();
        List<IntentOverlay> overlays = new ArrayList<>();
        boolean hasResults = step.kind() != PartitionStep.Kind.VALIDATE
                || !step.putIntentIds().isEmpty();
        for (Scan scan : hasResults ? read.scans() : List.<Scan>of()) {
            Position position = scan.interval().start();
            if (scan.isDescending()) {
                position = encodePath("orders/" + read.arcId());
                overlays.add(createOverlay(results.size(), scan, read.arcId()));
            }
            results.add(new ScanResult(List.of(new StoredDocument(position, 1, JSON)), false));
        }
        IntentReport report = new IntentReport(overlays, List.of(new VisibleIntent(read.arcId(), 2)));
        return new Response.ReadResult(1, 1, NODE_IDS, results, new PartitionStep.State(1, "n1", report));
    }

    private IntentOverlay createOverlay(int scanIndex, Scan scan, long arcId) {
        Arc primary = partitions.get(partitions.size() - 1);
        IntentOverlay.DeferredPut put = new IntentOverlay.DeferredPut(encodePath("orders/1" + arcId), JSON.length);
        return new IntentOverlay(
                scanIndex,
                scan.interval(),
                /* needsRemainder= */ false,
                List.of(new IntentOverlay.Intent(
                        arcId, primary.id(), primary.splitEpoch(), List.of(), List.of(put), List.of())));
    }

    private List<Arc> createPartitions() {
        Position orders = encodePath("orders");
        Interval striped = Interval.ofDescendants(orders);
        List<Arc> arcs = new ArrayList<>();
        for (Extent extent : List.of(
                new Extent(new Interval(Position.MIN, striped.start()), null),
                new Extent(striped, new Stripe(0, 2, orders.bytes().length)),
                new Extent(striped, new Stripe(1, 2, orders.bytes().length)),
                new Extent(new Interval(striped.end(), Position.MAX), null))) {
            arcs.add(parent.createChildArc(1L + arcs.size(), extent, 2, 2));
        }
        return arcs;
    }

    private static Topology createTopology(long epoch, List<Arc> arcs) {
        List<Member> members = NODE_IDS.stream()
                .map(nodeId -> new Member(nodeId, nodeId + ":1", nodeId, nodeId, 1, false))
                .toList();
        Arc controller = Arc.createInitial(Arc.CONTROLLER_ID, Arc.CONTROLLER_EXTENT, NODE_IDS);
        List<Placement> placements = Stream.concat(arcs.stream(), Stream.of(controller))
                .map(arc -> new Placement(epoch, arc, "n1", Fence.NONE, null, null))
                .toList();
        ClusterState cluster = new ClusterState(epoch, ClusterSettings.DEFAULT, members, List.of(), List.of());
        TopologyDelta whole = new TopologyDelta("rehearsal", 0, epoch, cluster, placements);
        return Topology.create(copyByCodec(TopologyDelta.class, whole));
    }

    private static <T> T copyByCodec(Class<T> type, T value) {
        return Codec.of(type).decode(Codec.of(type).encode(value));
    }

    private static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(ROOT + "/" + path), RootDepths.DEFAULT);
    }
}
