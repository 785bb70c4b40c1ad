package io.arcstore.node.topology;

import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.protocol.ControllerLog;
import io.arcstore.protocol.RecoveryRequest;
import io.arcstore.protocol.Response;
import io.arcstore.raft.Membership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One attempt to confirm the elections of rebooted data arcs while the controller lacks a minority of its owners. It commits no epoch.
 *
 * <ol>
 *   <li>A majority of those owners describes its log, which then holds every committed epoch, unless a disk is old.
 *   <li>Each voter confirms that it has the epoch of this node, and stores its {@link ProvisionalHistory}.
 * </ol>
 *
 * <p>One old disk loses no commit even if step 1 misses epochs: another voter has acknowledged each one, and either refuses its vote or
 * has the topology that moved the arc away. A failed attempt is repeated by the next election. See journal/power-cut-without-an-owner.md.
 */
final class ProvisionalRecovery {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A majority of a smaller set can be one disk. */
    private static final int MIN_VOTER_COUNT = 3;

    /** An election that awaits its confirmation. {@code membership} is that of the candidate's log. */
    record Election(long arcId, Membership membership, List<String> voterIds, Runnable onConfirmed) {}

    private final TopologyCache topology;
    private final PeerCalls calls;
    private final Consumer<TopologyDelta> topologyAdopter;
    private final List<ControllerLog> logs = new ArrayList<>();
    private final Set<String> answeredOwnerIds = new HashSet<>();
    private final Set<String> joinedVoterIds = new HashSet<>();
    private final List<Election> elections;
    private boolean isJoining;

    ProvisionalRecovery(
            TopologyCache topology,
            PeerCalls calls,
            Consumer<TopologyDelta> topologyAdopter,
            List<Election> elections) {
        this.topology = topology;
        this.calls = calls;
        this.topologyAdopter = topologyAdopter;
        this.elections = new ArrayList<>(elections);
    }

    void start() {
        elections.removeIf(election -> !toleratesOldDisk(election.membership()));
        if (elections.isEmpty()) {
            return;
        }
        RecoveryRequest request = new RecoveryRequest.DescribeControllerLog(getEpoch());
        for (String ownerId : getController().getInvolvedNodes()) {
            calls.call(ownerId, request, CALL_TIMEOUT_NANOS, response -> {
                if (response instanceof ControllerLog log && !isJoining) {
                    onControllerLog(ownerId, log);
                }
            });
        }
    }

    private void onControllerLog(String ownerId, ControllerLog log) {
        topologyAdopter.accept(log.delta());
        logs.add(log);
        answeredOwnerIds.add(ownerId);
        long loggedEpoch = logs.stream().mapToLong(ControllerLog::loggedEpoch).reduce(getEpoch(), Math::max);
        if (!hasControllerMajority() || hasObjection(loggedEpoch)) {
            return;
        }
        isJoining = true;
        elections.replaceAll(this::addLoggedOwners);
        // An owner that is still a voter shows that the cluster was not restored, and may resume without recording a
        // recovery.
        joinVoters(loggedEpoch, /* isProvisional= */ logs.stream().noneMatch(ControllerLog::isVoter));
    }

    /** During a move, the owners, their successors or both may have committed the last epoch. */
    private boolean hasControllerMajority() {
        Placement controller = getController();
        long missingCount = controller.getInvolvedNodes().stream()
                .filter(nodeId -> !answeredOwnerIds.contains(nodeId))
                .count();
        return 2 * missingCount
                < Math.min(
                        controller.arc().owners().size(),
                        controller.getTargetOwners().size());
    }

    private boolean hasObjection(long loggedEpoch) {
        return logs.stream()
                .anyMatch(
                        log -> log.witnessedEpoch() > loggedEpoch || log.delta().epoch() > getEpoch());
    }

    /**
     * A logged epoch may have moved the arc or the controller. A node that it adds has flushed that epoch before it holds a replica, so
     * it must join too.
     */
    private Election addLoggedOwners(Election election) {
        Set<String> nodeIds = new LinkedHashSet<>(election.voterIds());
        logs.stream()
                .flatMap(log -> log.loggedPlacements().stream())
                .filter(row -> row.updatedEpoch() > getEpoch()
                        && (row.arc().id() == election.arcId() || row.arc().id() == Arc.CONTROLLER_ID))
                .forEach(row -> nodeIds.addAll(listAddedNodes(row)));
        return new Election(election.arcId(), election.membership(), List.copyOf(nodeIds), election.onConfirmed());
    }

    /** A new row is that of a child arc, which starts on the nodes in its own log. */
    private List<String> listAddedNodes(Placement logged) {
        Placement known = topology.get().findPlacement(logged.arc().id());
        return logged.getInvolvedNodes().stream()
                .filter(nodeId -> known != null && !known.getInvolvedNodes().contains(nodeId))
                .toList();
    }

    private void joinVoters(long loggedEpoch, boolean isProvisional) {
        RecoveryRequest request = new RecoveryRequest.JoinRecovery(getEpoch(), loggedEpoch, isProvisional);
        elections.stream()
                .flatMap(election -> election.voterIds().stream())
                .distinct()
                .forEach(voterId -> calls.call(voterId, request, CALL_TIMEOUT_NANOS, response -> {
                    if (response instanceof Response.TopologyResult(TopologyDelta delta) && hasJoined(delta)) {
                        onVoterJoined(voterId);
                    }
                }));
    }

    private void onVoterJoined(String voterId) {
        joinedVoterIds.add(voterId);
        elections.stream()
                .filter(election ->
                        election.voterIds().contains(voterId) && joinedVoterIds.containsAll(election.voterIds()))
                .forEach(election -> election.onConfirmed().run());
    }

    /** A voter with another epoch has not joined. The node that is behind fetches the topology because of these frames. */
    private static boolean hasJoined(TopologyDelta delta) {
        return delta.epoch() == delta.baseEpoch();
    }

    private static boolean toleratesOldDisk(Membership membership) {
        return membership.voters().size() >= MIN_VOTER_COUNT
                && (!membership.isJoint() || membership.outgoing().size() >= MIN_VOTER_COUNT);
    }

    private Placement getController() {
        return topology.get().getPlacement(Arc.CONTROLLER_ID);
    }

    private long getEpoch() {
        return topology.get().getEpoch();
    }
}
