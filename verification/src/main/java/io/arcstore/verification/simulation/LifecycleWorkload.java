package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedDisk;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Aims a random sequence of splits, moves, delays and restarts at one arc on one node. Independent faults almost never line up
 * several of those on one replica between two flushes of its store.
 */
final class LifecycleWorkload {
    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final DataWorkload data;
    private final SimulatedClient client;
    private final String root;
    private final long arcId;
    private final SimulatedNode target;
    private final Map<Class<?>, MessageHold> holds = new LinkedHashMap<>();
    private final List<Reply<?>> calls = new ArrayList<>();

    LifecycleWorkload(SimulatedCluster cluster, DataWorkload data) {
        this.cluster = cluster;
        this.random = cluster.getEnvironment().random().fork();
        this.data = data;
        this.client = cluster.createClient();
        this.root = random.drawElement(data.getRoots());
        this.arcId = cluster.getInspector().getArc(root + "/profile").id();
        this.target = cluster.getNode(random.drawElement(getArc().owners()));
    }

    /** Runs on a healthy cluster, and ends its faults before it returns. */
    void runSteps() {
        cluster.getEnvironment().coverage().increment("lifecycle_workloads");
        List<Runnable> steps = new ArrayList<>(random.drawElements(
                List.<Runnable>of(
                        () -> calls.add(cluster.getOperator().requestRangeSplit(data.drawCoordinate(root))),
                        () -> toggleHold(PeerMessage.TopologyUpdate.class),
                        () -> toggleHold(PeerMessage.SnapshotChunk.class),
                        () -> restartNodes(List.of(target)),
                        () -> restartNodes(
                                getArc().owners().stream().map(cluster::getNode).toList())),
                random.nextInt(1, 5)));
        steps.addAll(List.of(this::moveArc, this::moveArc));
        for (int count = random.nextInt(6, 20); count > 0; count--) {
            random.drawElement(steps).run();
            calls.add(client.put(root + "/profile", "{\"lifecycle\":" + count + "}"));
            cluster.runFor(random.drawLogUniform(50 * MILLISECOND, 3 * SECOND));
        }
        holds.values().forEach(MessageHold::release);
        calls.forEach(Reply::awaitCompletion);
        restartAfterParentMovesAway();
    }

    /** Restarts the owners of a child arc whose parent they have deleted, before any of them has flushed the split. */
    private void restartAfterParentMovesAway() {
        List<String> owners = getArc().owners();
        List<String> candidateIds = listCandidateIds();
        if (candidateIds.size() < owners.size()) {
            return;
        }
        for (String nodeId : owners) {
            SimulatedDisk disk = cluster.getNode(nodeId).getProcess().getDisk();
            disk.setStoreHung(true);
            disk.dropAllUnsyncedWritesOnCrash();
        }
        cluster.getOperator().requestRangeSplit(root + "/profile/child").awaitCompletion();
        cluster.runFor(SECOND);
        cluster.getOperator()
                .requestMove(arcId, candidateIds.subList(0, owners.size()))
                .awaitCompletion();
        cluster.runFor(random.drawLogUniform(SECOND, 4 * SECOND));
        restartNodes(owners.stream().map(cluster::getNode).toList());
    }

    private List<String> listCandidateIds() {
        return cluster.getTopology().getCluster().members().stream()
                .filter(member -> !member.isLeaving() && !getArc().owners().contains(member.id()))
                .map(Member::id)
                .toList();
    }

    /** Moves the arc off the target, or back to it. */
    private void moveArc() {
        List<String> owners = new ArrayList<>(getArc().owners());
        List<String> candidateIds = listCandidateIds();
        if (candidateIds.contains(target.getId())) {
            owners.set(random.nextInt(owners.size()), target.getId());
        } else if (!candidateIds.isEmpty() && owners.contains(target.getId())) {
            owners.set(owners.indexOf(target.getId()), random.drawElement(candidateIds));
        }
        calls.add(cluster.getOperator().requestMove(arcId, owners));
    }

    private void toggleHold(Class<?> messageType) {
        MessageHold hold = holds.remove(messageType);
        if (hold != null) {
            hold.release();
        } else {
            holds.put(
                    messageType,
                    cluster.getNetwork()
                            .holdMessages(envelope ->
                                    envelope.receiverId().equals(target.getId()) && envelope.carries(messageType)));
        }
    }

    private void restartNodes(List<SimulatedNode> nodes) {
        nodes.forEach(random.drawChance(0.7) ? SimulatedNode::cutPower : SimulatedNode::kill);
        nodes.forEach(SimulatedNode::start);
    }

    private Arc getArc() {
        return cluster.getTopology().getPlacement(arcId).arc();
    }
}
