package io.arcstore.raft;

import java.util.List;

/** Consecutive entries that follow the entry at {@code previousIndex}, and the commit index and term known when they were stored. */
public record LogSlice(long previousIndex, long previousTerm, List<Entry> entries, long commitIndex, long currentTerm) {
    /** Returns whether this slice holds only the term of a replica that has no log yet. */
    boolean isTermOnly() {
        return previousIndex == 0 && entries.isEmpty();
    }
}
