package io.arcstore.node.replica;

import io.arcstore.node.core.NodeContext;
import io.arcstore.protocol.PeerMessage.Heartbeat;
import io.arcstore.protocol.PeerMessage.LeadershipQuery;
import io.arcstore.protocol.PeerMessage.LedArcs;
import io.arcstore.raft.RaftNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets followers notice that a live node no longer leads an arc, although idle arcs send nothing. Each heartbeat carries
 * a digest of the arcs in which its sender leads the receiver. If the receiver keeps computing another, it asks for the list.
 */
public final class LeadershipAudit {
    /** Both digests are up to one heartbeat interval old, so a single mismatch means nothing. */
    private static final int MISMATCHES_BEFORE_QUERY = 2;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Map<String, Long> expectedDigests = new HashMap<>();
    private final Map<String, Integer> mismatchCounts = new HashMap<>();

    public LeadershipAudit(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    /** Returns the digest to send to each node that shares an arc with this one. */
    public Map<String, Long> computeDigests() {
        Map<String, Long> digests = new LinkedHashMap<>();
        expectedDigests.clear();
        for (ArcReplica replica : replicas.getAll()) {
            RaftNode raft = replica.getRaft();
            long hash = HashCommon.murmurHash3(((replica.getArcId() + 1) << Integer.SIZE) + raft.getTerm());
            replicas.getPeerIds(replica).forEach(peerId -> digests.putIfAbsent(peerId, 0L));
            raft.getFollowerIds().forEach(peerId -> digests.merge(peerId, hash, Long::sum));
            String leaderId = raft.getLeaderId();
            if (leaderId != null && !raft.isLeader()) {
                expectedDigests.merge(leaderId, hash, Long::sum);
            }
        }
        return digests;
    }

    public void onHeartbeat(String peerId, Heartbeat heartbeat) {
        if (heartbeat.leadershipDigest() == expectedDigests.getOrDefault(peerId, 0L)) {
            mismatchCounts.remove(peerId);
        } else if (mismatchCounts.merge(peerId, 1, Integer::sum) >= MISMATCHES_BEFORE_QUERY) {
            mismatchCounts.remove(peerId);
            context.outbox().send(peerId, new LeadershipQuery());
        }
    }

    /** Also contacts the peer in each arc, which tells it of the leader, or this node of a higher term. */
    public void onQuery(String peerId) {
        List<ArcReplica> led = replicas.getAll().stream()
                .filter(replica -> replica.getRaft().getFollowerIds().contains(peerId))
                .toList();
        context.outbox()
                .send(peerId, new LedArcs(led.stream().map(ArcReplica::getArcId).toList()));
        led.forEach(replica -> replica.getRaft().contactFollower(peerId));
    }

    public void onLedArcs(String peerId, LedArcs ledArcs) {
        Set<Long> arcIds = new HashSet<>(ledArcs.arcIds());
        for (ArcReplica replica : replicas.getAll()) {
            if (peerId.equals(replica.getRaft().getLeaderId()) && !arcIds.contains(replica.getArcId())) {
                replica.getRaft().forgetLeader(peerId);
                replica.markDirty();
            }
        }
    }
}
