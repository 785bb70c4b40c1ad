package io.arcstore.node.store;

/**
 * Where the documents of a replica are.
 *
 * @param cacheId separates the cache entries of this replica from those of earlier replicas of the same positions. The
 *     pieces of a split inherit it within their lane, because nothing is written between parent and piece.
 */
public record Keyspace(long arcId, int lane, long cacheId) {}
