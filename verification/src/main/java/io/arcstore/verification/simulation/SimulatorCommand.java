package io.arcstore.verification.simulation;

import io.arcstore.verification.simulation.environment.Coverage;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of the simulator. */
@Command(
        name = "simulate",
        description = "Runs seeded simulations of a whole cluster under faults.",
        showDefaultValues = true,
        sortOptions = false)
public final class SimulatorCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL_SEEDS = 5000;

    @Option(names = "--seed", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--count", description = "The number of consecutive seeds.")
    private long seedCount = 1;

    @Option(names = "--threads", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--accept-loss",
            description = "Damage the tables or the logs of all owners, accept the loss, and continue.")
    private boolean acceptsLoss;

    @Option(names = "--power-cut", description = "Cut the power of all nodes, and leave owners of the controller down.")
    private boolean cutsPower;

    @Option(
            names = "--change-sets",
            description =
                    "When the cluster enables change sets: ${COMPLETION-CANDIDATES}. Default: chosen by the seed.")
    private @Nullable ChangeSetRollout rollout;

    @Option(names = "--expiry", description = "Give expiry times to a share of the writes.")
    private boolean usesExpiry;

    @Option(names = "--archive", description = "Check the snapshots and changes that an archive would read.")
    private boolean samplesArchive;

    @Option(names = "--trace", description = "Print every message and fault.")
    private boolean isTracing;

    @Option(names = "--coverage", description = "Print how often each counted path ran.")
    private boolean printsCoverage;

    @Option(
            names = "--scale",
            paramLabel = "<nodeCount>",
            description = "Instead of running seeds, measure messages and delays in a cluster of this size.")
    private int scaleNodeCount;

    @Option(
            names = "--split-root",
            description =
                    "Instead of running seeds, measure the p50 and p99 of a split root in ms, beside slow and lost leaders.")
    private boolean measuresSplitRoot;

    @Option(
            names = "--checkout-mix",
            paramLabel = "MICROSECONDS",
            split = ",",
            description =
                    "Instead of running seeds, measure a split root with 5,000 checkouts per second at each of these round trips.")
    private List<Long> checkoutMixRoundTripMicros = List.of();

    @Option(
            names = "--noisy",
            description = "With --checkout-mix: slow syncs, late messages, and hosts that stall their nodes.")
    private boolean isNoisy;

    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    boolean isHelpRequested;

    private final Coverage coverage = new Coverage();
    private long passedCount;
    private long failedCount;
    private long traceHashSum;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulatorCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() {
        if (scaleNodeCount > 0) {
            new ScaleMeasurement(firstSeed, scaleNodeCount, System.out::println, isTracing ? System.out::println : null)
                    .runPhases();
            return 0;
        }
        if (!checkoutMixRoundTripMicros.isEmpty()) {
            checkoutMixRoundTripMicros.parallelStream()
                    .map(micros -> new CheckoutMixMeasurement(firstSeed, isNoisy).measureLatencies(micros))
                    .forEachOrdered(System.out::println);
            return 0;
        }
        if (measuresSplitRoot) {
            new SplitRootMeasurement(firstSeed, System.out::println).runPhases();
            return 0;
        }
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        try (ExecutorService executor = Executors.newFixedThreadPool(isTracing ? 1 : threadCount)) {
            for (int thread = 0; thread < threadCount; thread++) {
                executor.execute(() -> {
                    for (long seed = nextSeed.getAndIncrement();
                            seed < firstSeed + seedCount;
                            seed = nextSeed.getAndIncrement()) {
                        reportResult(runSeed(seed));
                    }
                });
            }
        }
        // An OutOfMemoryError can end a thread outside of a seed. Seeds without a result count as failed.
        failedCount = seedCount - passedCount;
        if (printsCoverage) {
            coverage.getCounts().forEach((name, count) -> System.out.println(name + " " + count));
        }
        printTotals();
        return passedCount == seedCount ? 0 : 1;
    }

    private SimulationResult runSeed(long seed) {
        Consumer<String> traceOutput = isTracing ? System.out::println : null;
        ChangeSetRollout seedRollout = rollout == null ? ChangeSetRollout.chooseForSeed(seed) : rollout;
        if (usesExpiry) {
            return Simulation.runExpirySeed(seed, traceOutput);
        }
        if (samplesArchive) {
            return Simulation.runArchiveSeed(seed, traceOutput);
        }
        if (cutsPower) {
            return PowerCutSimulation.runSeed(seed, seedRollout, traceOutput);
        }
        return acceptsLoss
                ? LossSimulation.runSeed(seed, seedRollout, traceOutput)
                : Simulation.runSeed(seed, seedRollout, UnaryOperator.identity(), traceOutput);
    }

    private synchronized void reportResult(SimulationResult result) {
        result.coverage().getCounts().forEach(coverage::add);
        traceHashSum += result.traceHash();
        Throwable failure = result.failure();
        if (failure == null) {
            passedCount++;
        } else {
            failedCount++;
            System.out.println("FAILED (" + result.getReplayCommand() + "): "
                    + failure.toString().lines().findFirst().orElseThrow());
        }
        if (seedCount == 1 && failure != null) {
            failure.printStackTrace(System.out);
        } else if ((passedCount + failedCount) % PROGRESS_INTERVAL_SEEDS == 0
                && passedCount + failedCount < seedCount) {
            printTotals();
        }
    }

    private void printTotals() {
        System.out.println("seeds: " + passedCount + " passed, " + failedCount + " failed; trace hash " + traceHashSum);
    }
}
