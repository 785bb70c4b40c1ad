package io.arcstore.node;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.repair.RepairService;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.RecoveryCommands;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.topology.HistoryGuard;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;

/**
 * Answers the override of {@code cluster recover}.
 *
 * <p>Earlier releases cannot apply the entry that voids a lost history, and the controller that would finalize the upgrade may itself
 * wait for the override. So the node finalizes first, with the operator's consent, and the controller then records both in one epoch.
 */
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
        boolean finalizesUpgrade = request.finalizesUpgrade() || !RecoveryCommands.isEnabled(context);
        if (finalizesUpgrade) {
            // An interrupted finalization has already ruled out a rollback.
            if (!request.finalizesUpgrade()
                    && context.topology().getVersion().required() < Release.CURRENT.formatVersion()) {
                return createRefusal(
                        ErrorCode.INVALID_REQUEST,
                        "refuses the override before the upgrade is finalized; add --finalize-upgrade to the command of release "
                                + Release.CURRENT.version());
            }
            context.topology().raiseVersion(ClusterVersion.of(Release.CURRENT));
        }
        replicas.declareNodesLost(request.nodeIds(), request.acceptsLogLoss());
        if (finalizesUpgrade || request.overridesEvidence() || hasControllerLostEntries()) {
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
