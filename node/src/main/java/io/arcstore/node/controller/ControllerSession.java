package io.arcstore.node.controller;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The controller during one period of leadership: it dispatches requests, and drafts one background epoch per tick. */
final class ControllerSession {
    /** A longer gap between two ticks means that this process was paused, not that the others were silent. */
    private static final long MAX_TICK_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Longer than a restart, which must not cancel the moves to the restarting node. */
    private static final long MOVE_TARGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final ControllerHost host;
    private final TopologyWriter writer;
    private final ReportTable reports;
    private final DrainProtocol drainProtocol;
    private long lastTickNanos;

    ControllerSession(ControllerHost host) {
        this.host = host;
        writer = new TopologyWriter(host, host.getControllerTerm());
        reports = new ReportTable(host);
        drainProtocol = new DrainProtocol(host, writer);
        lastTickNanos = host.getScheduler().getNanos();
    }

    boolean isLeading() {
        return writer.isLeading();
    }

    void close() {
        drainProtocol.answerWaiters();
    }

    void onRequest(ControllerRequest request, Consumer<Response> responder) {
        switch (request) {
            case ControllerRequest.Report report -> responder.accept(acceptReport(report));
            case ControllerRequest.ChangeMembers change ->
                commitEdit(draft -> AdminEdits.changeMembers(draft, change.change()), responder);
            case ControllerRequest.ChangeSettings change ->
                commitEdit(draft -> AdminEdits.changeSettings(draft, change), responder);
            case ControllerRequest.Drain drain -> drainProtocol.drain(drain.nodeIds(), responder);
            case ControllerRequest.Resume _ -> drainProtocol.resume(responder);
            case ControllerRequest.AwaitFences await -> drainProtocol.awaitFences(await.epoch(), responder);
            case ControllerRequest.ConfirmTopology _ ->
                throw new IllegalArgumentException("the node, not its controller, answers " + request);
        }
    }

    void tick() {
        long nowNanos = host.getScheduler().getNanos();
        if (nowNanos - lastTickNanos > MAX_TICK_GAP_NANOS) {
            reports.resetSilence();
        }
        lastTickNanos = nowNanos;
        drainProtocol.answerWaiters();
        if (!writer.isIdle()) {
            return;
        }
        TopologyDraft draft = new TopologyDraft(host.getTopology());
        reports.updateMembers(draft.getBase());
        reports.foldDescriptors(draft);
        supersedeMovesToDownNodes(draft);
        banEmptyLeavingNodes(draft);
        writer.commitIfChanged(draft);
    }

    private void commitEdit(Consumer<TopologyDraft> edit, Consumer<Response> responder) {
        writer.submit(edit, epoch -> responder.accept(new ControllerResponse.Committed(epoch)), responder::accept);
    }

    private Response acceptReport(ControllerRequest.Report report) {
        Topology topology = host.getTopology();
        if (topology.findMember(report.nodeId()) != null) {
            reports.addReport(report);
            return new Response.Done();
        }
        return topology.getCluster().removedNodeIds().contains(report.nodeId())
                ? new Response.TopologyResult(topology.getDeltaSince(report.epoch()))
                : Response.Refusal.of(ErrorCode.FORBIDDEN, "unknown node " + report.nodeId());
    }

    /** Sends an arc back to its current owners when a node that it was to gain is down. It is planned again afterwards. */
    private void supersedeMovesToDownNodes(TopologyDraft draft) {
        for (Placement committedRow : draft.getBase().getPlacements()) {
            if (committedRow.move() != null) {
                Placement row = draft.getRow(committedRow.arc().id());
                List<String> owners = row.arc().owners();
                if (row.getTargetOwners().stream()
                        .anyMatch(nodeId -> !owners.contains(nodeId) && isUnfitTarget(draft.getBase(), nodeId))) {
                    draft.orderMove(row.arc().id(), owners);
                }
            }
        }
    }

    private boolean isUnfitTarget(Topology topology, String nodeId) {
        return reports.isDown(nodeId, isLeaving(topology, nodeId) ? 0 : MOVE_TARGET_TIMEOUT_NANOS);
    }

    /** Bans a leaving node that no arc involves, once it has deleted its replicas or is down and never will. */
    private void banEmptyLeavingNodes(TopologyDraft draft) {
        for (Member member : draft.getBase().getCluster().members()) {
            if (!member.isLeaving()) {
                continue;
            }
            ControllerRequest.Report report = reports.findReport(member.id());
            boolean isClean = report != null && report.replicaCount() == 0 && report.backlogRecords() == 0;
            if ((isClean || reports.isDown(member.id(), 0))
                    && draft.getBase().getPlacements().stream()
                            .noneMatch(row -> row.getInvolvedNodes().contains(member.id()))) {
                draft.banMember(member.id());
            }
        }
    }

    private static boolean isLeaving(Topology topology, String nodeId) {
        Member member = topology.findMember(nodeId);
        return member != null && member.isLeaving();
    }
}
