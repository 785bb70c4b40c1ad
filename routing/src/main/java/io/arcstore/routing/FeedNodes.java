package io.arcstore.routing;

import io.arcstore.protocol.ChangeRequest;

/** Which member serves each shard for one router. The one that has served the previous page has read ahead, so it stays until it fails. */
final class FeedNodes {
    /** Shards that share a slot only change their members together. */
    private static final int SLOT_COUNT = 256;

    private final int[] failureCounts = new int[SLOT_COUNT];

    /** Returns a number whose remainder is the index of the member. Without failures, all routers get the same. */
    int getMemberNumber(ChangeRequest.ReadFeed request) {
        return request.getShardHash() + failureCounts[Math.floorMod(request.getShardHash(), SLOT_COUNT)];
    }

    void recordFailure(ChangeRequest.ReadFeed request) {
        failureCounts[Math.floorMod(request.getShardHash(), SLOT_COUNT)]++;
    }
}
