package io.arcstore.node.store;

/**
 * Where the documents of a replica are.
 *
 * @param cacheId separates the cache entries of this replica from those of earlier replicas of the same positions. The
 *     child arcs of a split inherit it within their key prefix, because nothing is written between parent and child arc.
 */
public record Keyspace(long arcId, int keyPrefix, long cacheId) {}
