package io.arcstore.node.evaluation;

import io.arcstore.model.index.GlobalEntry;
import java.util.HashMap;
import java.util.Map;

/** The global entries that the requests of one leader are adding, from before their first call until the pending state has their documents. */
public final class ClaimTable {
    private final Map<GlobalEntry, Integer> requestCounts = new HashMap<>();

    public boolean isClaimed(GlobalEntry entry) {
        return requestCounts.containsKey(entry);
    }

    public void addClaim(GlobalEntry entry) {
        requestCounts.merge(entry, 1, Integer::sum);
    }

    public void removeClaim(GlobalEntry entry) {
        requestCounts.computeIfPresent(entry, (_, count) -> count == 1 ? null : count - 1);
    }
}
