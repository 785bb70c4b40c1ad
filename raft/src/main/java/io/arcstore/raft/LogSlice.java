package io.arcstore.raft;

import java.util.List;

/** Consecutive entries that follow the entry at {@code previousIndex}, and the commit index and term known when they were stored. */
public record LogSlice(
        long previousIndex, long previousTerm, List<Entry> entries, long commitIndex, long currentTerm) {}
