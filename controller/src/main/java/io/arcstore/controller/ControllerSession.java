package io.arcstore.controller;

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
    private final Rebalancer rebalancer;
    private final SplitPlacementOperations splitOperations;
    private final PlanPreviews previews;
    private final MemberCleanup cleanup;
    private long lastTickNanos;
    private long lastFenceCheckNanos;
    private long lastDownMemberQueryNanos;

    ControllerSession(ControllerHost host, StatusRelay statusRelay) {
        this.host = host;
        this.statusRelay = statusRelay;
        writer = new TopologyWriter(host, host.getControllerTerm());
        reports = new ReportTable(host);
        drainProtocol = new DrainProtocol(host, writer, reports, statusRelay);
        rebalancer = new Rebalancer(host, reports);
        splitOperations = new SplitPlacementOperations(host, reports);
        previews = new PlanPreviews(host, writer, reports, rebalancer);
        cleanup = new MemberCleanup(reports);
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

    void close() {
        drainProtocol.answerWaiters();
    }

    void onRequest(ControllerRequest request, Consumer<Response> responder) {
        switch (request) {
            case ControllerRequest.SubmitReports batch -> responder.accept(acceptReports(batch));
            case ControllerRequest.CreateToken create ->
                commitEdit(draft -> TokenEdits.createToken(draft, create.token()), responder);
            case ControllerRequest.RevokeToken revoke ->
                commitEdit(draft -> TokenEdits.revokeToken(draft, revoke.digest()), responder);
            case ControllerRequest.ChangeMembers change -> submitMemberChange(change, responder);
            case ControllerRequest.ChangeSettings change ->
                commitEdit(draft -> changeSettings(draft, change), responder);
            case ControllerRequest.FinalizeUpgrade upgrade ->
                new UpgradeFinalizer(host, writer, statusRelay, reports, upgrade.release(), responder).start();
            case ControllerRequest.Drain drain -> drainProtocol.drain(drain, responder);
            case ControllerRequest.Resume resume -> drainProtocol.resume(resume.epoch(), responder);
            case ControllerRequest.AwaitFences await -> drainProtocol.awaitFences(await.epoch(), responder);
            case ControllerRequest.CheckDrain check -> drainProtocol.checkDrain(check.epoch(), responder);
            case ControllerRequest.SplitRoot split -> responder.accept(splitOperations.advanceRequest(split));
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
        drainProtocol.requestRemainingFences(draft);
        reports.foldDescriptors(draft);
        cleanup.supersedeMovesToDownNodes(draft);
        splitOperations.addOperations(draft);
        rebalancer.addOperations(draft);
        cleanup.banEmptyLeavingNodes(draft);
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
            commitEdit(draft -> changeMembers(draft, request), responder);
        }
    }

    private void changeMembers(TopologyDraft draft, ControllerRequest.ChangeMembers request) {
        AdminEdits.changeMembers(draft, request.change(), rebalancer::findFailedNodeIds);
        boolean hasEffect = !draft.isEmpty();
        fenceEdit(draft, request.epoch());
        if (hasEffect) {
            rebalancer.onMemberChange(request.change(), draft);
        }
    }

    private static void changeSettings(TopologyDraft draft, ControllerRequest.ChangeSettings request) {
        AdminEdits.changeSettings(draft, request);
        fenceEdit(draft, request.epoch());
    }

    private static void fenceEdit(TopologyDraft draft, long requestEpoch) {
        if (requestEpoch != ControllerRequest.ANY_EPOCH) {
            draft.requireCurrentRequest(requestEpoch);
            draft.supersedeEarlierRequests();
        }
    }

    private void commitEdit(Consumer<TopologyDraft> edit, Consumer<Response> responder) {
        writer.submit(edit, epoch -> responder.accept(new ControllerResponse.Committed(epoch)), responder::accept);
    }

    private Response acceptReports(ControllerRequest.SubmitReports batch) {
        batch.reports().stream()
                .filter(report -> host.getTopology().findMember(report.nodeId()) != null)
                .forEach(reports::addReport);
        return new Response.Done();
    }
}
