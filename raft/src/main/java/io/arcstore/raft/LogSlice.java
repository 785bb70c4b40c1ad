package io.arcstore.raft;

import java.util.List;

/** Consecutive entries that follow the entry at {@code previousIndex}, and the commit index and term known when they were stored. */
public record LogSlice(long previousIndex, long previousTerm, List<Entry> entries, long commitIndex, long currentTerm) {
    public LogPosition getEnd() {
        return new LogPosition(
                entries.isEmpty()
                        ? previousTerm
                        : entries.get(entries.size() - 1).term(),
                previousIndex + entries.size());
    }
}
