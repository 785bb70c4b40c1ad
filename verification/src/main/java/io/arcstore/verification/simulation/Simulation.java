package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.RootDepths;
import io.arcstore.node.NodeOptions;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run: it draws a cluster with small limits, applies load, orders and faults, heals everything, demands
 * progress, and checks the result. The seed alone determines the run.
 */
public final class Simulation {
    /** Longer than any delay of a message, so that no request from before the healing arrives during the final checks. */
    private static final long SETTLE_NANOS = 3 * SECOND;

    private Simulation() {}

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
            runPhases(SimulatedCluster.initialize(environment, config), random);
        } catch (AssertionError | RuntimeException | StackOverflowError thrown) {
            failure = thrown;
        }
        environment.coverage().add("events", environment.events().getEventCount());
        environment.coverage().add("simulated_seconds", environment.events().getNanos() / SECOND);
        return new SimulationResult(seed, environment.trace().getHash(), environment.coverage(), failure);
    }

    private static void runPhases(SimulatedCluster cluster, RandomSource random) {
        ClusterChecker checker = ClusterChecker.attachTo(cluster);
        DataWorkload data = new DataWorkload(cluster);
        AdminWorkload admin = new AdminWorkload(cluster, data);
        DiskReplacer diskReplacer = new DiskReplacer(cluster, random.fork());
        FaultInjector faults = new FaultInjector(cluster, data.getClients(), diskReplacer);
        if (random.drawChance(0.8)) {
            cluster.awaitHealthy();
        }
        data.start();
        admin.start();
        if (random.drawChance(0.97)) {
            faults.start();
        }
        cluster.runFor(random.drawLogUniform(4 * SECOND, 25 * SECOND));

        faults.healCluster();
        admin.stop();
        cluster.runFor(SECOND);
        data.stop();
        cluster.runFor(SETTLE_NANOS);
        cluster.awaitHealthy();
        cluster.getOperator().awaitResume();
        checker.awaitConvergence();
        if (random.drawChance(0.15)) {
            diskReplacer.replaceAllButOneCopy();
            checker.awaitConvergence();
        }
        checker.checkDocuments(data.getRoots());
        SimulatedClient client = cluster.createClient();
        for (String root : data.getRoots()) {
            client.write(List.of(Mutation.deleteRecursive(root), Mutation.put(root + "/profile", "{}")))
                    .awaitValue();
        }
        checker.checkHistory();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
    }

    private static ClusterConfig drawConfig(RandomSource random) {
        int replicationFactor = random.drawChance(0.85) ? 3 : random.drawElement(List.of(1, 5, 5));
        ClusterSettings settings = new ClusterSettings(
                replicationFactor,
                RootDepths.DEFAULT,
                random.drawLogUniform(4 << 10, 1 << 20),
                random.drawChance(0.2) ? 1024 : ClusterSettings.DEFAULT.maxArcBytes(),
                random.drawLogUniform(1000, 600_000),
                random.drawChance(0.05) ? 6 : random.nextInt(1, 3));
        NodeOptions options = new NodeOptions(
                random.drawLogUniform(500, 1 << 20),
                random.drawLogUniform(100, 1 << 18),
                random.drawLogUniform(500, 1 << 18),
                (int) random.drawLogUniform(50, 1 << 13),
                (int) random.drawLogUniform(4, 4096),
                random.drawLogUniform(500 * MILLISECOND, 10 * SECOND));
        int nodeCount = replicationFactor + random.nextInt(replicationFactor == 5 ? 3 : 4);
        int arcCount = random.drawChance(0.05) ? ClusterConfig.PLANNED_ARCS : random.nextInt(1, 4);
        return ClusterConfig.of(nodeCount, arcCount).withSettings(settings).withOptions(options);
    }
}
