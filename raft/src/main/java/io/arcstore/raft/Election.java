package io.arcstore.raft;

import static io.arcstore.raft.RaftHost.RECOVERY_TERM_GAP;

import io.arcstore.raft.RaftMessage.VoteReply;
import io.arcstore.raft.RaftMessage.VoteRequest;
import io.arcstore.raft.VoteTracker.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pre-votes and votes, as candidate and as voter. {@link VoteTracker} says which votes suffice. */
final class Election {
    private static final long RANK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int MAX_BACKOFF_DOUBLINGS = 5;
    /** How long a candidate has for the rest of its election before it, or a node that voted for it, starts another. */
    private static final long COMPLETION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    /** How many rounds a replica that is no voter leaves to the voters when these can elect a leader by themselves. */
    private static final int NON_VOTER_DEFERRED_ROUNDS = 3;

    /** How far a vote may be above the stored term, so that the next recovery's term exceeds every term that had a leader. */
    private static final long MAX_UNSTORED_TERMS = RECOVERY_TERM_GAP / 2;

    private static final long NO_ROUND = 0;
    private static final long NO_CANDIDATE = -1;

    private final RaftNode replica;
    private final RaftHost host;
    /** The round that got the vote of this instance in the current term. An earlier process may have voted in the stored one. */
    private long votedRound = NO_CANDIDATE;

    private @Nullable Round round;
    private boolean isScheduled;
    private long deadlineNanos;
    private int failedRoundCount;
    private boolean isBlockedByLogLoss;
    private boolean isBlockedByOldCopies;

    /** The latest log end among the candidates that this replica has refused while it had no state. */
    private @Nullable LogPosition bestRefusedEnd;

    /** When a majority with whole logs first lacked only unreachable nodes, since the last leader. */
    private @Nullable Long wholeMajorityNanos;

    private static final class Round {
        final VoteRequest request;
        final boolean hasTermGap;
        final VoteTracker voteTracker = new VoteTracker();
        boolean isConfirming;

        Round(VoteRequest request, boolean hasTermGap) {
            this.request = request;
            this.hasTermGap = hasTermGap;
        }
    }

    Election(RaftNode replica) {
        this.replica = replica;
        this.host = replica.host;
    }

    boolean tick() {
        if (round == null && (replica.hasLiveLeader() || !canCampaign())) {
            isScheduled = false;
            return false;
        }
        if (!isScheduled) {
            scheduleAfter(getRank() * RANK_DELAY_NANOS);
        }
        if (host.getNanos() - deadlineNanos >= 0) {
            round = null;
            scheduleAfter(getRetryNanos());
            failedRoundCount++;
            if (!replica.hasLiveLeader() && canCampaign()) {
                startRound(replica.getTerm() + 1, true, false);
            }
        }
        return true;
    }

    void onNewTerm() {
        votedRound = NO_ROUND;
        round = null;
    }

    void forbidVoteInTerm() {
        votedRound = NO_CANDIDATE;
    }

    void cancelRound() {
        round = null;
    }

    boolean isBlockedByLogLoss() {
        RaftLog log = replica.log;
        return replica.hasState()
                ? isBlockedByLogLoss
                : bestRefusedEnd != null
                        && log.getPosition(log.getCommitIndex()).isAfter(bestRefusedEnd)
                        && host.getLostNodes().containsAll(getAwaitedNodes());
    }

    /** Returns the last index of the best candidate that was asked for a snapshot, or Long.MAX_VALUE. */
    long getCandidateIndex() {
        return bestRefusedEnd == null ? Long.MAX_VALUE : bestRefusedEnd.index();
    }

    boolean isBlockedByOldCopies() {
        return isBlockedByOldCopies;
    }

    void onLeaderFound() {
        wholeMajorityNanos = null;
        bestRefusedEnd = null;
        isBlockedByOldCopies = false;
        isBlockedByLogLoss = false;
        round = null;
        isScheduled = false;
        failedRoundCount = 0;
    }

    /** Makes the next round start soon, because the set of reachable nodes has changed. */
    void resetBackoff() {
        bestRefusedEnd = null;
        failedRoundCount = 0;
        if (round == null || round.request.isPreVote()) {
            isScheduled = false;
        }
    }

    List<String> getAwaitedNodes() {
        return getRequiredNodes().stream()
                .filter(nodeId -> !replica.isReachable(nodeId))
                .toList();
    }

    void startWithoutPreVote() {
        if (!replica.isLeader() && canCampaign()) {
            startRound(replica.getTerm() + 1, false, false);
        }
    }

    void onVoteRequest(String candidateId, VoteRequest request) {
        boolean hasLaterLog = replica.log.getEnd().isAfter(getLogEnd(request));
        boolean isGranted = !hasLaterLog;
        if (hasLaterLog && !replica.log.isAttachedToState()) {
            requestStateFromCandidate(candidateId, getLogEnd(request));
        }
        if (request.isPreVote()) {
            replica.forgetLeader(candidateId);
            replica.contactFollower(candidateId);
            isGranted &= request.term() > replica.getTerm() && !replica.hasLiveLeader();
        } else {
            isGranted &=
                    request.term() == replica.getTerm() && (votedRound == NO_ROUND || votedRound == request.round());
            if (isGranted) {
                votedRound = request.round();
                round = null;
                scheduleAfter(COMPLETION_NANOS + getRetryNanos());
            }
        }
        VoteReply reply = createReply(request, isGranted);
        if (isGranted) {
            castVote(request, () -> host.send(candidateId, reply));
        } else {
            host.send(candidateId, reply);
        }
        if (hasLaterLog
                && !request.isPreVote()
                && request.term() == replica.getTerm()
                && replica.leaderCheck.hasRecentVerdict()) {
            // The late leader has reached this follower with more entries than the candidate, so only this one can win.
            startWithoutPreVote();
        }
    }

    void onVoteReply(String voterId, VoteReply reply) {
        if (round != null && round.request.round() == reply.round() && reply.isGranted()) {
            round.voteTracker.addVote(voterId, reply);
            countVotes(round, false);
        }
    }

    /** Without a state this replica cannot stand, and no candidate with an earlier log gets its vote. */
    private void requestStateFromCandidate(String candidateId, LogPosition candidateEnd) {
        replica.forgetLeader(candidateId);
        if (replica.hasLiveLeader()) {
            return;
        }
        bestRefusedEnd = bestRefusedEnd == null ? candidateEnd : LogPosition.max(bestRefusedEnd, candidateEnd);
        if (!replica.log.getPosition(replica.log.getBaseIndex()).isAfter(candidateEnd)) {
            host.requestSnapshot(candidateId);
        }
    }

    private void startRound(long term, boolean isPreVote, boolean hasTermGap) {
        long roundId = host.getRandom().nextLong(1, Long.MAX_VALUE);
        if (!isPreVote) {
            replica.observeTerm(term);
            votedRound = roundId;
            scheduleAfter(getRetryNanos() + (hasTermGap ? COMPLETION_NANOS : 0));
        }
        Round started = new Round(
                new VoteRequest(term, roundId, isPreVote, replica.log.getLastIndex(), replica.log.getLastTerm()),
                hasTermGap);
        round = started;
        for (String nodeId : getRequiredNodes()) {
            if (!nodeId.equals(replica.self.nodeId()) && replica.isReachable(nodeId)) {
                host.send(nodeId, started.request);
            }
        }
        castVote(started.request, () -> onVoteReply(replica.self.nodeId(), createReply(started.request, true)));
    }

    private VoteReply createReply(VoteRequest request, boolean isGranted) {
        boolean hasLostEntries = replica.log.getLostEnd().isAfter(getLogEnd(request));
        return new VoteReply(
                replica.getTerm(),
                request.round(),
                replica.self.incarnationId(),
                isGranted,
                hasLostEntries,
                replica.log.getLastIndex() == 0 && replica.log.getLostEnd().equals(LogPosition.NONE),
                replica.log.isOldCopy(),
                hasLostEntries && !host.isLogLossAccepted());
    }

    private static LogPosition getLogEnd(VoteRequest request) {
        return new LogPosition(request.lastTerm(), request.lastIndex());
    }

    /** Only a vote that follows a gap in the terms waits for the disk. */
    private void castVote(VoteRequest request, Runnable delivery) {
        replica.persistence.runWhenTermIsStored(
                request.isPreVote() ? 0 : request.term() - MAX_UNSTORED_TERMS, delivery);
    }

    private void countVotes(Round counted, boolean areNodesConfirmed) {
        Membership membership = Objects.requireNonNull(findElectorate());
        boolean hasLostNodes = !host.getLostNodes().isEmpty();
        Outcome outcome = counted.voteTracker.getOutcome(membership, getRequiredNodes(), host.getLostNodes());
        if (outcome == Outcome.INSUFFICIENT && !hasLostNodes && isMajorityTrusted(counted.voteTracker, membership)) {
            outcome = Outcome.TRUSTED_MAJORITY;
        }
        if (outcome == Outcome.INSUFFICIENT) {
            reportLostMove(counted.voteTracker, membership);
            return;
        }
        updateBlockedFlags(counted.voteTracker, membership, outcome);
        if (isBlockedByLogLoss || isBlockedByOldCopies) {
            return;
        }
        if (counted.request.isPreVote()) {
            if (outcome != Outcome.QUORUM) {
                startRound(
                        replica.getTerm() + host.getRandom().nextLong(RECOVERY_TERM_GAP, 2 * RECOVERY_TERM_GAP),
                        false,
                        true);
            } else if (replica.isVoter() || failedRoundCount > NON_VOTER_DEFERRED_ROUNDS) {
                startRound(replica.getTerm() + 1, false, false);
            }
        } else if (outcome == Outcome.QUORUM) {
            replica.becomeLeader(null);
        } else if (counted.hasTermGap && outcome == Outcome.SURVIVORS) {
            replica.becomeLeader(counted.voteTracker.replaceIncarnationIds(membership, false));
        } else if (counted.hasTermGap && (areNodesConfirmed || hasLostNodes)) {
            if (mayLackCommits(counted.voteTracker, membership)) {
                replica.appendRecoveryCommand();
            }
            replica.becomeLeader(counted.voteTracker.replaceIncarnationIds(membership, hasLostNodes));
        } else if (counted.hasTermGap && !counted.isConfirming) {
            counted.isConfirming = true;
            long confirmedRoundId = counted.request.round();
            List<String> voterIds = counted.voteTracker.getVoterIds();
            host.confirmInvolvedNodes(voterIds, () -> {
                // A vote that arrived after the confirmation began is not covered by it.
                if (round != null
                        && round.request.round() == confirmedRoundId
                        && round.voteTracker.getVoterIds().equals(voterIds)) {
                    countVotes(round, true);
                }
            });
        }
    }

    private boolean isMajorityTrusted(VoteTracker votes, Membership electorate) {
        long delayNanos = host.getAutoRecoveryDelayNanos();
        if (delayNanos == 0
                || !votes.hasWholeMajority(electorate)
                || !electorate.equals(findCurrentMembership())
                || lacksReachableNode(votes)) {
            return false;
        }
        if (wholeMajorityNanos == null) {
            wholeMajorityNanos = host.getNanos();
        }
        return host.getNanos() - wholeMajorityNanos >= delayNanos;
    }

    /** A reachable node that has not voted may hold a later log. */
    private boolean lacksReachableNode(VoteTracker votes) {
        List<String> voterIds = votes.getVoterIds();
        return getRequiredNodes().stream()
                .anyMatch(nodeId -> replica.isReachable(nodeId) && !voterIds.contains(nodeId));
    }

    private void updateBlockedFlags(VoteTracker votes, Membership electorate, Outcome outcome) {
        isBlockedByLogLoss = outcome == Outcome.ALL_NODES && needsAcceptedLoss(votes, electorate);
        isBlockedByOldCopies =
                outcome == Outcome.ALL_NODES && votes.hasOnlyOldCopies(electorate) && !host.isRollbackAccepted();
    }

    /**
     * If every current owner votes for a log that lacks a completed move, only an override ends the wait for the former owners in
     * {@code electorate}. This sets the flags that request the override, and elects no leader.
     */
    private void reportLostMove(VoteTracker votes, Membership electorate) {
        Membership current = findCurrentMembership();
        if (current != null
                && !current.equals(electorate)
                && votes.getOutcome(current, getRequiredNodes(current), host.getLostNodes()) == Outcome.ALL_NODES) {
            updateBlockedFlags(votes, current, Outcome.ALL_NODES);
        }
    }

    private boolean needsAcceptedLoss(VoteTracker votes, Membership electorate) {
        return votes.mayHaveLostCommit(electorate) && (!host.isLogLossAccepted() || votes.isLossRefused());
    }

    /** After a reboot an old disk votes as a whole log, so any override counts. */
    private boolean mayLackCommits(VoteTracker votes, Membership electorate) {
        return !votes.coversEveryCommit(electorate)
                || host.isRollbackAccepted()
                || !electorate.equals(replica.getMembership())
                || replica.log.getLastTerm() == RaftLog.RECREATED_TERM;
    }

    /**
     * Returns the membership whose votes count. A log that has missed a completed move names former owners, which never vote. With
     * an operator's override, the current owners replace them. They have no incarnation ids, so all of them must vote.
     */
    private @Nullable Membership findElectorate() {
        return host.isRollbackAccepted() ? findCurrentMembership() : replica.log.getMembership();
    }

    /** Returns the owners in the topology if the log lacks a completed move, and otherwise the membership of the log. */
    private @Nullable Membership findCurrentMembership() {
        Membership logged = replica.log.getMembership();
        Membership placed = host.findPlacedMembership();
        if (logged == null || placed == null || placed.epoch() < logged.epoch()) {
            return logged;
        }
        return placed.epoch() > logged.epoch() || !placed.getNodeIds().containsAll(logged.getNodeIds())
                ? placed
                : logged;
    }

    private List<String> getRequiredNodes() {
        return getRequiredNodes(findElectorate());
    }

    private List<String> getRequiredNodes(@Nullable Membership membership) {
        List<String> memberIds = membership == null ? List.of() : membership.getNodeIds();
        return Stream.concat(memberIds.stream(), host.getInvolvedNodes().stream())
                .distinct()
                .toList();
    }

    /** A learner or a removed voter also stands, because it may hold the best log, and then no other node gets its vote. */
    private boolean canCampaign() {
        return replica.hasState()
                && host.canLead()
                && (getRequiredNodes().contains(replica.self.nodeId())
                        || replica.log.getMembershipIndex() > replica.log.getCommitIndex());
    }

    /**
     * Returns how many reachable nodes start an election before this one: the preferred leader, then by voter order. Slow nodes
     * follow the others, and a replica with an apply backlog comes last.
     */
    private int getRank() {
        List<String> nodeIds = new ArrayList<>(replica.getMembership().getNodeIds());
        nodeIds.removeIf(nodeId -> !replica.isReachable(nodeId));
        nodeIds.sort(Comparator.comparing((String nodeId) -> host.getSpeed(nodeId) == NodeSpeed.SLOW)
                .thenComparing(nodeId ->
                        !nodeId.equals(replica.getTargetConfiguration().preferredLeader())));
        int rank = nodeIds.indexOf(replica.self.nodeId());
        return rank < 0 || host.hasApplyBacklog() ? nodeIds.size() : rank;
    }

    private long getRetryNanos() {
        long minNanos = MIN_RETRY_NANOS << Math.min(failedRoundCount, MAX_BACKOFF_DOUBLINGS);
        return host.getRandom().nextLong(minNanos, 2 * minNanos);
    }

    private void scheduleAfter(long delayNanos) {
        isScheduled = true;
        deadlineNanos = host.getNanos() + delayNanos;
    }
}
