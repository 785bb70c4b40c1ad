package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.Feature;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.ZoneOutage;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.NodeReadiness;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ResumeBlockers;
import io.arcstore.protocol.StalenessEvidence;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What follows from the reports of all nodes together.
 *
 * @param awaitedNodesByArc for each arc that cannot elect a leader, the unreachable nodes that it waits for
 * @param arcsAwaitingController the arcs whose owners are all reachable, but which cannot recover from their restarts until
 *     the controller has a leader
 * @param arcsWithLogLoss the arcs that have no leader because a majority of their owners has lost log entries, or all their replicas
 * @param resumeBlockers the nodes that would make a resume fail; empty unless the cluster is draining
 * @param stalenessEvidence why the nodes distrust their disks; empty unless that keeps an arc or a node from serving
 * @param isRivalAnswering whether a node of another history of the cluster answers, which rules out an override
 */
public record StatusSummary(
        Backlog backlog,
        Map<Long, Set<String>> awaitedNodesByArc,
        List<Long> arcsAwaitingController,
        List<Long> arcsWithLogLoss,
        List<ControllerResponse.Blocker> resumeBlockers,
        List<String> stalenessEvidence,
        boolean isRivalAnswering,
        Map<String, String> statesByNodeId) {
    public static StatusSummary compute(ClusterStatus status) {
        List<Response.NodeStatus> statuses = status.nodes().stream()
                .map(NodeReport::status)
                .filter(Objects::nonNull)
                .toList();
        Map<Long, Set<String>> awaitedNodes = new TreeMap<>();
        statuses.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> !replica.awaitedNodes().isEmpty())
                .forEach(replica -> awaitedNodes
                        .computeIfAbsent(replica.arc().id(), _ -> new TreeSet<>())
                        .addAll(replica.awaitedNodes()));
        boolean isControllerAwaitingNodes = awaitedNodes.containsKey(Arc.CONTROLLER_ID);
        addArcsWithoutMajority(status.topology(), statuses, awaitedNodes);
        addChildrenOfWaitingArcs(status.topology(), statuses, awaitedNodes);
        Backlog backlog = Backlog.compute(status.topology(), statuses);
        boolean hasController = statuses.stream()
                .flatMap(node -> node.replicas().stream())
                .anyMatch(replica -> replica.arc().id() == Arc.CONTROLLER_ID
                        && isMajority(replica.liveVoters().size(), replica.arc()));
        List<Long> arcsAwaitingController = hasController ? List.of() : findArcsAwaitingController(statuses);
        return new StatusSummary(
                backlog,
                awaitedNodes,
                arcsAwaitingController,
                Stream.concat(
                                findArcsWithoutReplica(status, List.of()).stream(),
                                statuses.stream()
                                        .flatMap(node -> node.replicas().stream())
                                        .filter(ReplicaStatus::isBlockedByLogLoss)
                                        .map(replica -> replica.arc().id()))
                        .distinct()
                        .sorted()
                        .toList(),
                status.isDraining() ? ResumeBlockers.findNodeBlockers(status.topology(), statuses, backlog) : List.of(),
                describeEvidence(
                        statuses, !hasController && (!isControllerAwaitingNodes || !arcsAwaitingController.isEmpty())),
                streamEvidence(statuses).anyMatch(StalenessEvidence::isRivalAnswering),
                status.nodes().stream()
                        .collect(Collectors.toMap(
                                node -> node.member().id(), node -> describeState(node, status.topology()))));
    }

    /** Returns what {@link #describeState} has found for {@code node}. */
    public String getState(NodeReport node) {
        return Objects.requireNonNull(statesByNodeId.get(node.member().id()));
    }

    /** Returns the arcs that no node reports, although each owner has their placement or is in {@code lostNodeIds}. */
    public static List<Long> findArcsWithoutReplica(ClusterStatus status, List<String> lostNodeIds) {
        Set<Long> reportedArcIds = status.nodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        Map<String, Long> epochsByNodeId = status.nodes().stream()
                .collect(Collectors.toMap(
                        node -> node.member().id(),
                        node -> node.status() == null ? 0 : node.status().epoch()));
        return status.topology().getPlacements().stream()
                .filter(row -> !reportedArcIds.contains(row.arc().id())
                        && row.getInvolvedNodes().stream()
                                .allMatch(nodeId -> lostNodeIds.contains(nodeId)
                                        || epochsByNodeId.getOrDefault(nodeId, 0L) >= row.updatedEpoch()))
                .map(row -> row.arc().id())
                .toList();
    }

    public static long countReplicas(NodeReport node) {
        return streamDataReplicas(node).count();
    }

    public static long countLeaders(NodeReport node) {
        return streamDataReplicas(node)
                .filter(replica -> node.member().id().equals(replica.leader()))
                .count();
    }

    public static long countRecoveringReplicas(NodeReport node, Topology topology) {
        return node.status() == null
                ? 0
                : NodeReadiness.compute(node.status(), topology).recoveringReplicaCount();
    }

    /** Returns the most severe condition of {@code node}. Only a ready node is {@code up}. */
    public static String describeState(NodeReport node, Topology topology) {
        if (node.status() == null) {
            return "unreachable";
        }
        NodeReadiness readiness = NodeReadiness.compute(node.status(), topology);
        if (readiness.hasHistoryConflict()) {
            return "conflicted";
        }
        if (readiness.isDiskStalled()) {
            return "stalled";
        }
        if (countDamagedReplicas(node) > 0) {
            return "damaged";
        }
        if (node.member().isLeaving()) {
            return "leaving";
        }
        if (readiness.recoveringReplicaCount() > 0) {
            return "recovering";
        }
        return readiness.isReady() ? "up" : "leaderless";
    }

    public static Set<String> findUnreachableNodeIds(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> !node.isReachable())
                .map(node -> node.member().id())
                .collect(Collectors.toSet());
    }

    /** Returns the outages that hold back a rebuild until an operator decides. */
    public static List<ZoneOutage> findZoneOutages(ClusterStatus status) {
        Topology topology = status.topology();
        return ZoneOutage.findAll(topology, findUnreachableNodeIds(status)).stream()
                .filter(outage -> topology.isEnabled(Feature.MAINTENANCE) && outage.isUnattended(topology.getCluster()))
                .toList();
    }

    public static boolean isDiskFull(NodeReport node) {
        DiskSpace space = node.status() == null ? null : node.status().diskSpace();
        return space != null && space.isFull();
    }

    public static long countDamagedReplicas(NodeReport node) {
        return node.getReplicas().stream().filter(ReplicaStatus::isDamaged).count();
    }

    /** No replica reports an arc whose owners are all unreachable or empty. */
    private static void addArcsWithoutMajority(
            Topology topology, List<Response.NodeStatus> statuses, Map<Long, Set<String>> awaitedNodes) {
        Set<String> reachableIds =
                statuses.stream().map(Response.NodeStatus::nodeId).collect(Collectors.toSet());
        Set<Long> ledArcIds = findLedArcIds(statuses);
        for (Placement row : topology.getPlacements()) {
            Set<String> unreachableIds = new TreeSet<>(row.arc().owners());
            unreachableIds.removeAll(reachableIds);
            if (isMajority(unreachableIds.size(), row.arc())
                    && !ledArcIds.contains(row.arc().id())) {
                awaitedNodes.putIfAbsent(row.arc().id(), unreachableIds);
            }
        }
    }

    /** An owner that has missed a split cannot vote in the child arc before the parent has a leader. */
    private static void addChildrenOfWaitingArcs(
            Topology topology, List<Response.NodeStatus> statuses, Map<Long, Set<String>> awaitedNodes) {
        Set<Long> ledArcIds = findLedArcIds(statuses);
        for (Response.NodeStatus node : statuses) {
            for (ReplicaStatus replica : node.replicas()) {
                Arc parent = replica.arc();
                Placement row = topology.findPlacement(parent.id());
                Set<String> nodeIds = awaitedNodes.get(parent.id());
                if (nodeIds != null && row != null && row.arc().splitEpoch() > parent.splitEpoch()) {
                    topology.getArcIndex().findOverlapping(parent.extent().interval()).stream()
                            .filter(child -> child.owners().contains(node.nodeId()) && !ledArcIds.contains(child.id()))
                            .forEach(child -> awaitedNodes.putIfAbsent(child.id(), nodeIds));
                }
            }
        }
    }

    private static Set<Long> findLedArcIds(List<Response.NodeStatus> statuses) {
        return statuses.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> isMajority(replica.liveVoters().size(), replica.arc()))
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
    }

    private static List<String> describeEvidence(List<Response.NodeStatus> statuses, boolean isRecoveryPending) {
        long epoch =
                statuses.stream().mapToLong(Response.NodeStatus::epoch).max().orElse(0);
        Stream<String> nodeEvidence = streamEvidence(statuses)
                .filter(evidence -> isRecoveryPending || evidence.stopsNode())
                .flatMap(evidence -> evidence.describeAgainst(epoch).stream());
        Stream<String> arcEvidence = statuses.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(ReplicaStatus::isBlockedByOldCopies)
                .map(_ -> "every owner of some arcs had synced log records that its present disk lacks");
        return Stream.concat(nodeEvidence, arcEvidence).distinct().toList();
    }

    private static Stream<StalenessEvidence> streamEvidence(List<Response.NodeStatus> statuses) {
        return statuses.stream().map(Response.NodeStatus::stalenessEvidence).filter(Objects::nonNull);
    }

    private static List<Long> findArcsAwaitingController(List<Response.NodeStatus> statuses) {
        Map<Long, List<ReplicaStatus>> replicasByArc = statuses.stream()
                .flatMap(node -> node.replicas().stream())
                .collect(Collectors.groupingBy(replica -> replica.arc().id(), TreeMap::new, Collectors.toList()));
        return replicasByArc.entrySet().stream()
                .filter(arc -> arc.getKey() != Arc.CONTROLLER_ID && needsController(arc.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean needsController(List<ReplicaStatus> replicas) {
        Arc arc = replicas.getFirst().arc();
        return replicas.size() >= arc.owners().size()
                && replicas.stream()
                        .allMatch(replica -> replica.awaitedNodes().isEmpty()
                                && replica.liveVoters().isEmpty()
                                && !replica.isBlockedByLogLoss()
                                && !replica.isBlockedByOldCopies())
                && !isMajority(replicas.stream().filter(ReplicaStatus::isVoter).count(), arc);
    }

    private static boolean isMajority(long nodeCount, Arc arc) {
        return 2 * nodeCount > arc.owners().size();
    }

    private static Stream<ReplicaStatus> streamDataReplicas(NodeReport node) {
        return node.getReplicas().stream().filter(replica -> replica.arc().id() != Arc.CONTROLLER_ID);
    }
}
