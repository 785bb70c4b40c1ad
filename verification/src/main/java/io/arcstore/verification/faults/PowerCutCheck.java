package io.arcstore.verification.faults;

import io.arcstore.client.ClusterStatus;
import io.arcstore.model.Arc;
import io.arcstore.model.Feature;
import io.arcstore.model.Topology;
import io.arcstore.server.health.StatusSummary;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Reboots all nodes but an owner of the controller, and requires a leader of every arc that does not involve that node. */
record PowerCutCheck(
        ClusterProcesses processes,
        ClusterObserver observer,
        FaultInjector injector,
        Workload workload,
        Findings findings) {
    /** Leaves the owner stopped. */
    void cutPower(List<String> nodeIds, RandomGenerator random) {
        Topology topology = observer.confirmTopology();
        List<String> ownerIds = topology.getPlacement(Arc.CONTROLLER_ID).arc().owners();
        String missingId = ownerIds.get(random.nextInt(ownerIds.size()));
        findings.recordFault(Fault.POWER_CUT, List.of(missingId));
        if (random.nextBoolean()) {
            injector.injectFault(Fault.OLD_DISK);
        }
        processes.killNodesIfRunning(nodeIds);
        processes.startNodes(
                nodeIds.stream().filter(nodeId -> !nodeId.equals(missingId)).toList());
        if (!topology.isEnabled(Feature.PROVISIONAL_RECOVERY)) {
            return;
        }
        long startNanos = System.nanoTime();
        Waits.waitUntilEmpty(
                "leaders of the arcs without " + missingId, () -> findLeaderlessArcs(observer.getStatus(), missingId));
        findings.addEvidence(Promise.PROGRESS, 1);
        findings.logEvent("the arcs without " + missingId + " have leaders after "
                + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
        workload.getActiveRoots().parallelStream()
                .filter(root -> ClusterObserver.findArcs(topology, root.getCoordinate()).stream()
                        .noneMatch(arc -> arc.owners().contains(missingId)))
                .filter(root -> workload.putProfile(root).isEmpty())
                .forEach(_ -> findings.incrementCount("roots written without an owner of the controller"));
    }

    private static List<String> findLeaderlessArcs(ClusterStatus status, String missingId) {
        Set<Long> ledArcIds = status.nodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> !replica.liveVoters().isEmpty())
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        // An arc can also need the node for a move or a split that the old disk or the topology has missed.
        Set<Long> waitingArcIds = StatusSummary.compute(status).awaitedNodesByArc().entrySet().stream()
                .filter(arc -> arc.getValue().contains(missingId))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        return status.topology().getPlacements().stream()
                .filter(row -> !row.getInvolvedNodes().contains(missingId))
                .map(row -> row.arc().id())
                .filter(arcId -> !ledArcIds.contains(arcId) && !waitingArcIds.contains(arcId))
                .map(arcId -> "arc " + arcId)
                .toList();
    }
}
