package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Keeps one or several nodes slow: the same ones for a whole run, or others every few seconds. */
final class SlowNodeInjector {
    private final SimulatedCluster cluster;
    private final Environment environment;
    private final RandomSource random;
    private final List<Runnable> repairs = new ArrayList<>();
    private boolean isStopped;

    SlowNodeInjector(SimulatedCluster cluster, RandomSource random) {
        this.cluster = cluster;
        this.environment = cluster.getEnvironment();
        this.random = random;
    }

    /** Injects faults in a quarter of the runs. */
    void start() {
        if (random.drawChance(0.25)) {
            injectFaults(random.nextBoolean() ? 1 : random.nextInt(2, 4), random.nextBoolean());
        }
    }

    void stop() {
        isStopped = true;
        endFaults();
    }

    private void injectFaults(int nodeCount, boolean isRotating) {
        if (isStopped) {
            return;
        }
        endFaults();
        List<SimulatedNode> runningNodes =
                cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
        for (SimulatedNode node : random.drawElements(runningNodes, nodeCount)) {
            SlowNodeFault fault = random.drawElement(List.of(SlowNodeFault.values()));
            environment.coverage().increment("fault_" + fault.name().toLowerCase(Locale.ROOT));
            environment.trace().recordEvent("FAULT", "begin " + fault + " " + node.getId());
            repairs.add(fault.injectInto(cluster, node.getId(), random));
            repairs.add(() -> environment.trace().recordEvent("FAULT", "end " + fault + " " + node.getId()));
        }
        if (isRotating) {
            environment.events().schedule(random.nextLong(2 * SECOND, 6 * SECOND), () -> injectFaults(nodeCount, true));
        }
    }

    private void endFaults() {
        repairs.forEach(Runnable::run);
        repairs.clear();
    }
}
