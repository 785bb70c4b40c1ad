package io.arcstore.server.health;

import static io.arcstore.server.health.Problem.Severity.DEGRADED;
import static io.arcstore.server.health.Problem.Severity.NOTICE;
import static io.arcstore.server.health.Problem.Severity.WARNING;

import io.arcstore.model.ClusterState;
import io.arcstore.model.Placement;
import io.arcstore.protocol.ArchiveLag;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.TrafficPeriod;
import io.arcstore.server.health.Problem.Kind;
import java.util.List;
import java.util.Locale;

/** Finds what makes the cluster slow or late, and the operations that are in progress. */
final class ServiceProblems {
    /** Fewer slow pages are no evidence, although they are over 1% of a light load. */
    private static final long MIN_SLOW_PAGE_COUNT = 5;

    private static final long MAX_LAG_SECONDS = 60;
    private static final int MAX_RESUME_BLOCKER_COUNT = 3;

    private final ClusterHealth findings;
    private final ProblemList problems;

    ServiceProblems(ClusterHealth findings) {
        this.findings = findings;
        problems = new ProblemList(findings.status());
    }

    List<Problem> findAll() {
        findings.telemetry().periods().stream().findFirst().ifPresent(this::findLateCalls);
        for (SlowNodes.Cause cause : SlowNodes.Cause.values()) {
            problems.addForNodes(
                    Kind.SLOW_NODES,
                    WARNING,
                    node -> findings.slowNodes().get(node.member().id()) == cause,
                    nodes -> "Slow nodes: " + nodes + "; " + cause.getDescription());
        }
        findOperations();
        findLags();
        return problems.getProblems();
    }

    private void findLateCalls(TrafficPeriod period) {
        CallReport calls = period.calls();
        long pageCount = calls.pages().countAll();
        long slowCount = calls.pages().countAbove(LatencyHistogram.PAGE_BUDGET_MICROS);
        long seconds = Math.ceilDiv(period.durationMillis(), 1000);
        if (slowCount >= MIN_SLOW_PAGE_COUNT && 100 * slowCount > pageCount) {
            problems.addProblem(
                    Kind.PAGES_OVER_BUDGET,
                    WARNING,
                    String.format(
                            Locale.ROOT,
                            "Pages are over budget: %.1f%% took more than %d ms in the last %d s, and their p99 is %.0f ms",
                            100.0 * (double) slowCount / (double) pageCount,
                            LatencyHistogram.PAGE_BUDGET_MICROS / 1000,
                            seconds,
                            calls.pages().estimateQuantileMillis(0.99).orElseThrow()));
        }
        if (calls.failureCount() > 0) {
            problems.addProblem(
                    Kind.FAILING_CALLS,
                    WARNING,
                    calls.failureCount() + " of " + (pageCount + calls.writes().countAll())
                            + " pages and writes failed in the last " + seconds + " s");
        }
    }

    private void findOperations() {
        MigrationState migration = findings.migration();
        if (!migration.blockers().isEmpty()) {
            problems.addProblem(
                    Kind.MIGRATION_BLOCKED,
                    DEGRADED,
                    "The migration is blocked: " + NodeFaults.joinFaults(migration.blockers()),
                    migration.blockingNodeIds());
        }
        ClusterState cluster = findings.status().topology().getCluster();
        long fencedCount = findings.status().topology().getPlacements().stream()
                .map(Placement::getTargetFence)
                .filter(fence -> fence.isClosed())
                .count();
        int arcCount = Math.max(1, findings.arcs().totalCount());
        problems.addForNodes(
                Kind.DRAIN,
                DEGRADED,
                node -> cluster.drainedNodeIds().contains(node.member().id()),
                nodes -> "Draining: " + nodes + ". " + fencedCount + " of " + arcCount + " arcs ("
                        + Math.round(100.0 * (double) fencedCount / arcCount)
                        + "%) refuse writes until 'arcstore resume'");
        findings.summary().resumeBlockers().stream()
                .limit(MAX_RESUME_BLOCKER_COUNT)
                .forEach(blocker -> problems.addProblem(
                        Kind.RESUME_BLOCKED,
                        WARNING,
                        "Resume is blocked by " + blocker.node() + ": " + blocker.reason(),
                        List.of(blocker.node())));
        int omittedCount = findings.summary().resumeBlockers().size() - MAX_RESUME_BLOCKER_COUNT;
        if (omittedCount > 0) {
            problems.addProblem(Kind.RESUME_BLOCKED, WARNING, "Resume has " + omittedCount + " more blockers");
        }
        List<String> maintenanceNodeIds = cluster.listMaintenanceNodeIds();
        problems.addForNodes(
                Kind.MAINTENANCE,
                NOTICE,
                node -> maintenanceNodeIds.contains(node.member().id()),
                nodes -> "In maintenance: " + nodes);
        if (findings.status().isUpgradePending()) {
            problems.addProblem(
                    Kind.UPGRADE_PENDING,
                    NOTICE,
                    "Upgrading: once every node runs the new release, run 'arcstore cluster finalize-upgrade'");
        }
    }

    private void findLags() {
        for (FeedLag lag : findings.telemetry().feedLags()) {
            if (lag.lagSeconds() > Math.min(MAX_LAG_SECONDS, lag.retentionSeconds() / 2)) {
                problems.addProblem(
                        Kind.FEED_LAG,
                        WARNING,
                        "The consumer of feed " + lag.feedName() + " is " + lag.lagSeconds() + " s behind in shard "
                                + lag.shard() + ", and loses changes after " + lag.retentionSeconds() + " s");
            }
        }
        ArchiveLag archive = findings.telemetry().archiveLag();
        if (findings.telemetry().hasArchive()
                && (archive == null || archive.lagSeconds() > MAX_LAG_SECONDS || archive.isFailing())) {
            String state = archive == null
                    ? "has no coordinator"
                    : (archive.isFailing() ? "fails, and is " : "is ") + archive.lagSeconds() + " s behind";
            problems.addProblem(Kind.ARCHIVE_LAG, WARNING, "The archive " + state + "; see 'arcstore archive status'");
        }
    }
}
