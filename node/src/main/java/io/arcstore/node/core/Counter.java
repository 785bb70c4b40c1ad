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
    MIGRATED_BYTES_OUT,
    CACHE_HITS,
    CACHE_MISSES,
    /** Reads confirmed without an established leader on this node. */
    LEADERLESS_READS,
    /** Reads whose confirming voter the client probed. */
    TENTATIVE_READS,
    HEDGED_PROBES,
    REPEATED_PROBES,
    OVERLOAD_REFUSALS,
    ROUTE_REFUSALS,
    DEDUPLICATED_WRITES,
    /** Writes that the leader evaluated, and logged as their effects. */
    RESOLVED_WRITES,
    /** Outcomes of entries that read documents, which this node logged in a second entry. */
    LOGGED_OUTCOMES,
    /** Times that an arc evicted unexpired write results to bound memory. */
    RESULT_TRIMS,
    LEADERSHIPS_GAINED,
    /** Leaders of partitions that this node and the other follower have deposed as late. */
    LATE_LEADERS_REPLACED,
    /** Rounds of heartbeats in which this node was slower than its peers. */
    SLOW_ROUNDS,
    MEMBERSHIP_CHANGES,
    SNAPSHOTS_INSTALLED,
    SNAPSHOTS_ABORTED,
    SPLITS,
    REPLICAS_DELETED,
    CHECKPOINTS,
    /** Writes that spanned arcs and that this node coordinated to a decision. */
    CROSS_ARC_WRITES,
    /** The transactions that carried those writes. */
    CROSS_ARC_TRANSACTIONS,
    /** Reads that spanned arcs and that this node coordinated. */
    CROSS_ARC_READS,
    /** Rounds of cross-arc reads that were repeated because a partition changed. */
    CROSS_ARC_READ_CONFLICTS,
    /** Versions of partitions that this node read for clients that coordinate their own reads across arcs. */
    PARTITION_VALIDATIONS,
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
    CHECKSUM_MISMATCHES,
    /** Compression dictionaries that this node has trained or received. */
    DICTIONARIES_ADDED,
    PEER_FRAMES_SENT
}
