package io.arcstore.controller;

import io.arcstore.model.ClusterState;
import io.arcstore.model.Feature;
import io.arcstore.model.Maintenance;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.ZoneOutage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Decides which members have failed, so that their replicas are rebuilt elsewhere: those that have been down for the rebuild delay, and
 * those whose rebuild an operator has requested.
 *
 * <p>A member in maintenance or in a {@link ZoneOutage} is exempt. Its delay restarts when the exemption ends, since the nodes of a zone
 * return one after another.
 */
final class RebuildPolicy {
    /** The members of a zone that stop together count as down at different times, so a rebuild waits longer than that. */
    private static final double MIN_DELAY_IN_REPORT_AGES = 1.5;

    private final ControllerHost host;
    private final ReportTable reports;
    private final Map<Maintenance, Long> maintenanceStartNanos = new HashMap<>();
    private final Map<String, Long> lastExemptNanos = new HashMap<>();
    private List<ZoneOutage> outages = List.of();

    RebuildPolicy(ControllerHost host, ReportTable reports) {
        this.host = host;
        this.reports = reports;
    }

    boolean isFailed(String nodeId) {
        Topology topology = host.getTopology();
        ClusterState cluster = topology.getCluster();
        if (!reports.isDown(nodeId, 0) || cluster.listMaintenanceNodeIds().contains(nodeId)) {
            return false;
        }
        long delayNanos =
                Math.max(TimeUnit.MILLISECONDS.toNanos(cluster.settings().rebuildDelayMillis()), (long)
                        (MIN_DELAY_IN_REPORT_AGES * StatusReporter.getMaxReportAgeNanos(host)));
        Long exemptNanos = lastExemptNanos.get(nodeId);
        return cluster.failedNodeIds().contains(nodeId)
                || (reports.isDown(nodeId, delayNanos)
                        && (exemptNanos == null || getNanos() - exemptNanos > delayNanos));
    }

    /** Counts the zones whose outage holds back a rebuild. */
    int countZoneOutages() {
        return outages.size();
    }

    /** Restarts the delays of the exempt members. It is called at every tick. */
    void updateExemptions() {
        Topology topology = host.getTopology();
        if (!topology.isEnabled(Feature.MAINTENANCE)) {
            return;
        }
        ClusterState cluster = topology.getCluster();
        Set<String> downNodeIds = cluster.members().stream()
                .map(Member::id)
                .filter(nodeId -> reports.isDown(nodeId, 0))
                .collect(Collectors.toSet());
        List<ZoneOutage> allOutages = ZoneOutage.findAll(topology, downNodeIds);
        Set<String> exemptNodeIds = new HashSet<>(cluster.listMaintenanceNodeIds());
        outages = allOutages.stream()
                .filter(outage -> outage.isUnattended(cluster))
                .toList();
        allOutages.forEach(outage -> exemptNodeIds.addAll(outage.downNodeIds()));
        exemptNodeIds.forEach(nodeId -> lastExemptNanos.put(nodeId, getNanos()));
    }

    /** Ends each maintenance that has expired, and each requested rebuild of a member that has returned. */
    void removeEndedRequests(TopologyDraft draft) {
        Topology topology = draft.getBase();
        ClusterState cluster = topology.getCluster();
        maintenanceStartNanos.keySet().retainAll(cluster.maintenances());
        draft.editCluster(edited -> {
            edited.maintenances = cluster.maintenances().stream()
                    .filter(maintenance -> topology.findMember(maintenance.nodeId()) != null && !isExpired(maintenance))
                    .toList();
            edited.failedNodeIds = cluster.failedNodeIds().stream()
                    .filter(nodeId -> topology.findMember(nodeId) != null && !reports.isReachable(nodeId))
                    .toList();
        });
    }

    /** Records the members that have failed, and starts a rebalancing for those that can take replicas again. Returns whether it did. */
    boolean updateEvacuatedMembers(TopologyDraft draft) {
        ClusterState cluster = draft.getBase().getCluster();
        if (!draft.getBase().isEnabled(Feature.MAINTENANCE)) {
            return false;
        }
        List<String> returnedNodeIds = cluster.listEvacuatedNodeIdsOutsideMaintenance().stream()
                .filter(nodeId -> draft.getBase().findMember(nodeId) != null && reports.isReachable(nodeId))
                .toList();
        draft.editCluster(edited -> {
            edited.evacuatedNodeIds = cluster.members().stream()
                    .map(Member::id)
                    .filter(nodeId -> isFailed(nodeId)
                            || (cluster.evacuatedNodeIds().contains(nodeId) && !returnedNodeIds.contains(nodeId)))
                    .toList();
            edited.isRebalancing |= !returnedNodeIds.isEmpty();
        });
        return !returnedNodeIds.isEmpty();
    }

    private boolean isExpired(Maintenance maintenance) {
        long startNanos = maintenanceStartNanos.computeIfAbsent(maintenance, _ -> getNanos());
        return getNanos() - startNanos >= TimeUnit.MILLISECONDS.toNanos(maintenance.durationMillis());
    }

    private long getNanos() {
        return host.getScheduler().getNanos();
    }
}
