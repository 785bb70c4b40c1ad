package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code scripts/faults}. */
@Command(
        name = "scripts/faults",
        sortOptions = false,
        showDefaultValues = true,
        description = "Starts a local cluster, injects faults under load, and checks every promise. "
                + "Exits with 1 if one is violated.")
public final class FaultHarness implements Callable<Integer> {
    /** Small enough that arcs and giant roots split throughout a run. */
    private static final long MAX_ARC_BYTES = 512 << 10;

    @Mixin
    private LocalClusterOptions cluster = new LocalClusterOptions();

    @Option(names = "--seconds", description = "How long to inject faults. Without it, each fault gets one round.")
    private @Nullable Integer durationSeconds;

    @Option(names = "--seed", description = "Determines the faults and the calls, but not their interleaving.")
    private long seed = 1;

    @Option(names = "--nodes", description = "The initial number of nodes.")
    private int nodeCount = 5;

    @Option(names = "--rate", description = "Calls per second.")
    private int callsPerSecond = 5_000;

    @Option(
            names = "--clients",
            description = "Java clients. A node batches its polls and syncs if 9 to 32 are active.")
    private int clientCount = WorkloadOptions.DEFAULT_CLIENT_COUNT;

    @Option(names = "--gateway", description = "Send a tenth of the calls through the HTTP gateway.")
    private boolean usesGateway;

    @Option(names = "--catalogs", description = "Also store documents that make the cluster train dictionaries.")
    private boolean writesCatalogs;

    @Option(
            names = "--previous-launcher",
            description = "Start on the release of this launcher, switch a node's release at each of its starts,"
                    + " and finalize the upgrade at the end.")
    private @Nullable Path previousLauncher;

    @Option(
            names = "--faults",
            split = ",",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "A subset of: ${COMPLETION-CANDIDATES}.")
    private List<Fault> faults = new ArrayList<>(List.of(Fault.values()));

    @Option(
            names = "--help",
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Prints this help.")
    boolean isHelpRequested;

    private final Findings findings;

    FaultHarness(Findings findings) {
        this.findings = findings;
    }

    public static void main(String[] arguments) {
        Findings findings = new Findings(System.out);
        System.exit(new CommandLine(new FaultHarness(findings))
                .addSubcommand(new OverloadCommand(findings))
                .addSubcommand(new ObserveCommand(findings))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Capabilities available = Capabilities.readSystemProperties();
        List<Fault> enabledFaults = faults.stream()
                .filter(available::allowsFault)
                .filter(fault -> previousLauncher == null || !fault.needsFinalizedUpgrade())
                .toList();
        if (enabledFaults.isEmpty() || callsPerSecond <= 0 || clientCount <= 0) {
            System.err.println("expected a positive --rate and --clients, and --faults that can run; got "
                    + callsPerSecond + ", " + clientCount + " and " + enabledFaults);
            return CommandLine.ExitCode.USAGE;
        }

        findings.logEvent("seed " + seed + ", directory " + cluster.getOutputDirectory() + ", faults " + enabledFaults);
        Capabilities used =
                new Capabilities(available.hasFirewall(), enabledFaults.stream().anyMatch(Fault::needsMount));
        try (ClusterProcesses processes = cluster.createProcesses(used, findings)) {
            Path initialLauncher = previousLauncher == null ? processes.getLauncher() : previousLauncher.toRealPath();
            processes.startCluster(initialLauncher, List.of(), nodeCount, cluster.getBasePort());
            runFaults(processes, enabledFaults, initialLauncher);
        } catch (NoProgressException failure) {
            findings.addViolation(Promise.PROGRESS, String.valueOf(failure.getMessage()));
        }
        return findings.printReport(EnumSet.complementOf(EnumSet.of(Promise.OVERLOAD)));
    }

    private void runFaults(ClusterProcesses processes, List<Fault> enabledFaults, Path initialLauncher) {
        ClientOptions options = processes.getClientOptions();
        WorkloadOptions workloadOptions =
                new WorkloadOptions(options, clientCount, usesGateway ? processes.getGateway() : null, writesCatalogs);
        try (ArcstoreClient client = ArcstoreClient.connect(options);
                CounterSampler sampler = new CounterSampler(client, findings);
                Workload workload = new Workload(
                        workloadOptions, seed, callsPerSecond, true, cluster.getOutputDirectory(), findings)) {
            sampler.startSampling();
            ClusterObserver observer = new ClusterObserver(client, findings);
            try {
                observer.waitUntilRecovered();
                observer.setMaxArcBytes(MAX_ARC_BYTES);
                MixedReleases releases = previousLauncher == null
                        ? null
                        : new MixedReleases(processes, observer, initialLauncher, findings);
                if (releases != null) {
                    releases.beginUpgrade();
                }
                // Before format version 6, the requests of an abandoned read can continue during a locality check.
                boolean checksLocality = releases == null;
                new FaultSchedule(processes, observer, workload, enabledFaults, seed, findings)
                        .runRounds(
                                durationSeconds == null ? null : Duration.ofSeconds(durationSeconds), checksLocality);
                if (releases != null) {
                    releases.finalizeUpgrade();
                }
                processes.checkScrub();
                Topology topology = observer.confirmTopology();
                findings.addCount("epochs", topology.getEpoch());
                findings.addCount("arcs at the end", topology.getPlacements().size());
            } catch (NoProgressException failure) {
                findings.addViolation(Promise.PROGRESS, String.valueOf(failure.getMessage()));
                observer.saveStatus(cluster.getOutputDirectory().resolve("status.txt"));
            }
            processes.checkForCrashes();
            workload.stopAndCheck();
        }
    }
}
