package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Reads the state of a cluster through its administrative requests. */
final class ClusterObserver {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final ArcstoreClient client;
    private final Findings findings;

    ClusterObserver(ArcstoreClient client, Findings findings) {
        this.client = client;
        this.findings = findings;
    }

    static Position getPosition(String coordinate) {
        return PositionCodec.encode(Coordinate.parse(coordinate), RootDepths.DEFAULT);
    }

    static List<Arc> findArcs(Topology topology, String root) {
        return topology.getArcIndex().findOverlapping(Interval.ofSubtree(getPosition(root)));
    }

    /** Returns a topology that includes every epoch committed before this call. */
    Topology confirmTopology() {
        Response response = callController(new ControllerRequest.ConfirmTopology(0));
        return Topology.create(((Response.TopologyResult) response).delta());
    }

    List<String> getMemberIds() {
        return confirmTopology().getCluster().members().stream()
                .map(Member::id)
                .sorted()
                .toList();
    }

    ClusterStatus getStatus() {
        return Waits.retryUntilSuccess("the cluster status", client::getStatus);
    }

    /** Writes every placement and replica to {@code file}, for the diagnosis of a cluster that makes no progress. */
    void saveStatus(Path file) {
        ClusterStatus status = getStatus();
        List<String> lines =
                new ArrayList<>(List.of(status.topology().getCluster().toString()));
        status.topology().getPlacements().forEach(placement -> lines.add(placement.toString()));
        for (NodeReport node : status.nodes()) {
            lines.add(node.member().id() + " epoch " + node.getEpoch() + " " + node.getCounters());
            node.getReplicas().forEach(replica -> lines.add(node.member().id() + " " + replica));
        }
        try {
            Files.write(file, lines);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void setMaxArcBytes(long maxArcBytes) {
        callController(new ControllerRequest.ChangeSettings(null, maxArcBytes, null));
    }

    /** Slows migration so that copying a mean node takes about 8 s, and faults can interrupt it. */
    void throttleMigration() {
        List<NodeReport> nodes = getStatus().nodes();
        long totalBytes =
                nodes.stream().mapToLong(node -> node.getUsage().byteCount()).sum();
        setMigrationRate(Math.max(64 << 10, totalBytes / nodes.size() / 8));
    }

    void restoreMigrationRate() {
        setMigrationRate(ClusterSettings.DEFAULT.migrationBytesPerSecond());
    }

    private void setMigrationRate(long bytesPerSecond) {
        callController(new ControllerRequest.ChangeSettings(bytesPerSecond, null, null));
    }

    /** Waits until every member is reachable, the backlog is zero, and every owner of every arc votes under a leader. */
    void waitUntilRecovered() {
        long startNanos = System.nanoTime();
        Waits.waitUntilEmpty("complete recovery", () -> findRecoveryBlockers(getStatus()));
        findings.addEvidence(Promise.PROGRESS, 1);
        findings.logEvent("recovered after " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
    }

    private static List<String> findRecoveryBlockers(ClusterStatus status) {
        List<String> blockers = new ArrayList<>();
        Map<Long, Set<String>> selfReportedVoters = new HashMap<>();
        Map<Long, List<String>> leaderReportedVoters = new HashMap<>();
        for (NodeReport node : status.nodes()) {
            String nodeId = node.member().id();
            if (node.getEpoch() != status.getEpoch()
                    || node.getBacklogRecords() > 0
                    || node.member().isLeaving()) {
                blockers.add("%s: reachable %s, leaving %s, epoch %s of %s, backlog %s"
                        .formatted(
                                nodeId,
                                node.isReachable(),
                                node.member().isLeaving(),
                                node.getEpoch(),
                                status.getEpoch(),
                                node.getBacklogRecords()));
            }
            for (ReplicaStatus replica : node.getReplicas()) {
                if (replica.isVoter()) {
                    selfReportedVoters
                            .computeIfAbsent(replica.arc().id(), _ -> new TreeSet<>())
                            .add(nodeId);
                }
                if (!replica.liveVoters().isEmpty()) {
                    leaderReportedVoters.put(replica.arc().id(), replica.liveVoters());
                }
            }
        }
        for (Placement placement : status.topology().getPlacements()) {
            Arc arc = placement.arc();
            Set<String> voters = selfReportedVoters.getOrDefault(arc.id(), Set.of());
            List<String> liveVoters = leaderReportedVoters.getOrDefault(arc.id(), List.of());
            if (placement.isChanging() || !voters.containsAll(arc.owners()) || !liveVoters.containsAll(arc.owners())) {
                blockers.add("arc %s: owners %s, voters %s, voters known to the leader %s, move %s, splitting %s"
                        .formatted(
                                arc.id(),
                                arc.owners(),
                                voters,
                                liveVoters,
                                placement.move(),
                                placement.split() != null));
            }
        }
        return blockers;
    }

    private Response callController(ControllerRequest request) {
        return Waits.retryUntilSuccess("the controller to answer " + request, () -> {
            Response response = client.callController(request, CALL_TIMEOUT);
            if (response instanceof Response.ErrorResponse errorResponse) {
                throw new ArcstoreException(errorResponse.code(), errorResponse.message());
            }
            return response;
        });
    }
}
