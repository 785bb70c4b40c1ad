package io.arcstore.protocol;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeKey;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Feature;
import io.arcstore.model.Feed;
import io.arcstore.model.Role;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request for recorded changes. Repeating one has no effect. */
public sealed interface ChangeRequest extends Request {
    /** Stands for no second that must be resolved. */
    long NO_SECOND = -1;

    /**
     * From a node to the leader of several arcs, which answers with {@link ChangeResponse.ArcResults}.
     *
     * @param endSecond the changes from this second on are not returned
     * @param requiredSecond the answer waits a bounded time until this second is resolved, and idle arcs log an entry for that
     * @param newestSecond the highest second in which any arc is known to have a change. Arcs whose clocks are far behind it skip to it.
     */
    @Tag(8402)
    @Since(Feature.FEEDS)
    record ReadChanges(
            ChangeFilter filter, List<ArcQuery> queries, long endSecond, long requiredSecond, long newestSecond)
            implements ChangeRequest {}

    /** Asks for the changes from {@code from} on, inclusive, as far as they fit {@code maxBytes}. The arc must have {@code splitEpoch}. */
    record ArcQuery(long arcId, long splitEpoch, ChangeKey from, int maxBytes) {}

    /**
     * From a client to any node, which collects the changes and answers with a {@link FeedPage}.
     *
     * @param cursor null for the oldest retained change, or {@link #NOW}
     * @param limit 0 only starts a new feed, and returns the cursor
     * @param waitMillis how long the answer waits if the shard has no further change
     * @param permittedPrefixes if not empty, the prefix of the feed must lie under one of them. They come from the token.
     */
    @Tag(8403)
    @Since(Feature.FEEDS)
    record ReadFeed(
            String name,
            int shard,
            @Nullable String cursor,
            int limit,
            long waitMillis,
            List<Coordinate> permittedPrefixes)
            implements ChangeRequest {
        /** The cursor after every change that was acknowledged before the call. A later scan sees all changes before it. */
        public static final String NOW = "now";

        public static final int DEFAULT_LIMIT = 1000;
        public static final int MAX_LIMIT = 10_000;

        /** A client divides a longer wait into several requests, so that it notices a silent node. */
        public static final long MAX_WAIT_MILLIS = 2000;

        /** How long after its wait a request fails, if an arc keeps it from its result. */
        public static final long MAX_DELAY_MILLIS = 3500;

        public ReadFeed(String name, int shard, @Nullable String cursor, int limit, long waitMillis) {
            this(name, shard, cursor, limit, waitMillis, List.of());
        }

        public boolean startsNow() {
            return NOW.equals(cursor);
        }

        public int getShardHash() {
            return name.hashCode() + shard;
        }

        public ReadFeed withCursor(@Nullable String newCursor, long newWaitMillis) {
            return new ReadFeed(name, shard, newCursor, limit, newWaitMillis, permittedPrefixes);
        }

        /** Returns the request as {@code token} may make it, or throws FORBIDDEN. The node tests the prefixes on the feed that it reads. */
        public ReadFeed restrictTo(AccessToken token) {
            token.requireRole(Role.READ);
            permittedPrefixes.forEach(token::requireSubtree);
            return permittedPrefixes.isEmpty()
                    ? new ReadFeed(name, shard, cursor, limit, waitMillis, token.prefixes())
                    : this;
        }

        /** A token with prefixes cannot tell a foreign feed from a missing one, which is null. */
        public boolean permitsFeed(@Nullable Feed feed) {
            Coordinate prefix = feed == null ? null : feed.prefix();
            return permittedPrefixes.isEmpty()
                    || (prefix != null
                            && permittedPrefixes.stream()
                                    .anyMatch(permitted -> prefix.getPrefix(
                                                    permitted.segments().size())
                                            .equals(permitted)));
        }
    }
}
