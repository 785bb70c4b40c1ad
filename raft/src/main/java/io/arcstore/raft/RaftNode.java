package io.arcstore.raft;

import io.arcstore.raft.RaftMessage.Append;
import io.arcstore.raft.RaftMessage.AppendAccepted;
import io.arcstore.raft.RaftMessage.AppendRejected;
import io.arcstore.raft.RaftMessage.TimeoutNow;
import io.arcstore.raft.RaftMessage.VoteReply;
import io.arcstore.raft.RaftMessage.VoteRequest;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One instance of one member of a Raft group. It owns no thread, socket, disk or clock.
 *
 * <p>After any input the host calls {@link #flush}, applies what is committed, and calls {@link #tick} every few
 * milliseconds until that returns false. An idle group therefore has no timer and sends no message: the host tracks
 * liveness per node pair and reports changes through {@link #onPeerChanged}.
 */
public final class RaftNode {

    final Voter self;
    final RaftLog log;
    final RaftHost host;
    final LogPersistence persistence;
    final LeaderCheck leaderCheck;

    private final Election election;
    final Follower follower;
    private @Nullable Leader leader;
    private @Nullable String leaderId;
    private long term;
    private boolean hasState;
    private TargetConfiguration targetConfiguration = TargetConfiguration.NONE;

    /** Creates a follower on a durable log. Unless that is attached to a state, the replica waits for a snapshot. */
    public RaftNode(Voter self, RaftLog log, RaftHost host) {
        this.self = self;
        this.log = log;
        this.host = host;
        this.term = log.getCurrentTerm();
        this.hasState = log.isAttachedToState();
        this.persistence = new LogPersistence(log, host, this::onDurable);
        this.election = new Election(this);
        this.follower = new Follower(this);
        this.leaderCheck = new LeaderCheck(this);
    }

    /** Draws the incarnation id of a new instance. */
    public static long createIncarnationId(RandomGenerator random) {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    public Voter getSelf() {
        return self;
    }

    public RaftLog getLog() {
        return log;
    }

    public long getTerm() {
        return term;
    }

    public @Nullable String getLeaderId() {
        return leaderId;
    }

    public boolean isLeader() {
        return leader != null;
    }

    /** Returns whether this is a leader whose commit index covers everything that earlier leaders committed. */
    public boolean isEstablishedLeader() {
        return leader != null && leader.hasCommittedInTerm();
    }

    /** Returns whether {@link #propose} may be called. It is false during a leadership transfer. */
    public boolean canPropose() {
        return leader != null && !leader.isTransferring();
    }

    /** Returns whether this instance is a voter. A restarted replica is not, until the others have admitted it. */
    public boolean isVoter() {
        Membership membership = log.getMembership();
        return hasState && membership != null && membership.hasVoter(self);
    }

    /** On an established leader, returns the reachable nodes that are committed voters. Otherwise it is empty. */
    public List<String> getLiveVoters() {
        return leader == null ? List.of() : leader.getLiveVoters();
    }

    /** Returns whether this replica lacks entries that it knows to be committed, or has heard no leader since its start. */
    public boolean isCatchingUp() {
        return follower.isCatchingUp();
    }

    /** On a leader, returns the followers to which it has yet to send a backlog, of which they may not know. Otherwise it is empty. */
    public List<String> getLaggingFollowerIds() {
        return leader == null ? List.of() : leader.getLaggingFollowerIds();
    }

    /** On a leader, returns the reachable followers that need a snapshot. Otherwise it is empty. */
    public List<String> getSnapshotReceiverIds() {
        return leader == null ? List.of() : leader.getSnapshotReceiverIds();
    }

    /** On a leader, returns the nodes that it replicates to. Otherwise it is empty. */
    public Collection<String> getFollowerIds() {
        return leader == null ? List.of() : leader.getFollowerIds();
    }

    /** Returns the unreachable nodes whose answer an election may need. It is empty while there is a live leader. */
    public List<String> getAwaitedNodes() {
        return hasLiveLeader() ? List.of() : election.getAwaitedNodes();
    }

    /**
     * Returns the committed entry that the source of a snapshot should reach. A candidate or a new leader may hold it without
     * knowing that it is committed, and may need this replica to commit anything.
     */
    public LogPosition getSnapshotTarget() {
        long index = Math.min(log.getCommitIndex(), election.getCandidateIndex());
        return log.getPosition(Math.max(index, log.getBaseIndex()));
    }

    /**
     * Returns whether an election has failed only because too many of the voters have lost entries, or because only this replica,
     * which has no state, holds some committed ones.
     */
    public boolean isBlockedByLogLoss() {
        return election.isBlockedByLogLoss();
    }

    /** Returns whether an election has failed because every log is an {@linkplain RaftLog#isOldCopy old copy}, or empty. */
    public boolean isBlockedByOldCopies() {
        return election.isBlockedByOldCopies();
    }

    /**
     * Starts the first term of a group that a split has created. The entry of the split names the leader, so all
     * replicas agree on it without an election.
     */
    public void assumeLeader(Voter firstLeader) {
        long firstTerm = log.getTerm(log.getBaseIndex()) + 1;
        if (firstTerm > term) {
            observeTerm(firstTerm);
            election.forbidVoteInTerm();
            if (firstLeader.equals(self)) {
                becomeLeader(null);
            } else if (!firstLeader.nodeId().equals(self.nodeId())) {
                leaderId = firstLeader.nodeId();
                // The first append of the leader is dropped if it arrives before the split is applied here.
                follower.acknowledge(leaderId);
            }
        }
    }

    /** Appends a command and returns its index. */
    public long propose(long key, byte[] command) {
        if (!canPropose()) {
            throw new IllegalStateException(self + " cannot propose in term " + term + "; its leader is " + leaderId);
        }
        log.append(new Entry(term, key, command, null));
        return log.getLastIndex();
    }

    public void step(String senderId, RaftMessage message) {
        // The term of a pre-vote has not begun, but the term of its last entry has had a leader.
        observeTerm(
                message instanceof VoteRequest request && request.isPreVote() ? request.lastTerm() : message.term());
        if (message instanceof VoteRequest request) {
            election.onVoteRequest(senderId, request);
        } else if (message instanceof VoteReply reply) {
            election.onVoteReply(senderId, reply);
        } else if (message.term() < term) {
            if (message instanceof Append append) {
                host.send(senderId, new AppendRejected(term, self.incarnationId(), append.previousIndex(), 0));
            }
        } else if (message instanceof Append append) {
            acceptLeader(senderId);
            follower.onAppend(senderId, append);
        } else if (message instanceof TimeoutNow) {
            election.startWithoutPreVote();
        } else if (message instanceof RaftMessage.LatencyProbe probe) {
            leaderCheck.onProbe(senderId, probe);
        } else if (message instanceof RaftMessage.LatencyReply reply) {
            if (leaderCheck.onReply(senderId, reply)) {
                election.startWithoutPreVote();
            }
        } else if (leader != null && message instanceof AppendAccepted accepted) {
            leader.onAccepted(senderId, accepted);
        } else if (leader != null && message instanceof AppendRejected rejected) {
            leader.onRejected(senderId, rejected);
        }
    }

    /** Stores and sends the entries appended since the last call. */
    public void flush() {
        persistence.submitNewEntries();
        if (leader != null) {
            leader.sendNewEntries();
        }
    }

    /** Runs the timeouts, and returns whether it must be called again even without further input. */
    public boolean tick() {
        if (leader != null && !leader.hasLiveQuorum()) {
            stepDown();
        }
        boolean isCheckingLeader = leaderCheck.tick();
        return (leader != null ? leader.tick() : election.tick()) || isCheckingLeader;
    }

    /** On a follower, reports that a request waits for the leader. The followers replace a leader that both then find late. */
    public void checkLeader() {
        leaderCheck.requestCheck();
    }

    /** Reports a new {@link PeerState} of a node, or that it has restarted. */
    public void onPeerChanged(String nodeId, boolean hasRestarted) {
        if (leader != null) {
            leader.onPeerChanged(nodeId, hasRestarted);
        } else if (hasRestarted) {
            forgetLeader(nodeId);
        } else if (hasState && !isReachable(nodeId) && leaderId != null && isReachable(leaderId)) {
            // An idle leader applies its silence timeout only after a message, and only it can demote nodeId.
            follower.acknowledge(leaderId);
        }
        election.resetBackoff();
    }

    /** Stops believing that {@code nodeId} leads. If it does, it corrects this when it is asked for a vote. */
    public void forgetLeader(String nodeId) {
        if (leader == null && nodeId.equals(leaderId)) {
            leaderId = null;
        }
    }

    /** On a leader, sends {@code nodeId} an append at once, whose reply reveals its state or a higher term. */
    public void contactFollower(String nodeId) {
        if (leader != null) {
            leader.contactFollower(nodeId);
        }
    }

    public void setTargetConfiguration(TargetConfiguration newTargetConfiguration) {
        targetConfiguration = newTargetConfiguration;
    }

    /** On a leader, stops or resumes the advance of the commit index. Replication goes on meanwhile. */
    public void setCommitPaused(boolean isPaused) {
        if (leader != null) {
            leader.setCommitPaused(isPaused);
        }
    }

    /** Moves to {@code observedTerm} as a follower, if it is higher than the current term. */
    public void observeTerm(long observedTerm) {
        if (observedTerm > term) {
            term = observedTerm;
            log.observeTerm(term);
            host.onTermChanged();
            stepDown();
            follower.onNewTerm();
            election.onNewTerm();
            leaderCheck.onNewTerm();
        }
    }

    /** Takes note that another replica has committed the entry with this index and term. */
    public void observeCommit(long index, long entryTerm) {
        if (hasState && (leader == null || entryTerm < term) && log.getTerm(index) == entryTerm) {
            log.commitTo(index);
        }
    }

    /**
     * Reports that the state machine is being replaced. Until {@link #restore}, the replica keeps its log and so may
     * vote and confirm reads, but it neither accepts entries nor stands for election.
     */
    public void discardState() {
        hasState = false;
        stepDown();
        election.cancelRound();
        // Without a state, every entry counts as unapplied and must be readable. Only the followers of a leader need
        // spilled ones.
        compactLog(log.getSpilledIndex(), true);
    }

    /** Reports a durable snapshot of the committed entry {@code index}, which the log does not hold. */
    public void restore(long index, long entryTerm, Membership membership) {
        observeTerm(entryTerm);
        log.reset(index, entryTerm);
        log.attachToState(index, entryTerm, membership);
        persistence.onReset();
        follower.onNewTerm();
        hasState = true;
    }

    /** Reports a durable snapshot of the committed entry {@code index}, which the log holds. The acknowledged entries after it stay. */
    public void resumeFromState(long index, long entryTerm, Membership membership) {
        log.attachToState(index, entryTerm, membership);
        hasState = true;
    }

    /** Stores the commit index and, again, the entries after {@code appliedIndex}, so that older records can be deleted. */
    public void persistAfter(long appliedIndex) {
        persistence.submitAfter(appliedIndex);
    }

    /** Drops applied entries from memory: those that every replica holds, or with {@code isForced} all of them. */
    public void compactLog(long appliedIndex, boolean isForced) {
        long retainIndex = leader != null ? leader.getRetainIndex() : follower.getRetainIndex();
        long index = Math.min(appliedIndex, persistence.getSubmittedIndex());
        log.compactTo(isForced ? index : Math.min(index, retainIndex));
    }

    /** Returns the highest committed index that every follower holds to which this replica is streaming entries. */
    public long getStreamedIndex() {
        return leader != null ? leader.getStreamedIndex() : log.getCommitIndex();
    }

    TargetConfiguration getTargetConfiguration() {
        return targetConfiguration;
    }

    boolean hasState() {
        return hasState;
    }

    Membership getMembership() {
        return Objects.requireNonNull(log.getMembership());
    }

    boolean isReachable(String nodeId) {
        return nodeId.equals(self.nodeId()) || host.getPeerState(nodeId).isReachable();
    }

    boolean isSlow() {
        return host.getSpeed(self.nodeId()) == NodeSpeed.SLOW;
    }

    public boolean hasLiveLeader() {
        return leaderId != null && isReachable(leaderId);
    }

    /** Appends an entry without a command: a membership change, or the first entry of a term. */
    void appendControlEntry(@Nullable Membership membership) {
        log.append(new Entry(term, Entry.ALL_KEYS, Entry.NO_COMMAND, membership));
    }

    /** It precedes {@link #becomeLeader}, so no log has the recovered membership without this entry. */
    void appendRecoveryCommand() {
        byte[] command = host.createRecoveryCommand();
        if (command != null) {
            log.append(new Entry(term, Entry.ALL_KEYS, command, null));
        }
    }

    /** {@code recoveredMembership} replaces the incarnation ids of restarted voters after a recovery election. */
    void becomeLeader(@Nullable Membership recoveredMembership) {
        election.onLeaderFound();
        leaderId = self.nodeId();
        appendControlEntry(recoveredMembership);
        follower.onElected();
        leader = new Leader(this);
    }

    private void acceptLeader(String senderId) {
        if (leader != null) {
            throw new IllegalStateException("both " + self.nodeId() + " and " + senderId + " lead term " + term);
        }
        leaderId = senderId;
        election.onLeaderFound();
    }

    private void stepDown() {
        leader = null;
        leaderId = null;
    }

    private void onDurable() {
        if (leader != null) {
            leader.advanceCommit();
        } else if (leaderId != null) {
            follower.acknowledgeNewEntries(leaderId);
        }
    }
}
