package io.arcstore.node.core;

/** The counters of a node. Each is reported under its name in lower case. */
public enum Counter {
    /** Read requests received on behalf of a client, refused ones included. */
    READS,
    /** Write requests received on behalf of a client, refused ones included. */
    WRITES,
    /** Reads for which this node has answered a probe as the confirming voter. */
    READ_CONFIRMATIONS,
    /** Mutations that changed documents on any replica of this node. */
    APPLIED_WRITES,
    /** Logical bytes received in snapshots. */
    MIGRATED_BYTES_IN,
    /** Logical bytes sent in snapshots. */
    MIGRATED_BYTES_OUT,
    /** Logical bytes of snapshots that this node took from its own outdated copies instead. */
    MIGRATED_BYTES_REUSED,
    /** The payload of the chunks that this node has received, as it was sent. */
    MIGRATED_WIRE_BYTES_IN,
    /** Reads that the cache of roots has served. */
    CACHE_HITS,
    /** Reads that needed the store. */
    CACHE_MISSES,
    /** Reads confirmed without an established leader on this node. */
    LEADERLESS_READS,
    /** Reads whose confirming voter the client probed. */
    TENTATIVE_READS,
    /** Reads that were answered from published state, which needs no work of the event loop. */
    PUBLISHED_READS,
    /** Those of the published reads that needed no decompression on this node, although their documents are stored compressed. */
    COMPRESSED_READS,
    /** Probes sent to a second voter because the first was late. */
    HEDGED_PROBES,
    /** Probes sent again. */
    REPEATED_PROBES,
    /** Requests refused for lack of capacity. */
    OVERLOAD_REFUSALS,
    /** Requests refused because their route was outdated. */
    ROUTE_REFUSALS,
    /** Retries answered with the result of an earlier attempt. */
    DEDUPLICATED_WRITES,
    /** Writes that the leader evaluated, and logged as their effects. */
    RESOLVED_WRITES,
    /** Outcomes of entries that read documents, which this node logged in a second entry. */
    LOGGED_OUTCOMES,
    /** Times that an arc evicted unexpired write results to bound memory. */
    RESULT_TRIMS,
    /** Times that this node became the leader of an arc. */
    LEADERSHIPS_GAINED,
    /** Leaders of partitions that this node and the other follower have deposed as late. */
    LATE_LEADERS_REPLACED,
    /** Rounds of heartbeats in which this node was slower than its peers. */
    SLOW_ROUNDS,
    /** Changes of the voters of an arc. */
    MEMBERSHIP_CHANGES,
    /** Snapshots that replaced a replica. */
    SNAPSHOTS_INSTALLED,
    /** Snapshots whose transfer was abandoned. */
    SNAPSHOTS_ABORTED,
    /** Splits that its replicas have applied. */
    SPLITS,
    /** Replicas that it has deleted. */
    REPLICAS_DELETED,
    /** Checkpoints, after which the log is trimmed. */
    CHECKPOINTS,
    /** Writes that spanned arcs and that this node coordinated to a decision. */
    CROSS_ARC_WRITES,
    /** The transactions that carried those writes. */
    CROSS_ARC_TRANSACTIONS,
    /** Commit rows that this node has proposed as a decider. */
    TRANSACTION_COMMITS,
    /** Attempts of transactions that it has restarted, because of a lock, a split or a failover. */
    TRANSACTION_RESTARTS,
    /** Old intents whose decider has reported to it that no commit row lists them. */
    RESOLVED_INTENTS,
    /** Intents that it has prepared on the counters of unfinished ones, instead of waiting for their locks. */
    CHAINED_INTENTS,
    /** Groups of steps that it has sent on behalf of a busy decider. */
    FORWARDED_STEP_GROUPS,
    /** Change sets that this node has proposed. */
    CHANGE_SETS,
    /** Empty change sets that it has proposed so that a reader of changes can pass an idle arc. */
    RESOLVING_ENTRIES,
    /** Changes that it has returned to consumers of feeds. */
    FEED_CHANGES,
    /** Documents that it has deleted as a leader, because of their expiry time. */
    EXPIRED_DOCUMENTS,
    /** Reads of the store for the small writes of one root. */
    WRITE_LOADS,
    /** Writes that a worker thread has evaluated. */
    LARGE_EVALUATIONS,
    /** Scans of an index in one arc. */
    INDEX_SCANS,
    /** Index entries that this node's leaders have added for existing documents. */
    INDEX_ENTRIES_BUILT,
    /** Index entries that they have deleted after a recursive delete, or with their index. */
    INDEX_ENTRIES_SWEPT,
    /** Reads that spanned arcs and that this node coordinated. */
    CROSS_ARC_READS,
    /** Rounds of cross-arc reads that were repeated because a partition changed. */
    CROSS_ARC_READ_CONFLICTS,
    /** Versions of partitions that this node read for clients that coordinate their own reads across arcs. */
    PARTITION_VALIDATIONS,
    /** Partitions that it has read for such clients at a snapshot of a primary, without a commit pause. */
    SNAPSHOT_READS,
    /** Such reads that it could not serve, because the partition had changed. */
    SNAPSHOT_READ_CONFLICTS,
    /** Scans and validations of such clients that this node has forwarded to a leader. */
    FORWARDED_STEPS,
    /** Scans of empty intervals that cross-arc reads skipped because of a seal. */
    SEALED_SCANS_SKIPPED,
    /** Times that the node found damage beyond parity in its log, or newly among the documents of a replica. */
    DAMAGE_DETECTIONS,
    /** Documents that damaged replicas have received from other owners. */
    REPAIRED_DOCUMENTS,
    /** Key ranges without a current copy that an operator has emptied. */
    EMPTIED_RANGES,
    /** Replayed writes that had no effect, because they read an emptied range and no log had their outcome. */
    UNDECIDABLE_WRITES,
    /** Completed reads of all files of the document store. */
    FILE_VERIFICATIONS,
    /** Files that those reads found damaged, and tables that parity had restored before them. */
    DAMAGED_FILES,
    /** Completed comparisons of the replicas of a led arc. */
    COMPARED_ARCS,
    /** Differences between replicas that those comparisons found. */
    CHECKSUM_MISMATCHES,
    /** Compression dictionaries that this node has trained or received. */
    DICTIONARIES_ADDED,
    /** Frames sent to other nodes. */
    PEER_FRAMES_SENT
}
