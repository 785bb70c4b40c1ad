package io.arcstore.node.replica;

import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.raft.RaftLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The logs that a restart found without a stored state. Some belong to the pieces of a split that is about to be replayed,
 * and the others to deleted replicas. A checkpoint would drop them all, so it waits until they are claimed or discarded.
 *
 * <p>A replica stores the commit of a split before a piece stores an entry. No log can therefore be claimed once each replica
 * has applied the commit index with which it started. Under load it may never reach its current one.
 */
final class UnclaimedLogs {
    private final Map<Long, RaftLog> logs = new LinkedHashMap<>();
    private final List<Replay> replays = new ArrayList<>();

    private record Replay(ArcReplica replica, long commitIndex) {
        boolean isComplete() {
            ArcStateMachine machine = replica.findMachine();
            return machine == null || machine.getAppliedIndex() >= commitIndex;
        }
    }

    void addLogs(Map<Long, RaftLog> storedLogs) {
        logs.putAll(storedLogs);
    }

    /** Returns the stored log of {@code arcId}, or an empty one. */
    RaftLog claimLog(long arcId) {
        return Objects.requireNonNullElseGet(logs.remove(arcId), RaftLog::new);
    }

    /** Keeps the logs until {@code replica} has applied what is committed now. */
    void trackReplay(ArcReplica replica) {
        replays.add(new Replay(replica, replica.getRaft().getLog().getCommitIndex()));
    }

    void discardIfReplayed() {
        if (logs.isEmpty() || replays.stream().allMatch(Replay::isComplete)) {
            logs.clear();
            replays.clear();
        }
    }

    boolean isEmpty() {
        return logs.isEmpty();
    }
}
