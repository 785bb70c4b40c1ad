package io.arcstore.server.monitoring;

import static io.arcstore.server.monitoring.ProcessMetrics.createGauge;

import io.arcstore.model.Arc;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.NodeReadiness;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the metrics and the readiness of a node from its status. */
final class NodeMetrics {
    /** The counters of the status that can decrease. */
    private static final Set<String> GAUGE_NAMES =
            Set.of("quarantine_directories", "heap_used_bytes", "resident_bytes");

    private NodeMetrics() {}

    /** Returns whether the node belongs to a cluster, and votes under a reachable leader in every arc that it owns. */
    static boolean isReady(Response.NodeStatus status, @Nullable Topology topology) {
        return topology != null && NodeReadiness.compute(status, topology).isReady();
    }

    static List<MetricSnapshot> collectMetrics(
            Response.NodeStatus status, @Nullable Topology topology, Path dataDirectory) {
        List<MetricSnapshot> metrics = new ArrayList<>();
        for (CounterValue counter : status.counters()) {
            String help = "The counter " + counter.name() + " of 'arcstore status'.";
            if (GAUGE_NAMES.contains(counter.name())) {
                metrics.add(createGauge(counter.name(), help, counter.value()));
                continue;
            }
            metrics.add(CounterSnapshot.builder()
                    .name("arcstore_" + counter.name())
                    .help(help)
                    .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .value((double) counter.value())
                            .build())
                    .build());
        }
        List<ReplicaStatus> replicas = status.replicas();
        List<ReplicaStatus> led = replicas.stream()
                .filter(replica -> !replica.liveVoters().isEmpty())
                .toList();
        List<Usage> usages = replicas.stream()
                .filter(replica -> replica.arc().id() != Arc.CONTROLLER_ID)
                .map(ReplicaStatus::usage)
                .toList();
        Collections.addAll(
                metrics,
                createGauge("epoch", "The placement epoch that the node has seen.", status.epoch()),
                createGauge(
                        "backlog_records",
                        "The node's part of the migration backlog. The leader of a moving arc counts its records.",
                        topology == null ? 0 : Backlog.computeNodeShare(topology, status)),
                createGauge("replicas", "Replicas on the node.", replicas.size()),
                createGauge("led_arcs", "Arcs that the node leads.", led.size()),
                createGauge(
                        "underreplicated_arcs",
                        "Led arcs with an owner that does not vote.",
                        led.stream()
                                .filter(replica -> !replica.liveVoters()
                                        .containsAll(replica.arc().owners()))
                                .count()),
                createGauge("disk_stalled", "1 while the disk makes no progress.", status.isDiskStalled() ? 1 : 0),
                createGauge(
                        "damaged_replicas",
                        "Replicas with unreadable documents.",
                        replicas.stream().filter(ReplicaStatus::isDamaged).count()),
                createGauge(
                        "unrepairable_replicas",
                        "Replicas with documents of which no intact copy exists.",
                        replicas.stream().filter(ReplicaStatus::isUnrepairable).count()),
                createGauge(
                        "documents",
                        "Documents in all replicas of the node.",
                        usages.stream().mapToLong(Usage::documentCount).sum()),
                createGauge(
                        "stored_bytes",
                        "Logical size of all replicas of the node.",
                        usages.stream().mapToLong(Usage::byteCount).sum()),
                createGauge(
                        "disk_free_bytes",
                        "Usable space on the disk of the data directory.",
                        dataDirectory.toFile().getUsableSpace()),
                createGauge(
                        "disk_size_bytes",
                        "Size of the disk of the data directory.",
                        dataDirectory.toFile().getTotalSpace()));
        DiskSpace space = status.diskSpace();
        if (space != null) {
            metrics.add(
                    createGauge("disk_spare_bytes", "Free space beyond the reserve of the node.", space.spareBytes()));
            metrics.add(createGauge("disk_full", "1 while writes that add data are refused.", space.isFull() ? 1 : 0));
            metrics.add(createGauge(
                    "capacity_bytes", "Logical size at which the disk would be full.", space.capacityBytes()));
        }
        if (topology != null) {
            metrics.add(createGauge(
                    "draining",
                    "1 while a drain is in force.",
                    topology.getCluster().isDraining() ? 1 : 0));
            NodeReadiness readiness = NodeReadiness.compute(status, topology);
            metrics.add(createGauge(
                    "leaderless_replicas",
                    "Owned arcs in which the node reaches no leader.",
                    readiness.leaderlessReplicaCount()));
            metrics.add(createGauge(
                    "recovering_replicas",
                    "Owned arcs in which the node does not vote.",
                    readiness.recoveringReplicaCount()));
        }
        return metrics;
    }
}
