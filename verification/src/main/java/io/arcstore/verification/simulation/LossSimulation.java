package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run past an accepted loss. Under load, and with splits and moves, an even seed damages the tables of all owners of an
 * arc, and an odd seed the logs of most nodes. An operator accepts the loss, and the load continues.
 */
public final class LossSimulation {
    private final RandomSource random;
    private final SimulatedCluster cluster;
    private final ClusterChecker checker;
    private final DataWorkload data;
    private final AdminWorkload admin;
    private final LossIncident incident;
    private final FeedWorkload feeds;
    private final IndexWorkload indexes;
    private int appendCount;

    private LossSimulation(
            Environment environment, ClusterConfig config, RandomSource random, boolean damagesTables, long seed) {
        this.random = random;
        this.cluster = SimulatedCluster.start(environment, config);
        this.checker = ClusterChecker.attachTo(cluster);
        this.data = new DataWorkload(cluster);
        this.admin = new AdminWorkload(cluster, data);
        this.feeds = new FeedWorkload(cluster, seed);
        this.indexes = new IndexWorkload(cluster, data, seed);
        this.incident = damagesTables
                ? new TableLossIncident(cluster, data, random.fork())
                : new LogLossIncident(cluster, checker, random.fork());
        cluster.getNetwork().addObserver(envelope -> appendCount += envelope.carries(RaftMessage.Append.class) ? 1 : 0);
    }

    /** {@code traceOutput} receives one line for each message and fault, if it is not null. */
    public static SimulationResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        return runSeed(seed, ChangeSetRollout.chooseForSeed(seed), traceOutput);
    }

    /** The same, on a cluster that enables change sets as {@code rollout} says. */
    public static SimulationResult runSeed(
            long seed, ChangeSetRollout rollout, @Nullable Consumer<String> traceOutput) {
        boolean damagesTables = seed % 2 == 0;
        // The emptied intervals are known from the messages between the owners.
        UnaryOperator<ClusterConfig> customizer =
                config -> damagesTables && config.settings().replicationFactor() == 1
                        ? ClusterConfig.of(3, 1).withOptions(config.options())
                        : config;
        return Simulation.runPhases(
                seed,
                "--accept-loss " + rollout.formatOption(),
                config -> FeedWorkload.configureCluster(
                        IndexWorkload.configureCluster(customizer.apply(config), seed, rollout::configureCluster),
                        seed,
                        rollout),
                traceOutput,
                (environment, config, random) ->
                        new LossSimulation(environment, config, random, damagesTables, seed).runPhases(rollout));
    }

    private void runPhases(ChangeSetRollout rollout) {
        data.start(/* hasShortTimeouts= */ true, /* hasLargeDocuments= */ false);
        feeds.start(rollout, data.getRoots());
        indexes.start(/* sendsTransactions= */ false);
        admin.keepRedundancy();
        admin.start();
        rollout.scheduleSwitch(admin);
        cluster.runFor(random.drawLogUniform(2 * SECOND, 12 * SECOND));
        awaitReplication();
        incident.injectDamage();
        cluster.runFor(random.drawLogUniform(SECOND / 2, 5 * SECOND));
        admin.stop();
        indexes.stop();
        if (!incident.allowsLoad()) {
            data.stop();
        }

        incident.acceptLoss();

        data.stop();
        cluster.getOperator().awaitResume();
        data.start(/* hasShortTimeouts= */ false, /* hasLargeDocuments= */ false);
        cluster.runFor(random.drawLogUniform(2 * SECOND, 6 * SECOND));
        data.stop();
        feeds.stop();
        checkResult();
    }

    /** Calls come in bursts, so a random time would rarely have a write in progress. */
    private void awaitReplication() {
        int expectedCount = appendCount + random.nextInt(1, 20);
        long deadlineNanos = cluster.getEnvironment().events().getNanos() + 2 * SECOND;
        cluster.waitUntil(
                "entries are replicated",
                () -> appendCount >= expectedCount
                        || cluster.getEnvironment().events().getNanos() >= deadlineNanos);
    }

    private void checkResult() {
        checker.awaitIdle();
        checker.checkDocuments(data.getRoots());
        indexes.checkIndexes();
        data.overwriteRoots();
        ClusterChecker.checkHistory(incident.listExpectedHistory());
        feeds.checkFeeds(/* isLossAccepted= */ true);
        // A process adds its counters to the coverage when it stops.
        cluster.getNodes().forEach(SimulatedNode::cutPower);
    }
}
