package io.arcstore.controller;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Usage;
import io.arcstore.model.planner.ArcLoad;
import io.arcstore.model.planner.Plan;
import io.arcstore.protocol.ControllerRequest.MemberChange;
import io.arcstore.protocol.ControllerRequest.ReplaceNode;
import io.arcstore.protocol.ControllerResponse.PlanPreview;
import io.arcstore.protocol.ControllerResponse.PlannedMove;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers dry runs: it plans for the topology that a change of the members would produce, and commits nothing. */
final class PlanPreviews {
    /** Further dry runs are refused with OVERLOADED. */
    private static final int MAX_CONCURRENT_PREVIEWS = 4;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ControllerHost host;
    private final TopologyWriter writer;
    private final ReportTable reports;
    private final Rebalancer rebalancer;
    private int activeCount;

    PlanPreviews(ControllerHost host, TopologyWriter writer, ReportTable reports, Rebalancer rebalancer) {
        this.host = host;
        this.writer = writer;
        this.reports = reports;
        this.rebalancer = rebalancer;
    }

    void previewChange(MemberChange change, Consumer<Response> responder) {
        if (activeCount >= MAX_CONCURRENT_PREVIEWS) {
            responder.accept(
                    Response.ErrorResponse.of(ErrorCode.OVERLOADED, activeCount + " dry runs are in progress"));
            return;
        }
        activeCount++;
        planWhenReported(change, response -> {
            activeCount--;
            responder.accept(response);
        });
    }

    private void planWhenReported(MemberChange change, Consumer<Response> responder) {
        TopologyDraft draft;
        try {
            draft = writer.createDraft(
                    edited -> AdminEdits.changeMembers(edited, change, rebalancer::findFailedNodeIds));
        } catch (ArcstoreException errorResponse) {
            responder.accept(TopologyWriter.toRefusal(errorResponse));
            return;
        }
        if (!reports.isEveryMemberKnown(0)) {
            host.getScheduler().schedule(RETRY_DELAY_NANOS, () -> planWhenReported(change, responder));
            return;
        }
        PlanTask task = rebalancer.createPlanTask(
                draft.getBase().apply(draft.toDelta()),
                change instanceof ReplaceNode replacement ? List.of(replacement) : List.of());
        host.compute(() -> createPreview(draft.getBase().getEpoch(), task.computePlan(null)), responder::accept);
    }

    private static PlanPreview createPreview(long epoch, PlanTask.Result result) {
        Map<Long, List<String>> plannedOwners = result.plan().moves().stream()
                .collect(Collectors.toMap(Plan.OwnerChange::arcId, Plan.OwnerChange::targetOwners));
        List<PlannedMove> moves = new ArrayList<>();
        long storedBytes = 0;
        for (Placement row : result.topology().getPlacements()) {
            long arcId = row.arc().id();
            ArcLoad load = result.input().loads().get(arcId);
            Usage usage = load == null || arcId == Arc.CONTROLLER_ID ? Usage.ZERO : load.usage();
            List<String> owners = row.arc().owners();
            List<String> targets = plannedOwners.getOrDefault(arcId, row.getTargetOwners());
            PlannedMove move = new PlannedMove(arcId, subtract(owners, targets), subtract(targets, owners), usage);
            if (!move.sourceNodes().isEmpty() || !move.targetNodes().isEmpty()) {
                moves.add(move);
            }
            storedBytes += owners.size() * usage.byteCount();
        }
        return new PlanPreview(epoch, result.plan().splits().size(), moves, storedBytes);
    }

    private static List<String> subtract(List<String> nodeIds, List<String> excludedIds) {
        return nodeIds.stream().filter(nodeId -> !excludedIds.contains(nodeId)).toList();
    }
}
