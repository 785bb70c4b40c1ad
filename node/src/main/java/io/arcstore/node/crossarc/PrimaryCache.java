package io.arcstore.node.crossarc;

import io.arcstore.protocol.Scan;
import io.arcstore.routing.RecentPrimaries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The {@link RecentPrimaries} of the queries that a node coordinates. They are hints, so a hash of the intervals identifies a query. */
final class PrimaryCache {
    /** Beyond this, the least recently used query is dropped. */
    private static final int MAX_QUERIES = 1024;

    private final SequencedMap<Integer, RecentPrimaries> primariesByQueryHash = new LinkedHashMap<>(16, 0.75f, true);

    RecentPrimaries getPrimaries(List<Scan> scans) {
        int queryHash = scans.stream().map(Scan::interval).toList().hashCode();
        RecentPrimaries primaries = primariesByQueryHash.computeIfAbsent(queryHash, _ -> new RecentPrimaries());
        if (primariesByQueryHash.size() > MAX_QUERIES) {
            primariesByQueryHash.pollFirstEntry();
        }
        return primaries;
    }
}
