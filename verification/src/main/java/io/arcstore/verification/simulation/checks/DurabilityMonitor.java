package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.Node;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each node keeps the committed entries that it has acknowledged, and the terms of its recovery votes, until the arc moves
 * away or the disk is replaced. The clients rarely see such a loss, because the other replicas mask it.
 */
final class DurabilityMonitor {
    /** A vote waits for the disk if its term is more than this above the stored one. */
    private static final long MAX_UNSTORED_TERMS = 1L << 23;

    private static final class Promise {
        long index;
        long term;

        /** A topology before this epoch does not release the node from the promise. */
        long epoch;
    }

    private static final class NodePromises {
        final Map<Long, Promise> promisesByArcId = new HashMap<>();
        int diskNumber;
    }

    private final SimulatedCluster cluster;
    private final Map<String, NodePromises> nodes = new HashMap<>();
    private final Set<Long> voteRounds = new HashSet<>();

    DurabilityMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void forgetPromises(LongPredicate isDamaged) {
        nodes.values().forEach(promises -> promises.promisesByArcId.keySet().removeIf(isDamaged::test));
    }

    void observeMessage(Envelope envelope) {
        if (envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage message)) {
            ArcReplica replica = cluster.getInspector().findReplica(envelope.senderId(), arcId);
            if (replica != null) {
                observeConsensus(envelope.senderId(), replica, message);
            }
        }
    }

    private void observeConsensus(String nodeId, ArcReplica replica, RaftMessage message) {
        Promise promise = getPromise(nodeId, replica.getArcId());
        RaftLog log = replica.getRaft().getLog();
        if (log.getLastIndex() < promise.index) {
            throw new AssertionError(nodeId + " has lost the acknowledged entry " + promise.index + " of arc "
                    + replica.getArcId() + "; its log ends at " + log.getLastIndex());
        }
        if (log.getCurrentTerm() < promise.term - MAX_UNSTORED_TERMS) {
            throw new AssertionError(nodeId + " has lost the term " + promise.term + " of its vote in arc "
                    + replica.getArcId() + "; its term is " + log.getCurrentTerm());
        }
        Membership membership = log.getMembership();
        if (message instanceof RaftMessage.VoteRequest request && !request.isPreVote()) {
            voteRounds.add(request.round());
        } else if (message instanceof RaftMessage.VoteReply reply
                && reply.isGranted()
                && voteRounds.contains(reply.round())) {
            // A child starts in the term of its split, which may be unsynced. Every candidate has that term.
            SplitOrigin origin = replica.getDurable().findOrigin();
            if (origin == null || reply.term() - origin.position().term() > MAX_UNSTORED_TERMS) {
                promise.term = reply.term();
            }
        } else if (message instanceof RaftMessage.AppendAccepted accepted
                && membership != null
                && accepted.matchIndex() > getFirstIndex(replica)
                && Math.min(accepted.matchIndex(), accepted.commitIndex()) == log.getLastIndex()) {
            promise.index = accepted.matchIndex();
            promise.epoch = membership.epoch();
        }
        Node process = cluster.getNode(nodeId).getProcess().getEndpoint();
        if (isReleased(nodeId, process.getTopology(), replica.getArcId(), promise)) {
            getPromises(nodeId).remove(replica.getArcId());
        }
    }

    /** The entry at this index belongs to the parent, and was committed before the arc existed. */
    private static long getFirstIndex(ArcReplica replica) {
        Arc arc = replica.findOccupiedArc();
        return arc == null ? Long.MAX_VALUE : arc.firstIndex();
    }

    private Promise getPromise(String nodeId, long arcId) {
        return getPromises(nodeId).computeIfAbsent(arcId, _ -> new Promise());
    }

    private Map<Long, Promise> getPromises(String nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        NodePromises promises = nodes.computeIfAbsent(nodeId, _ -> new NodePromises());
        if (promises.diskNumber != node.getDiskNumber()) {
            promises.diskNumber = node.getDiskNumber();
            promises.promisesByArcId.clear();
        }
        return promises.promisesByArcId;
    }

    /** Releases {@code nodeId} from its promises for the arcs that its topology has moved away. */
    void observeTopology(String nodeId, Topology topology) {
        getPromises(nodeId)
                .entrySet()
                .removeIf(entry -> isReleased(nodeId, topology, entry.getKey(), entry.getValue()));
    }

    private static boolean isReleased(String nodeId, @Nullable Topology topology, long arcId, Promise promise) {
        Placement placement =
                topology == null || topology.getEpoch() < promise.epoch ? null : topology.findPlacement(arcId);
        return placement != null && !placement.getInvolvedNodes().contains(nodeId);
    }
}
