package io.arcstore.client;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.routing.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the owners of a subtree for their descriptors and leaders. It does not wait for the remaining owners of an arc
 * once a majority names one leader, so a paused node does not delay it. The roots of a subtree above the root
 * depth can hash to any arc, so that query lists every arc and waits for every owner. A token with prefixes gets no
 * status, so it asks each owner only for the leader of each arc.
 */
final class LocationQuery {
    private final Router router;
    private final StatusQuery statusQuery;
    private final boolean isAboveRoot;
    private final Interval interval;
    private final Map<String, CompletableFuture<Void>> requestsByNode = new HashMap<>();
    private final Map<String, NodeReport> reportsByNode = new HashMap<>();
    private final boolean canReadStatus;
    private final Map<ReplicaKey, CompletableFuture<Void>> probesByReplica = new HashMap<>();
    private final Map<Long, List<String>> leaderHintsByArc = new HashMap<>();

    private record ReplicaKey(long arcId, String nodeId) {}

    LocationQuery(Router router, Duration timeout, String coordinate, boolean canReadStatus) {
        this.canReadStatus = canReadStatus;
        this.router = router;
        this.statusQuery = new StatusQuery(router, timeout);
        RootDepths rootDepths = statusQuery.getTopology().getSettings().rootDepths();
        Coordinate parsed = Coordinate.parse(coordinate);
        this.isAboveRoot = rootDepths.isAboveRoot(parsed);
        this.interval = isAboveRoot ? Interval.ALL : Interval.ofSubtree(PositionCodec.encode(parsed, rootDepths));
    }

    CompletableFuture<Location> findLocation() {
        List<Arc> arcs = router.findArcs(interval);
        CompletableFuture<?>[] awaited = arcs.stream()
                .filter(arc -> !hasMajorityForLeader(arc))
                .flatMap(arc -> arc.owners().stream()
                        .map(statusQuery.getTopology()::findMember)
                        .filter(Objects::nonNull)
                        .map(member -> canReadStatus ? requestReport(member) : requestLeaderHint(member, arc.id())))
                .distinct()
                .filter(request -> !request.isDone())
                .toArray(CompletableFuture<?>[]::new);
        if (awaited.length > 0) {
            CompletableFuture<?> progress =
                    isAboveRoot ? CompletableFuture.allOf(awaited) : CompletableFuture.anyOf(awaited);
            return progress.thenCompose(unused -> findLocation());
        }
        return CompletableFuture.completedFuture(new Location(
                statusQuery.getTopology().getEpoch(),
                arcs.stream().map(this::describeArc).toList()));
    }

    private Location.ArcLocation describeArc(Arc arc) {
        String leader = findMostFrequent(listNamedLeaders(arc));
        return isAboveRoot
                ? new Location.ArcLocation(arc.id(), leader, arc.owners())
                : new Location.ArcLocation(arc.id(), leader, arc.owners(), Location.Piece.of(arc.extent(), interval));
    }

    private CompletableFuture<Void> requestReport(Member member) {
        return requestsByNode.computeIfAbsent(
                member.id(), id -> statusQuery.fetchReport(member).thenAccept(this::recordReport));
    }

    private CompletableFuture<Void> requestLeaderHint(Member member, long arcId) {
        List<String> hints = leaderHintsByArc.computeIfAbsent(arcId, id -> new ArrayList<>());
        return probesByReplica.computeIfAbsent(
                new ReplicaKey(arcId, member.id()),
                key -> statusQuery.fetchLeaderHint(member, arcId).thenAccept(hint -> hint.ifPresent(hints::add)));
    }

    private void recordReport(NodeReport report) {
        reportsByNode.put(report.member().id(), report);
        for (ReplicaStatus replica : report.getReplicas()) {
            router.learnDescriptor(replica.arc());
            replica.lastSplitChildren().forEach(router::learnDescriptor);
        }
    }

    private boolean hasMajorityForLeader(Arc arc) {
        List<String> leaders = listNamedLeaders(arc);
        return 2 * Collections.frequency(leaders, findMostFrequent(leaders))
                > arc.owners().size();
    }

    private List<String> listNamedLeaders(Arc arc) {
        if (!canReadStatus) {
            return leaderHintsByArc.getOrDefault(arc.id(), List.of());
        }
        return arc.owners().stream()
                .map(reportsByNode::get)
                .filter(Objects::nonNull)
                .flatMap(report -> report.getReplicas().stream())
                .filter(replica -> replica.arc().id() == arc.id())
                .map(ReplicaStatus::leader)
                .filter(Objects::nonNull)
                .toList();
    }

    private static @Nullable String findMostFrequent(List<String> nodeIds) {
        return nodeIds.stream()
                .max(Comparator.comparingInt(nodeId -> Collections.frequency(nodeIds, nodeId)))
                .orElse(null);
    }
}
