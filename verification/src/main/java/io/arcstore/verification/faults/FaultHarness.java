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
import java.util.SplittableRandom;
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

    @Option(names = "--archive", description = "Also write an archive, and check random moments of it.")
    private boolean writesArchive;

    @Option(names = "--restore", description = "Like --archive, and also restore random moments.")
    private boolean restoresArchive;

    @Option(
            names = "--node-http",
            description = "Send half of the calls over HTTP: most to random nodes, and a fifth to the gateway.")
    private boolean usesNodeHttp;

    @Option(names = "--catalogs", description = "Also store documents that make the cluster train dictionaries.")
    private boolean writesCatalogs;

    @Option(names = "--expiry", description = "Also store documents with expiry times.")
    private boolean usesExpiry;

    @Option(
            names = "--previous-launcher",
            description = "Start on the release of this launcher, switch a node's release at each of its starts,"
                    + " then finalize the upgrade and inject the faults again.")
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
                .addSubcommand(new MassExpiryCommand(findings))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Capabilities available = Capabilities.readSystemProperties();
        List<Fault> enabledFaults =
                faults.stream().filter(available::allowsFault).toList();

        if (enabledFaults.isEmpty() || callsPerSecond <= 0 || clientCount <= 0) {
            System.err.println("expected a positive --rate and --clients, and --faults that can run; got "
                    + callsPerSecond + ", " + clientCount + " and " + enabledFaults);
            return CommandLine.ExitCode.USAGE;
        }

        writesArchive |= restoresArchive;

        if (usesNodeHttp && previousLauncher != null) {
            System.err.println("--node-http cannot be combined with --previous-launcher, whose nodes have no HTTP API");
            return CommandLine.ExitCode.USAGE;
        }

        findings.logEvent("seed " + seed + ", directory " + cluster.getOutputDirectory() + ", faults " + enabledFaults);
        Capabilities used =
                new Capabilities(available.hasFirewall(), enabledFaults.stream().anyMatch(Fault::needsMount));
        try (ClusterProcesses processes = cluster.createProcesses(used, findings)) {
            Path initialLauncher = previousLauncher == null ? processes.getLauncher() : previousLauncher.toRealPath();
            // The load of the harness is too low to start an I/O thread.
            processes.cycleIoThreadCounts();
            processes.startCluster(initialLauncher, List.of(), nodeCount, cluster.getBasePort());
            runFaults(processes, enabledFaults, initialLauncher);
        } catch (NoProgressException failure) {
            findings.addViolation(Promise.PROGRESS, String.valueOf(failure.getMessage()));
        }
        EnumSet<Promise> promises = EnumSet.complementOf(EnumSet.of(Promise.OVERLOAD));
        if (!writesArchive) {
            promises.remove(Promise.ARCHIVE);
        }
        if (!restoresArchive) {
            promises.remove(Promise.RESTORE);
        }
        return findings.printReport(promises);
    }

    private void runFaults(ClusterProcesses processes, List<Fault> enabledFaults, Path initialLauncher)
            throws IOException {
        boolean fillsDisks = enabledFaults.stream().anyMatch(Fault::needsMount);
        ClientOptions options = processes.getClientOptions();
        WorkloadOptions workloadOptions = new WorkloadOptions(
                options,
                clientCount,
                usesGateway || usesNodeHttp ? processes.getGateway() : null,
                usesNodeHttp,
                previousLauncher != null,
                writesCatalogs);
        try (ArcstoreClient client = ArcstoreClient.connect(options);
                CounterSampler sampler = new CounterSampler(client, findings);
                Workload workload = new Workload(
                        workloadOptions, seed, callsPerSecond, true, cluster.getOutputDirectory(), findings);
                IndexAudit indexes = new IndexAudit(client, workload, findings);
                ExpiryLoad expiries = new ExpiryLoad(workload, seed, findings);
                FeedMirror mirror = new FeedMirror(client, workload, fillsDisks, findings);
                RestoreCheck restores = new RestoreCheck(processes, client, workload, findings);
                ArchiveCheck archive = new ArchiveCheck(
                        client,
                        workload,
                        cluster.getOutputDirectory().resolve("archive"),
                        fillsDisks,
                        restoresArchive ? restores : null,
                        findings)) {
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

                indexes.startBuilds(observer.confirmTopology());
                startConsumers(mirror, archive, expiries, observer.confirmTopology());

                FaultSchedule schedule =
                        new FaultSchedule(processes, observer, workload, enabledFaults, seed, findings);
                Duration duration = durationSeconds == null ? null : Duration.ofSeconds(durationSeconds);
                schedule.runRounds(duration);
                if (releases != null) {
                    releases.finalizeUpgrade();
                    indexes.startBuilds(observer.confirmTopology());
                    startConsumers(mirror, archive, expiries, observer.confirmTopology());

                    schedule.runRounds(duration);
                }
                new LocalityCheck(observer, workload, findings).requireVerdict(new SplittableRandom(seed));
                processes.checkScrub();
                Topology topology = observer.confirmTopology();
                findings.addCount("epochs", topology.getEpoch());
                findings.addCount("arcs at the end", topology.getPlacements().size());
            } catch (NoProgressException failure) {
                findings.addViolation(Promise.PROGRESS, String.valueOf(failure.getMessage()));
                observer.saveStatus(cluster.getOutputDirectory().resolve("status.txt"));
            }
            restores.stopRestores();
            processes.checkForCrashes();
            expiries.stopAndCheck();
            indexes.stopLoad();
            workload.stopAndCheck();
            mirror.stopAndCheck(workload.listAuditedRoots());
            indexes.checkIndexes(workload.listAuditedRoots());
            archive.stopAndCheck(mirror.findAllChanges());
        }
    }

    private void startConsumers(FeedMirror mirror, ArchiveCheck archive, ExpiryLoad expiries, Topology topology)
            throws IOException {
        mirror.startMirror(topology);
        if (usesExpiry) {
            expiries.startLoad(topology);
        }
        if (writesArchive) {
            archive.startArchive(topology);
        }
    }
}
