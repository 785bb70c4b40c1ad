package io.arcstore.client;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.Router;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Asks members for their status, each at most once. It runs on the loop of a router that has a topology. */
final class StatusQuery {
    /** Without a limit, the handshakes with 1,000 nodes delay each other beyond the timeout, and live nodes look dead. */
    private static final int MAX_ACTIVE_CALLS = 128;

    private final Router router;
    private final long timeoutNanos;
    private final Map<String, CompletableFuture<Response>> responsesByAddress = new HashMap<>();
    private final Queue<Runnable> queuedCalls = new ArrayDeque<>();
    private int activeCallCount;
    private boolean isStartingCalls;

    StatusQuery(Router router, Duration timeout) {
        this.router = router;
        this.timeoutNanos = timeout.toNanos();
    }

    Topology getTopology() {
        return Objects.requireNonNull(router.findTopology());
    }

    CompletableFuture<ClusterStatus> collectStatus() {
        return collectNewestReports().thenCompose(this::addRootRanking);
    }

    /** Asks only a controller leader that has just answered, so a lost controller does not delay the status. */
    private CompletableFuture<ClusterStatus> addRootRanking(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.getReplicas().stream()
                        .anyMatch(replica -> replica.arc().id() == Arc.CONTROLLER_ID
                                && node.member().id().equals(replica.leader())))
                .findFirst()
                .map(leader -> callNode(leader.member().address(), new ControllerRequest.RankRoots())
                        .thenApply(response -> response instanceof ControllerResponse.RootRanking roots
                                ? new ClusterStatus(status.topology(), status.nodes(), roots)
                                : status))
                .orElseGet(() -> CompletableFuture.completedFuture(status));
    }

    private CompletableFuture<ClusterStatus> collectNewestReports() {
        return collectReports().thenCompose(status -> {
            for (CompletableFuture<Response> response : responsesByAddress.values()) {
                if (response.join() instanceof Response.ErrorResponse errorResponse
                        && errorResponse.code() == ErrorCode.FORBIDDEN) {
                    throw new ArcstoreException(errorResponse.code(), errorResponse.message());
                }
            }
            Topology known = status.topology();
            NodeReport newest = Collections.max(status.nodes(), Comparator.comparingLong(NodeReport::getEpoch));
            if (newest.getEpoch() <= known.getEpoch()) {
                return CompletableFuture.completedFuture(status);
            }
            return callNode(newest.member().address(), new Request.GetTopology(known.getEpoch()))
                    .thenCompose(response -> {
                        if (response instanceof Response.TopologyResult result && known.canApply(result.delta())) {
                            router.adoptTopology(known.apply(result.delta()));
                        }
                        return collectReports();
                    });
        });
    }

    /** Yields the report of {@code member}, which counts as unreachable if another node answers at its address. */
    CompletableFuture<NodeReport> fetchReport(Member member) {
        return responsesByAddress
                .computeIfAbsent(member.address(), address -> callNode(address, new Request.GetNodeStatus()))
                .thenApply(response -> new NodeReport(
                        member,
                        response instanceof Response.NodeStatus status && isFromMember(status, member)
                                ? status
                                : null));
    }

    /** Yields the leader of {@code arcId} that {@code member} reaches, if any. A token with prefixes may ask this too. */
    CompletableFuture<Optional<String>> fetchLeaderHint(Member member, long arcId) {
        return callNode(member.id(), new Request.Probe(arcId, null, /* isLeaderQuery= */ true))
                .thenApply(response -> response instanceof Response.ProbeResult result
                        ? Optional.ofNullable(result.leaderHint())
                        : Optional.empty());
    }

    private boolean isFromMember(Response.NodeStatus status, Member member) {
        return status.nodeId().equals(member.id())
                && (status.clusterId() == null || getTopology().getClusterId().equals(status.clusterId()));
    }

    private CompletableFuture<ClusterStatus> collectReports() {
        Topology topology = getTopology();
        List<CompletableFuture<NodeReport>> reports =
                topology.getCluster().members().stream().map(this::fetchReport).toList();
        return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> new ClusterStatus(
                        topology, reports.stream().map(CompletableFuture::join).toList()));
    }

    private CompletableFuture<Response> callNode(String node, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        queuedCalls.add(() -> router.callNode(node, request, timeoutNanos, result -> {
            activeCallCount--;
            startQueuedCalls();
            response.complete(result);
        }));
        startQueuedCalls();
        return response;
    }

    /** A call can fail before it returns, so a nested invocation leaves the queue to the outer one. */
    private void startQueuedCalls() {
        if (isStartingCalls) {
            return;
        }
        isStartingCalls = true;
        while (activeCallCount < MAX_ACTIVE_CALLS && !queuedCalls.isEmpty()) {
            activeCallCount++;
            queuedCalls.remove().run();
        }
        isStartingCalls = false;
    }
}
