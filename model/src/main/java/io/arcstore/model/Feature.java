package io.arcstore.model;

/**
 * A format or a behavior that the previous release lacks, and that therefore stays disabled until no node can run that release.
 * Annotate its variants and fields with {@link Since}, and ask {@link Topology#isEnabled} before
 * using it.
 *
 * <p>A feature with the format version of {@link Release#CURRENT} is enabled in a new cluster and by a finalization. One with
 * {@link Release#UNFINISHED_FORMAT_VERSION} is enabled only in clusters of tests; to release it, replace that argument. Delete
 * a constant, with the code for its absence, once the oldest supported release has it.
 */
public enum Feature {
    /** Leaders evict the results of writes by a log index, which they choose by their monotonic clock. */
    RESULT_EVICTION_BY_INDEX(7),

    /** An override names the nodes that it has declared lost, which quarantine their stores if they return. */
    LOST_NODES(7),

    /** A follower relays a write to a leader that the client cannot reach. */
    WRITE_RELAY(7),

    /** Responses name the log position of their arc, and a node refuses a client that has seen one that the arc has lost. */
    ARC_POSITIONS(7),

    /** The owners of an arc compare their logs after one of them has worked with a rolled-back process. */
    REPLICA_RECONCILIATION(7),

    /** An import makes the nodes expire the writes of a killed one, instead of waiting for their timeout. */
    BULK_WRITE_EXPIRY(7),

    /** After a power cut, arcs recover although a minority of the controller's owners is missing. */
    PROVISIONAL_RECOVERY(7),
    /** Nodes filter, project and count the documents of a scan. */
    SELECTIONS(7),

    /** Clients report the durations of their calls to the nodes, which show them in their status. */
    CALL_REPORTS(7),

    /** Snapshots are compressed, and omit what their receiver already has. */
    SNAPSHOT_DELTAS(7),

    /** Maintenance and requested rebuilds are in the topology, and the outage of a zone starts no rebuild. */
    MAINTENANCE(7),

    /** Arcs record their changes as hidden rows, and nodes serve them as feeds. It needs {@link #CHANGE_SETS}. */
    FEEDS(7),

    /** Indexes within a root, whose entries are hidden rows. It needs {@link #CHANGE_SETS}. */
    INDEXES(7),

    /** Indexes across roots, which can be unique. It needs {@link #INDEXES}. */
    GLOBAL_INDEXES(7),

    /** Documents have expiry times, at which their leaders delete them. It needs {@link #CHANGE_SETS}. */
    EXPIRY(7),

    /** The topology lists the restores in progress, and one write of a restore can replace a root. It needs {@link #CHANGE_SETS}. */
    RESTORE_RUNS(7),

    /** Nodes write a continuous archive, and restore from one. It needs {@link #FEEDS}. */
    ARCHIVES(7),

    /** Nodes serve the HTTP data API. Clients go to any owner, so no node of an earlier release may remain. */
    NODE_HTTP(7),

    /** Nodes offer their dictionaries to clients, and send documents as they are stored. */
    COMPRESSED_REPLIES(7),

    /** Tokens have creation and expiry times. A node of an earlier release would accept an expired token. */
    TOKEN_EXPIRY(7),

    /** The write path that replicates evaluated changes instead of requests. */
    CHANGE_SETS(7);

    private final int formatVersion;

    Feature(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    public int getFormatVersion() {
        return formatVersion;
    }
}
