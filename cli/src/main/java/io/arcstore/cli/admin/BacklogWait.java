package io.arcstore.cli.admin;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.server.gateway.json.StatusSummary;
import java.io.Console;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin that waits for an empty migration backlog, with a progress bar on standard error. */
final class BacklogWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** Without a terminal, each update is a line of its own, so only one poll in this many is shown. */
    private static final int POLLS_PER_LOG_LINE = 10;

    /** Without a faulty node, a wait tolerates this many stall timeouts. */
    private static final int UNEXPLAINED_STALL_RATIO = 10;

    /** The share of its capacity above which a node may lack room for another replica. */
    private static final double NEARLY_FULL_SHARE = 0.85;

    private static final int MAX_NAMED_FAULTS = 3;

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

    /** Returns the first status of {@code minEpoch} or later that has no backlog. */
    @SuppressWarnings("SystemConsoleNull") // It returns null again since JDK 25.
    ClusterStatus waitForEmptyBacklog(Supplier<ClusterStatus> statusSource, long minEpoch, Deadline deadline)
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
            long backlogRecords = Math.max(status.getBacklogRecords(), status.getEpoch() < minEpoch ? 1 : 0);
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
            String line =
                    progress.addSample(elapsedNanos, backlogRecords) + (faults.isEmpty() ? "" : " (" + faults + ")");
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
                        "the migration backlog is still " + backlogRecords + " records after "
                                + Duration.ofNanos(elapsedNanos).toSeconds()
                                + " s" + (faults.isEmpty() ? "" : ", and " + faults)
                                + "; the migration continues when it can, and 'arcstore cluster wait' follows it");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static boolean isNearCapacity(NodeReport node) {
        DiskSpace space = node.status() == null ? null : node.status().diskSpace();
        return space != null && node.getUsage().byteCount() > NEARLY_FULL_SHARE * (double) space.capacityBytes();
    }

    /** Names the members that cannot receive or send replicas. */
    private static String describeFaults(ClusterStatus status) {
        List<String> faults = new ArrayList<>();
        for (NodeReport node : status.nodes()) {
            String name = node.member().id() + " in zone " + node.member().zone();
            if (node.status() == null) {
                faults.add(name + " is unreachable");
            } else if (node.status().isDiskStalled()) {
                faults.add(name + " has a stalled disk");
            } else if (StatusSummary.isDiskFull(node)) {
                faults.add(name + " has a full disk");
            } else if (StatusSummary.countDamagedReplicas(node) > 0) {
                faults.add(name + " has damaged replicas");
            } else if (isNearCapacity(node)) {
                faults.add(name + " has a nearly full disk");
            }
        }
        return faults.stream().limit(MAX_NAMED_FAULTS).collect(Collectors.joining(", "))
                + (faults.size() > MAX_NAMED_FAULTS ? ", among " + faults.size() + " faulty nodes" : "");
    }
}
