package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs only the clients and the history check, for a cluster on other machines whose faults come from elsewhere. */
@Command(
        name = "observe",
        showDefaultValues = true,
        description = "Sends load to an existing test cluster and checks the answers, without injecting faults. "
                + "It writes the roots users/SEED-*, sellers/SEED-* and ledgers/SEED-*, which must not exist.")
final class ObserveCommand implements Callable<Integer> {
    private static final int REPORT_INTERVAL_SECONDS = 5;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--seconds", description = "The duration of the load. The faults must have ended by then.")
    private int durationSeconds = 60;

    @Option(names = "--seed", description = "Determines the calls and the names of the roots.")
    private long seed = System.currentTimeMillis();

    @Option(names = "--rate", description = "Calls per second.")
    private int callsPerSecond = 2_000;

    @Option(names = "--output-directory", description = "Where histories that fail the check are saved.")
    private Path outputDirectory = Path.of("target");

    @Option(
            names = "--skip-cluster-scan",
            description = "Export and scan single roots only. A call above them visits every root of the cluster.")
    private boolean skipsClusterScan;

    private final Findings findings;

    ObserveCommand(Findings findings) {
        this.findings = findings;
    }

    @Override
    public Integer call() throws IOException {
        ClientOptions options = cluster.toClientOptions();
        Files.createDirectories(outputDirectory);
        try (ArcstoreClient client = ArcstoreClient.connect(options);
                Workload workload = new Workload(
                        new WorkloadOptions(options, WorkloadOptions.DEFAULT_CLIENT_COUNT, null, false, false, false),
                        seed,
                        callsPerSecond,
                        !skipsClusterScan,
                        outputDirectory,
                        findings)) {
            for (int second = 0; second < durationSeconds; second += REPORT_INTERVAL_SECONDS) {
                Waits.sleep(Duration.ofSeconds(REPORT_INTERVAL_SECONDS));
                findings.logEvent(findings.formatProgress());
            }
            try {
                new ClusterObserver(client, findings).waitUntilRecovered();
                workload.waitUntilWritable();
            } finally {
                workload.stopAndCheck();
            }
        } catch (NoProgressException failure) {
            findings.addViolation(Promise.PROGRESS, String.valueOf(failure.getMessage()));
        }
        return findings.printReport(List.of(
                Promise.HISTORY,
                Promise.DURABILITY,
                Promise.TRANSACTIONS,
                Promise.ATOMICITY,
                Promise.EPOCH,
                Promise.CURSORS,
                Promise.PROGRESS));
    }
}
