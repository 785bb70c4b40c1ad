package io.arcstore.controller;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Response;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The controller during one period of leadership: it dispatches requests, and drafts one background epoch per tick. */
final class ControllerSession {
    /** A longer gap between two ticks means that this process was paused, not that the others were silent. */
    private static final long MAX_TICK_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Limits the scans of all rows while a commit is in progress. */
    private static final long FENCE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Less than the 3 s between idle ticks. The only owner of a restored controller waits 5 s for this query. */
    private static final long DOWN_MEMBER_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long REMOVAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ControllerHost host;
    private final StatusRelay statusRelay;
    private final TopologyWriter writer;
    private final ReportTable reports;
    private final DrainProtocol drainProtocol;
    private final RebuildPolicy rebuildPolicy;
    private final Rebalancer rebalancer;
    private final SplitPlacementOperations splitOperations;
    private final PlanPreviews previews;
    private final MemberCleanup cleanup;
    private final IndexMonitor indexMonitor;
    private long lastTickNanos;
    private long lastFenceCheckNanos;
    private long lastDownMemberQueryNanos;

    ControllerSession(ControllerHost host, StatusRelay statusRelay) {
        this.host = host;
        this.statusRelay = statusRelay;
        writer = new TopologyWriter(host, host.getControllerTerm());
        reports = new ReportTable(host);
        drainProtocol = new DrainProtocol(host, writer, reports, statusRelay);
        rebuildPolicy = new RebuildPolicy(host, reports);
        rebalancer = new Rebalancer(host, reports, rebuildPolicy);
        splitOperations = new SplitPlacementOperations(host, reports);
        previews = new PlanPreviews(host, writer, reports, rebalancer);
        cleanup = new MemberCleanup(reports);
        indexMonitor = new IndexMonitor(host);
        lastTickNanos = host.getScheduler().getNanos();
        lastFenceCheckNanos = lastTickNanos;
        lastDownMemberQueryNanos = lastTickNanos;
    }

    boolean isLeading() {
        return writer.isLeading();
    }

    boolean hasWaiters() {
        return drainProtocol.hasWaiters();
    }

    int countZoneOutages() {
        return rebuildPolicy.countZoneOutages();
    }

    void close() {
        drainProtocol.answerWaiters();
    }

    void onRequest(ControllerRequest request, Consumer<Response> responder) {
        switch (request) {
            case ControllerRequest.SubmitReports batch -> responder.accept(acceptReports(batch));
            case ControllerRequest.CreateToken create ->
                commitEdit(create.epoch(), draft -> TokenEdits.createToken(draft, create.token()), responder);
            case ControllerRequest.RevokeToken revoke ->
                commitEdit(
                        ControllerRequest.ANY_EPOCH,
                        draft -> TokenEdits.revokeToken(draft, revoke.digest()),
                        responder);
            case ControllerRequest.CreateFeed create ->
                commitEdit(create.epoch(), draft -> FeedEdits.createFeed(draft, create.feed()), responder);
            case ControllerRequest.StartFeed start ->
                commitEdit(
                        ControllerRequest.ANY_EPOCH,
                        draft -> FeedEdits.startFeed(draft, start.feedId(), start.startSecond()),
                        responder);
            case ControllerRequest.DeleteFeed delete ->
                commitEdit(
                        ControllerRequest.ANY_EPOCH, draft -> FeedEdits.deleteFeed(draft, delete.feedId()), responder);
            case ControllerRequest.StartArchive start ->
                commitEdit(start.epoch(), draft -> ArchiveEdits.startArchive(draft, start.settings()), responder);
            case ControllerRequest.ConfirmArchive confirm ->
                commitEdit(
                        ControllerRequest.ANY_EPOCH,
                        draft -> ArchiveEdits.confirmArchive(draft, confirm.createdEpoch()),
                        responder);
            case ControllerRequest.StopArchive stop ->
                commitEdit(
                        ControllerRequest.ANY_EPOCH,
                        draft -> ArchiveEdits.stopArchive(draft, stop.createdEpoch()),
                        responder);
            case ControllerRequest.CreateIndex create ->
                commitEdit(
                        create.epoch(),
                        draft -> IndexEdits.createIndex(draft, create.definition(), create.indexId()),
                        responder);
            case ControllerRequest.DeleteIndex delete ->
                commitEdit(
                        ControllerRequest.ANY_EPOCH,
                        draft -> IndexEdits.deleteIndex(draft, delete.indexId()),
                        responder);
            case ControllerRequest.RestoreChange change ->
                commitEdit(change.epoch(), draft -> RestoreEdits.applyChange(draft, change), responder);
            case ControllerRequest.ListIndexes _ -> responder.accept(indexMonitor.listIndexes());
            case ControllerRequest.ChangeMembers change -> submitMemberChange(change, responder);
            case ControllerRequest.ChangeSettings change ->
                commitEdit(change.epoch(), draft -> AdminEdits.changeSettings(draft, change), responder);
            case ControllerRequest.FinalizeUpgrade upgrade ->
                new UpgradeFinalizer(host, writer, statusRelay, reports, upgrade.release(), responder)
                        .start(upgrade.epoch());
            case ControllerRequest.StartMaintenance start ->
                commitEdit(start.epoch(), draft -> MaintenanceEdits.startMaintenance(draft, start, reports), responder);
            case ControllerRequest.EndMaintenance end ->
                commitEdit(end.epoch(), draft -> MaintenanceEdits.endMaintenance(draft, end.nodeIds()), responder);
            case ControllerRequest.RebuildNodes rebuild ->
                commitEdit(rebuild.epoch(), draft -> MaintenanceEdits.startRebuild(draft, rebuild, reports), responder);
            case ControllerRequest.Drain drain -> drainProtocol.drain(drain, responder);
            case ControllerRequest.Resume resume -> drainProtocol.resume(resume.epoch(), responder);
            case ControllerRequest.AwaitFences await -> drainProtocol.awaitFences(await.epoch(), responder);
            case ControllerRequest.CheckDrain check -> drainProtocol.checkDrain(check.epoch(), responder);
            case ControllerRequest.SplitRoot split -> advanceSplit(split, responder);
            case ControllerRequest.RankRoots _ -> responder.accept(splitOperations.rankRoots());
            case ControllerRequest.ConfirmTopology _ ->
                throw new IllegalArgumentException("the node, not its controller, answers " + request);
        }
    }

    /** Commits at most one epoch, and returns whether work is left for which the next tick should come early. */
    boolean tick() {
        long nowNanos = host.getScheduler().getNanos();
        if (nowNanos - lastTickNanos > MAX_TICK_GAP_NANOS) {
            reports.resetSilence();
        }
        lastTickNanos = nowNanos;
        rebuildPolicy.updateExemptions();
        if (nowNanos - lastDownMemberQueryNanos >= DOWN_MEMBER_QUERY_INTERVAL_NANOS) {
            lastDownMemberQueryNanos = nowNanos;
            queryDownMembers();
        }
        if (writer.isIdle() || nowNanos - lastFenceCheckNanos >= FENCE_CHECK_INTERVAL_NANOS) {
            lastFenceCheckNanos = nowNanos;
            drainProtocol.answerWaiters();
        }
        if (!writer.isIdle()) {
            return true;
        }
        TopologyDraft draft = new TopologyDraft(host.getTopology());
        reports.updateMembers(draft.getBase());
        rebuildPolicy.removeEndedRequests(draft);
        if (rebuildPolicy.updateEvacuatedMembers(draft)) {
            rebalancer.onMemberReturned(draft);
        }
        drainProtocol.requestRemainingFences(draft);
        reports.foldDescriptors(draft);
        cleanup.supersedeMovesToDownNodes(draft);
        cleanup.supersedeMovesToDamagedReplicas(draft);
        splitOperations.addOperations(draft);
        rebalancer.addOperations(draft);
        cleanup.banEmptyLeavingNodes(draft);
        indexMonitor.addOutcomes(draft);
        writer.commitIfChanged(draft);
        return draft.isFull();
    }

    /** A member that sends no reports may run on a fork of this history, which it learns from any frame. */
    private void queryDownMembers() {
        Topology topology = host.getTopology();
        topology.getCluster().members().stream()
                .filter(member -> reports.isDown(member.id(), 0))
                .forEach(member -> host.sendMessage(member.id(), new PeerMessage.TopologyQuery(topology.getEpoch())));
    }

    /** Delays a removal while it would count a member as failed whose first report to this leader may still arrive. */
    private void submitMemberChange(ControllerRequest.ChangeMembers request, Consumer<Response> responder) {
        boolean isRemoval = request.change() instanceof ControllerRequest.RemoveNodes
                || request.change() instanceof ControllerRequest.ReplaceNode;
        if (isRemoval
                && isLeading()
                && rebalancer.findFailedNodeIds().stream().anyMatch(nodeId -> !reports.isDown(nodeId, 0))) {
            host.getScheduler().schedule(REMOVAL_RETRY_DELAY_NANOS, () -> submitMemberChange(request, responder));
        } else if (request.isDryRun()) {
            previews.previewChange(request.change(), responder);
        } else {
            commitEdit(request.epoch(), draft -> changeMembers(draft, request), responder);
        }
    }

    private void changeMembers(TopologyDraft draft, ControllerRequest.ChangeMembers request) {
        AdminEdits.changeMembers(draft, request.change(), rebalancer::findFailedNodeIds);
        if (!draft.isEmpty()) {
            draft.requireCurrentRequest(request.epoch());
            rebalancer.onMemberChange(request.change(), draft);
        }
    }

    private void advanceSplit(ControllerRequest.SplitRoot request, Consumer<Response> responder) {
        Response progress;
        try {
            TopologyDraft.requireCurrentEpoch(host.getTopology(), request.epoch());
            progress = splitOperations.advanceRequest(request);
        } catch (ArcstoreException refusal) {
            writer.submitRefusal(request.epoch(), refusal, responder::accept);
            return;
        }
        responder.accept(progress);
    }

    private static void fenceEdit(TopologyDraft draft, long requestEpoch) {
        if (requestEpoch != ControllerRequest.ANY_EPOCH) {
            draft.requireCurrentRequest(requestEpoch);
            draft.supersedeEarlierRequests();
        }
    }

    private void commitEdit(long requestEpoch, Consumer<TopologyDraft> edit, Consumer<Response> responder) {
        writer.submit(
                requestEpoch,
                edit.andThen(draft -> fenceEdit(draft, requestEpoch)),
                epoch -> responder.accept(new ControllerResponse.Committed(epoch)),
                responder::accept);
    }

    private Response acceptReports(ControllerRequest.SubmitReports batch) {
        batch.reports().stream()
                .filter(report -> host.getTopology().findMember(report.nodeId()) != null)
                .forEach(reports::addReport);
        return new Response.Done();
    }
}
