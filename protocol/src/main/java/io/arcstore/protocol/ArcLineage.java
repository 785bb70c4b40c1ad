package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.raft.RaftHost;
import java.util.ArrayList;
import java.util.List;

/**
 * What an arc remembers of its compacted log, to tell whether an {@link ArcPosition} belongs to it. It is immutable.
 *
 * <p>The terms of a log never decrease. So a position is on another branch if it has an earlier term than an entry before it, or a
 * later term than an entry after it. An arc that continues from old disks starts a term where those disks end, and that start
 * contradicts every lost entry, however far the new branch grows. Each start is a fact of the committed log, so a missing one can hide a
 * loss, but never feign one. Release 0.3.1 therefore may drop the starts.
 *
 * @param lossStamp see {@link ArcPosition#lossStamp}
 * @param termStarts the recent ones, oldest first
 */
public record ArcLineage(long lossStamp, List<TermStart> termStarts) {
    public static final ArcLineage EMPTY = new ArcLineage(0, List.of());

    static final int MAX_TERM_STARTS = 8;

    /** The entry {@code index} has {@code term}, and its predecessor has {@code previousTerm}. */
    public record TermStart(long previousTerm, long term, long index) {
        /** Only such a term can follow a reboot on old disks. */
        boolean isRecovery() {
            return term - previousTerm >= RaftHost.RECOVERY_TERM_GAP;
        }
    }

    /** Returns the position of a replica of {@code arc} that has this lineage, and has applied the given entry last. */
    public ArcPosition createPosition(Arc arc, long appliedTerm, long appliedIndex) {
        return new ArcPosition(arc.id(), arc.splitEpoch(), lossStamp, appliedTerm, appliedIndex);
    }

    /**
     * Returns whether a replica that has this lineage, and has applied the given entry last, must not answer a client that has seen
     * {@code seen}. A later index of the same term is permitted, because a read waits only for the entries of its own root.
     */
    public boolean excludesPosition(ArcPosition seen, long appliedTerm, long appliedIndex) {
        if (seen.lossStamp() != lossStamp) {
            return seen.lossStamp() > lossStamp;
        }
        if (seen.term() > appliedTerm || (seen.term() < appliedTerm && seen.index() >= appliedIndex)) {
            return true;
        }
        for (int index = termStarts.size() - 1; index >= 0; index--) {
            TermStart start = termStarts.get(index);
            if (seen.index() >= start.index()) {
                return seen.term() < start.term();
            } else if (seen.term() > start.previousTerm()) {
                return true;
            }
        }
        return false;
    }

    /** At the limit, the oldest ordinary election is dropped before any recovery. */
    public ArcLineage withTermStart(long previousTerm, long term, long index) {
        List<TermStart> starts = new ArrayList<>(termStarts);
        if (starts.size() >= MAX_TERM_STARTS) {
            starts.remove(starts.stream()
                    .filter(start -> !start.isRecovery())
                    .findFirst()
                    .orElse(starts.get(0)));
        }
        starts.add(new TermStart(previousTerm, term, index));
        return new ArcLineage(lossStamp, List.copyOf(starts));
    }

    /** {@code timeMillis} also orders this loss after those that the arc has forgotten together with its entries. */
    public ArcLineage withAcceptedLoss(long timeMillis) {
        return new ArcLineage(Math.max(lossStamp + 1, timeMillis), termStarts);
    }
}
