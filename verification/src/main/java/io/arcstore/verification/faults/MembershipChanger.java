package io.arcstore.verification.faults;

import io.arcstore.client.NodeReport;
import io.arcstore.model.ClusterSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the members through the command line, and keeps their number within one of the initial number. */
final class MembershipChanger {
    private final ClusterProcesses processes;
    private final FaultInjector injector;
    private final List<String> nodeIds;
    private final RandomGenerator random;
    private final Findings findings;
    private final int minNodeCount;
    private final int maxNodeCount;

    /** {@code nodeIds} are the nodes that should be running; this class updates the list. */
    MembershipChanger(
            ClusterProcesses processes,
            FaultInjector injector,
            List<String> nodeIds,
            RandomGenerator random,
            Findings findings) {
        this.processes = processes;
        this.injector = injector;
        this.nodeIds = nodeIds;
        this.random = random;
        this.findings = findings;
        this.minNodeCount = Math.max(ClusterSettings.DEFAULT.replicationFactor(), nodeIds.size() - 1);
        this.maxNodeCount = nodeIds.size() + 1;
    }

    /** Commits the change, or its opposite at a limit of the node count, and returns while data still moves. */
    void beginChange(Fault requestedChange) {
        Fault change = requestedChange;
        if (change == Fault.ADD_NODE && nodeIds.size() >= maxNodeCount) {
            change = Fault.REMOVE_NODE;
        } else if (change == Fault.REMOVE_NODE && nodeIds.size() <= minNodeCount) {
            change = Fault.ADD_NODE;
        }
        String nodeId = nodeIds.get(random.nextInt(nodeIds.size()));
        findings.recordFault(change, change == Fault.ADD_NODE ? List.of() : List.of(nodeId));
        switch (change) {
            case ADD_NODE -> addNode();
            case REMOVE_NODE -> runCommand("node", "remove", nodeId);
            case REPLACE_NODE -> runCommand("node", "replace", nodeId, addNode());
            case REPLACE_DEAD_NODE -> {
                String newNodeId = addNode();
                nodeIds.remove(nodeId);
                injector.destroyNode(nodeId);
                runCommand("node", "replace", nodeId, newNodeId);
            }
            case SET_WEIGHT -> runCommand("node", "set-weight", nodeId, Double.toString(random.nextInt(1, 5) / 2.0));
            default -> throw new IllegalArgumentException("fault " + change + " has category " + change.getCategory());
        }
    }

    /**
     * Waits until the dead member, if there is one, has left. An arc that lost it and then had another voter restart
     * before the demotion must wait for the operator. If the status names the dead node after 10 s, this declares it lost.
     */
    void recoverFromDeadNode(ClusterObserver observer) {
        long declarationNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
        AtomicBoolean isDeclared = new AtomicBoolean();
        Waits.waitUntilEmpty("the dead node to leave", () -> {
            List<NodeReport> nodes = observer.getStatus().nodes();
            List<String> deadIds = nodes.stream()
                    .map(node -> node.member().id())
                    .filter(nodeId -> !nodeIds.contains(nodeId))
                    .toList();
            boolean isAwaited = nodes.stream()
                    .flatMap(node -> node.getReplicas().stream())
                    .anyMatch(replica -> !Collections.disjoint(replica.awaitedNodes(), deadIds));
            if (isAwaited && System.nanoTime() - declarationNanos > 0 && !isDeclared.getAndSet(true)) {
                findings.incrementCount("dead nodes declared lost");
                findings.logEvent("declaring " + deadIds + " lost");
                processes
                        .runLauncher("cluster", "recover", "--lost", deadIds.getFirst())
                        .requireSuccess();
            }
            return deadIds;
        });
    }

    /** Destroys the running nodes that are not among {@code memberIds}. */
    void destroyRemovedNodes(List<String> memberIds) {
        nodeIds.stream().filter(nodeId -> !memberIds.contains(nodeId)).forEach(injector::destroyNode);
        nodeIds.retainAll(memberIds);
    }

    private String addNode() {
        String nodeId = processes.addNode();
        findings.logEvent("added " + nodeId);
        nodeIds.add(nodeId);
        return nodeId;
    }

    private void runCommand(String... arguments) {
        processes
                .runLauncher(Stream.concat(Stream.of(arguments), Stream.of("--no-wait"))
                        .toArray(String[]::new))
                .requireSuccess();
    }
}
