package io.arcstore.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A Raft group on a manual clock, in which a test decides which messages and disk writes complete. */
final class ScriptedGroup {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int TICKS_PER_RUN = 2000;

    record Envelope(String senderId, String receiverId, RaftMessage message) {}

    final SplittableRandom random = new SplittableRandom(1);
    final List<Envelope> heldMessages = new ArrayList<>();
    List<String> involvedNodes;
    List<String> lostNodes = List.of();
    Predicate<Envelope> shouldHold = envelope -> false;
    boolean isControllerAvailable = true;
    long nowNanos;
    int sentCount;

    private final Membership initialMembership;
    private final Map<String, ScriptedNode> nodes = new LinkedHashMap<>();
    private final Map<String, PeerState> isolatedNodes = new LinkedHashMap<>();
    private final Deque<Envelope> messages = new ArrayDeque<>();

    /** Creates a group and runs it until the first node leads. */
    ScriptedGroup(String... nodeIds) {
        involvedNodes = List.of(nodeIds);
        initialMembership = Membership.createInitial(1, involvedNodes);
        for (String nodeId : nodeIds) {
            addNode(nodeId, initialMembership);
        }
        run();
    }

    ScriptedNode getNode(String nodeId) {
        return nodes.get(nodeId);
    }

    Collection<ScriptedNode> getNodes() {
        return nodes.values();
    }

    /** Adds a node, without a state if {@code membership} is null. */
    ScriptedNode addNode(String nodeId, Membership membership) {
        ScriptedNode node = new ScriptedNode(nodeId, this);
        node.start(List.of(), membership);
        nodes.put(nodeId, node);
        return node;
    }

    List<String> getLeaderIds() {
        return nodes.values().stream()
                .filter(node -> node.replica.isLeader())
                .map(node -> node.id)
                .toList();
    }

    /** Proposes {@code command} on the only leader, and runs the group. */
    void propose(String command) {
        getNode(getLeaderIds().get(0)).propose(command);
        run();
    }

    void setTargetConfiguration(TargetConfiguration targetConfiguration) {
        nodes.values().forEach(node -> node.replica.setTargetConfiguration(targetConfiguration));
    }

    void restart(String nodeId) {
        restart(nodeId, getNode(nodeId).disk);
    }

    void restart(String nodeId, List<LogSlice> disk) {
        getNode(nodeId).start(disk, initialMembership);
        reportPeerChange(nodeId, true);
    }

    void isolate(String nodeId) {
        isolate(nodeId, PeerState.UNREACHABLE);
    }

    /** Drops all messages of {@code nodeId}, and shows it to the others in {@code state}. */
    void isolate(String nodeId, PeerState state) {
        isolatedNodes.put(nodeId, state);
        reportPeerChange(nodeId, false);
    }

    void reconnect(String nodeId) {
        isolatedNodes.remove(nodeId);
        reportPeerChange(nodeId, false);
    }

    void releaseHeldMessages() {
        shouldHold = envelope -> false;
        messages.addAll(heldMessages);
        heldMessages.clear();
    }

    /** Runs for 10 simulated seconds, which is longer than any timeout. */
    void run() {
        for (int tick = 0; tick < TICKS_PER_RUN; tick++) {
            runTick();
        }
    }

    /** Advances the clock by one tick, and delivers what was sent before. Returns whether any replica needs a timer. */
    boolean runTick() {
        nowNanos += TICK_NANOS;
        for (int count = messages.size(); count > 0; count--) {
            Envelope envelope = messages.remove();
            getNode(envelope.receiverId()).replica.step(envelope.senderId(), envelope.message());
        }
        boolean isActive = false;
        for (ScriptedNode node : nodes.values()) {
            node.completeWrites();
            isActive |= node.replica.tick();
            node.replica.flush();
        }
        return isActive;
    }

    PeerState getPeerState(String observerId, String nodeId) {
        return isolatedNodes.getOrDefault(
                nodeId, isolatedNodes.containsKey(observerId) ? PeerState.UNREACHABLE : PeerState.STABLE);
    }

    void send(Envelope envelope) {
        sentCount++;
        if (shouldHold.test(envelope)) {
            heldMessages.add(envelope);
        } else if (getPeerState(envelope.senderId(), envelope.receiverId()).isReachable()) {
            messages.add(envelope);
        }
    }

    private void reportPeerChange(String nodeId, boolean hasRestarted) {
        for (ScriptedNode other : nodes.values()) {
            if (!other.id.equals(nodeId)) {
                other.replica.onPeerChanged(nodeId, hasRestarted && !isolatedNodes.containsKey(other.id));
                getNode(nodeId).replica.onPeerChanged(other.id, false);
            }
        }
    }
}
