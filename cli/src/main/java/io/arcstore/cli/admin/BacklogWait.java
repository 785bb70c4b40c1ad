package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.Console;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin that waits for an empty migration backlog, with a progress bar on standard error. */
final class BacklogWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** Without a terminal, each update is a line of its own, so only one poll in this many is shown. */
    private static final int POLLS_PER_LOG_LINE = 10;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "Stop waiting and fail after this long. The migration continues. Default: no limit.")
    private @Nullable Long timeoutSeconds;

    /** Returns the first status of {@code minEpoch} or later that has no backlog. */
    @SuppressWarnings("SystemConsoleNull") // It returns null again since JDK 25.
    ClusterStatus waitForEmptyBacklog(ArcstoreClient client, long minEpoch) throws InterruptedException {
        Console console = System.console();
        boolean isTerminal = console != null && console.isTerminal();
        BacklogProgress progress = new BacklogProgress();
        long startNanos = System.nanoTime();
        for (long pollCount = 0; ; pollCount++) {
            ClusterStatus status = client.getStatus();
            long elapsedNanos = System.nanoTime() - startNanos;
            long backlogRecords = Math.max(status.getBacklogRecords(), status.getEpoch() < minEpoch ? 1 : 0);
            boolean isTimedOut =
                    timeoutSeconds != null && Duration.ofNanos(elapsedNanos).toSeconds() >= timeoutSeconds;
            boolean isLast = backlogRecords == 0 || isTimedOut;
            String line = progress.addSample(elapsedNanos, backlogRecords) + describeUnreachableNodes(status);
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
                        "the migration backlog is still " + backlogRecords + " records after " + timeoutSeconds
                                + " s; the migration continues");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static String describeUnreachableNodes(ClusterStatus status) {
        long count = status.nodes().stream().filter(node -> !node.isReachable()).count();
        return count == 0 ? "" : " (unreachable nodes: " + count + ")";
    }
}
