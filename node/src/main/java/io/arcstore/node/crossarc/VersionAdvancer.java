package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.BackupRequest.AdvanceArcVersion;
import io.arcstore.protocol.Response;
import io.arcstore.raft.Entry;
import java.util.List;
import java.util.function.Consumer;

/** Logs the jump of an arc's versions that precedes a restore. */
final class VersionAdvancer {
    private final String nodeId;
    private final ReplicaRegistry replicas;
    private final ErrorResponses errorResponses;

    VersionAdvancer(NodeContext context, ReplicaRegistry replicas) {
        this.nodeId = context.nodeId();
        this.replicas = replicas;
        this.errorResponses = new ErrorResponses(context, replicas);
    }

    void onRequest(AdvanceArcVersion request, Consumer<Response> responder) {
        long arcId = request.arcId();
        Position start = request.extent().interval().start();
        ArcReplica replica = arcId == Arc.CONTROLLER_ID ? null : replicas.find(arcId);
        if (request.minVersion() > AdvanceArcVersion.MAX_VERSION) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "minVersion is " + request.minVersion() + "; expected at most " + AdvanceArcVersion.MAX_VERSION));
        } else if (replica == null || !replica.getRaft().canPropose()) {
            responder.accept(errorResponses.createNotOwner(arcId, start, "does not lead"));
        } else {
            replica.propose(
                    Entry.ALL_KEYS,
                    new Command.AdvanceVersion(request.extent(), request.minVersion()),
                    outcome -> responder.accept(
                            outcome instanceof Outcome.Applied applied
                                    ? new Response.PartitionResult(applied.version(), List.of(nodeId), List.of(), null)
                                    : errorResponses.create(arcId, start, (Outcome.Refused) outcome)));
        }
    }
}
