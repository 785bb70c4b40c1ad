package io.arcstore.cli.admin;

import io.arcstore.client.ClusterStatus;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Backlog;
import io.arcstore.server.health.NodeFaults;
import java.io.Console;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin that waits for an empty migration backlog, with a progress bar on standard error. */
final class BacklogWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** Without a terminal, each update is a line of its own, so only one poll in this many is shown. */
    private static final int POLLS_PER_LOG_LINE = 10;

    /** Without a faulty node, a wait tolerates this many stall timeouts. */
    private static final int UNEXPLAINED_STALL_RATIO = 10;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description =
                    "Stop waiting and fail after this long. The migration continues. Default: no limit while it makes progress.")
    private @Nullable Long timeoutSeconds;

    private final Duration stallTimeout;

    /** The timeout is well above the time in which the controller plans again without a node that is down. */
    BacklogWait() {
        this(Duration.ofMinutes(1));
    }

    /** Without {@code --timeout}, a wait fails once the backlog has not decreased for {@code stallTimeout} and a node is faulty. */
    BacklogWait(Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
    }

    Deadline createDeadline() {
        return timeoutSeconds == null ? Deadline.NONE : Deadline.afterSeconds(timeoutSeconds);
    }

    /** Returns the first topology with {@code minCount} staying members. Without {@code --timeout}, it fails like a wait without a faulty node. */
    Topology waitForMembers(Supplier<Topology> topologySource, int minCount, Deadline deadline)
            throws InterruptedException {
        if (minCount < 1) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "--nodes is " + minCount + "; expected at least 1");
        }
        long previousCount = 0;
        long lastJoinNanos = System.nanoTime();
        while (true) {
            Topology topology = topologySource.get();
            long memberCount = topology.getCluster().members().stream()
                    .filter(member -> !member.isLeaving())
                    .count();
            if (memberCount >= minCount) {
                return topology;
            }
            String progress = memberCount + " of " + minCount + " nodes have joined";
            if (memberCount != previousCount) {
                previousCount = memberCount;
                lastJoinNanos = System.nanoTime();
                System.err.println(progress);
            }
            if (timeoutSeconds == null
                    ? System.nanoTime() - lastJoinNanos >= stallTimeout.toNanos() * UNEXPLAINED_STALL_RATIO
                    : deadline.isExpired()) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE, "only " + progress + "; check the logs and the --seeds of the others");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the first status of {@code minEpoch} or later that has no backlog. */
    ClusterStatus waitForEmptyBacklog(Supplier<ClusterStatus> statusSource, long minEpoch, Deadline deadline)
            throws InterruptedException {
        return waitForEmptyBacklog(statusSource, _ -> 0, minEpoch, deadline);
    }

    /** Like {@link #waitForEmptyBacklog}, but each replica of an unreachable member that may be behind counts as one record. */
    ClusterStatus waitForCurrentReplicas(Supplier<ClusterStatus> statusSource, long minEpoch, Deadline deadline)
            throws InterruptedException {
        return waitForEmptyBacklog(
                statusSource,
                status -> Backlog.countUnconfirmedReplicas(status.topology(), status.getNodeStatuses()),
                minEpoch,
                deadline);
    }

    @SuppressWarnings("SystemConsoleNull") // It returns null again since JDK 25.
    private ClusterStatus waitForEmptyBacklog(
            Supplier<ClusterStatus> statusSource,
            ToLongFunction<ClusterStatus> countUnconfirmedReplicas,
            long minEpoch,
            Deadline deadline)
            throws InterruptedException {
        Console console = System.console();
        boolean isTerminal = console != null && console.isTerminal();
        BacklogProgress progress = new BacklogProgress();
        long startNanos = System.nanoTime();
        long previousRecords = Long.MAX_VALUE;
        long lastProgressNanos = 0;
        for (long pollCount = 0; ; pollCount++) {
            ClusterStatus status = statusSource.get();
            long elapsedNanos = System.nanoTime() - startNanos;
            Backlog backlog = status.getBacklog();
            long unconfirmedCount = countUnconfirmedReplicas.applyAsLong(status);
            boolean isExact = backlog.isExact() && unconfirmedCount == 0;
            long backlogRecords =
                    Math.max(backlog.getTotalRecords() + unconfirmedCount, status.getEpoch() < minEpoch ? 1 : 0);
            if (backlogRecords < previousRecords) {
                lastProgressNanos = elapsedNanos;
            }
            previousRecords = backlogRecords;
            String faults = describeFaults(status);
            Duration maxStall = stallTimeout.multipliedBy(faults.isEmpty() ? UNEXPLAINED_STALL_RATIO : 1);
            boolean isTimedOut = timeoutSeconds == null
                    ? elapsedNanos - lastProgressNanos >= maxStall.toNanos()
                    : deadline.isExpired();
            boolean isLast = backlogRecords == 0 || isTimedOut;
            String line = (isExact || backlogRecords == 0
                            ? progress.addSample(elapsedNanos, backlogRecords)
                            : progress.formatLowerBound(backlogRecords))
                    + (faults.isEmpty() ? "" : " (" + faults + ")");
            if (isTerminal) {
                System.err.print("\r" + line + "\u001b[K" + (isLast ? "\n" : ""));
            } else if (isLast || pollCount % POLLS_PER_LOG_LINE == 0) {
                System.err.println(line);
            }
            if (backlogRecords == 0) {
                return status;
            }
            if (isTimedOut) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        "the migration backlog is still " + (isExact ? "" : "at least ") + backlogRecords
                                + " records after "
                                + Duration.ofNanos(elapsedNanos).toSeconds()
                                + " s" + (faults.isEmpty() ? "" : ", and " + faults)
                                + "; the migration continues when it can, and 'arcstore cluster wait' follows it");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Names the members that cannot receive or send replicas. */
    private static String describeFaults(ClusterStatus status) {
        return NodeFaults.joinFaults(status.nodes().stream()
                .map(NodeFaults::describeFault)
                .filter(Objects::nonNull)
                .toList());
    }
}
