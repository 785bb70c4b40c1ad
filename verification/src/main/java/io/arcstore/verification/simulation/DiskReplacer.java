package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Topology;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Request;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Replaces disks with empty or old ones, but only while a current copy of every committed entry survives: at most a
 * minority of the replication factor may have lost its disk and not yet recovered.
 */
final class DiskReplacer {
    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final Map<String, List<DiskImage>> copies = new HashMap<>();
    private final Set<String> damagedNodeIds = new LinkedHashSet<>();

    /** The nodes whose log was ever damaged. A rollback can bring that damage back. */
    private final Set<String> logLossNodeIds = new LinkedHashSet<>();

    DiskReplacer(SimulatedCluster cluster, RandomSource random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Keeps a copy of the disk of {@code node} for a later rollback. */
    void copyDisk(SimulatedNode node) {
        copies.computeIfAbsent(node.getId(), _ -> new ArrayList<>()).add(node.copyDisk());
    }

    /** Kills {@code node}, and replaces its disk if that is safe. */
    void replaceDisk(SimulatedNode node, boolean isEmpty) {
        killAndChangeDisk(node, () -> restoreImage(node, isEmpty));
    }

    /** Kills {@code node}, and makes a range of its log records unreadable if that is safe. */
    void damageLog(SimulatedNode node) {
        killAndChangeDisk(node, () -> {
            DiskImage image = node.copyDisk();
            int recordCount = image.getLogRecordCount();
            if (recordCount > 0) {
                cluster.getEnvironment().coverage().increment("logs_damaged");
                logLossNodeIds.add(node.getId());
                int startIndex = random.nextInt(recordCount);
                node.restoreDisk(
                        image.withLostLogRecords(startIndex, random.drawBoundaryBiased(startIndex + 1, recordCount)));
            }
        });
    }

    /**
     * From now on, acts as the operator for an arc with one damaged log and one replica that has no state. Nothing tells the latter
     * from an emptied disk, so the arc waits by design. The final checks still demand that no write is lost.
     */
    void acceptUnverifiableLosses() {
        if (cluster.getEnvironment().coverage().getCount("logs_damaged") == 0) {
            return;
        }
        List<Long> blockedArcIds = cluster.getNodeIds().stream()
                .flatMap(nodeId -> cluster.getInspector().listReplicas(nodeId).stream())
                .filter(replica -> replica.getRaft().isBlockedByLogLoss())
                .map(ArcReplica::getArcId)
                .toList();
        // An override applies to all arcs, so it would hide one that is blocked for another reason.
        if (!blockedArcIds.isEmpty() && blockedArcIds.stream().allMatch(this::hasEmptyReplica)) {
            cluster.getEnvironment().coverage().increment("log_losses_accepted");
            // Like the command, it calls only the nodes that are running.
            cluster.getNodes().stream()
                    .filter(SimulatedNode::isRunning)
                    .forEach(node -> cluster.getOperator()
                            .callNode(node.getId(), new Request.DeclareNodesLost(List.of(), true)));
        }
        cluster.getEnvironment().events().schedule(3 * SECOND, this::acceptUnverifiableLosses);
    }

    private boolean hasEmptyReplica(long arcId) {
        return cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getInspector().findReplica(nodeId, arcId))
                .anyMatch(replica -> replica != null && replica.findMachine() == null);
    }

    /** A loss of log records returns at a crash until the hard state that ends it is durable. */
    private boolean isRecovered(String nodeId) {
        return cluster.getInspector().isRecovered(nodeId)
                && !(logLossNodeIds.contains(nodeId)
                        && cluster.getNode(nodeId)
                                .getProcess()
                                .getDisk()
                                .getLog()
                                .hasUnsyncedHardState());
    }

    private void killAndChangeDisk(SimulatedNode node, Runnable change) {
        damagedNodeIds.removeIf(this::isRecovered);
        node.kill();
        int otherDamagedCount = damagedNodeIds.size() - (damagedNodeIds.contains(node.getId()) ? 1 : 0);
        if (otherDamagedCount < getReplicationFactor() / 2) {
            damagedNodeIds.add(node.getId());
            change.run();
        }
    }

    /** Replaces the disks of as many nodes as leave one copy of each arc. All replicas are identical and durable. */
    void replaceAllButOneCopy() {
        for (SimulatedNode node : random.drawElements(cluster.getNodes(), getReplicationFactor() - 1)) {
            cluster.getEnvironment().coverage().increment("disks_replaced_in_majority");
            restoreImage(node, random.nextBoolean());
            cluster.getEnvironment().events().schedule(random.drawLogUniform(MILLISECOND, SECOND), node::start);
        }
    }

    private void restoreImage(SimulatedNode node, boolean isEmpty) {
        List<DiskImage> images = isEmpty ? null : copies.get(node.getId());
        cluster.getEnvironment().coverage().increment(images == null ? "disks_emptied" : "disks_rolled_back");
        node.restoreDisk(images == null ? DiskImage.EMPTY : random.drawElement(images));
    }

    /** Returns the fewest owners that an arc has or is about to have. They differ while the factor changes. */
    private int getReplicationFactor() {
        Topology topology = cluster.getTopology();
        return topology.getPlacements().stream()
                .mapToInt(row -> Math.min(
                        row.arc().owners().size(), row.getTargetOwners().size()))
                .reduce(topology.getSettings().replicationFactor(), Math::min);
    }
}
