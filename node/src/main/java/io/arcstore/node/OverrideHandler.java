package io.arcstore.node;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.repair.RepairService;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.topology.HistoryGuard;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;

/** Answers the override of {@code cluster recover}. */
record OverrideHandler(NodeContext context, ReplicaRegistry replicas, RepairService repair, HistoryGuard guard) {
    Response answerRequest(Request.DeclareNodesLost request) {
        if (guard.isRivalAnswering()) {
            return createRefusal(
                    ErrorCode.INVALID_REQUEST,
                    "refuses the override, because a node with another history of the cluster answers");
        }
        if (!repair.keepDisconnectedWrites()) {
            return createRefusal(
                    ErrorCode.UNAVAILABLE,
                    "cannot save the writes that the override may drop; its server log has the cause");
        }
        replicas.declareNodesLost(request.nodeIds(), request.acceptsLogLoss());
        if (request.overridesEvidence() || hasControllerLostEntries()) {
            if (guard.isSuperseded()) {
                // This node serves again before the controller has recorded the override.
                replicas.getAll()
                        .forEach(replica -> replica.getRecoveryCommands().proposeIfLeading());
            }
            guard.overrideEvidence();
        }
        return new Response.Done();
    }

    /** Its lost epochs must be skipped, and also count as evidence of an old disk. */
    private boolean hasControllerLostEntries() {
        ArcReplica replica = replicas.find(Arc.CONTROLLER_ID);
        return replica == null
                ? context.topology()
                        .get()
                        .getPlacement(Arc.CONTROLLER_ID)
                        .getInvolvedNodes()
                        .contains(context.nodeId())
                : replica.getRaft().isBlockedByLogLoss();
    }

    private Response createRefusal(ErrorCode code, String reason) {
        return Response.ErrorResponse.of(code, "node " + context.nodeId() + " " + reason);
    }
}
