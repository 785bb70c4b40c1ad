package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.snapshot.SnapshotHeader;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DocumentTable;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks the rule for deletion (P9): a node drops its copy of a document or a row only for a complete snapshot of that position, or because its
 * topology places the position elsewhere. Any other copy may be the last one. Clients see that only if the others are damaged too.
 */
final class DeletionMonitor {
    private final SimulatedCluster cluster;
    private final Map<Long, Extent> extentsByTransferId = new HashMap<>();
    private final Map<String, Permits> permitsByNodeId = new HashMap<>();

    /** What entitles one node to delete. */
    private static final class Permits {
        /** The topologies that the node has had while it collected its open batch. */
        final List<Topology> topologies = new ArrayList<>();

        /** The extents of the snapshots that were sent to the node completely, by arc id and then by log index. */
        final Map<Long, NavigableMap<Long, Extent>> snapshots = new HashMap<>();
    }

    DeletionMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void observeMessage(Envelope envelope) {
        if (!(envelope.message() instanceof PeerMessage.SnapshotChunk chunk)) {
            return;
        }
        if (chunk.after() == null) {
            extentsByTransferId.put(
                    chunk.transferId(),
                    Codec.of(SnapshotHeader.class)
                            .decode(chunk.header())
                            .state()
                            .arc()
                            .extent());
        }
        Extent extent = extentsByTransferId.get(chunk.transferId());
        if (extent != null && !chunk.content().hasMore()) {
            getPermits(envelope.receiverId())
                    .snapshots
                    .computeIfAbsent(chunk.arcId(), _ -> new TreeMap<>())
                    .put(chunk.snapshotIndex(), extent);
        }
    }

    void observeTopology(String nodeId, Topology topology) {
        getPermits(nodeId).topologies.add(topology);
    }

    /** {@code documents} are those before {@code batch}. */
    void observeBatch(String nodeId, DocumentTable documents, List<StoreOperation> batch) {
        Permits permits = getPermits(nodeId);
        // A starting node writes its first batch before it has reported the topology that it loaded.
        Topology current = cluster.getInspector().findTopology(nodeId);
        if (current != null) {
            permits.topologies.add(current);
        }
        Set<RowKey> purgedKeys = new HashSet<>();
        for (StoreOperation operation : batch) {
            if (operation instanceof StoreOperation.DeleteInterval delete) {
                documents.getDocuments(delete.keyPrefix(), delete.interval()).stream()
                        .map(StoredDocument::position)
                        .filter(position ->
                                documents.findDamagedInterval(delete.keyPrefix(), Interval.ofDocument(position))
                                        == null)
                        .filter(position -> delete.arcId() < 0 || !isOwned(nodeId, position))
                        .filter(_ -> !isInterruptedSnapshot(nodeId, delete.arcId()))
                        .forEach(position -> checkDeletion(nodeId, delete.keyPrefix(), position));
            } else if (operation instanceof StoreOperation.PurgeRows purge) {
                int markPrefix = RowMarks.getKeyPrefix(purge.extent());
                documents.getRowSource().listRows(purge::deletesRow).stream()
                        .filter(row -> purgedKeys.add(row.key()))
                        .map(row -> row.key().owner())
                        .filter(owner -> documents.findDamagedInterval(markPrefix, Interval.ofDocument(owner)) == null)
                        .filter(owner -> !isInInterruptedSnapshot(nodeId, owner))
                        .forEach(owner -> checkDeletion(nodeId, purge.extent().getKeyPrefix(), owner));
            }
        }
        permits.topologies
                .subList(0, Math.max(0, permits.topologies.size() - 1))
                .clear();
        permits.snapshots.forEach((arcId, extentsByIndex) -> {
            ArcReplica replica = cluster.getInspector().findReplica(nodeId, arcId);
            ArcStateMachine machine = replica == null ? null : replica.findMachine();
            extentsByIndex
                    .headMap(machine == null ? 0 : machine.getAppliedIndex())
                    .clear();
        });
    }

    /** A replica applies the deletes of clients at such a position, also in the batch that turns it into a retained range. */
    private boolean isOwned(String nodeId, Position position) {
        return cluster.getInspector().listReplicas(nodeId).stream()
                        .map(ArcReplica::findMachine)
                        .anyMatch(machine ->
                                machine != null && machine.getArc().extent().contains(position))
                || cluster
                        .getNode(nodeId)
                        .getProcess()
                        .getEndpoint()
                        .getReplicas()
                        .getRetainedRanges()
                        .listExtents()
                        .stream()
                        .anyMatch(extent -> extent.contains(position));
    }

    /** Returns whether the process has started on a disk with a partly installed snapshot of the arc. */
    private boolean isInterruptedSnapshot(String nodeId, long arcId) {
        return listInterruptedSnapshots(nodeId).stream().anyMatch(arc -> arc.id() == arcId);
    }

    private boolean isInInterruptedSnapshot(String nodeId, Position owner) {
        return listInterruptedSnapshots(nodeId).stream()
                .anyMatch(arc -> arc.extent().contains(owner));
    }

    private List<Arc> listInterruptedSnapshots(String nodeId) {
        byte kind = MetadataKind.PARTIAL_SNAPSHOT.createKey(0, 0)[0];
        List<Arc> arcs = new ArrayList<>();
        cluster.getNode(nodeId).getProcess().getDisk().getStore().loadMetadata((key, value) -> {
            if (key[0] == kind && MetadataKind.getArcId(key) >= 0) {
                arcs.add(Codec.of(Arc.class).decode(value));
            }
        });
        return arcs;
    }

    private void checkDeletion(String nodeId, int keyPrefix, Position position) {
        Permits permits = getPermits(nodeId);
        if (permits.snapshots.values().stream()
                        .flatMap(extents -> extents.values().stream())
                        .noneMatch(extent -> extent.interval().contains(position))
                && permits.topologies.stream()
                        .noneMatch(topology -> isPlacedElsewhere(topology, nodeId, keyPrefix, position))) {
            throw new AssertionError(nodeId + " has deleted what may be the last copy of " + position
                    + ": no snapshot has replaced it, and its topology still places it there");
        }
    }

    private static boolean isPlacedElsewhere(Topology topology, String nodeId, int keyPrefix, Position position) {
        Arc arc = Arc.CONTROLLER_EXTENT.contains(position)
                ? topology.getPlacement(Arc.CONTROLLER_ID).arc()
                : topology.getArcIndex().findContaining(position);
        return arc != null
                && ((keyPrefix == 0 && arc.extent().stripe() != null)
                        || !topology.getPlacement(arc.id()).getInvolvedNodes().contains(nodeId));
    }

    private Permits getPermits(String nodeId) {
        return permitsByNodeId.computeIfAbsent(nodeId, _ -> new Permits());
    }
}
