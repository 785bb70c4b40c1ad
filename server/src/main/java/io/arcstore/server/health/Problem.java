package io.arcstore.server.health;

import java.util.List;
import java.util.Locale;

/**
 * Something that an operator should know.
 *
 * @param nodeIds the nodes that cause it, if some do
 */
public record Problem(Kind kind, Severity severity, String message, List<String> nodeIds) {
    /** In descending order. Only the first two change the health, which is about the safety and availability of data. */
    public enum Severity {
        UNAVAILABLE,
        DEGRADED,
        WARNING,
        NOTICE;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The names are part of the status and of the metrics. */
    public enum Kind {
        UNAVAILABLE_ARCS,
        WAITING_ARCS,
        OLD_DISKS,
        LOG_LOSS,
        CONTROLLER_UNAVAILABLE,
        UNDERREPLICATED_ARCS,
        UNSEPARATED_ARCS,
        SINGLE_COPY,
        ZONE_DOWN,
        NODE_UNREACHABLE,
        NODE_NOT_READY,
        LINK_DOWN,
        DAMAGED_DATA,
        UNREPAIRABLE_DATA,
        QUARANTINE,
        FORKED_REPLICAS,
        DISK_FULL,
        DISK_NEARLY_FULL,
        SLOW_NODES,
        PAGES_OVER_BUDGET,
        FAILING_CALLS,
        MIGRATION_BLOCKED,
        DRAIN,
        RESUME_BLOCKED,
        MAINTENANCE,
        UPGRADE_PENDING,
        FEED_LAG,
        ARCHIVE_LAG,
        GATEWAY_UNREACHABLE;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
