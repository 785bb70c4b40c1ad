package io.arcstore.model;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One of several zones, in which at least two members and more than half are down. Members that are leaving do not count, nor do
 * those that are down and hold no replica. So the last node of a zone counts as a node.
 *
 * @param downNodeIds the counted members of the zone that are down
 */
public record ZoneOutage(String zone, List<String> downNodeIds) {
    /** Returns the outages by ascending zone. */
    public static List<ZoneOutage> findAll(Topology topology, Set<String> downNodeIds) {
        if (downNodeIds.size() < 2) {
            return List.of();
        }
        Set<String> involvedNodeIds = topology.getPlacements().stream()
                .flatMap(row -> row.getInvolvedNodes().stream())
                .collect(Collectors.toSet());
        List<Member> members = topology.getCluster().members();
        if (members.stream().map(Member::zone).distinct().count() < 2) {
            return List.of();
        }
        Map<String, List<String>> nodeIdsByZone = members.stream()
                .filter(member -> !member.isLeaving())
                .filter(member -> !downNodeIds.contains(member.id()) || involvedNodeIds.contains(member.id()))
                .collect(Collectors.groupingBy(
                        Member::zone, TreeMap::new, Collectors.mapping(Member::id, Collectors.toList())));
        return nodeIdsByZone.entrySet().stream()
                .map(zone -> new ZoneOutage(
                        zone.getKey(),
                        zone.getValue().stream().filter(downNodeIds::contains).toList()))
                .filter(outage -> outage.downNodeIds.size()
                        > Math.max(
                                1,
                                nodeIdsByZone
                                                .getOrDefault(outage.zone, List.of())
                                                .size()
                                        / 2))
                .toList();
    }

    /** Returns whether one of the nodes is neither in maintenance nor being rebuilt on request. */
    public boolean isUnattended(ClusterState cluster) {
        List<String> maintenanceNodeIds = cluster.listMaintenanceNodeIds();
        return downNodeIds.stream()
                .anyMatch(nodeId -> !maintenanceNodeIds.contains(nodeId)
                        && !cluster.failedNodeIds().contains(nodeId));
    }
}
