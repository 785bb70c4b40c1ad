package io.arcstore.verification.simulation;

import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.verification.simulation.checks.ExpiryMonitor;
import io.arcstore.verification.simulation.checks.ExpiryRowCheck;
import io.arcstore.verification.simulation.cluster.CallInterceptor;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.EventLoop;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Gives expiry times to a share of the writes of a seed: past ones, some that end under its load, and distant ones. */
final class ExpiryWorkload implements CallInterceptor {
    /** Exceeds the sum of the clock jumps of a run, and the interval of audits. */
    private static final long FINAL_JUMP_SECONDS = TimeUnit.DAYS.toSeconds(10);

    private static final long DISTANT_TTL_SECONDS = TimeUnit.DAYS.toSeconds(1000);

    private final ExpiryMonitor monitor = new ExpiryMonitor();
    private final RandomSource random;
    private double probability;

    ExpiryWorkload(long seed) {
        this.random = new RandomSource(Long.rotateLeft(seed, 29) + 2);
        this.probability = random.nextDouble(0.1, 0.8);
    }

    ClusterConfig configureCluster(ClusterConfig config) {
        return monitor.addTo(config.withRelease(Release.WITH_UNFINISHED_FEATURES));
    }

    void start(SimulatedCluster cluster, DataWorkload data) {
        monitor.attachTo(cluster);
        data.getClients().forEach(client -> client.setInterceptor(this));
    }

    @Override
    public Operation extendOperation(Operation operation) {
        boolean storesDocument =
                operation.json().length > 0 || operation.action().canInsertDocument();
        return storesDocument && random.drawChance(probability) ? operation.withExpiry(drawExpiry()) : operation;
    }

    @Override
    public void onCommitted(List<Operation> operations, WriteResult result) {
        monitor.onCommitted(operations, result);
    }

    @Override
    public void onPage(Page page) {
        monitor.onPage(page);
    }

    /** Advances the clocks of the healthy cluster, which must then delete all but the distant documents, and every stale row. */
    void finishExpiries(SimulatedCluster cluster) {
        probability = 0;
        long dueSecond = EventLoop.WALL_CLOCK_ORIGIN_SECOND + FINAL_JUMP_SECONDS;
        cluster.awaitNoProblem(() -> {
            for (Member member : cluster.getTopology().getCluster().members()) {
                EventLoop loop = cluster.getNode(member.id()).getProcess().getLoop();
                loop.jumpClock(0, Math.max(0, TimeUnit.SECONDS.toMillis(dueSecond) - loop.getWallClockMillis()));
            }
            return ExpiryRowCheck.findProblem(cluster, dueSecond);
        });
    }

    void checkCalls() {
        monitor.checkCalls();
    }

    private Expiry drawExpiry() {
        return switch (random.nextInt(6)) {
            case 0 -> new Expiry.At(random.nextLong(1, 4));
            case 1 -> new Expiry.At(EventLoop.WALL_CLOCK_ORIGIN_SECOND + random.nextInt(30));
            case 2 -> new Expiry.After(DISTANT_TTL_SECONDS);
            default -> new Expiry.After(random.nextInt(1, 3));
        };
    }
}
