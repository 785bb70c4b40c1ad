package io.arcstore.server.monitoring;

import static io.arcstore.server.monitoring.Metric.Source.BOTH;
import static io.arcstore.server.monitoring.Metric.Source.GATEWAY;
import static io.arcstore.server.monitoring.Metric.Source.NODE;
import static io.arcstore.server.monitoring.Metric.Type.COUNTER;
import static io.arcstore.server.monitoring.Metric.Type.GAUGE;
import static io.arcstore.server.monitoring.Metric.Type.HISTOGRAM;

import java.util.List;
import java.util.Locale;

/** Every metric except those of the JVM and the event counters of a node. The manual's reference is generated from it. */
public enum Metric {
    REQUEST_DURATION_SECONDS(
            BOTH, HISTOGRAM, "Time from a complete read or write request to its response.", "operation"),
    REQUEST_ERRORS(BOTH, COUNTER, "Error responses, by error code on a node and by HTTP status on a gateway.", "code"),
    CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS(
            BOTH, GAUGE, "When the TLS certificate or its authority ends, whichever is first."),
    CONNECTIONS(BOTH, GAUGE, "Accepted connections, without those of peers."),
    BUSY_CONNECTIONS(BOTH, GAUGE, "Connections that carry reads or writes."),
    CONNECTION_LIMIT(BOTH, GAUGE, "The number of connections above which idle ones are closed."),

    CLUSTER_HEALTH(
            GATEWAY,
            GAUGE,
            "1 for the state that applies: healthy, degraded, unavailable, or unknown without a status.",
            "state"),
    CLUSTER_PROBLEMS(GATEWAY, GAUGE, "Problems that the status lists.", "kind", "severity"),
    CLUSTER_UNDERREPLICATED_ARCS(
            GATEWAY, GAUGE, "Data arcs with too few intact, voting copies, unavailable ones included."),
    CLUSTER_UNAVAILABLE_ARCS(GATEWAY, GAUGE, "Data arcs without a majority."),
    CLUSTER_UNSEPARATED_ARCS(GATEWAY, GAUGE, "Data arcs with a majority of their owners in one of several zones."),
    CLUSTER_CONTROLLER_AVAILABLE(GATEWAY, GAUGE, "1 while the controller has a majority."),
    CLUSTER_NODE_UP(GATEWAY, GAUGE, "1 if the node has sent its status.", "node", "zone"),
    CLUSTER_NODE_SLOW(
            GATEWAY, GAUGE, "1 if the node is slow, judged by the measurements of all nodes.", "node", "zone"),

    NODE_INFO(NODE, GAUGE, "Always 1.", "node", "zone", "version"),
    REPORTED_CALL_DURATION_SECONDS(
            NODE,
            HISTOGRAM,
            "Pages and writes as Java clients and gateways have timed them. Sum over the nodes.",
            "operation"),
    REPORTED_CALL_FAILURES(NODE, COUNTER, "Those calls that failed because of the cluster, after all retries."),
    HTTP_ERRORS(NODE, COUNTER, "Error responses of the HTTP API of a node.", "status"),
    EVENT_LOOP_LAG_SECONDS(NODE, GAUGE, "How late the event loop runs a tenth of its timers."),
    SYNC_SECONDS(NODE, GAUGE, "The recurring longest time to sync the log or to apply an entry."),
    PEER_ROUND_TRIP_SECONDS(NODE, GAUGE, "The recurring longest round trip to the median peer of a zone.", "peer_zone"),
    UNREACHABLE_PEERS(NODE, GAUGE, "Nodes that share an arc with the node and that it does not reach."),
    IO_THREADS(NODE, GAUGE, "Threads that serve clients beside the event loop."),
    EPOCH(NODE, GAUGE, "The placement epoch that the node has seen."),
    DRAINING(NODE, GAUGE, "1 while a drain is in force."),
    MAINTENANCE_NODES(NODE, GAUGE, "Nodes of the cluster that are in maintenance."),
    DOWN_ZONES(
            NODE, GAUGE, "Zones that are down and wait for a decision. Only the leader of the controller counts them."),
    BACKLOG_RECORDS(
            NODE, GAUGE, "The node's part of the migration backlog. The leader of a moving arc counts its records."),
    REPLICATION_FACTOR(NODE, GAUGE, "The copies of each document that the cluster keeps."),
    REPLICAS(NODE, GAUGE, "Replicas on the node."),
    LED_ARCS(NODE, GAUGE, "Arcs that the node leads."),
    UNDERREPLICATED_ARCS(
            NODE, GAUGE, "The node's part of the arcs that have no leader, or an owner that does not vote."),
    UNSEPARATED_ARCS(NODE, GAUGE, "Data arcs of the cluster with a majority of their owners in one of several zones."),
    LEADERLESS_REPLICAS(NODE, GAUGE, "Owned arcs in which the node reaches no leader."),
    RECOVERING_REPLICAS(NODE, GAUGE, "Owned arcs in which the node does not vote."),
    HISTORY_CONFLICT(NODE, GAUGE, "1 while the node serves no document because of evidence of old disks."),
    DAMAGED_REPLICAS(NODE, GAUGE, "Replicas with unreadable documents."),
    UNREPAIRABLE_REPLICAS(NODE, GAUGE, "Replicas with documents of which no intact copy exists."),
    QUARANTINE_DIRECTORIES(NODE, GAUGE, "Quarantined stores in the data directory."),
    SAVED_FORK_FILES(NODE, GAUGE, "Saved files of replicas that a restored machine may have forked."),
    DOCUMENTS(NODE, GAUGE, "Documents in all replicas of the node; an estimate for large arcs."),
    STORED_BYTES(NODE, GAUGE, "Logical size of all replicas of the node; an estimate for large arcs."),
    CAPACITY_BYTES(NODE, GAUGE, "Logical size at which the disk would be full."),
    DISK_FREE_BYTES(NODE, GAUGE, "Usable space on the disk of the data directory."),
    DISK_SIZE_BYTES(NODE, GAUGE, "Size of the disk of the data directory."),
    DISK_SPARE_BYTES(NODE, GAUGE, "Free space beyond the reserve of the node."),
    DISK_FULL(NODE, GAUGE, "1 while writes that add data are refused."),
    DISK_STALLED(NODE, GAUGE, "1 while the disk makes no progress."),
    FEED_LAG_SECONDS(
            NODE,
            GAUGE,
            "How far the last page that the node has served is behind now. Take the minimum over the nodes.",
            "feed",
            "shard"),
    FEED_RETENTION_SECONDS(NODE, GAUGE, "The retention of the feed.", "feed", "shard"),
    ARCHIVE_ENABLED(NODE, GAUGE, "1 while the cluster writes an archive."),
    ARCHIVE_LAG_SECONDS(
            NODE, GAUGE, "The age of the latest moment that the archive restores. Only its coordinator has it."),
    ARCHIVE_FAILING(NODE, GAUGE, "1 while the coordinator of the archive cannot write or delete objects."),
    ARCHIVE_BASE_AGE_SECONDS(NODE, GAUGE, "The age of the newest complete base of the archive, from its coordinator."),
    CPU_NANOS(NODE, COUNTER, "CPU time of the process."),
    HEAP_USED_BYTES(NODE, GAUGE, "Used heap of the process."),
    RESIDENT_BYTES(NODE, GAUGE, "Resident memory of the process.");

    static final String PREFIX = "arcstore_";

    /** The processes that have a metric. */
    public enum Source {
        BOTH,
        GATEWAY,
        NODE
    }

    /** The Prometheus type. */
    public enum Type {
        COUNTER,
        GAUGE,
        HISTOGRAM
    }

    private final Source source;
    private final Type type;
    private final String help;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> labelNames;

    Metric(Source source, Type type, String help, String... labelNames) {
        this.source = source;
        this.type = type;
        this.help = help;
        this.labelNames = List.of(labelNames);
    }

    /** Returns the name without the suffix {@code _total} of a counter. */
    public String getName() {
        return PREFIX + name().toLowerCase(Locale.ROOT);
    }

    public Source getSource() {
        return source;
    }

    public Type getType() {
        return type;
    }

    public String getHelp() {
        return help;
    }

    public List<String> getLabelNames() {
        return labelNames;
    }
}
