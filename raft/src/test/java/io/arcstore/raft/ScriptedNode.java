package io.arcstore.raft;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;

/** The host of one replica of a {@link ScriptedGroup}. Its disk is a list of slices. */
final class ScriptedNode implements RaftHost {
    final String id;
    final List<LogSlice> disk = new ArrayList<>();
    final List<String> snapshotRequests = new ArrayList<>();
    final List<String> replacedLeaderIds = new ArrayList<>();
    RaftNode replica;
    boolean isDiskHeld;
    boolean canLead = true;
    long catchUpBudgetBytes = Long.MAX_VALUE;
    NodeSpeed speed = NodeSpeed.NORMAL;

    private final ScriptedGroup group;
    private final Deque<Runnable> pendingWrites = new ArrayDeque<>();

    ScriptedNode(String id, ScriptedGroup group) {
        this.id = id;
        this.group = group;
    }

    /** Starts a new instance on {@code slices}. With a null {@code initialMembership} it has no state. */
    void start(List<LogSlice> slices, Membership initialMembership) {
        List<LogSlice> content = List.copyOf(slices);
        disk.clear();
        disk.addAll(content);
        pendingWrites.clear();
        RaftLog log = new RaftLog();
        content.forEach(slice -> log.replay(slice, 1));
        if (initialMembership != null) {
            log.attachToState(1, 1, initialMembership);
        }
        replica = new RaftNode(new Voter(id, RaftNode.createIncarnationId(getRandom())), log, this);
    }

    long propose(String command) {
        return replica.propose(Entry.ALL_KEYS, command.getBytes(StandardCharsets.UTF_8));
    }

    void completeNextWrite() {
        pendingWrites.remove().run();
    }

    void completeWrites() {
        while (!isDiskHeld && !pendingWrites.isEmpty()) {
            completeNextWrite();
        }
    }

    Membership getMembership() {
        return replica.getLog().getMembership();
    }

    List<String> getCommittedCommands() {
        RaftLog log = replica.getLog();
        List<String> commands = new ArrayList<>();
        for (long index = log.getBaseIndex() + 1; index <= log.getCommitIndex(); index++) {
            if (log.getEntry(index).command().length > 0) {
                commands.add(new String(log.getEntry(index).command(), StandardCharsets.UTF_8));
            }
        }
        return commands;
    }

    @Override
    public long getNanos() {
        return group.nowNanos;
    }

    @Override
    public RandomGenerator getRandom() {
        return group.random;
    }

    @Override
    public PeerState getPeerState(String nodeId) {
        return group.getPeerState(id, nodeId);
    }

    @Override
    public NodeSpeed getSpeed(String nodeId) {
        return group.getNode(nodeId).speed;
    }

    @Override
    public void send(String nodeId, RaftMessage message, Urgency urgency) {
        group.send(new ScriptedGroup.Envelope(id, nodeId, message));
    }

    @Override
    public boolean admitCatchUp(long byteCount) {
        if (catchUpBudgetBytes < byteCount) {
            return false;
        }
        catchUpBudgetBytes -= byteCount;
        return true;
    }

    @Override
    public void persist(LogSlice slice, Runnable onDurable) {
        pendingWrites.add(() -> {
            disk.add(slice);
            onDurable.run();
        });
    }

    @Override
    public void onTermChanged() {}

    @Override
    public void onLateLeaderReplaced(String nodeId) {
        replacedLeaderIds.add(nodeId);
    }

    @Override
    public boolean isRollbackAccepted() {
        return false;
    }

    @Override
    public boolean isLogLossAccepted() {
        return false;
    }

    @Override
    public void requestSnapshot(String leaderId) {
        snapshotRequests.add(leaderId);
    }

    @Override
    public boolean canLead() {
        return canLead;
    }

    @Override
    public boolean hasApplyBacklog() {
        return false;
    }

    @Override
    public List<String> getInvolvedNodes() {
        return group.involvedNodes;
    }

    @Override
    public long getAutoRecoveryDelayNanos() {
        return 0;
    }

    @Override
    public void confirmInvolvedNodes(List<String> voterIds, Runnable onCurrent) {
        if (group.isControllerAvailable) {
            pendingWrites.add(onCurrent);
        }
    }

    @Override
    public Membership findPlacedMembership() {
        return null;
    }

    @Override
    public byte[] createRecoveryCommand() {
        return null;
    }

    @Override
    public List<String> getLostNodes() {
        return group.lostNodes;
    }
}
