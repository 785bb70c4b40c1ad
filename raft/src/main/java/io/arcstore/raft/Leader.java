package io.arcstore.raft;

import io.arcstore.raft.RaftMessage.AppendAccepted;
import io.arcstore.raft.RaftMessage.AppendRejected;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One term of leadership: replication and the commit index. It exists only while the replica leads. */
final class Leader {
    /** A voter whose disk hangs is still reachable, so only a stalled commit shows that the quorum needs a paced follower. */
    private static final long COMMIT_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long NO_INDEX = -1;

    private final RaftNode replica;
    private final RaftLog log;
    private final long firstIndexOfTerm;
    private final Map<String, Progress> followers = new LinkedHashMap<>();
    private final Reconfiguration reconfiguration;
    private final LeadershipTransfer transfer;
    private boolean isCommitPaused;

    /** The first uncommitted index at the last tick, or {@link #NO_INDEX} if no entry awaited a quorum. */
    private long awaitedIndex = NO_INDEX;

    private long awaitedSinceNanos;

    /** The last entry of the log is the first of this term. */
    Leader(RaftNode replica) {
        this.replica = replica;
        this.log = replica.log;
        this.firstIndexOfTerm = log.getLastIndex();
        this.reconfiguration = new Reconfiguration(replica, this);
        this.transfer = new LeadershipTransfer(replica, this);
        updateFollowers();
    }

    boolean hasCommittedInTerm() {
        return log.getCommitIndex() >= firstIndexOfTerm;
    }

    /** Returns whether the latest membership is committed, by this leader, so that another change may start. */
    boolean isMembershipCommitted() {
        return hasCommittedInTerm() && log.getMembershipIndex() <= log.getCommitIndex();
    }

    boolean isTransferring() {
        return transfer.isInProgress();
    }

    boolean hasLiveQuorum() {
        return replica.getMembership().hasQuorum(this::canVote);
    }

    boolean canVote(Voter voter) {
        Progress progress = followers.get(voter.nodeId());
        return progress == null ? voter.equals(replica.self) : progress.canVote(voter);
    }

    /** Returns the instance on {@code nodeId} if it is reachable and holds the log up to {@code index}. */
    @Nullable
    Voter findInstanceAt(String nodeId, long index) {
        if (nodeId.equals(replica.self.nodeId())) {
            return replica.self;
        }
        Progress progress = followers.get(nodeId);
        return progress != null && progress.hasReached(index) ? new Voter(nodeId, progress.getIncarnationId()) : null;
    }

    /** Returns the instance on {@code nodeId} if the pacing delays its catch-up, or null. */
    @Nullable
    Voter findPacedInstance(String nodeId) {
        Progress progress = followers.get(nodeId);
        return progress != null && progress.isDelayedByPacing() ? new Voter(nodeId, progress.getIncarnationId()) : null;
    }

    boolean hasApplyBacklog(String nodeId) {
        Progress progress = followers.get(nodeId);
        return progress != null && progress.hasApplyBacklog();
    }

    List<String> getLiveVoters() {
        Membership membership = replica.getMembership();
        boolean isSettled = hasCommittedInTerm() && !membership.isJoint();
        return membership.voters().stream()
                .filter(voter -> isSettled && voter.equals(findInstanceAt(voter.nodeId(), log.getMembershipIndex())))
                .map(Voter::nodeId)
                .toList();
    }

    List<String> getLaggingFollowerIds() {
        return findFollowerIds(Progress::isLagging);
    }

    List<String> getSnapshotReceiverIds() {
        return findFollowerIds(Progress::isAwaitingSnapshot);
    }

    private List<String> findFollowerIds(Predicate<Progress> filter) {
        return followers.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    Collection<String> getFollowerIds() {
        return followers.keySet();
    }

    long getRetainIndex() {
        long index = log.getCommitIndex();
        for (Progress progress : followers.values()) {
            index = Math.min(index, progress.getMatchIndex());
        }
        return index;
    }

    long getStreamedIndex() {
        long index = log.getCommitIndex();
        for (Map.Entry<String, Progress> follower : followers.entrySet()) {
            // A follower that is probed after a dropped append still needs its backlog.
            long matchIndex = follower.getValue().getMatchIndex();
            if (matchIndex >= log.getBaseIndex() && replica.isReachable(follower.getKey())) {
                index = Math.min(index, matchIndex);
            }
        }
        return index;
    }

    void onAccepted(String nodeId, AppendAccepted accepted) {
        Progress progress = followers.get(nodeId);
        if (progress != null) {
            progress.onAccepted(accepted);
            advanceCommit();
        }
    }

    void onRejected(String nodeId, AppendRejected rejected) {
        Progress progress = followers.get(nodeId);
        if (progress != null) {
            progress.onRejected(rejected, getRetainIndex());
        }
    }

    void onPeerChanged(String nodeId, boolean hasRestarted) {
        Progress progress = followers.get(nodeId);
        if (progress != null) {
            progress.onReachabilityChange();
            if (hasRestarted) {
                progress.onRestart();
            }
        }
        contactFollower(nodeId);
    }

    void contactFollower(String nodeId) {
        Progress progress = followers.get(nodeId);
        if (progress != null) {
            progress.sendEmptyAppend(getRetainIndex());
        }
    }

    void setCommitPaused(boolean isPaused) {
        isCommitPaused = isPaused;
        advanceCommit();
    }

    void advanceCommit() {
        long index = replica.getMembership().getQuorumIndex(this::getMatchIndex);
        // An entry of an earlier term can be overwritten even if a majority holds it, so it commits only indirectly.
        if (index >= firstIndexOfTerm && !isCommitPaused) {
            log.commitTo(index);
        }
    }

    void sendNewEntries() {
        long retainIndex = getRetainIndex();
        for (Progress progress : followers.values()) {
            if (!progress.isStreaming()) {
                progress.updatePacing(!isTransferring()
                        && !isCommitStalled()
                        && replica.getMembership().hasQuorum(this::canVoteWithoutDelay));
            }
            progress.sendNewEntries(retainIndex);
            progress.announceCommit(retainIndex);
        }
        transfer.sendTimeoutIfReady();
    }

    boolean tick() {
        boolean isActive = reconfiguration.tick();
        updateAwaitedIndex();
        if (!hasOnlyMembersAsFollowers()) {
            updateFollowers();
        }
        long retainIndex = getRetainIndex();
        for (Progress progress : followers.values()) {
            isActive |= progress.tick(retainIndex);
        }
        isActive |= transfer.tick();
        return isActive || log.getCommitIndex() < log.getLastIndex();
    }

    private void updateAwaitedIndex() {
        long index = isCommitPaused || log.getCommitIndex() == log.getLastIndex() ? NO_INDEX : log.getCommitIndex() + 1;
        if (index != awaitedIndex) {
            awaitedIndex = index;
            awaitedSinceNanos = replica.host.getNanos();
        }
    }

    private boolean isCommitStalled() {
        return awaitedIndex > log.getCommitIndex() && replica.host.getNanos() - awaitedSinceNanos >= COMMIT_STALL_NANOS;
    }

    private boolean canVoteWithoutDelay(Voter voter) {
        Progress progress = followers.get(voter.nodeId());
        return canVote(voter) && (progress == null || progress.isStreaming());
    }

    private long getMatchIndex(Voter voter) {
        Progress progress = followers.get(voter.nodeId());
        if (progress != null) {
            return progress.getMatchIndex(voter);
        }
        return voter.equals(replica.self) ? replica.persistence.getDurableIndex() : 0;
    }

    /** Returns true only if {@link #updateFollowers} would change nothing. Each tick asks, so it builds no list. */
    private boolean hasOnlyMembersAsFollowers() {
        Membership membership = replica.getMembership();
        if (membership.isJoint() || replica.getTargetConfiguration().epoch() > membership.epoch()) {
            return false;
        }
        int followerCount = 0;
        for (int index = 0; index < membership.getVoterCount(); index++) {
            String nodeId = membership.getVoter(index).nodeId();
            if (followers.containsKey(nodeId)) {
                followerCount++;
            } else if (!nodeId.equals(replica.self.nodeId())) {
                return false;
            }
        }
        return followerCount == followers.size();
    }

    /** Replicates to the members and, as learners, to the future owners. Former members stay until their removal commits. */
    private void updateFollowers() {
        Membership membership = replica.getMembership();
        List<String> nodeIds = new ArrayList<>(membership.getNodeIds());
        if (replica.getTargetConfiguration().epoch() > membership.epoch()) {
            nodeIds.addAll(replica.getTargetConfiguration().owners());
        }
        for (String nodeId : nodeIds) {
            if (!nodeId.equals(replica.self.nodeId()) && !followers.containsKey(nodeId)) {
                followers.put(nodeId, new Progress(nodeId, replica));
                contactFollower(nodeId);
            }
        }
        if (isMembershipCommitted()) {
            for (String nodeId : List.copyOf(followers.keySet())) {
                if (!nodeIds.contains(nodeId)) {
                    contactFollower(nodeId);
                    followers.remove(nodeId);
                }
            }
        }
    }
}
