package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.protocol.StopSafety;
import java.time.Duration;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code node check-stop}. */
@Command(
        name = "check-stop",
        description = "Check that every arc keeps its majority without some nodes. Exits with 1 if one would not.")
public final class CheckStopCommand extends AdminCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @ArgGroup(multiplicity = "1")
    private NodeSelection selection = new NodeSelection();

    @Option(names = "--wait", paramLabel = "SECONDS", description = "Repeat the check for this long, until it passes.")
    private int waitSeconds;

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        StopSafety safety = waitUntilSafe(client);
        output.printResult(
                json -> json.addBoolean("is_safe_to_stop", safety.isSafe())
                        .addLong(
                                "arcs_without_majority",
                                safety.arcIdsWithoutMajority().size()),
                safety::describe);
        return safety.isSafe() ? 0 : 1;
    }

    private StopSafety waitUntilSafe(ArcstoreClient client) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
        while (true) {
            ClusterStatus status = client.getStatus();
            StopSafety safety = StopSafety.check(
                    status.topology(), status.getNodeStatuses(), selection.resolveNodeIds(status.topology()));
            if (safety.isSafe() || System.nanoTime() - deadlineNanos >= 0) {
                return safety;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
