package io.arcstore.verification.simulation.cluster;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.simulation.environment.ClientProcess;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.Network;
import io.arcstore.verification.simulation.environment.NodeProcess;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The nodes, clients and network of one run. Time passes only inside {@link #runFor} and the methods that await. */
public final class SimulatedCluster {
    /** How long a cluster without faults may take for any recovery or placement operation. */
    public static final long PROGRESS_TIMEOUT_NANOS = 120 * SECOND;

    private static final long JOIN_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final long HEALTH_POLL_NANOS = 50 * MILLISECOND;

    private final Environment environment;
    private final ClusterConfig config;
    private final Network network;
    private final RandomSource random;
    private final HistoryRecorder history;
    private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
    private final ClusterInspector inspector;
    private final Operator operator;
    private int clientCount;

    private SimulatedCluster(Environment environment, ClusterConfig config) {
        this.environment = environment;
        this.config = config;
        this.network = new Network(environment);
        this.random = environment.random().fork();
        this.history = new HistoryRecorder(environment.events()::getNanos);
        this.inspector = new ClusterInspector(nodes, Topology.create(config.createTopology()));
        for (int index = 0; index < config.nodeCount(); index++) {
            createNode().start();
        }
        this.operator = new Operator(this, new ClientProcess("operator", network, getNodeIds()));
    }

    /** Starts and initializes a cluster, and waits until it is healthy. */
    public static SimulatedCluster start(Environment environment, ClusterConfig config) {
        SimulatedCluster cluster = initialize(environment, config);
        cluster.awaitHealthy();
        return cluster;
    }

    /** Starts a cluster and returns as soon as every node has stored the first topology. */
    public static SimulatedCluster initialize(Environment environment, ClusterConfig config) {
        SimulatedCluster cluster = new SimulatedCluster(environment, config);
        Request request = new Request.Initialize(cluster.getTopology().getDeltaSince(0));
        List<Response> responses = new ArrayList<>();
        for (SimulatedNode node : cluster.getNodes()) {
            NodeProcess process = node.getProcess();
            process.getLoop()
                    .post(
                            cluster.random.nextLong(200 * MILLISECOND),
                            () -> process.getEndpoint().onRequest(request, responses::add));
            cluster.enableJoining(node);
        }
        cluster.waitUntil(
                "every node is initialized",
                () -> Collections.frequency(responses, new Response.Done()) == config.nodeCount());
        return cluster;
    }

    public Environment getEnvironment() {
        return environment;
    }

    public long getDemotionNanos() {
        return config.options().demotionNanos();
    }

    public long getRetainedLogBytes() {
        return config.options().memory().retainedLogBytes();
    }

    public Network getNetwork() {
        return network;
    }

    public HistoryRecorder getHistory() {
        return history;
    }

    public ClusterInspector getInspector() {
        return inspector;
    }

    public Operator getOperator() {
        return operator;
    }

    /** Returns the newest topology seen on any node. */
    public Topology getTopology() {
        return inspector.getTopology();
    }

    /** Returns every host, also those that are stopped or no longer members. */
    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodes.values());
    }

    public List<String> getNodeIds() {
        return List.copyOf(nodes.keySet());
    }

    public SimulatedNode getNode(String nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId), () -> "unknown node " + nodeId);
    }

    /** Creates a client, named c1, c2 and so on, whose seeds are all current hosts. */
    public SimulatedClient createClient() {
        clientCount++;
        return new SimulatedClient(new ClientProcess("c" + clientCount, network, getNodeIds()), environment, history);
    }

    /** Starts an empty node that joins once {@link Operator#addNode} has made it a member. */
    public SimulatedNode startSpareNode() {
        SimulatedNode node = createNode();
        enableJoining(node);
        node.start();
        return node;
    }

    /** Drops all frames between {@code nodeIds} and the other nodes, and returns the action that ends this. */
    public Runnable isolateNodes(String... nodeIds) {
        List<String> isolated = List.of(nodeIds);
        return network.partition(
                isolated,
                getNodeIds().stream()
                        .filter(nodeId -> !isolated.contains(nodeId))
                        .toList(),
                false);
    }

    public void runFor(long durationNanos) {
        environment.events().runFor(durationNanos);
    }

    /** Runs until {@code condition} holds, and fails after {@link #PROGRESS_TIMEOUT_NANOS}. */
    public void waitUntil(String description, BooleanSupplier condition) {
        if (!environment.events().runUntil(condition, PROGRESS_TIMEOUT_NANOS)) {
            throw new AssertionError("timed out waiting until " + description + "\n" + inspector.describeCluster());
        }
    }

    /** Runs until {@link ClusterInspector#findProblem} finds nothing, and fails after {@link #PROGRESS_TIMEOUT_NANOS}. */
    public void awaitHealthy() {
        awaitNoProblem(inspector::findProblem);
    }

    /** Runs until {@code finder} returns null, and fails with its text after {@link #PROGRESS_TIMEOUT_NANOS}. */
    public void awaitNoProblem(Supplier<@Nullable String> finder) {
        long deadlineNanos = environment.events().getNanos() + PROGRESS_TIMEOUT_NANOS;
        for (String problem = finder.get(); problem != null; problem = finder.get()) {
            if (environment.events().getNanos() >= deadlineNanos) {
                throw new AssertionError("no progress: " + problem + "\n" + inspector.describeCluster());
            }
            runFor(HEALTH_POLL_NANOS);
        }
    }

    private SimulatedNode createNode() {
        String nodeId = ClusterConfig.getNodeId(nodes.size());
        SimulatedNode node = new SimulatedNode(
                nodeId, network, ports -> config.nodeFactory().createNode(nodeId, config.options(), ports));
        nodes.put(nodeId, node);
        return node;
    }

    private void enableJoining(SimulatedNode node) {
        node.setStartListener(process -> {
            joinIfEmpty(node.getId(), process);
            process.getEndpoint().getHistoryGuard().setRivalListener(_ -> quarantineSingleNodeFork(node, process));
        });
    }

    /** Does what the server does with an empty data directory: adopts the topology of a seed that lists the node. */
    private void joinIfEmpty(String nodeId, NodeProcess process) {
        if (process.getEndpoint().getTopology() != null) {
            return;
        }
        process.getLoop().post(random.nextLong(JOIN_INTERVAL_NANOS), () -> {
            Topology topology = inspector.findTopology(random.drawElement(getNodeIds()));
            if (topology != null && topology.findMember(nodeId) != null) {
                process.getEndpoint().adoptTopology(topology.getDeltaSince(0));
            }
            joinIfEmpty(nodeId, process);
        });
    }

    /**
     * A disk from when {@code node} was the only owner of the controller forks the history. This restarts the node empty, as the server
     * does. Any other fork remains, and fails the run.
     */
    private static void quarantineSingleNodeFork(SimulatedNode node, NodeProcess process) {
        Topology superseded = Objects.requireNonNull(process.getEndpoint().getTopology());
        if (superseded.getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes().equals(List.of(node.getId()))) {
            process.getLoop().execute(() -> {
                node.restoreDisk(DiskImage.EMPTY);
                node.start();
            });
        }
    }
}
