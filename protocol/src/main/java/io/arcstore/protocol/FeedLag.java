package io.arcstore.protocol;

/** How far the last page that one node has returned for a shard of a feed is behind its clock. */
public record FeedLag(String feedName, int shard, long lagSeconds, long retentionSeconds) {}
