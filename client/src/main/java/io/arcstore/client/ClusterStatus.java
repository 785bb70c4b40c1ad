package io.arcstore.client;

import io.arcstore.model.Topology;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.Objects;

/** The newest topology of any reachable member, and one report for each of its members. */
public record ClusterStatus(Topology topology, List<NodeReport> nodes, ControllerResponse.RootRanking roots) {
    /** Creates a status without a ranking of roots, as when the controller has no leader. */
    public ClusterStatus(Topology topology, List<NodeReport> nodes) {
        this(topology, nodes, ControllerResponse.RootRanking.EMPTY);
    }

    public long getEpoch() {
        return topology.getEpoch();
    }

    public boolean isDraining() {
        return topology.getCluster().isDraining();
    }

    /** Returns whether a reachable node runs a release whose formats await {@code cluster finalize-upgrade}. */
    public boolean isUpgradePending() {
        int enabledVersion = topology.getCluster().getVersion().enabled();
        return getNodeStatuses().stream()
                .anyMatch(node -> node.release() != null && node.release().formatVersion() > enabledVersion);
    }

    /** Returns the backlog of the reachable nodes. It is at least 1 for each pending move, split and member removal. */
    public long getBacklogRecords() {
        return getBacklog().getTotalRecords();
    }

    public Backlog getBacklog() {
        return Backlog.compute(topology, getNodeStatuses());
    }

    /** Returns the answers of the reachable nodes. */
    public List<Response.NodeStatus> getNodeStatuses() {
        return nodes.stream().map(NodeReport::status).filter(Objects::nonNull).toList();
    }
}
