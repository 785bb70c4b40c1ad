package io.arcstore.raft;

import io.arcstore.raft.RaftMessage.Append;
import io.arcstore.raft.RaftMessage.AppendAccepted;
import io.arcstore.raft.RaftMessage.AppendRejected;

/** Accepts the appends of the leader of the current term. It acknowledges only what is both verified and durable. */
final class Follower {
    private final RaftNode replica;
    private final RaftLog log;
    /** The highest index known to equal the log of the current leader. */
    private long verifiedIndex;

    private long acknowledgedIndex;
    private long retainIndex;
    /** The commit index of the last append. A new instance may have missed any number of entries. */
    private long leaderCommitIndex = Long.MAX_VALUE;

    Follower(RaftNode replica) {
        this.replica = replica;
        this.log = replica.log;
    }

    long getRetainIndex() {
        return retainIndex;
    }

    boolean isCatchingUp() {
        return log.getCommitIndex() < leaderCommitIndex;
    }

    /** A leader has every committed entry. */
    void onElected() {
        leaderCommitIndex = 0;
    }

    void onNewTerm() {
        verifiedIndex = 0;
        acknowledgedIndex = 0;
    }

    void onAppend(String leaderId, Append append) {
        leaderCommitIndex = append.commitIndex();
        long previousIndex = append.previousIndex();
        if (!replica.hasState() || log.getTerm(previousIndex) != append.previousTerm()) {
            reject(leaderId, append);
            return;
        }
        long conflictIndex = log.findConflict(previousIndex, append.entries());
        if (conflictIndex != 0) {
            if (conflictIndex <= log.getCommitIndex()) {
                // The sender is deposed, in a term that this instance has not heard of or has forgotten.
                return;
            }
            replica.persistence.onTruncate(conflictIndex - 1);
            // Completions that were pending for the entries that remain are now ignored; the next write covers them.
        }
        long previousLastIndex = log.getLastIndex();
        log.merge(previousIndex, append.entries());
        verifiedIndex = Math.max(verifiedIndex, previousIndex + append.entries().size());
        boolean isAnnouncement = append.commitIndex() > log.getCommitIndex() && append.commitIndex() <= previousIndex;
        log.commitTo(Math.min(append.commitIndex(), verifiedIndex));
        retainIndex = append.retainIndex();
        if (conflictIndex == 0 && log.getLastIndex() == previousLastIndex) {
            // Nothing waits for the receipt of a commit index.
            acknowledge(
                    leaderId,
                    isAnnouncement && getMatchIndex() == acknowledgedIndex ? Urgency.DEFERRED : Urgency.IMMEDIATE);
        }
    }

    void acknowledgeNewEntries(String leaderId) {
        if (getMatchIndex() > acknowledgedIndex) {
            acknowledge(leaderId);
        }
    }

    private long getMatchIndex() {
        return Math.min(verifiedIndex, replica.persistence.getDurableIndex());
    }

    void acknowledge(String leaderId) {
        acknowledge(leaderId, Urgency.IMMEDIATE);
    }

    private void acknowledge(String leaderId, Urgency urgency) {
        acknowledgedIndex = getMatchIndex();
        replica.host.send(
                leaderId,
                new AppendAccepted(
                        replica.getTerm(),
                        replica.self.incarnationId(),
                        acknowledgedIndex,
                        log.getCommitIndex(),
                        replica.host.hasApplyBacklog()),
                urgency);
    }

    private void reject(String leaderId, Append append) {
        boolean isBehindLeaderLog = append.isLogStart() && append.previousIndex() > log.getCommitIndex();
        if (!replica.hasState() || isBehindLeaderLog) {
            replica.host.requestSnapshot(leaderId);
        }
        long hintIndex = append.previousIndex() > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex();
        replica.host.send(
                leaderId,
                new AppendRejected(
                        replica.getTerm(),
                        replica.self.incarnationId(),
                        append.previousIndex(),
                        replica.hasState() ? hintIndex : 0));
    }
}
