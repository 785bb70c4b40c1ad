package io.arcstore.routing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The arcs whose commit rows recent attempts of one query have needed. The next attempt scans them in its first step. It is only a hint. */
public final class RecentPrimaries {
    private static final int MAX_ARCS = 8;

    /** An arc is dropped after this many attempts in a row have not needed it. */
    private static final int MAX_UNNEEDED_ATTEMPTS = 8;

    private final Map<Long, Integer> remainingAttemptsByArcId = new LinkedHashMap<>();

    /** Returns the ids of the arcs for an attempt that starts now. */
    List<Long> takeArcIds() {
        if (remainingAttemptsByArcId.isEmpty()) {
            return List.of();
        }
        List<Long> arcIds = List.copyOf(remainingAttemptsByArcId.keySet());
        remainingAttemptsByArcId.replaceAll((arcId, count) -> count - 1);
        remainingAttemptsByArcId.values().removeIf(count -> count == 0);
        return arcIds;
    }

    /** Returns null unless there is exactly one. */
    @Nullable
    Long findOnlyArcId() {
        return remainingAttemptsByArcId.size() == 1
                ? remainingAttemptsByArcId.keySet().iterator().next()
                : null;
    }

    void recordNeed(long arcId) {
        if (remainingAttemptsByArcId.size() < MAX_ARCS || remainingAttemptsByArcId.containsKey(arcId)) {
            remainingAttemptsByArcId.put(arcId, MAX_UNNEEDED_ATTEMPTS);
        }
    }

    void removeAll() {
        remainingAttemptsByArcId.clear();
    }

    /** An unavailable arc must not fail the reads that do not need it. */
    void removeArc(long arcId) {
        remainingAttemptsByArcId.remove(arcId);
    }
}
