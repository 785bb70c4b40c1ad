package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.protocol.PeerMessage.ReadProbe;
import io.arcstore.protocol.PeerMessage.ReadProbeReply;
import io.arcstore.protocol.ProbeAnswer;
import io.arcstore.protocol.ProbeQuery;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftNode;
import io.arcstore.raft.Voter;
import java.util.ArrayList;
import java.util.List;

/** Answers read probes from memory. */
public final class ConfirmingVoter {
    /** The position of a client's probe for which every entry counts as affecting. */
    public static final Position ANY_ROOT = Position.MAX;

    /** How far back a log is searched for entries that affect a read. */
    static final int MAX_SCANNED_ENTRIES = 2048;

    /** How many committed entries the probe of a client searches. It rejects the result of a reader that lags further. */
    private static final int MAX_READER_LAG_ENTRIES = 32;

    private static final ProbeAnswer NO_REPLICA = new ProbeAnswer(Voter.DEMOTED, 0, 0, 0, 0);

    private ConfirmingVoter() {}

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

    public static Response answerClientProbe(NodeContext context, ReplicaRegistry replicas, Request.Probe probe) {
        if (probe.arcId() != Arc.CONTROLLER_ID && !probe.isLeaderQuery()) {
            context.counters().increment(Counter.READ_CONFIRMATIONS);
        }
        boolean isNodeSlow = context.peers().isSlow(context.nodeId());
        ArcReplica replica = replicas.find(probe.arcId());
        if (replica == null) {
            return new Response.ProbeResult(Voter.DEMOTED, 0, 0, isNodeSlow);
        }
        RaftNode raft = replica.getRaft();
        long requiredIndex = probe.position() == null ? 0 : findRequiredIndex(raft.getLog(), probe.position());
        String leaderHint =
                probe.isLeaderQuery() ? new ErrorResponses(context, replicas).findLiveLeader(replica) : null;
        return new Response.ProbeResult(
                raft.getSelf().incarnationId(), raft.getTerm(), requiredIndex, isNodeSlow, leaderHint);
    }

    /** The client does not know the reader's applied index yet, so all entries below the searched ones count as affecting. */
    private static long findRequiredIndex(RaftLog log, Position position) {
        if (position.equals(ANY_ROOT)) {
            return log.getLastIndex();
        }
        long lastUnsearchedIndex = Math.max(1, log.getCommitIndex() - MAX_READER_LAG_ENTRIES);
        return Math.max(
                lastUnsearchedIndex,
                log.findLastAffectingWithCompacted(position.getRootHash(), lastUnsearchedIndex, MAX_SCANNED_ENTRIES));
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
