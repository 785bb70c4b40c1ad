package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.PublishedReplica;
import io.arcstore.node.replica.PublishedReplicas;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.protocol.PeerMessage.ReadProbe;
import io.arcstore.protocol.PeerMessage.ReadProbeReply;
import io.arcstore.protocol.ProbeAnswer;
import io.arcstore.protocol.ProbeQuery;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftNode;
import io.arcstore.raft.RecentKeys;
import io.arcstore.raft.Voter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers read probes from memory. */
public final class ConfirmingVoter {
    /** The position of a client's probe for which every entry counts as affecting. */
    public static final Position ANY_ROOT = Position.MAX;

    /** How far back a log is searched for entries that affect a read. */
    static final int MAX_SCANNED_ENTRIES = 2048;

    private static final ProbeAnswer NO_REPLICA = new ProbeAnswer(Voter.DEMOTED, 0, 0, 0, 0);

    private final PublishedReplicas publishedReplicas;
    private final Counters counters;

    public ConfirmingVoter(PublishedReplicas publishedReplicas, Counters counters) {
        this.publishedReplicas = publishedReplicas;
        this.counters = counters;
    }

    public static void answerProbe(NodeContext context, ReplicaRegistry replicas, String peerId, ReadProbe probe) {
        List<ProbeAnswer> answers = new ArrayList<>(probe.queries().size());
        for (ProbeQuery query : probe.queries()) {
            ArcReplica replica = replicas.find(query.arcId());
            answers.add(replica == null ? NO_REPLICA : answerQuery(replica.getRaft(), query));
            if (query.arcId() != Arc.CONTROLLER_ID) {
                context.counters().increment(Counter.READ_CONFIRMATIONS);
            }
        }
        context.outbox().send(peerId, new ReadProbeReply(probe.round(), answers));
    }

    /** Answers from the published state, so any thread may call it. */
    public Response answerClientProbe(Request.Probe probe, boolean isNodeSlow, @Nullable String leaderHint) {
        if (probe.arcId() != Arc.CONTROLLER_ID && !probe.isLeaderQuery()) {
            counters.increment(Counter.READ_CONFIRMATIONS);
        }
        PublishedReplica replica = publishedReplicas.find(probe.arcId());
        if (replica == null) {
            return new Response.ProbeResult(Voter.DEMOTED, 0, 0, isNodeSlow);
        }
        PublishedReplica.LogState log = replica.getLogState();
        long requiredIndex = probe.position() == null ? 0 : findRequiredIndex(log.keys(), probe.position());
        return new Response.ProbeResult(
                replica.getSelf().incarnationId(), log.term(), requiredIndex, isNodeSlow, leaderHint);
    }

    private static long findRequiredIndex(RecentKeys keys, Position position) {
        return position.equals(ANY_ROOT) ? keys.getLastIndex() : keys.findAffectingBound(position.getRootHash(), 1);
    }

    private static ProbeAnswer answerQuery(RaftNode raft, ProbeQuery query) {
        RaftLog log = raft.getLog();
        long requiredIndex = log.findLastAffecting(query.rootHash(), query.appliedIndex(), MAX_SCANNED_ENTRIES);
        // The asker can verify only an entry that it holds, so it gets no higher commit index than it needs.
        long commitIndex = Math.min(requiredIndex, log.getCommitIndex());
        return new ProbeAnswer(
                raft.getSelf().incarnationId(),
                raft.getTerm(),
                requiredIndex,
                commitIndex,
                commitIndex == 0 ? 0 : log.getTerm(commitIndex));
    }
}
