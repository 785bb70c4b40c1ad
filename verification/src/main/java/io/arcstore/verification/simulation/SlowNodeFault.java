package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.EventLoop;
import io.arcstore.verification.simulation.environment.NetworkInterface;
import io.arcstore.verification.simulation.environment.NodeProcess;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.function.LongSupplier;

/** The ways in which a node is slow although it keeps working. */
public enum SlowNodeFault {
    /** The disk completes 100 operations per second. */
    CAPPED_DISK,
    /** Everything that the node sends takes 30 ms longer. */
    DELAY,
    /** 5% of the TCP segments that the node sends are lost. */
    SEGMENT_LOSS,
    /** The process waits 5 to 30 ms for each time slice of 1 to 3 ms. */
    STARVED_CPU,
    /** The process stops for 20 to 80 ms, about four times per second. */
    FREEZES;

    /** Starts this fault on the running node {@code nodeId}, and returns the action that ends it. */
    public Runnable injectInto(SimulatedCluster cluster, String nodeId, RandomSource random) {
        NodeProcess process = cluster.getNode(nodeId).getProcess();
        NetworkInterface networkInterface = cluster.getNetwork().getInterface(nodeId);
        return switch (this) {
            case CAPPED_DISK -> {
                process.getDisk().setOperationsPerSecond(100);
                yield () -> process.getDisk().setOperationsPerSecond(0);
            }
            case DELAY -> {
                networkInterface.setDelay(30 * MILLISECOND);
                yield () -> networkInterface.setDelay(0);
            }
            case SEGMENT_LOSS -> {
                networkInterface.setSegmentLossProbability(0.05);
                yield () -> networkInterface.setSegmentLossProbability(0);
            }
            case STARVED_CPU ->
                repeatStalls(
                        process.getLoop(),
                        () -> random.nextLong(5 * MILLISECOND, 30 * MILLISECOND),
                        () -> random.nextLong(MILLISECOND, 3 * MILLISECOND));
            case FREEZES ->
                repeatStalls(
                        process.getLoop(),
                        () -> random.nextLong(20 * MILLISECOND, 80 * MILLISECOND),
                        () -> random.nextLong(100 * MILLISECOND, 300 * MILLISECOND));
        };
    }

    private static Runnable repeatStalls(EventLoop loop, LongSupplier stallNanos, LongSupplier runNanos) {
        var stalls = new Runnable() {
            boolean isEnded;

            @Override
            public void run() {
                if (!isEnded) {
                    long durationNanos = stallNanos.getAsLong();
                    loop.stallFor(durationNanos);
                    loop.post(durationNanos + runNanos.getAsLong(), this);
                }
            }
        };
        stalls.run();
        return () -> stalls.isEnded = true;
    }
}
