package io.arcstore.protocol;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import java.util.List;

/**
 * The next changes of one shard of a feed.
 *
 * @param changes empty only if the shard had no further change during the call
 * @param cursor continues after them
 * @param shardCount that of the feed
 * @param hasPrevious whether the feed has previous documents
 */
@Tag(8403)
@Since(Feature.FEEDS)
public record FeedPage(List<ChangeRecord> changes, String cursor, int shardCount, boolean hasPrevious)
        implements ChangeResponse {
    public long countBytes() {
        return changes.stream().mapToLong(ChangeRecord::countBytes).sum();
    }
}
