package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.EventLoop;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.Network;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedDisk;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Injects overlapping faults. Each seed draws its own subset of {@link FaultKind}, rate and durations. */
final class FaultInjector {

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final Network network;
    private final RandomSource random;
    private final List<SimulatedClient> clients;
    private final MessageTrigger trigger;
    private final DiskReplacer diskReplacer;
    private final List<FaultKind> kinds;
    private final long maxIntervalNanos;
    private final long maxDurationNanos;
    private final Map<Integer, Runnable> repairs = new LinkedHashMap<>();
    private int faultCount;
    private boolean isStopped;

    FaultInjector(SimulatedCluster cluster, List<SimulatedClient> clients, DiskReplacer diskReplacer) {
        this.cluster = cluster;
        this.environment = cluster.getEnvironment();
        this.network = cluster.getNetwork();
        this.random = environment.random().fork();
        this.clients = clients;
        this.trigger = new MessageTrigger(cluster, random);
        this.diskReplacer = diskReplacer;
        this.kinds = random.drawElements(
                List.of(FaultKind.values()), (int) random.drawLogUniform(2, FaultKind.values().length + 1));
        this.maxIntervalNanos = random.drawLogUniform(200 * MILLISECOND, 3 * SECOND);
        this.maxDurationNanos = maxIntervalNanos * random.nextInt(1, 8);
    }

    void start() {
        environment.events().schedule(random.nextLong(maxIntervalNanos), () -> {
            if (isStopped) {
                return;
            }
            if (kinds.contains(FaultKind.ROLLED_BACK_DISK)) {
                diskReplacer.copyDisk(random.drawElement(cluster.getNodes()));
            }
            if (random.nextBoolean()) {
                trigger.armFault(this::injectFault);
            } else {
                injectFault(random.drawElement(cluster.getNodes()));
            }
            start();
        });
    }

    boolean replacesDisks() {
        return kinds.contains(FaultKind.DAMAGED_LOG)
                || kinds.contains(FaultKind.EMPTY_DISK)
                || kinds.contains(FaultKind.ROLLED_BACK_DISK);
    }

    /** Ends every fault and starts every node, removed ones included. */
    void healCluster() {
        isStopped = true;
        environment.trace().recordEvent("FAULT", "heal");
        repairs.values().forEach(Runnable::run);
        repairs.clear();
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    private void injectFault(SimulatedNode node) {
        if (isStopped || !node.isRunning()) {
            return;
        }
        FaultKind kind = random.drawElement(kinds);
        environment.coverage().increment("fault_" + kind.name().toLowerCase(Locale.ROOT));
        environment.trace().recordEvent("FAULT", "begin " + kind + " " + node.getId());
        Runnable repair = beginFault(kind, node);
        scheduleRepair(() -> {
            environment.trace().recordEvent("FAULT", "end " + kind + " " + node.getId());
            repair.run();
        });
        if (random.drawChance(0.3)) {
            trigger.armFault(this::injectFault);
        }
    }

    private void scheduleRepair(Runnable repair) {
        int faultId = faultCount++;
        repairs.put(faultId, repair);
        long durationNanos = random.nextBoolean()
                ? random.drawLogUniform(MILLISECOND, maxDurationNanos)
                : random.nextLong(maxDurationNanos / 2);
        environment
                .events()
                .schedule(
                        durationNanos,
                        () -> Objects.requireNonNullElse(repairs.remove(faultId), () -> {})
                                .run());
    }

    /** Starts a fault and returns the action that ends it. */
    Runnable beginFault(FaultKind kind, SimulatedNode node) {
        EventLoop loop = node.getProcess().getLoop();
        SimulatedDisk disk = node.getProcess().getDisk();
        List<String> self = List.of(node.getId());
        return switch (kind) {
            case KILL -> stopNode(node, node::kill);
            case POWER_LOSS -> stopNode(node, node::cutPower);
            case CLUSTER_POWER_LOSS -> cutClusterPower();
            case POWER_LOSS_BEFORE_SYNC -> cutPowerBeforeSync();
            case GRACEFUL_RESTART -> killLater(node, node.getProcess().getEndpoint()::prepareToStop);
            case PAUSE -> enableFlag(loop::setPaused);
            case CLIENT_PAUSE ->
                enableFlag(random.drawElement(clients).getProcess().getLoop()::setPaused);
            case FROZEN_CLOCK -> enableFlag(loop::setClockFrozen);
            case CLOCK_JUMP -> jumpClock(loop);
            case ISOLATION -> network.partition(self, cluster.getNodeIds(), random.nextBoolean());
            case ONE_WAY_ISOLATION ->
                random.nextBoolean()
                        ? network.blockOneWay(self, cluster.getNodeIds(), random.nextBoolean())
                        : network.blockOneWay(cluster.getNodeIds(), self, random.nextBoolean());
            case PARTITION, ONE_WAY_PARTITION -> partitionHosts(kind == FaultKind.ONE_WAY_PARTITION);
            case PARTIAL_PARTITION ->
                network.partition(self, random.drawElements(listHosts(), 1), random.nextBoolean());
            case CONNECTION_RESET -> resetConnections(node.getId());
            case DEGRADED_NETWORK -> degradeNetwork();
            case HELD_MESSAGES -> holdMessages(node.getId());
            case SLOW_DISK ->
                enableFlag(isSlow -> disk.setMaxLatency(isSlow ? random.drawLogUniform(10 * MILLISECOND, SECOND) : 0));
            case HUNG_LOG -> enableFlag(disk::setLogHung);
            case HUNG_STORE -> enableFlag(disk::setStoreHung);
            case FULL_DISK -> fillDisks(node);
            case FAILED_SYNC -> failSync(node, disk);
            case DAMAGED_LOG -> stopNode(node, () -> diskReplacer.damageLog(node));
            case EMPTY_DISK, ROLLED_BACK_DISK ->
                stopNode(node, () -> diskReplacer.replaceDisk(node, kind == FaultKind.EMPTY_DISK));
        };
    }

    private static Runnable enableFlag(Consumer<Boolean> setter) {
        setter.accept(true);
        return () -> setter.accept(false);
    }

    private static Runnable stopNode(SimulatedNode node, Runnable stop) {
        stop.run();
        return node::start;
    }

    private Runnable cutClusterPower() {
        for (SimulatedNode node : drawSeveralNodes()) {
            scheduleRepair(stopNode(node, node::cutPower));
        }
        return () -> {};
    }

    private Runnable cutPowerBeforeSync() {
        List<SimulatedNode> nodes =
                cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
        for (SimulatedNode node : nodes) {
            node.getProcess().getDisk().setLogHung(true);
            node.getProcess().getDisk().dropAllUnsyncedWritesOnCrash();
        }
        return () -> {
            nodes.forEach(SimulatedNode::cutPower);
            nodes.forEach(SimulatedNode::start);
        };
    }

    /** Passes {@code registrar} an action that kills the node and schedules its restart. */
    private Runnable killLater(SimulatedNode node, Consumer<Runnable> registrar) {
        EventLoop loop = node.getProcess().getLoop();
        loop.execute(() -> registrar.accept(() -> loop.post(0, () -> scheduleRepair(stopNode(node, node::kill)))));
        return () -> {
            if (!loop.isStopped()) {
                node.kill();
                node.start();
            }
        };
    }

    /** Fills the disk of {@code node}, or those of several nodes. They stay full across restarts. */
    private Runnable fillDisks(SimulatedNode node) {
        List<SimulatedNode> nodes = random.nextBoolean() ? List.of(node) : drawSeveralNodes();
        environment.coverage().add("full_disks_on_several_nodes", nodes.size() > 1 ? 1 : 0);
        return enableFlag(isFull -> nodes.forEach(target -> target.setDiskFull(isFull)));
    }

    /** Draws all nodes, or two or three. */
    private List<SimulatedNode> drawSeveralNodes() {
        List<SimulatedNode> nodes = cluster.getNodes();
        return random.drawElements(nodes, random.nextBoolean() ? nodes.size() : random.nextInt(2, 4));
    }

    private Runnable failSync(SimulatedNode node, SimulatedDisk disk) {
        disk.failNextSync(() -> scheduleRepair(stopNode(node, node::kill)));
        return () -> disk.failNextSync(null);
    }

    private Runnable jumpClock(EventLoop loop) {
        loop.jumpClock(random.drawLogUniform(MILLISECOND, 1000 * SECOND), random.nextLong(-3_600_000, 3_600_000));
        return () -> {};
    }

    private Runnable partitionHosts(boolean isOneWay) {
        List<String> hosts = random.drawElements(listHosts(), Integer.MAX_VALUE);
        int boundary = random.nextInt(1, hosts.size());
        List<String> first = hosts.subList(0, boundary);
        List<String> second = hosts.subList(boundary, hosts.size());
        return isOneWay
                ? network.blockOneWay(first, second, random.nextBoolean())
                : network.partition(first, second, random.nextBoolean());
    }

    private Runnable resetConnections(String nodeId) {
        for (String peerId : cluster.getNodeIds()) {
            if (!peerId.equals(nodeId) && random.nextBoolean()) {
                network.reportReset(nodeId, peerId);
                network.reportReset(peerId, nodeId);
            }
        }
        return () -> {};
    }

    private Runnable degradeNetwork() {
        long maxDelayNanos = random.drawLogUniform(200 * MICROSECOND, 30 * MILLISECOND);
        network.setConditions(new NetworkConditions(
                maxDelayNanos,
                drawProbability(),
                drawProbability(),
                drawProbability(),
                random.drawLogUniform(2 * maxDelayNanos, 3 * SECOND)));
        return () -> network.setConditions(NetworkConditions.HEALTHY);
    }

    private double drawProbability() {
        return random.drawChance(0.3) ? 0 : random.nextDouble(0.3);
    }

    private Runnable holdMessages(String nodeId) {
        Class<?> kind = trigger.drawKind();
        boolean isOutgoing = random.nextBoolean();
        MessageHold hold =
                network.holdMessages(envelope -> nodeId.equals(isOutgoing ? envelope.senderId() : envelope.receiverId())
                        && MessageTrigger.getKind(envelope.message()).equals(kind));
        environment.events().schedule(random.nextLong(maxDurationNanos / 2), hold::stopCapturing);
        return hold::release;
    }

    private List<String> listHosts() {
        return Stream.concat(cluster.getNodeIds().stream(), clients.stream().map(SimulatedClient::getId))
                .toList();
    }
}
