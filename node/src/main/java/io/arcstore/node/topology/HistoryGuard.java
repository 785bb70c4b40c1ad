package io.arcstore.node.topology;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.History;
import io.arcstore.model.HistoryConflicts;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.core.NodeContext;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.StalenessEvidence;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the evidence from outside the disks that they are old copies. Such evidence keeps the controller from recovering
 * after a restart of all its owners. A rival history also stops the node from serving; see {@link HistoryConflicts}.
 */
public final class HistoryGuard {
    private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An election that has given up during the poll is repeated within this time. */
    private static final long STATUS_NANOS_PER_REPLICA = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long CLEARANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Exceeds the 3 s within which a running cluster contacts a silent member, plus the time to connect. */
    private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long OVERRIDE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** More than two of the intervals at which a controller contacts its silent and its removed members. */
    private static final long RIVAL_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(25);

    /** A node that is behind a client for less than this is only waiting for the push of an epoch. */
    private static final long REPORT_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An override skips no higher epoch, which only an invented report can have and which could make later epochs overflow. */
    private static final long MAX_SKIPPED_EPOCH = 1L << 48;

    private final NodeContext context;
    private final SupersededForks supersededForks;
    private final Consumer<Runnable> topologyConfirmer;
    private final DeferredTask reportCheck;
    private Consumer<Topology> rivalListener = _ -> {};
    private List<String> silentSeeds = List.of();

    /** The longest continuation of this history that a client has reported. */
    private History reportedHistory = new History(0, List.of());

    /** A history that may be the valid one instead of that of this node. */
    private @Nullable History rivalHistory;

    /** Null if only a client has reported {@link #rivalHistory}. */
    private @Nullable Topology rivalTopology;

    private History.@Nullable Recovery overrideBeforeRival;

    private Request.@Nullable ReportHistory signedReport;
    private long lastRivalAnswerNanos;
    private boolean isPolling;
    private boolean isContactWaitRequired;
    private Runnable onCleared = () -> {};
    private long clearanceEndNanos;
    private long overrideEndNanos;

    /** The highest epoch in any evidence that an operator has overridden in this process. */
    private long overriddenEpoch;

    /** {@code topologyConfirmer} runs a task once this node has every epoch that the controller had committed before. */
    public HistoryGuard(NodeContext context, Consumer<Runnable> topologyConfirmer) {
        this.topologyConfirmer = topologyConfirmer;
        this.reportCheck = new DeferredTask(context.scheduler(), REPORT_CHECK_DELAY_NANOS, this::checkReport);
        this.context = context;
        this.supersededForks = new SupersededForks(context, this::clearResolvedRival);
        this.clearanceEndNanos = context.getNanos();
        this.overrideEndNanos = clearanceEndNanos;
        context.topology().addListener(this::onTopologyChanged);
    }

    /** {@code listener} gets the topology of each history that is proven to supersede that of this node. */
    public void setRivalListener(Consumer<Topology> listener) {
        rivalListener = listener;
    }

    /** Sets the configured seeds that are no current or former members, and have not answered since the start of the process. */
    public void setSilentSeeds(List<String> addresses) {
        silentSeeds = addresses;
    }

    /** Makes the first recovery of a controller with one owner wait for members that the stored topology may lack. */
    public void requireContactWait() {
        isContactWaitRequired = true;
    }

    /** Returns whether a node with a rival history has recently sent its topology. No override is accepted then. */
    public boolean isRivalAnswering() {
        return rivalTopology != null && context.getNanos() - lastRivalAnswerNanos < RIVAL_SILENCE_NANOS;
    }

    public boolean isSuperseded() {
        return rivalHistory != null;
    }

    /** Returns whether this node may give up its stores. */
    public boolean isRivalProven() {
        return rivalTopology != null
                && HistoryConflicts.isSuperseded(context.topology().get(), rivalTopology);
    }

    /** Returns whether an operator has just declared the history of this node the valid one. */
    public boolean isOverridden() {
        return context.getNanos() - overrideEndNanos < 0;
    }

    /** A client can report any history, so its report ends here even if a forced recovery would not supersede it. */
    public void overrideEvidence() {
        overriddenEpoch = computeOverriddenEpoch();
        if (rivalTopology == null) {
            rivalHistory = null;
        }
        context.log().forgetLaterEpoch();
        overrideEndNanos = context.getNanos() + OVERRIDE_NANOS;
    }

    /** Returns the time for an override. Its epochs then follow those of the overridden history, whatever the clocks of both. */
    long computeOverrideTimeMillis() {
        return Math.max(
                context.scheduler().getWallClockMillis(), computeOverriddenEpoch() + History.Recovery.MIN_NUMBER_GAP);
    }

    private long computeOverriddenEpoch() {
        return LongStream.of(
                        overriddenEpoch,
                        reportedHistory.epoch(),
                        rivalHistory == null ? 0 : rivalHistory.epoch(),
                        context.log().getLaterEpoch())
                .filter(epoch -> epoch <= MAX_SKIPPED_EPOCH)
                .reduce(0, Math::max);
    }

    SupersededForks getSupersededForks() {
        return supersededForks;
    }

    private void endOverride() {
        overrideEndNanos = context.getNanos();
    }

    public void onReport(Request.ReportHistory report) {
        Topology own = context.topology().get();
        History history = report.history();
        if (!report.clusterId().equals(own.getClusterId())) {
            return;
        }
        if (report.isSuperseded()) {
            supersededForks.addFork(history);
            return;
        }
        if (supersededForks.containsUnrecorded(history)) {
            supersededForks.notifyController();
            return;
        }
        if (rivalHistory == null && HistoryConflicts.isDisputedByReport(own, history)) {
            yieldToReport(report);
        } else if (history.epoch() > reportedHistory.epoch() && !history.divergesFrom(own.getHistory())) {
            reportedHistory = history;
        }
        if (rivalHistory == null && report.signature() != null && isAhead(history)) {
            signedReport = report;
            reportCheck.request();
        }
    }

    /** Snapshots of whole machines continue without a recovery, so only a controller that lacks a reported epoch shows their fork. */
    private void checkReport() {
        Request.ReportHistory report = Objects.requireNonNull(signedReport);
        if (!isAhead(report.history())) {
            return;
        }
        topologyConfirmer.accept(() -> {
            if (rivalHistory == null && isAhead(report.history()) && !isOverridden()) {
                yieldToReport(report);
            }
        });
    }

    private boolean isAhead(History history) {
        History own = context.topology().get().getHistory();
        return history.epoch() > own.epoch() && !history.divergesFrom(own);
    }

    private void yieldToReport(Request.ReportHistory report) {
        setRivalHistory(report.history());
        listOtherMemberIds().forEach(nodeId -> context.calls().call(nodeId, report, POLL_TIMEOUT_NANOS, _ -> {}));
    }

    private void setRivalHistory(History history) {
        rivalHistory = history;
        overrideBeforeRival = context.topology().get().getCluster().findLastOverride();
    }

    /** Takes the topology of a peer that runs on a divergent history. */
    void onDivergentPeer(String peerId, Topology other) {
        Topology own = context.topology().get();
        if (HistoryConflicts.isSenderDismissed(own, context.nodeId(), other, peerId)) {
            return;
        }
        if (HistoryConflicts.isSuperseded(/* own= */ other, /* rival= */ own)) {
            supersededForks.addFork(other.getHistory());
        }
        onDivergentTopology(other);
    }

    /** Takes the topology of a history that diverges from the one of this node. */
    void onDivergentTopology(Topology other) {
        Topology own = context.topology().get();
        if (!HistoryConflicts.isDisputed(own, other)) {
            return;
        }
        lastRivalAnswerNanos = context.getNanos();
        endOverride();
        boolean wasProven = isRivalProven();
        // The owners in an outdated topology may never answer.
        boolean hasNewOwners = rivalTopology != null
                && other.isNewerThan(rivalTopology)
                && other.getPlacement(Arc.CONTROLLER_ID).arc().moveEpoch()
                        != rivalTopology.getPlacement(Arc.CONTROLLER_ID).arc().moveEpoch();
        boolean isNewlyProven = (!wasProven || hasNewOwners) && HistoryConflicts.isSuperseded(own, other);
        if (rivalTopology == null || hasNewOwners || isNewlyProven) {
            setRivalHistory(other.getHistory());
            rivalTopology = other;
            PeerMessage update = new PeerMessage.TopologyUpdate(other.getDeltaSince(0));
            listOtherMemberIds().forEach(nodeId -> context.outbox().sendLarge(nodeId, update));
        }
        if (isNewlyProven) {
            rivalListener.accept(other);
        }
    }

    public StalenessEvidence collectEvidence() {
        Topology own = context.topology().get();
        ClusterState cluster = own.getCluster();
        // Release 0.1.0 kept no addresses of removed members, so each such member can explain one seed.
        int unknownAddressCount =
                cluster.removedNodeIds().size() - cluster.removedAddresses().size();
        return new StalenessEvidence(
                reportedHistory.divergesFrom(own.getHistory()) ? 0 : reportedHistory.epoch(),
                silentSeeds.size() > unknownAddressCount ? silentSeeds : List.of(),
                rivalHistory == null ? 0 : rivalHistory.epoch(),
                context.log().getLaterEpoch(),
                isRivalAnswering());
    }

    /**
     * Runs {@code task} if no member that answers has evidence or a higher epoch. It replaces an earlier task that still waits.
     *
     * @param loggedEpoch the highest epoch on the disk of this node, applied or not
     */
    public void clearRecovery(long loggedEpoch, Runnable task) {
        if (isOverridden()
                || (context.getNanos() - clearanceEndNanos < 0
                        && collectEvidence().describeAgainst(loggedEpoch).isEmpty())) {
            context.scheduler().defer(task);
            return;
        }
        onCleared = task;
        if (isPolling) {
            return;
        }
        isPolling = true;
        List<String> ownerIds =
                context.topology().get().getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes();
        if (isContactWaitRequired && ownerIds.size() == 1) {
            isContactWaitRequired = false;
            context.scheduler().schedule(CONTACT_TIMEOUT_NANOS, () -> startPoll(loggedEpoch));
        } else {
            startPoll(loggedEpoch);
        }
    }

    private void startPoll(long loggedEpoch) {
        List<String> memberIds = context.topology().get().getCluster().members().stream()
                .map(Member::id)
                .toList();
        // The second round has what clients have reported while the first waited for silent members.
        collectStatuses(
                memberIds,
                first -> collectStatuses(List.copyOf(first.keySet()), second -> finishPoll(second, loggedEpoch)));
    }

    /** Yields the status of each node that answers, by its id. */
    private void collectStatuses(List<String> nodeIds, Consumer<Map<String, Response.NodeStatus>> callback) {
        Map<String, Response.NodeStatus> statuses = new TreeMap<>();
        Set<String> pendingIds = new HashSet<>(nodeIds);
        if (nodeIds.isEmpty()) {
            callback.accept(statuses);
        }
        for (String nodeId : nodeIds) {
            context.calls().call(nodeId, new Request.GetNodeStatus(), computeStatusTimeoutNanos(), response -> {
                if (response instanceof Response.NodeStatus status) {
                    statuses.put(nodeId, status);
                }
                pendingIds.remove(nodeId);
                if (pendingIds.isEmpty()) {
                    callback.accept(statuses);
                }
            });
        }
    }

    /** A status lists every replica of its node, and waits behind the elections of all of them. */
    private long computeStatusTimeoutNanos() {
        Topology topology = context.topology().get();
        long replicasPerNode = (long) topology.getPlacements().size()
                * topology.getSettings().replicationFactor()
                / topology.getCluster().members().size();
        return Math.max(POLL_TIMEOUT_NANOS, replicasPerNode * STATUS_NANOS_PER_REPLICA);
    }

    private void finishPoll(Map<String, Response.NodeStatus> statuses, long loggedEpoch) {
        isPolling = false;
        Topology own = context.topology().get();
        List<String> ownerIds = own.getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes();
        boolean isClear = statuses.keySet().containsAll(ownerIds)
                && statuses.values().stream()
                        .allMatch(status -> status.epoch() <= own.getEpoch()
                                && (status.stalenessEvidence() == null
                                        || status.stalenessEvidence()
                                                .describeAgainst(loggedEpoch)
                                                .isEmpty()));
        if (isClear) {
            clearanceEndNanos = context.getNanos() + CLEARANCE_NANOS;
            onCleared.run();
        }
    }

    private void onTopologyChanged(TopologyDelta delta) {
        context.log().recordEpoch(delta.epoch());
        History own = context.topology().get().getHistory();
        boolean isForcedRecovery = delta.baseEpoch() > 0
                && own.recoveries().stream()
                        .anyMatch(recovery -> recovery.isForced() && recovery.epoch() > delta.baseEpoch());
        if (isForcedRecovery) {
            endOverride();
            context.log().forgetLaterEpoch();
        }
        clearResolvedRival();
    }

    private void clearResolvedRival() {
        if (rivalHistory == null) {
            return;
        }
        Topology topology = context.topology().get();
        boolean isResolved = rivalTopology == null
                ? topology.getHistory().overrides(rivalHistory) || supersededForks.containsUnrecorded(rivalHistory)
                : !HistoryConflicts.isDisputed(topology, rivalTopology);
        if (isResolved
                || !Objects.equals(overrideBeforeRival, topology.getCluster().findLastOverride())) {
            rivalHistory = null;
            rivalTopology = null;
        }
    }

    private List<String> listOtherMemberIds() {
        return context.topology().get().getCluster().members().stream()
                .map(Member::id)
                .filter(nodeId -> !nodeId.equals(context.nodeId()))
                .toList();
    }
}
