package io.arcstore.node.topology;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.History;
import io.arcstore.model.HistoryConflicts;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.protocol.StalenessEvidence;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the evidence from outside the disks that they are old copies. Such evidence keeps the controller from recovering
 * after a restart of all its owners. A rival history also stops the node from serving; see {@link HistoryConflicts}.
 * The evidence is {@linkplain StoredEvidence stored}, so only an override or a proof ends it.
 */
public final class HistoryGuard {
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long OVERRIDE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** More than two of the intervals at which a controller contacts its silent and its removed members. */
    private static final long RIVAL_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(25);

    /** A node that is behind a client for less than this is only waiting for the push of an epoch. */
    private static final long REPORT_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Exceeds the usual delay of the push of an epoch. */
    private static final long CONTINUATION_FLUSH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long ANNOUNCEMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long PROVISIONAL_END_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** An override skips no higher epoch, which only an invented report can have and which could make later epochs overflow. */
    private static final long MAX_SKIPPED_EPOCH = 1L << 48;

    private final NodeContext context;
    private final SupersededForks supersededForks;
    private final ProvisionalHistory provisionalHistory;
    private final Consumer<Runnable> topologyConfirmer;
    private final DeferredTask reportCheck;
    private final DeferredTask continuationFlush;
    private final DeferredTask lostWriteAnnouncement;
    private final DeferredTask provisionalEndRetry;
    private Consumer<Topology> rivalListener = _ -> {};
    private List<String> silentSeeds = List.of();

    /** Seeds that are no member's address, but have answered for this history, such as a load balancer. */
    private List<String> aliasSeeds = List.of();

    /** The longest continuation of this history that a client has reported. */
    private volatile Request.@Nullable ReportHistory continuationReport;

    /** A history that may be the valid one instead of that of this node. */
    private @Nullable History rivalHistory;

    /** Null if only a client has reported {@link #rivalHistory}. */
    private @Nullable Topology rivalTopology;

    private History.@Nullable Recovery overrideBeforeRival;

    /** A write that its arc is verified to have lost. */
    private @Nullable SignedPosition lostWrite;

    /** Whether there is a {@link #rivalHistory} or a {@link #lostWrite}. */
    private volatile boolean isSuperseded;

    private Request.@Nullable ReportHistory signedReport;

    /** The epoch of the last report that has stopped a provisional history, and that the other members were sent. */
    private long forwardedEpoch;

    private long lastRivalAnswerNanos;
    private long overrideEndNanos;

    /** The highest epoch in any evidence that an operator has overridden. */
    private long overriddenEpoch;

    /** {@code topologyConfirmer} runs a task once this node has every epoch that the controller had committed before. */
    public HistoryGuard(NodeContext context, Consumer<Runnable> topologyConfirmer) {
        this.topologyConfirmer = topologyConfirmer;
        this.reportCheck = new DeferredTask(context.scheduler(), REPORT_CHECK_DELAY_NANOS, this::checkReport);
        this.continuationFlush =
                new DeferredTask(context.scheduler(), CONTINUATION_FLUSH_DELAY_NANOS, this::flushContinuation);
        this.lostWriteAnnouncement =
                new DeferredTask(context.scheduler(), ANNOUNCEMENT_INTERVAL_NANOS, this::announceLostWrite);
        this.provisionalEndRetry = new DeferredTask(
                context.scheduler(), PROVISIONAL_END_INTERVAL_NANOS, this::requestEndOfProvisionalHistory);
        this.context = context;
        this.supersededForks = new SupersededForks(context, this::onForkAdded);
        this.provisionalHistory = new ProvisionalHistory(context.store(), context.topology());
        this.overrideEndNanos = context.getNanos();
        context.topology().addListener(this::onTopologyChanged);
    }

    /** Restores the evidence of earlier processes. The node has loaded its topology, and has taken no input. */
    void load(StoredMetadata metadata) {
        provisionalHistory.load(metadata);
        requestEndOfProvisionalHistory();
        StoredEvidence.load(metadata).ifPresent(stored -> {
            continuationReport = stored.continuationReport();
            rivalHistory = stored.rivalHistory();
            rivalTopology = stored.rivalTopology() == null ? null : Topology.create(stored.rivalTopology());
            overrideBeforeRival = stored.overrideBeforeRival();
            overriddenEpoch = stored.overriddenEpoch();
            lostWrite = stored.lostWrite();
            aliasSeeds = stored.aliasSeeds();
            isSuperseded = rivalHistory != null || lostWrite != null;
            lostWriteAnnouncement.request();
            // A rival that still runs needs this long to reach the new process, and an override would discard its data.
            lastRivalAnswerNanos = context.getNanos();
            supersededForks.addRecoveryIds(stored.supersededIds());
            resolveEvidence();
        });
    }

    /** {@code listener} gets the topology of each history that is proven to supersede that of this node, a stored one included. */
    public void setRivalListener(Consumer<Topology> listener) {
        rivalListener = listener;
        if (isRivalProven()) {
            listener.accept(Objects.requireNonNull(rivalTopology));
        }
    }

    /** Sets the configured seeds that are no current or former members, and have not answered since the start of the process. */
    public void setSilentSeeds(List<String> addresses) {
        silentSeeds = addresses;
    }

    /** Returns whether this disk has known {@code seed}, whose silence then does not suggest a later history. */
    public boolean isAliasSeed(String seed) {
        return aliasSeeds.contains(seed);
    }

    public void addAliasSeed(String seed) {
        if (!isAliasSeed(seed)) {
            aliasSeeds = Stream.concat(aliasSeeds.stream(), Stream.of(seed)).toList();
            storeEvidence();
        }
    }

    /** Returns whether a node with a rival history has recently sent its topology. No override is accepted then. */
    public boolean isRivalAnswering() {
        return rivalTopology != null && context.getNanos() - lastRivalAnswerNanos < RIVAL_SILENCE_NANOS;
    }

    /** Returns whether the node must serve no document. Any thread may call it. */
    public boolean isSuperseded() {
        return isSuperseded || provisionalHistory.lacksEpoch(getReportedEpoch());
    }

    /** See {@link io.arcstore.protocol.SignedHistory#provisionalEpoch}. Any thread may call it. */
    public long getProvisionalEpoch() {
        return provisionalHistory.getEpoch();
    }

    ProvisionalHistory getProvisionalHistory() {
        return provisionalHistory;
    }

    /**
     * Returns whether this node may adopt {@code delta}, which applies to its topology. If that shows its provisional history to be a
     * fork, the node stops serving and keeps its replicas, which the topology could delete.
     */
    boolean admitTopology(TopologyDelta delta, List<ArcReplica> replicas) {
        if (!provisionalHistory.lacksEpoch(delta.epoch())) {
            return true;
        }
        Topology later = context.topology().get().apply(delta);
        if (rivalHistory == null && provisionalHistory.isContradictedBy(later, replicas)) {
            setRival(later.getHistory(), null);
        }
        return rivalHistory == null;
    }

    /** See {@link ProvisionalHistory#begin}. */
    void beginProvisionalHistory(long epoch, Runnable onDurable) {
        provisionalHistory.begin(epoch, onDurable);
        provisionalEndRetry.request();
    }

    /** It is repeated, because a confirmation can fail or precede a late join, and no further epoch may follow. */
    private void requestEndOfProvisionalHistory() {
        if (provisionalHistory.getEpoch() != 0) {
            topologyConfirmer.accept(provisionalHistory::end);
            provisionalEndRetry.request();
        }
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
        continuationReport = null;
        provisionalHistory.end();
        storeEvidence();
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
                        getReportedEpoch(),
                        rivalHistory == null ? 0 : rivalHistory.epoch(),
                        context.log().getLaterEpoch())
                .filter(epoch -> epoch <= MAX_SKIPPED_EPOCH)
                .reduce(0, Math::max);
    }

    private long getReportedEpoch() {
        Request.ReportHistory report = continuationReport;
        return report == null ? 0 : report.history().epoch();
    }

    SupersededForks getSupersededForks() {
        return supersededForks;
    }

    private void endOverride() {
        overrideEndNanos = context.getNanos();
    }

    /** The sender of a superseded history stops repeating its report at the answer, so that waits for the disk. */
    public void onReport(Request.ReportHistory report, Consumer<Response> responder) {
        acceptReport(report);
        Runnable answer = () -> responder.accept(new Response.Done());
        if (report.isSuperseded()) {
            context.store().flush(answer);
        } else {
            answer.run();
        }
    }

    private void acceptReport(Request.ReportHistory report) {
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
        } else if (history.epoch() > getReportedEpoch() && isAhead(history)) {
            continuationReport = report;
            // A node is often behind a client for a moment, which does not justify a flush.
            createStoredEvidence().saveTo(context.store());
            continuationFlush.request();
        }
        if (rivalHistory == null && report.signature() != null && isAhead(history)) {
            signedReport = report;
            reportCheck.request();
        }
    }

    private void flushContinuation() {
        if (continuationReport != null) {
            context.store().flush(() -> {});
        }
    }

    /** The controller may have recovered without asking this node, and the client may be gone. */
    private void resolveContinuation() {
        Request.ReportHistory report = continuationReport;
        if (report != null && !isAhead(report.history())) {
            continuationReport = null;
            createStoredEvidence().saveTo(context.store());
            acceptReport(report);
        }
    }

    /** Snapshots of whole machines continue without a recovery, so only a controller that lacks a reported epoch shows their fork. */
    private void checkReport() {
        Request.ReportHistory report = Objects.requireNonNull(signedReport);
        if (!isAhead(report.history())) {
            return;
        }
        if (provisionalHistory.lacksEpoch(report.history().epoch())
                && report.history().epoch() > forwardedEpoch) {
            forwardedEpoch = report.history().epoch();
            sendToOtherMembers(report);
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
        setRival(report.history(), null);
        sendToOtherMembers(report);
    }

    private void setRival(History history, @Nullable Topology topology) {
        rivalHistory = history;
        rivalTopology = topology;
        overrideBeforeRival = context.topology().get().getCluster().findLastOverride();
        storeEvidence();
    }

    /** Follows each change of {@link #rivalHistory} and {@link #lostWrite}. */
    private void storeEvidence() {
        isSuperseded = rivalHistory != null || lostWrite != null;
        createStoredEvidence().saveTo(context.store());
        context.store().flush(() -> {});
    }

    private StoredEvidence createStoredEvidence() {
        return new StoredEvidence(
                continuationReport,
                rivalHistory,
                rivalTopology == null ? null : rivalTopology.getDeltaSince(0),
                overrideBeforeRival,
                overriddenEpoch,
                supersededForks.listUnrecordedIds(),
                lostWrite,
                aliasSeeds);
    }

    /** Stops this node until the topology records an override. */
    void onLostWrite(SignedPosition write) {
        if (lostWrite == null && write.isBindingFor(context.topology().get().getHistory())) {
            lostWrite = write;
            storeEvidence();
            announceLostWrite();
        }
    }

    /** The owners of the arc repeat it for members that were down. */
    private void announceLostWrite() {
        if (lostWrite == null) {
            return;
        }
        Placement placement =
                context.topology().get().findPlacement(lostWrite.position().arcId());
        if (placement == null || placement.getInvolvedNodes().contains(context.nodeId())) {
            sendToOtherMembers(new Request.ReportPosition(lostWrite, /* isVerified= */ true));
        }
        lostWriteAnnouncement.request();
    }

    private void sendToOtherMembers(Request report) {
        listOtherMemberIds().forEach(nodeId -> context.calls().call(nodeId, report, REPORT_TIMEOUT_NANOS, _ -> {}));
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
            setRival(other.getHistory(), other);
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
        // An epoch that this node has adopted since its start can explain a seed.
        List<String> unknownSeeds =
                silentSeeds.stream().filter(seed -> !cluster.listsAddress(seed)).toList();
        return new StalenessEvidence(
                getReportedEpoch(),
                unknownSeeds.size() > unknownAddressCount ? unknownSeeds : List.of(),
                rivalHistory == null ? 0 : rivalHistory.epoch(),
                context.log().getLaterEpoch(),
                isRivalAnswering(),
                lostWrite == null ? 0 : lostWrite.position().arcId(),
                provisionalHistory.getEpoch());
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
        resolveEvidence();
        requestEndOfProvisionalHistory();
    }

    private void resolveEvidence() {
        clearResolvedRival();
        resolveContinuation();
        if (lostWrite != null
                && !lostWrite.isBindingFor(context.topology().get().getHistory())) {
            lostWrite = null;
            storeEvidence();
        }
    }

    private void onForkAdded() {
        storeEvidence();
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
            storeEvidence();
        }
    }

    private List<String> listOtherMemberIds() {
        return context.topology().get().getCluster().members().stream()
                .map(Member::id)
                .filter(nodeId -> !nodeId.equals(context.nodeId()))
                .toList();
    }
}
