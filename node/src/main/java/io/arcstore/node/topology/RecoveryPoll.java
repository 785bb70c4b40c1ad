package io.arcstore.node.topology;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.StalenessEvidence;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the members for the evidence of their {@link HistoryGuard}s, before the controller or a {@link ProvisionalRecovery} trusts rebooted disks. */
final class RecoveryPoll {
    static final long UNKNOWN_EPOCH = -1;

    private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long STATUS_NANOS_PER_REPLICA = TimeUnit.MILLISECONDS.toNanos(1);

    /** An election that has given up during the poll is repeated within this time. */
    private static final long CLEARANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Exceeds the 3 s within which a running cluster contacts a silent member, plus the time to connect. */
    private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Scheduler scheduler;
    private final TopologyCache topologyCache;
    private final NodeContext context;
    private final HistoryGuard guard;
    private final Set<String> silentNodeIds = new HashSet<>();

    /** The last status of each member since the start of the last poll, also if it has arrived after its end. */
    private final Map<String, Response.NodeStatus> statuses = new TreeMap<>();

    private boolean isPolling;
    private boolean isContactWaitRequired;
    private @Nullable Clearance requestedClearance;
    private long clearanceEndNanos;

    /** The result of the last poll, and when it expires. */
    private long polledRequiredEpoch;

    private long polledEpoch;
    private long resultEndNanos;

    private record Clearance(long loggedEpoch, List<String> voterIds, Runnable task) {}

    RecoveryPoll(NodeContext context, HistoryGuard guard) {
        this.context = context;
        this.scheduler = context.scheduler();
        this.topologyCache = context.topology();
        this.guard = guard;
        this.clearanceEndNanos = scheduler.getNanos();
        this.resultEndNanos = clearanceEndNanos;
    }

    /** Makes the first recovery of a controller with one owner wait for members that the stored topology may lack. */
    void requireContactWait() {
        isContactWaitRequired = true;
    }

    /**
     * Runs {@code task} if no member that answers has evidence or a higher epoch. It replaces an earlier task that still waits.
     *
     * @param loggedEpoch the highest epoch on the disk of this node, applied or not
     */
    void clearRecovery(long loggedEpoch, List<String> voterIds, Runnable task) {
        if (guard.isOverridden()
                || (scheduler.getNanos() - clearanceEndNanos < 0
                        && guard.collectEvidence().describeAgainst(loggedEpoch).isEmpty())) {
            scheduler.defer(task);
            return;
        }
        requestedClearance = new Clearance(loggedEpoch, voterIds, task);
        requestPoll();
    }

    /**
     * Returns the highest {@link StalenessEvidence#getRequiredEpoch} of the members that have answered a recent poll. It is
     * {@link #UNKNOWN_EPOCH} until that poll has ended, and while this node lacks an epoch that one of them has.
     */
    long findRequiredEpoch() {
        if (scheduler.getNanos() - resultEndNanos >= 0) {
            requestPoll();
            return UNKNOWN_EPOCH;
        }
        return polledEpoch > topologyCache.get().getEpoch()
                ? UNKNOWN_EPOCH
                : Math.max(polledRequiredEpoch, guard.collectEvidence().getRequiredEpoch());
    }

    private void requestPoll() {
        if (isPolling) {
            return;
        }
        isPolling = true;
        List<String> ownerIds =
                topologyCache.get().getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes();
        if (isContactWaitRequired && ownerIds.size() == 1) {
            isContactWaitRequired = false;
            scheduler.schedule(CONTACT_TIMEOUT_NANOS, this::startPoll);
        } else {
            startPoll();
        }
    }

    private void startPoll() {
        List<String> memberIds = topologyCache.get().getCluster().members().stream()
                .map(Member::id)
                .toList();
        statuses.clear();
        // The second round has what clients have reported while the first waited for silent members.
        startRound(memberIds, answeredIds -> startRound(answeredIds, this::finishPoll));
    }

    private void startRound(Collection<String> nodeIds, Consumer<Set<String>> onComplete) {
        new StatusRound(
                        context,
                        silentNodeIds,
                        computeStatusTimeoutNanos(),
                        CONTACT_TIMEOUT_NANOS,
                        this::addStatus,
                        onComplete)
                .start(nodeIds);
    }

    private void addStatus(String nodeId, Response.NodeStatus status) {
        statuses.put(nodeId, status);
        if (!isPolling) {
            long previousRequiredEpoch = polledRequiredEpoch;
            updateResult();
            if (polledRequiredEpoch > previousRequiredEpoch
                    || polledEpoch > topologyCache.get().getEpoch()) {
                clearanceEndNanos = scheduler.getNanos();
            }
        }
    }

    /** A status lists every replica of its node, and waits behind the elections of all of them. */
    private long computeStatusTimeoutNanos() {
        Topology topology = topologyCache.get();
        long replicasPerNode = (long) topology.getPlacements().size()
                * topology.getSettings().replicationFactor()
                / topology.getCluster().members().size();
        return Math.max(POLL_TIMEOUT_NANOS, replicasPerNode * STATUS_NANOS_PER_REPLICA);
    }

    private void finishPoll(Set<String> answeredIds) {
        isPolling = false;
        resultEndNanos = scheduler.getNanos() + CLEARANCE_NANOS;
        updateResult();
        Clearance clearance = requestedClearance;
        requestedClearance = null;
        if (clearance != null && isCleared(clearance, answeredIds)) {
            clearanceEndNanos = resultEndNanos;
            clearance.task().run();
        }
    }

    private void updateResult() {
        polledEpoch =
                statuses.values().stream().mapToLong(Response.NodeStatus::epoch).reduce(0, Math::max);
        polledRequiredEpoch = statuses.values().stream()
                .map(Response.NodeStatus::stalenessEvidence)
                .filter(Objects::nonNull)
                .mapToLong(StalenessEvidence::getRequiredEpoch)
                .reduce(0, Math::max);
    }

    private boolean isCleared(Clearance clearance, Set<String> answeredIds) {
        Topology own = topologyCache.get();
        List<String> requiredIds = own.getCluster().autoRecoveryDelayMillis() > 0
                ? clearance.voterIds()
                : own.getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes();
        return answeredIds.containsAll(requiredIds)
                && polledEpoch <= own.getEpoch()
                && polledRequiredEpoch <= clearance.loggedEpoch();
    }
}
