package io.arcstore.server.monitoring;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.protocol.ArchiveLag;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.NodeReadiness;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.UnderreplicatedArcs;
import io.arcstore.server.health.ArcCounts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives the metrics and the readiness of a node from its status. */
final class NodeMetrics {
    private NodeMetrics() {}

    /** Returns whether the node belongs to a cluster, and votes under a reachable leader in every arc that it owns. */
    static boolean isReady(Response.NodeStatus status, @Nullable Topology topology) {
        return topology != null && NodeReadiness.compute(status, topology).isReady();
    }

    static MetricSamples collectMetrics(
            Response.NodeStatus status, @Nullable Topology topology, Path dataDirectory, TrafficRecorder traffic) {
        MetricSamples samples = new MetricSamples();
        status.counters().forEach(samples::addStatusCounter);
        traffic.addReportTotals(samples);
        samples.addValue(Metric.EPOCH, status.epoch())
                .addValue(Metric.UNREACHABLE_PEERS, status.unreachablePeerIds().size());
        addReplicas(samples, status.replicas());
        addDisk(samples, status, dataDirectory);
        if (topology != null) {
            addClusterView(samples, status, topology);
            if (status.telemetry() != null) {
                addTelemetry(samples, status.telemetry(), topology);
            }
        }
        return samples;
    }

    private static void addReplicas(MetricSamples samples, List<ReplicaStatus> replicas) {
        Usage usage = replicas.stream()
                .filter(replica -> replica.arc().id() != Arc.CONTROLLER_ID)
                .map(ReplicaStatus::usage)
                .reduce(Usage.ZERO, Usage::add);
        samples.addValue(Metric.REPLICAS, replicas.size())
                .addValue(
                        Metric.LED_ARCS,
                        replicas.stream()
                                .filter(replica -> !replica.liveVoters().isEmpty())
                                .count())
                .addValue(
                        Metric.DAMAGED_REPLICAS,
                        replicas.stream().filter(ReplicaStatus::isDamaged).count())
                .addValue(
                        Metric.UNREPAIRABLE_REPLICAS,
                        replicas.stream().filter(ReplicaStatus::isUnrepairable).count())
                .addValue(Metric.DOCUMENTS, usage.documentCount())
                .addValue(Metric.STORED_BYTES, usage.byteCount());
    }

    private static void addDisk(MetricSamples samples, Response.NodeStatus status, Path dataDirectory) {
        samples.addFlag(Metric.DISK_STALLED, status.isDiskStalled())
                .addValue(Metric.DISK_FREE_BYTES, dataDirectory.toFile().getUsableSpace())
                .addValue(Metric.DISK_SIZE_BYTES, dataDirectory.toFile().getTotalSpace());
        DiskSpace space = status.diskSpace();
        if (space != null) {
            samples.addValue(Metric.DISK_SPARE_BYTES, space.spareBytes())
                    .addFlag(Metric.DISK_FULL, space.isFull())
                    .addValue(Metric.CAPACITY_BYTES, space.capacityBytes());
        }
    }

    private static void addClusterView(MetricSamples samples, Response.NodeStatus status, Topology topology) {
        NodeReadiness readiness = NodeReadiness.compute(status, topology);
        samples.addFlag(Metric.DRAINING, topology.getCluster().isDraining())
                .addValue(
                        Metric.MAINTENANCE_NODES,
                        topology.getCluster().maintenances().size())
                .addValue(Metric.REPLICATION_FACTOR, topology.getSettings().replicationFactor())
                .addValue(Metric.BACKLOG_RECORDS, Backlog.computeNodeShare(topology, status))
                .addValue(Metric.UNDERREPLICATED_ARCS, UnderreplicatedArcs.count(status, topology))
                .addValue(Metric.UNSEPARATED_ARCS, ArcCounts.countUnseparated(topology))
                .addValue(Metric.LEADERLESS_REPLICAS, readiness.leaderlessReplicaCount())
                .addValue(Metric.RECOVERING_REPLICAS, readiness.recoveringReplicaCount())
                .addFlag(
                        Metric.ARCHIVE_ENABLED,
                        topology.getCluster().getChangeConsumers().archive() != null)
                .addFlag(Metric.HISTORY_CONFLICT, readiness.hasHistoryConflict());
        Member self = topology.findMember(status.nodeId());
        if (self != null) {
            samples.addValue(Metric.NODE_INFO, 1, self.id(), self.zone(), Release.CURRENT.version());
        }
    }

    private static void addTelemetry(MetricSamples samples, NodeTelemetry telemetry, Topology topology) {
        NodeDelays delays = telemetry.delays();
        samples.addMicros(Metric.EVENT_LOOP_LAG_SECONDS, delays.loopLagMicros())
                .addMicros(Metric.SYNC_SECONDS, delays.syncMicros());
        Map<String, List<Long>> microsByZone = new TreeMap<>();
        for (NodeDelays.RoundTrip roundTrip : delays.roundTrips()) {
            Member peer = topology.findMember(roundTrip.peerId());
            if (peer != null) {
                microsByZone
                        .computeIfAbsent(peer.zone(), _ -> new ArrayList<>())
                        .add(roundTrip.micros());
            }
        }
        microsByZone.forEach((zone, micros) -> samples.addMicros(
                Metric.PEER_ROUND_TRIP_SECONDS,
                micros.stream().sorted().toList().get(micros.size() / 2),
                zone));
        ArchiveLag archive = telemetry.archiveLag();
        if (archive != null) {
            samples.addValue(Metric.ARCHIVE_LAG_SECONDS, archive.lagSeconds())
                    .addFlag(Metric.ARCHIVE_FAILING, archive.isFailing());
            if (archive.baseAgeSeconds() != null) {
                samples.addValue(Metric.ARCHIVE_BASE_AGE_SECONDS, archive.baseAgeSeconds());
            }
        }
        for (FeedLag lag : telemetry.feedLags()) {
            String shard = Integer.toString(lag.shard());
            samples.addValue(Metric.FEED_LAG_SECONDS, lag.lagSeconds(), lag.feedName(), shard)
                    .addValue(Metric.FEED_RETENTION_SECONDS, lag.retentionSeconds(), lag.feedName(), shard);
        }
    }
}
