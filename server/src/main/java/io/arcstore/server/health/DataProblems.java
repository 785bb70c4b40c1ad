package io.arcstore.server.health;

import static io.arcstore.server.health.Problem.Severity.DEGRADED;
import static io.arcstore.server.health.Problem.Severity.NOTICE;
import static io.arcstore.server.health.Problem.Severity.UNAVAILABLE;
import static io.arcstore.server.health.Problem.Severity.WARNING;

import io.arcstore.client.ClusterStatus;
import io.arcstore.model.ClusterSettings;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.server.health.Problem.Kind;
import io.arcstore.server.health.Problem.Severity;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the ways in which data is unavailable or at risk. */
final class DataProblems {
    /** With fewer zones, one of them always holds a majority. */
    private static final int MIN_SEPARATING_ZONE_COUNT = 3;

    private final ClusterStatus status;
    private final StatusSummary summary;
    private final ArcCounts arcs;
    private final ProblemList problems;

    DataProblems(ClusterHealth findings) {
        status = findings.status();
        summary = findings.summary();
        arcs = findings.arcs();
        problems = new ProblemList(status);
    }

    List<Problem> findAll() {
        findOutages();
        findMissingCopies();
        findFaultyNodes();
        findDiskProblems();
        return problems.getProblems();
    }

    private void findOutages() {
        if (arcs.unavailableCount() > 0) {
            problems.addProblem(
                    Kind.UNAVAILABLE_ARCS,
                    UNAVAILABLE,
                    arcs.unavailableCount() + " of " + arcs.totalCount()
                            + " arcs have no majority, so their reads and writes fail");
        }
        // The following may affect only the controller, or single nodes.
        Severity severity = arcs.unavailableCount() > 0 ? UNAVAILABLE : DEGRADED;
        // A node that is cut off also waits in arcs that serve.
        if (arcs.unavailableCount() > 0 || !arcs.isControllerAvailable()) {
            WaitingArcsText.formatLines(status, summary.awaitedNodesByArc())
                    .forEach(line -> problems.addProblem(Kind.WAITING_ARCS, severity, line));
        }
        if (!summary.arcsAwaitingController().isEmpty()) {
            problems.addProblem(
                    Kind.WAITING_ARCS,
                    severity,
                    "Unavailable: " + summary.arcsAwaitingController().size()
                            + " arcs wait for the controller, which has no leader, to confirm their restarted owners");
        }
        String remedy = summary.isRivalAnswering()
                ? "Start all nodes of both histories. If this message remains, choose one as in 'Old copies of disks' in the manual."
                : "If other disks have the valid data, start their nodes. If those are gone for good, or these disks are the valid ones,"
                        + " run 'arcstore cluster recover', with --lost for each stopped node that arcs wait for.";
        summary.stalenessEvidence()
                .forEach(evidence -> problems.addProblem(
                        Kind.OLD_DISKS,
                        severity,
                        "Unavailable: the disks may be old copies, because " + evidence + ". " + remedy));
        if (!summary.arcsWithLogLoss().isEmpty()) {
            problems.addProblem(
                    Kind.LOG_LOSS,
                    severity,
                    "Unavailable: " + summary.arcsWithLogLoss().size()
                            + " arcs have no replica, or damaged logs on a majority of their owners, and may have lost acknowledged writes;"
                            + " 'arcstore cluster recover --accept-log-loss' continues without them");
        }
        if (!arcs.isControllerAvailable()) {
            problems.addProblem(
                    Kind.CONTROLLER_UNAVAILABLE,
                    DEGRADED,
                    "The controller has no majority, so nothing is rebuilt or moved, and administrative commands fail");
        }
    }

    private void findMissingCopies() {
        if (arcs.underreplicatedCount() > 0) {
            int factor = status.topology().getSettings().replicationFactor();
            problems.addProblem(
                    Kind.UNDERREPLICATED_ARCS,
                    DEGRADED,
                    arcs.underreplicatedCount() + " of " + arcs.totalCount() + " arcs lack a copy or a leader"
                            + (arcs.minCopyCount() < factor
                                    ? "; the worst have " + arcs.minCopyCount() + " of " + factor + " copies"
                                    : ""));
        }
        if (arcs.unseparatedCount() > 0) {
            boolean canSeparate = ArcCounts.countZones(status.topology()) >= MIN_SEPARATING_ZONE_COUNT;
            problems.addProblem(
                    Kind.UNSEPARATED_ARCS,
                    canSeparate ? DEGRADED : WARNING,
                    arcs.unseparatedCount() + " of " + arcs.totalCount()
                            + " arcs have their majority in one zone, and would stop with it"
                            + (canSeparate ? "" : "; add nodes in a third zone"));
        }
        if (status.topology().getSettings().isUnreplicatedByDefault()) {
            problems.addProblem(
                    Kind.SINGLE_COPY,
                    NOTICE,
                    "Each document has one copy; "
                            + (status.nodes().size() < ClusterSettings.DEFAULT.replicationFactor()
                                    ? "it gets three once the cluster has three nodes"
                                    : "'cluster set --replication-factor 3' adds two"));
        }
        // A rebuild needs the controller, and arcs with leaders.
        if (summary.awaitedNodesByArc().isEmpty()) {
            StatusSummary.findZoneOutages(status)
                    .forEach(outage -> problems.addProblem(
                            Kind.ZONE_DOWN,
                            DEGRADED,
                            "Zone " + outage.zone()
                                    + " is down, and its arcs lack a copy. Start its nodes, or run 'arcstore cluster rebuild --zone "
                                    + outage.zone() + "'",
                            outage.downNodeIds()));
        }
    }

    private void findFaultyNodes() {
        problems.addForNodes(
                Kind.NODE_UNREACHABLE, DEGRADED, node -> !node.isReachable(), nodes -> "No answer from " + nodes);
        addForState("conflicted", DEGRADED, "Another history conflicts with that of ");
        addForState("stalled", DEGRADED, "The disk makes no progress on ");
        addForState("recovering", WARNING, "Some replicas do not vote yet on ");
        addForState("leaderless", WARNING, "Some replicas reach no leader on ");
        Set<String> workingNodeIds = status.getNodeStatuses().stream()
                .filter(node -> !node.isDiskStalled())
                .map(node -> node.nodeId())
                .collect(Collectors.toSet());
        problems.addForNodes(
                Kind.LINK_DOWN,
                WARNING,
                node -> node.status() != null
                        && workingNodeIds.contains(node.member().id())
                        && node.status().unreachablePeerIds().stream().anyMatch(workingNodeIds::contains),
                nodes -> "Some running peers are not reached by " + nodes);
    }

    private void findDiskProblems() {
        problems.addForNodes(
                Kind.UNREPAIRABLE_DATA,
                UNAVAILABLE,
                node -> node.getReplicas().stream().anyMatch(ReplicaStatus::isUnrepairable),
                nodes -> "Some documents on " + nodes + " have no intact copy; run 'arcstore cluster scrub'");
        problems.addForNodes(
                Kind.DAMAGED_DATA,
                DEGRADED,
                node -> StatusSummary.countDamagedReplicas(node) > 0,
                nodes -> "Some documents are unreadable on " + nodes);
        problems.addForNodes(
                Kind.DISK_FULL,
                DEGRADED,
                StatusSummary::isDiskFull,
                nodes -> "Disk full: the arcs of " + nodes + " refuse writes that add data");
        problems.addForNodes(
                Kind.DISK_NEARLY_FULL,
                WARNING,
                node -> NodeFaults.isNearCapacity(node) && !StatusSummary.isDiskFull(node),
                nodes -> "The disk is nearly full on " + nodes + "; add nodes or disk space");
        problems.addForCounter(
                Kind.FORKED_REPLICAS,
                DEGRADED,
                "saved_fork_files",
                "has saved replicas that a restored machine may have forked. Acknowledged writes can be missing"
                        + " until you apply them from its files saved/*-fork.jsonl; see 'Saved files' in the manual.");
        problems.addForCounter(
                Kind.QUARANTINE,
                WARNING,
                "quarantine_directories",
                "keeps data in a quarantine directory; its log says why.");
    }

    private void addForState(String state, Severity severity, String messagePrefix) {
        problems.addForNodes(
                Kind.NODE_NOT_READY, severity, node -> summary.getState(node).equals(state), messagePrefix::concat);
    }
}
