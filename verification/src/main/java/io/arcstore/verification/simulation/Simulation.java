package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.RootDepths;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.checks.DerivedRows;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run: it draws a cluster with small limits, applies load, placement operations and faults, heals everything, demands
 * progress, and checks the result. The seed alone determines the run.
 */
public final class Simulation {
    /** Longer than any delay of a message, so that no request from before the healing arrives during the final checks. */
    private static final long SETTLE_NANOS = 3 * SECOND;

    private static final List<String> FAILED_OUTCOMES = List.of(
            "read_unavailable",
            "filtered_read_unavailable",
            "multi_get_unavailable",
            "scan_unavailable",
            "write_unavailable",
            "write_outcome_unknown",
            "transaction_unavailable",
            "transaction_outcome_unknown");

    private final ClusterConfig config;
    private final RandomSource random;
    private final SimulatedCluster cluster;
    private final ClusterChecker checker;
    private final DataWorkload data;
    private final SelectionWorkload selections;
    private final AdminWorkload admin;
    private final DiskReplacer diskReplacer;
    private final FaultInjector faults;
    private List<SubringQuery> maximumQueries = List.of();
    private final DamageInjector damage;
    private final SlowNodeInjector slowNodes;
    private final FeedWorkload feeds;
    private @Nullable ExpiryWorkload expiries;
    private final IndexWorkload indexes;

    interface Phases {
        void runPhases(Environment environment, ClusterConfig config, RandomSource random);
    }

    private Simulation(Environment environment, ClusterConfig config, RandomSource random, long seed) {
        this.config = config;
        this.random = random;
        this.cluster = SimulatedCluster.initialize(environment, config);
        this.checker = ClusterChecker.attachTo(cluster);
        this.data = new DataWorkload(cluster);
        this.data.enableTransactions(new RandomSource(-seed));
        this.selections = new SelectionWorkload(cluster, data, new RandomSource(Long.reverseBytes(~seed)));
        this.admin = new AdminWorkload(cluster, data);
        this.diskReplacer = new DiskReplacer(cluster, random.fork());
        this.faults = new FaultInjector(cluster, data.getClients(), diskReplacer);
        this.damage = new DamageInjector(cluster, random.fork());
        this.slowNodes = new SlowNodeInjector(cluster, new RandomSource(~seed));
        this.feeds = new FeedWorkload(cluster, seed);
        this.indexes = new IndexWorkload(cluster, data, seed);
        RandomSource stalls = new RandomSource(Long.reverse(seed));
        cluster.getNetwork()
                .setMaxIoStallNanos(
                        stalls.drawChance(0.3) ? 0 : stalls.drawLogUniform(MILLISECOND / 10, 50 * MILLISECOND));
    }

    public static SimulationResult runSeed(long seed) {
        return runSeed(seed, UnaryOperator.identity(), null);
    }

    /**
     * Runs a seed on the configuration that {@code customizer} derives from the drawn one.
     *
     * @param traceOutput receives one line for each message and fault, if it is not null
     */
    public static SimulationResult runSeed(
            long seed, UnaryOperator<ClusterConfig> customizer, @Nullable Consumer<String> traceOutput) {
        return runSeed(seed, ChangeSetRollout.chooseForSeed(seed), customizer, traceOutput);
    }

    /** Like {@link #runSeed(long, UnaryOperator, Consumer)}, on a cluster that enables change sets as {@code rollout} says. */
    public static SimulationResult runSeed(
            long seed,
            ChangeSetRollout rollout,
            UnaryOperator<ClusterConfig> customizer,
            @Nullable Consumer<String> traceOutput) {
        UnaryOperator<ClusterConfig> configurer = config -> FeedWorkload.configureCluster(
                IndexWorkload.configureCluster(customizer.apply(config), seed, rollout::configureCluster),
                seed,
                rollout);
        return runPhases(seed, rollout.formatOption(), configurer, traceOutput, (environment, config, random) -> {
            new Simulation(environment, config, random, seed).runAllPhases(rollout);
        });
    }

    /** Like {@link #runSeed(long)}, with expiry times on its writes. */
    public static SimulationResult runExpirySeed(long seed, @Nullable Consumer<String> traceOutput) {
        ExpiryWorkload expiries = new ExpiryWorkload(seed);
        UnaryOperator<ClusterConfig> configurer = config ->
                FeedWorkload.configureCluster(expiries.configureCluster(config), seed, ChangeSetRollout.START);
        return runPhases(seed, "--expiry ", configurer, traceOutput, (environment, config, random) -> {
            Simulation simulation = new Simulation(environment, config, random, seed);
            simulation.expiries = expiries;
            simulation.runAllPhases(ChangeSetRollout.START);
        });
    }

    /** Like {@link #runSeed(long)}, and checks what an archive would read if the seed has feeds. */
    public static SimulationResult runArchiveSeed(long seed, @Nullable Consumer<String> traceOutput) {
        ChangeSetRollout rollout = ChangeSetRollout.START;
        UnaryOperator<ClusterConfig> configurer = config -> FeedWorkload.configureCluster(
                IndexWorkload.configureCluster(config, seed, rollout::configureCluster), seed, rollout);
        return runPhases(seed, "--archive ", configurer, traceOutput, (environment, config, random) -> {
            Simulation simulation = new Simulation(environment, config, random, seed);
            simulation.feeds.enableArchiveSamples();
            simulation.runAllPhases(rollout);
        });
    }

    /** {@code options} are those that select {@code phases} in the command that replays the seed. */
    static SimulationResult runPhases(
            long seed,
            String options,
            UnaryOperator<ClusterConfig> customizer,
            @Nullable Consumer<String> traceOutput,
            Phases phases) {
        Environment environment = Environment.create(seed, traceOutput);
        RandomSource random = environment.random().fork();
        Throwable failure = null;
        try {
            ClusterConfig config = customizer.apply(drawConfig(random));
            environment
                    .trace()
                    .recordEvent(
                            "CONFIG",
                            config.nodeCount() + " nodes, " + config.arcCount() + " arcs, " + config.settings() + ", "
                                    + config.options());
            phases.runPhases(environment, config, random);
        } catch (Error | RuntimeException thrown) {
            failure = thrown;
        }
        environment.coverage().add("events", environment.events().getEventCount());
        environment.coverage().add("simulated_seconds", environment.events().getNanos() / SECOND);
        return new SimulationResult(seed, options, environment.trace().getHash(), environment.coverage(), failure);
    }

    private void runAllPhases(ChangeSetRollout rollout) {
        runLoad(rollout);
        if (damage.salvageArcs()) {
            checkAcceptedLoss();
        } else {
            demandProgress();
            checkResult();
        }
    }

    /** Without faults, no slow node, no placement operation and no change of the members may make a call fail. */
    private void runLoad(ChangeSetRollout rollout) {
        boolean hasFaults = random.drawChance(0.88);
        if (!hasFaults || random.drawChance(0.8)) {
            cluster.awaitHealthy();
        }
        boolean hasLargeDocuments =
                config.settings().migrationBytesPerSecond() == ClusterSettings.DEFAULT.migrationBytesPerSecond();
        data.enableKeyRepetitions();
        data.start(hasFaults, hasLargeDocuments);
        selections.start(data.getClients());
        if (expiries != null) {
            expiries.start(cluster, data);
        }
        MaximumWorkload maximum = hasLargeDocuments ? MaximumWorkload.start(cluster) : null;
        if (hasFaults) {
            startFaults();
        }
        feeds.start(rollout, data.getRoots());
        indexes.start(/* sendsTransactions= */ true);
        slowNodes.start();
        admin.start();
        rollout.scheduleSwitch(admin);
        cluster.runFor(random.drawLogUniform(4 * SECOND, 25 * SECOND));

        faults.healCluster();
        feeds.stop();
        slowNodes.stop();
        damage.stop();
        admin.stop();
        cluster.runFor(SECOND);
        selections.stop();
        indexes.stop();
        data.stop();
        maximumQueries = maximum == null ? List.of() : maximum.stop();
        for (String outcome : FAILED_OUTCOMES) {
            // A retry whose result may have been evicted has an unknown outcome by design.
            long allowedCount = outcome.endsWith("_outcome_unknown")
                    ? cluster.getEnvironment().coverage().getCount("retries_after_eviction")
                    : 0;
            if (!hasFaults && cluster.getEnvironment().coverage().getCount(outcome) > allowedCount) {
                throw new AssertionError("a run without faults has the outcome " + outcome);
            }
        }
    }

    /** Damage never hits the only current copy, which another fault could leave on any majority of the owners. */
    private void startFaults() {
        boolean hasDamage = config.settings().replicationFactor() > 1 && random.drawChance(0.25);
        boolean hasOnlyDamage = hasDamage && faults.replacesDisks();
        if (hasDamage || faults.replacesDisks()) {
            admin.keepRedundancy();
        }
        if (hasDamage) {
            damage.start(/* isLimitedToMinority= */ !hasOnlyDamage);
        }
        if (!hasOnlyDamage) {
            faults.start();
        }
    }

    private void demandProgress() {
        cluster.runFor(SETTLE_NANOS);
        diskReplacer.acceptUnverifiableLosses();
        cluster.awaitHealthy();
        awaitIdleAfterResume();
        int percentile = random.nextInt(100);
        if (percentile < 15) {
            diskReplacer.replaceAllButOneCopy();
        } else if (percentile < 45 && cluster.getTopology().getSettings().replicationFactor() > 1) {
            new MinorityOutage(cluster, data.getRoots(), config.options().demotionNanos()).runOutage(faults);
            cluster.runFor(SETTLE_NANOS);
        } else if (percentile >= 75) {
            new LifecycleWorkload(cluster, data).runSteps();
            cluster.runFor(SETTLE_NANOS);
        }
        checker.awaitConvergence();
    }

    private void checkAcceptedLoss() {
        cluster.getEnvironment().coverage().increment("accepted_losses");
        cluster.awaitHealthy();
        awaitIdleAfterResume();
        indexes.checkIndexes();
        checker.checkHistory();
        feeds.checkFeeds(/* isLossAccepted= */ true);
    }

    private void awaitIdleAfterResume() {
        cluster.getOperator().awaitResume();
        if (expiries != null) {
            expiries.finishExpiries(cluster);
        }
        checker.awaitIdle();
    }

    private void checkResult() {
        if (expiries != null) {
            expiries.checkCalls();
        }
        DerivedRows.checkRows(cluster);
        checker.checkDocuments(data.getRoots(), maximumQueries);
        indexes.checkIndexes();
        data.getTransactionDocuments();
        data.overwriteRoots();
        checker.checkHistory();
        damage.checkNoLoss();
        feeds.checkFeeds(cluster.getEnvironment().coverage().getCount("log_losses_accepted") > 0);
        // A process adds its counters to the coverage when it stops.
        cluster.getNodes().forEach(SimulatedNode::cutPower);
    }

    private static ClusterConfig drawConfig(RandomSource random) {
        int replicationFactor = random.drawChance(0.85) ? 3 : random.drawElement(List.of(1, 5, 5));
        boolean hasLargeDocuments = random.drawChance(0.01);
        ClusterSettings settings = new ClusterSettings(
                replicationFactor,
                RootDepths.DEFAULT,
                hasLargeDocuments
                        ? ClusterSettings.DEFAULT.migrationBytesPerSecond()
                        : random.drawLogUniform(4 << 10, 1 << 20),
                !hasLargeDocuments && random.drawChance(0.2) ? 1024 : ClusterSettings.DEFAULT.maxArcBytes(),
                random.drawLogUniform(1000, 600_000),
                random.drawChance(0.05) ? 6 : random.nextInt(1, 3));
        NodeOptions options = new NodeOptions(
                random.drawLogUniform(500, 1 << 20),
                random.drawLogUniform(100, 1 << 18),
                random.drawLogUniform(500, 1 << 18),
                (int) random.drawLogUniform(50, 1 << 13),
                (int) random.drawLogUniform(4, 4096),
                random.drawLogUniform(500 * MILLISECOND, 10 * SECOND),
                random.nextInt(1, 4));
        // Many reads then outgrow their first reservation.
        options = options.withMemory(options.memory().withSmallReplyBytes(2 * options.snapshotChunkBytes()));
        int nodeCount = replicationFactor + random.nextInt(replicationFactor == 5 ? 3 : 4);
        int arcCount = random.drawChance(0.05) ? ClusterConfig.PLANNED_ARCS : random.nextInt(1, 4);
        return ClusterConfig.of(nodeCount, arcCount).withSettings(settings).withOptions(options);
    }
}
