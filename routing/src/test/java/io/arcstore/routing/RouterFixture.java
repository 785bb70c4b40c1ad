package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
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
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A router on a manual clock. The cluster starts with one arc on n1, n2 and n3, led by n1. Nodes that are not paused
 * answer topology requests and probes by themselves; every other request waits in {@link #sent} for the test.
 */
final class RouterFixture extends ManualScheduler {
    static final int TIMEOUT_MILLIS = 3000;
    static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
    static final List<String> OWNERS = List.of("n1", "n2", "n3");
    static final Arc ARC = Arc.createInitial(1, new Extent(Interval.ALL, null), OWNERS);

    static final long APPLIED_INDEX = 1;

    final Queue<Sent> sent = new ArrayDeque<>();
    final Set<String> pausedNodes = new HashSet<>();
    final Set<String> slowNodes = new HashSet<>();
    final List<String> probedNodes = new ArrayList<>();

    /** Replaces the answer of a node to probes, which otherwise confirms every tentative result. */
    final Map<String, Response.ProbeResult> probeResults = new HashMap<>();

    ToLongFunction<String> roundTripNanos = node -> 0;
    Consumer<Sent> requestListener = sent::add;
    final Router router;

    /** What the nodes answer to leader queries. */
    String leaderHint = "n1";

    Topology topology = createTopology(1, ARC);

    record Sent(String node, long callId, Request request) {
        Request.Read asRead() {
            return request instanceof Request.TentativeRead tentative ? tentative.read() : (Request.Read) request;
        }

        Request.Write asWrite() {
            return (Request.Write) request;
        }
    }

    /** The callbacks of one call. Its getters check that there was exactly one. */
    record Completion<T>(List<T> results, List<ArcstoreException> failures) {
        Completion() {
            this(new ArrayList<>(), new ArrayList<>());
        }

        boolean isPending() {
            return results.isEmpty() && failures.isEmpty();
        }

        T getResult() {
            assertThat(failures).isEmpty();
            assertThat(results).hasSize(1);
            return results.get(0);
        }

        ErrorCode getErrorCode() {
            assertThat(results).isEmpty();
            assertThat(failures).hasSize(1);
            return failures.get(0).getCode();
        }
    }

    RouterFixture() {
        this(RequestClass.MIXED);
    }

    RouterFixture(RequestClass requestClass) {
        router = new Router(
                this, new SplittableRandom(1), this::recordRequest, List.of("n1:1"), requestClass, new SeenPositions());
        OWNERS.forEach(node -> router.callNode(node, new Request.GetTopology(0), TIMEOUT_NANOS, response -> {}));
        advanceMillis(1000);
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    static Topology createTopology(long epoch, Arc arc) {
        List<Member> members = Stream.of("n1", "n2", "n3", "n4")
                .filter(node -> OWNERS.contains(node) || arc.owners().contains(node))
                .map(node -> new Member(node, node + ":1", "zone", node, 1, false))
                .toList();
        List<Placement> placements = Stream.of(arc, Arc.createInitial(Arc.CONTROLLER_ID, Arc.CONTROLLER_EXTENT, OWNERS))
                .map(each -> new Placement(epoch, each, each.owners().get(0), Fence.NONE, null, null))
                .toList();
        ClusterState cluster = new ClusterState(epoch, ClusterSettings.DEFAULT, members, List.of(), List.of());
        return Topology.create(new TopologyDelta("cluster", 0, epoch, cluster, placements));
    }

    static Position encodePosition(String coordinate) {
        return PositionCodec.encode(Coordinate.parse(coordinate), RootDepths.DEFAULT);
    }

    /** Returns the two child arcs of {@link #ARC} after a split before {@code coordinate} at log index {@code splitIndex}. */
    static List<Arc> splitArc(String coordinate, long splitIndex) {
        Position boundary = encodePosition(coordinate);
        return List.of(
                ARC.createChildArc(1, new Extent(new Interval(Position.MIN, boundary), null), splitIndex, 2),
                ARC.createChildArc(2, new Extent(new Interval(boundary, Position.MAX), null), splitIndex, 2));
    }

    static Response.ErrorResponse createStaleEpoch(List<Arc> routes) {
        return new Response.ErrorResponse(ErrorCode.STALE_EPOCH, "stale", false, 1, 0, "n1", routes);
    }

    Completion<Page> startRead(String coordinate, Subring... subrings) {
        Completion<Page> call = new Completion<>();
        router.read(coordinate, List.of(subrings), TIMEOUT_NANOS, call.results()::add, call.failures()::add);
        return call;
    }

    Completion<Long> startWrite(Operation... operations) {
        Completion<Long> call = new Completion<>();
        router.write(List.of(operations), TIMEOUT_NANOS, call.results()::add, call.failures()::add);
        return call;
    }

    /** Removes the only request that was sent since the last call, which must have gone to {@code expectedNode}. */
    Sent takeRequest(String expectedNode) {
        assertThat(sent).extracting(Sent::node).containsExactly(expectedNode);
        return sent.remove();
    }

    void sendResponse(Sent request, Response response) {
        router.onResponse(request.callId(), response);
    }

    void answerRead(Sent request) {
        sendResponse(request, createReadResult(request));
    }

    /** Answers as a follower. */
    void answerTentatively(Sent request) {
        List<Long> voterIds = OWNERS.stream()
                .filter(node -> !node.equals(request.node()))
                .map(RouterFixture::getIncarnationId)
                .toList();
        sendResponse(
                request,
                new Response.TentativeResult(
                        createReadResult(request),
                        0,
                        voterIds.get(0),
                        voterIds.get(1),
                        APPLIED_INDEX,
                        slowNodes.contains(request.node())));
    }

    static long getIncarnationId(String node) {
        return OWNERS.indexOf(node) + 1L;
    }

    private static Response.ReadResult createReadResult(Sent request) {
        List<String> nodes = request.request() instanceof Request.TentativeRead tentative
                ? List.of(request.node(), tentative.confirmingVoterId())
                : List.of(request.node());
        return new Response.ReadResult(1, APPLIED_INDEX, nodes, List.of(new ScanResult(List.of(), false)));
    }

    private void recordRequest(String address, String nodeId, long callId, Request request) {
        String node = address.substring(0, address.indexOf(':'));
        if (request instanceof Request.GetTopology get) {
            answerFromMemory(node, callId, () -> new Response.TopologyResult(topology.getDeltaSince(get.baseEpoch())));
        } else if (request instanceof Request.Probe) {
            probedNodes.add(node);
            answerFromMemory(
                    node,
                    callId,
                    () -> probeResults.getOrDefault(
                            node,
                            new Response.ProbeResult(
                                    getIncarnationId(node), 1, APPLIED_INDEX, slowNodes.contains(node), leaderHint)));
        } else {
            requestListener.accept(new Sent(node, callId, request));
        }
    }

    private void answerFromMemory(String node, long callId, Supplier<Response> response) {
        if (!pausedNodes.contains(node)) {
            schedule(roundTripNanos.applyAsLong(node), () -> router.onResponse(callId, response.get()));
        }
    }
}
