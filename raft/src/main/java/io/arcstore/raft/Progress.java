package io.arcstore.raft;

import io.arcstore.raft.RaftMessage.Append;
import io.arcstore.raft.RaftMessage.AppendAccepted;
import io.arcstore.raft.RaftMessage.AppendRejected;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Replication from a leader to one node. It probes with empty appends until the logs match, then pipelines entries.
 * A reply with a new incarnation id comes from a new instance, whose log is unknown, so everything starts over.
 *
 * <p>A node that is far behind gets as many bytes as the log grows by, and those that {@link RaftHost#admitCatchUp} allows. So it
 * catches up at any write rate, without a burst. See journal/moments-of-change.md.
 */
final class Progress {
    private static final long UNKNOWN_INCARNATION_ID = Voter.DEMOTED;
    private static final int MAX_APPEND_BYTES = 1 << 20;
    private static final int MAX_UNACKNOWLEDGED_BYTES = 8 << 20;
    private static final int MIN_WINDOW_BYTES = 32 << 10;
    private static final int MAX_UNPACED_BYTES = 16 << 10;
    private static final int CATCH_UP_STEP_BYTES = 64 << 10;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_ANNOUNCEMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Exceeds the time for which the reply to an announcement is {@link Urgency#DEFERRED}. */
    private static final long ANNOUNCEMENT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final String nodeId;
    private final RaftNode replica;
    private final RaftLog log;
    private long incarnationId = UNKNOWN_INCARNATION_ID;
    private boolean isProbing = true;
    private long matchIndex;
    /** The last index sent, or while probing the index that is probed. */
    private long sentIndex;

    /** The node counts as lagging until it acknowledges this index. It may have missed the entries before a change of its link. */
    private long requiredMatchIndex;

    /** The index that all followers had acknowledged to the previous leader, until this node rejects an append. */
    private long inheritedMatchIndex;

    /**
     * The limit of unacknowledged bytes. A saturated node drops appends, so after a rejection it is what the node has accepted since the
     * previous one. It then grows by each accepted byte.
     */
    private long windowBytes = MAX_UNACKNOWLEDGED_BYTES;

    private long acceptedBytesSinceRejection = MAX_UNACKNOWLEDGED_BYTES;

    private boolean needsSnapshot;
    private boolean isPaced;

    /** While paced, how many bytes at the end of the log may stay unsent. */
    private long withheldBytes;

    /** Whether {@link RaftHost#admitCatchUp} refused withheld bytes in the last tick. */
    private boolean isThrottled;

    private long sentCommitIndex;
    private long acknowledgedCommitIndex;
    private boolean hasApplyBacklog;
    private long nextAnnouncementNanos;
    private long retryDeadlineNanos;

    Progress(String nodeId, RaftNode replica) {
        this.nodeId = nodeId;
        this.replica = replica;
        this.log = replica.log;
        // The last entry is usually the first of this term, which the node cannot have yet.
        this.sentIndex = Math.max(log.getBaseIndex(), log.getLastIndex() - 1);
        this.requiredMatchIndex = sentIndex;
        this.inheritedMatchIndex = replica.follower.getRetainIndex();
        this.nextAnnouncementNanos = replica.host.getNanos();
    }

    long getIncarnationId() {
        return incarnationId;
    }

    long getMatchIndex() {
        return matchIndex;
    }

    /** Returns the index that counts for {@code voter}: 0 unless it names this instance. */
    long getMatchIndex(Voter voter) {
        return voter.incarnationId() == incarnationId ? matchIndex : 0;
    }

    /** Returns false if the node is unreachable, or is known to run another instance than that of {@code voter}. */
    boolean canVote(Voter voter) {
        return (incarnationId == UNKNOWN_INCARNATION_ID || incarnationId == voter.incarnationId())
                && replica.isReachable(nodeId);
    }

    boolean hasReached(long index) {
        return !isProbing && matchIndex >= index && replica.isReachable(nodeId);
    }

    /** Returns whether the log of the node matches, and it lacks committed entries because of the pacing. */
    boolean isDelayedByPacing() {
        return isPaced && isThrottled && !isProbing && replica.isReachable(nodeId);
    }

    boolean hasApplyBacklog() {
        return hasApplyBacklog;
    }

    void onReachabilityChange() {
        requiredMatchIndex = Math.max(requiredMatchIndex, log.getCommitIndex());
    }

    void onRestart() {
        changeInstance(UNKNOWN_INCARNATION_ID);
    }

    void onAccepted(AppendAccepted accepted) {
        changeInstanceIfNew(accepted.incarnationId());
        needsSnapshot = false;
        hasApplyBacklog = accepted.hasApplyBacklog();
        acknowledgedCommitIndex = Math.max(acknowledgedCommitIndex, accepted.commitIndex());
        if (isProbing || accepted.matchIndex() > matchIndex) {
            if (acceptedBytesSinceRejection < MAX_UNACKNOWLEDGED_BYTES) {
                growWindow(accepted.matchIndex());
            }
            matchIndex = Math.max(matchIndex, accepted.matchIndex());
            sentIndex = isProbing ? Math.max(matchIndex, log.getBaseIndex()) : Math.max(matchIndex, sentIndex);
            isProbing = false;
            retryDeadlineNanos = replica.host.getNanos() + RETRY_NANOS;
        }
    }

    private void growWindow(long acceptedIndex) {
        long byteCount = acceptedIndex > matchIndex ? log.getByteCount(matchIndex, acceptedIndex) : 0;
        acceptedBytesSinceRejection += byteCount;
        windowBytes = Math.min(windowBytes + byteCount, MAX_UNACKNOWLEDGED_BYTES);
    }

    void onRejected(AppendRejected rejected, long retainIndex) {
        changeInstanceIfNew(rejected.incarnationId());
        boolean isStale = isProbing ? rejected.previousIndex() != sentIndex : rejected.previousIndex() < matchIndex;
        if (!isStale) {
            inheritedMatchIndex = 0;
            if (!isProbing) {
                windowBytes =
                        Math.min(Math.max(acceptedBytesSinceRejection, MIN_WINDOW_BYTES), MAX_UNACKNOWLEDGED_BYTES);
                acceptedBytesSinceRejection = 0;
            }
            isProbing = true;
            sentIndex = Math.min(Math.max(rejected.hintIndex(), log.getBaseIndex()), log.getLastIndex());
            // If the same index would be probed again, the node needs a snapshot, and only the retry timer probes it.
            needsSnapshot = sentIndex == rejected.previousIndex();
            if (!needsSnapshot) {
                sendEmptyAppend(retainIndex);
            }
        }
    }

    /** Returns whether the node is known to have been sent nearly all committed entries. */
    boolean isStreaming() {
        return !isProbing && !isPaced && countMissedBytes() <= MAX_UNPACED_BYTES;
    }

    /** Returns whether the node needs a snapshot or a backlog, or has not proven otherwise. Appends in flight on an unbroken link do not count. */
    boolean isLagging() {
        return sentIndex < log.getBaseIndex()
                || countMissedBytes() > MAX_UNPACED_BYTES
                || mayLackCommands(replica.isReachable(nodeId) ? requiredMatchIndex : log.getCommitIndex());
    }

    /** Returns whether an unacknowledged entry up to {@code index} may have a command. Other entries change no record. */
    private boolean mayLackCommands(long index) {
        long heldIndex = Math.max(matchIndex, inheritedMatchIndex);
        return heldIndex < index
                && (heldIndex < log.getBaseIndex()
                        || log.getByteCount(heldIndex, index) > (index - heldIndex) * Entry.OVERHEAD_BYTES);
    }

    boolean isAwaitingSnapshot() {
        return needsSnapshot && replica.isReachable(nodeId);
    }

    /** Pacing starts over when the node can take entries again, because the log has grown meanwhile. */
    void updatePacing(boolean isAllowed) {
        if (!isAllowed || isProbing || !replica.isReachable(nodeId)) {
            isPaced = false;
        } else if (!isPaced) {
            isPaced = true;
            isThrottled = false;
            withheldBytes = countMissedBytes();
        }
    }

    private long countMissedBytes() {
        return sentIndex < log.getCommitIndex() ? log.getByteCount(sentIndex, log.getCommitIndex()) : 0;
    }

    void sendNewEntries(long retainIndex) {
        while (!isProbing && sentIndex < log.getLastIndex() && replica.isReachable(nodeId)) {
            long dueBytes =
                    isPaced ? log.getByteCount(sentIndex, log.getLastIndex()) - withheldBytes : MAX_APPEND_BYTES;
            if (sentIndex < log.getBaseIndex()) {
                sendEmptyAppend(retainIndex);
            } else if (dueBytes > 0 && log.getByteCount(matchIndex, sentIndex) < windowBytes) {
                if (matchIndex == sentIndex) {
                    retryDeadlineNanos = replica.host.getNanos() + RETRY_NANOS;
                }
                LogSlice slice;
                try {
                    slice = log.getSlice(sentIndex, Math.min(dueBytes, Math.min(windowBytes, MAX_APPEND_BYTES)));
                } catch (UnreadableEntryException unreadable) {
                    // The entry is about to be compacted, and the node then gets a snapshot.
                    return;
                }
                sentIndex += slice.entries().size();
                isPaced &= sentIndex < log.getLastIndex();
                send(slice.previousIndex(), slice.entries(), retainIndex, Urgency.IMMEDIATE);
            } else {
                return;
            }
        }
    }

    /** Sends a commit index that no append has carried, so that the node applies the entries and serves their reads. */
    void announceCommit(long retainIndex) {
        if (isProbing || sentCommitIndex >= log.getCommitIndex() || sentIndex < log.getBaseIndex()) {
            return;
        }
        long nowNanos = replica.host.getNanos();
        if (nowNanos - nextAnnouncementNanos >= 0 && replica.isReachable(nodeId)) {
            nextAnnouncementNanos = nowNanos + MIN_ANNOUNCEMENT_INTERVAL_NANOS;
            retryDeadlineNanos = nowNanos + (matchIndex == sentIndex ? ANNOUNCEMENT_RETRY_NANOS : RETRY_NANOS);
            send(sentIndex, List.of(), retainIndex, Urgency.SOON);
        }
    }

    /** Sends an append without entries. The reply shows whether everything sent so far has arrived. */
    void sendEmptyAppend(long retainIndex) {
        if (sentIndex < log.getBaseIndex()) {
            isProbing = true;
            sentIndex = log.getBaseIndex();
        }
        retryDeadlineNanos = replica.host.getNanos() + RETRY_NANOS;
        if (replica.isReachable(nodeId)) {
            send(sentIndex, List.of(), retainIndex, Urgency.IMMEDIATE);
        }
    }

    /**
     * Repeats what was lost, and polls for the end of an apply backlog. Returns whether the node
     * still owes a reply.
     */
    boolean tick(long retainIndex) {
        boolean isCurrent = !isProbing
                && matchIndex == log.getLastIndex()
                && acknowledgedCommitIndex >= log.getCommitIndex()
                && !hasApplyBacklog;
        if (isCurrent || !replica.isReachable(nodeId)) {
            return false;
        }
        while (isPaced
                && withheldBytes > 0
                && replica.host.admitCatchUp(Math.min(withheldBytes, CATCH_UP_STEP_BYTES))) {
            withheldBytes = Math.max(0, withheldBytes - CATCH_UP_STEP_BYTES);
        }
        isThrottled = withheldBytes > 0;
        if (replica.host.getNanos() - retryDeadlineNanos >= 0) {
            sendEmptyAppend(retainIndex);
        }
        return true;
    }

    private void send(long previousIndex, List<Entry> entries, long retainIndex, Urgency urgency) {
        sentCommitIndex = log.getCommitIndex();
        replica.host.send(
                nodeId,
                new Append(
                        replica.getTerm(),
                        previousIndex,
                        log.getTerm(previousIndex),
                        entries,
                        sentCommitIndex,
                        retainIndex,
                        previousIndex == log.getBaseIndex()),
                urgency);
    }

    private void changeInstanceIfNew(long replyIncarnationId) {
        if (replyIncarnationId != incarnationId) {
            changeInstance(replyIncarnationId);
        }
    }

    private void changeInstance(long newIncarnationId) {
        incarnationId = newIncarnationId;
        isProbing = true;
        matchIndex = 0;
        acknowledgedCommitIndex = 0;
    }
}
