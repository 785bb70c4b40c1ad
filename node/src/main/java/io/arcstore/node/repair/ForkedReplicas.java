package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.PeerMessage.Consensus;
import io.arcstore.protocol.RepairRequest.ReconcileReplica;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.RaftMessage;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconciles the replicas that a rolled-back process may have forked. That process and the owners that never saw its later state can have
 * formed a majority, whose log contradicts entries that other owners have committed. Equal terms can hide that from Raft.
 *
 * <ol>
 *   <li>An owner that has worked with the process stores a {@link Dispute} for each arc that they share. It ignores the other owners of
 *       that arc until they have answered, also after a restart.
 *   <li>It sends each of them the end of its log.
 *   <li>Of two such replicas, the {@link ReplicaDiscarder} saves and discards the one whose log is less up to date. Without a fork,
 *       the other log has all its committed entries, so a false suspicion loses nothing.
 * </ol>
 */
public final class ForkedReplicas {
    private static final Logger LOGGER = LoggerFactory.getLogger(ForkedReplicas.class);

    private final String nodeId;
    private final BufferedStore store;
    private final PeerCalls calls;
    private final ReplicaRegistry replicas;
    private final ReplicaDiscarder discarder;
    private final OverwriteDelay overwriteDelay;
    private final Map<Long, Dispute> disputesByArcId = new TreeMap<>();
    private final Set<Long> callingArcIds = new HashSet<>();

    /** The rolled-back processes with which this node has worked. */
    private final Set<Long> usedIncarnations = new HashSet<>();

    /** The owners whose replicas may contradict this one, because of the rolled-back process {@code incarnation}. */
    public record Dispute(long arcId, long incarnation, List<String> ownerIds) {}

    ForkedReplicas(
            String nodeId,
            BufferedStore store,
            PeerCalls calls,
            ReplicaRegistry replicas,
            ReplicaDiscarder discarder,
            OverwriteDelay overwriteDelay) {
        this.overwriteDelay = overwriteDelay;
        this.nodeId = nodeId;
        this.store = store;
        this.calls = calls;
        this.replicas = replicas;
        this.discarder = discarder;
    }

    public void loadDisputes(StoredMetadata metadata) {
        for (byte[] value : metadata.getValues(MetadataKind.REPLICA_DISPUTE)) {
            Dispute dispute = Codec.of(Dispute.class).decode(value);
            disputesByArcId.put(dispute.arcId(), dispute);
            usedIncarnations.add(dispute.incarnation());
        }
    }

    /** This node has worked with the process {@code incarnation} of {@code peerId}, which has turned out to be rolled back. */
    public void openDisputes(String peerId, long incarnation) {
        LOGGER.error(
                "This node has worked with peer {}, which was restored from a snapshot of its machine."
                        + " Their arcs are unavailable until their other owners have answered.",
                peerId);
        usedIncarnations.add(incarnation);
        for (ArcReplica replica : replicas.getAll()) {
            if (replicas.getPeerIds(replica).contains(peerId)) {
                List<String> ownerIds = listOtherOwners(replica);
                ownerIds.remove(peerId);
                storeDispute(new Dispute(replica.getArcId(), incarnation, ownerIds));
            }
        }
        store.flush(() -> {});
    }

    public boolean admitMessage(String peerId, Consensus consensus) {
        return !isFrozen(consensus.arcId(), peerId)
                && (!(consensus.message() instanceof RaftMessage.Append append)
                        || overwriteDelay.admitAppend(peerId, consensus.arcId(), append));
    }

    /** Returns whether the replica of {@code arcId} must ignore {@code peerId}. */
    public boolean isFrozen(long arcId, String peerId) {
        return discarder.isDiscarding(arcId) || (!disputesByArcId.isEmpty() && isDisputed(arcId, peerId));
    }

    void runMaintenance() {
        for (Dispute dispute : List.copyOf(disputesByArcId.values())) {
            if (!discarder.isDiscarding(dispute.arcId()) && !callingArcIds.contains(dispute.arcId())) {
                callNextOwner(dispute);
            }
        }
    }

    Response answerRequest(ReconcileReplica request) {
        long arcId = request.arcId();
        ArcReplica replica = replicas.find(arcId);
        if (!discarder.isDiscarding(arcId)) {
            if (replica == null
                    || replica.findMachine() == null
                    || usedIncarnations.contains(request.incarnation())
                    || isDisputed(arcId, request.senderId())) {
                return new Response.Done();
            }
            if (replica.getRaft().getLog().getEnd().isAfter(request.logEnd())) {
                return Response.ErrorResponse.of(
                        ErrorCode.CONDITION_FAILED, "node " + nodeId + " has a later log of arc " + arcId);
            }
            discarder.discardReplica(replica, request.senderId());
        }
        return Response.ErrorResponse.of(
                ErrorCode.UNAVAILABLE, "node " + nodeId + " is saving its replica of arc " + arcId);
    }

    private boolean isDisputed(long arcId, String peerId) {
        Dispute dispute = disputesByArcId.get(arcId);
        return dispute != null && dispute.ownerIds().contains(peerId);
    }

    private void callNextOwner(Dispute dispute) {
        long arcId = dispute.arcId();
        ArcReplica replica = replicas.find(arcId);
        if (replica == null || replica.findMachine() == null) {
            storeDispute(new Dispute(arcId, dispute.incarnation(), List.of()));
            return;
        }
        List<String> ownerIds = new ArrayList<>(dispute.ownerIds());
        if (ownerIds.retainAll(listOtherOwners(replica))) {
            storeDispute(new Dispute(arcId, dispute.incarnation(), ownerIds));
            return;
        }
        // The owners take turns, so that one that is down does not keep the others frozen.
        String ownerId = ownerIds.removeFirst();
        ReconcileReplica request = new ReconcileReplica(
                arcId, nodeId, dispute.incarnation(), replica.getRaft().getLog().getEnd());
        callingArcIds.add(arcId);
        calls.call(ownerId, request, OwnerCalls.TIMEOUT_NANOS, response -> {
            callingArcIds.remove(arcId);
            if (!dispute.equals(disputesByArcId.get(arcId))) {
                return;
            }
            if (!(response instanceof Response.ErrorResponse error)) {
                storeDispute(new Dispute(arcId, dispute.incarnation(), ownerIds));
            } else if (error.code() == ErrorCode.CONDITION_FAILED) {
                discarder.discardReplica(replica, ownerId);
            } else {
                ownerIds.add(ownerId);
                disputesByArcId.put(arcId, new Dispute(arcId, dispute.incarnation(), ownerIds));
            }
        });
    }

    private List<String> listOtherOwners(ArcReplica replica) {
        Placement placement = replica.findPlacement();
        List<String> ownerIds = new ArrayList<>(placement == null ? List.of() : placement.getInvolvedNodes());
        ownerIds.remove(nodeId);
        return ownerIds;
    }

    /** A dispute without owners is deleted. */
    private void storeDispute(Dispute dispute) {
        byte[] key = MetadataKind.REPLICA_DISPUTE.createKey(dispute.arcId(), 0);
        if (dispute.ownerIds().isEmpty()) {
            disputesByArcId.remove(dispute.arcId());
            store.add(new StoreOperation.DeleteMetadata(key), 0);
            // After a crash, a dispute that had ended would discard another replica.
            store.flush(() -> {});
        } else {
            disputesByArcId.put(dispute.arcId(), dispute);
            store.putMetadata(key, Codec.of(Dispute.class).encode(dispute));
        }
    }
}
