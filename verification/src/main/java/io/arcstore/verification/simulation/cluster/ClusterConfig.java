package io.arcstore.verification.simulation.cluster;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Release;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.node.Node;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.port.NodePorts;
import io.arcstore.verification.simulation.environment.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a simulated cluster. Its nodes are named n1, n2 and so on.
 *
 * @param arcCount the number of equal data arcs, or {@link #PLANNED_ARCS}. Arc {@code i} starts on consecutive nodes
 *     from n{@code i}, which is its preferred leader. The controller starts on the last nodes, and prefers the very last.
 * @param release the release whose features the new cluster has enabled
 */
public record ClusterConfig(
        int nodeCount,
        int arcCount,
        ClusterSettings settings,
        NodeOptions options,
        NodeFactory nodeFactory,
        int zoneCount,
        Release release) {
    /** Selects the initial placement of a production cluster. */
    public static final int PLANNED_ARCS = 0;

    private static final String CLUSTER_ID = "simulated";
    private static final long HEAP_BYTES = 64 << 20;

    /** Creates the node of one process. A test may wrap the ports. */
    @FunctionalInterface
    public interface NodeFactory {
        Node createNode(String nodeId, NodeOptions options, NodePorts ports);
    }

    /** Returns the production settings and options, except that the planner is content with a given {@code arcCount}. */
    public static ClusterConfig of(int nodeCount, int arcCount) {
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        ClusterSettings settings = new ClusterSettings(
                defaults.replicationFactor(),
                defaults.rootDepths(),
                defaults.migrationBytesPerSecond(),
                defaults.maxArcBytes(),
                defaults.rebuildDelayMillis(),
                arcCount == PLANNED_ARCS ? defaults.replicasPerNode() : 0);
        return new ClusterConfig(
                nodeCount, arcCount, settings, NodeOptions.createDefault(HEAP_BYTES), Node::new, 1, Release.CURRENT);
    }

    public ClusterConfig withSettings(ClusterSettings newSettings) {
        return new ClusterConfig(nodeCount, arcCount, newSettings, options, nodeFactory, zoneCount, release);
    }

    public ClusterConfig withOptions(NodeOptions newOptions) {
        return new ClusterConfig(nodeCount, arcCount, settings, newOptions, nodeFactory, zoneCount, release);
    }

    public ClusterConfig withNodeFactory(NodeFactory newFactory) {
        return new ClusterConfig(nodeCount, arcCount, settings, options, newFactory, zoneCount, release);
    }

    public ClusterConfig withZoneCount(int newZoneCount) {
        return new ClusterConfig(nodeCount, arcCount, settings, options, nodeFactory, newZoneCount, release);
    }

    public ClusterConfig withRelease(Release newRelease) {
        return new ClusterConfig(nodeCount, arcCount, settings, options, nodeFactory, zoneCount, newRelease);
    }

    static Member createMember(String nodeId) {
        return createMember(nodeId, 0);
    }

    private static Member createMember(String nodeId, int zoneIndex) {
        return new Member(
                nodeId, Network.getAddress(nodeId), zoneIndex == 0 ? "default" : "zone" + zoneIndex, nodeId, 1, false);
    }

    static String getNodeId(int index) {
        return "n" + (index + 1);
    }

    TopologyDelta createTopology() {
        List<Member> members = IntStream.range(0, nodeCount)
                .mapToObj(index -> createMember(getNodeId(index), index % zoneCount))
                .toList();
        if (arcCount == PLANNED_ARCS) {
            return InitialPlacement.create(CLUSTER_ID, settings, members).withVersion(ClusterVersion.of(release));
        }
        List<Placement> placements = new ArrayList<>();
        placements.add(createPlacement(
                Arc.CONTROLLER_ID,
                Arc.CONTROLLER_EXTENT,
                listOwners(nodeCount - settings.replicationFactor()).reversed()));
        long width = Long.divideUnsigned(-1, arcCount);
        for (int index = 0; index < arcCount; index++) {
            Position end = index == arcCount - 1 ? Position.MAX : Position.fromHash(width * (index + 1));
            Extent extent = new Extent(new Interval(Position.fromHash(width * index), end), null);
            placements.add(createPlacement(index + 1L, extent, listOwners(index)));
        }
        return new TopologyDelta(
                        CLUSTER_ID, 0, 1, new ClusterState(1, settings, members, List.of(), List.of()), placements)
                .withVersion(ClusterVersion.of(release));
    }

    private List<String> listOwners(int firstIndex) {
        return IntStream.range(0, settings.replicationFactor())
                .mapToObj(offset -> getNodeId((firstIndex + offset) % nodeCount))
                .toList();
    }

    private static Placement createPlacement(long arcId, Extent extent, List<String> owners) {
        return new Placement(1, Arc.createInitial(arcId, extent, owners), owners.getFirst(), Fence.NONE, null, null);
    }
}
