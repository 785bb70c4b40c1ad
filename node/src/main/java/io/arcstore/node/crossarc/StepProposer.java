package io.arcstore.node.crossarc;

import io.arcstore.model.Position;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Proposes the command that a {@link PartitionRequest} stands for, and answers once its outcome is logged. */
public final class StepProposer {
    private final ReplicaRegistry replicas;
    private final ErrorResponses errorResponses;

    public StepProposer(ReplicaRegistry replicas, ErrorResponses errorResponses) {
        this.replicas = replicas;
        this.errorResponses = errorResponses;
    }

    public void proposeStep(PartitionRequest request, Position root, Command command, Consumer<Response> responder) {
        ArcReplica replica = findProposer(request, root, responder);
        if (replica != null) {
            replica.propose(
                    root.getRootHash(),
                    command,
                    outcome -> replica.confirmOutcome(
                            outcome, confirmed -> responder.accept(createResponse(request.arcId(), root, confirmed))));
        }
    }

    /** Returns the replica if it can propose, or null after relaying or refusing {@code request}. */
    public @Nullable ArcReplica findProposer(PartitionRequest request, Position root, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(request.arcId());
        if (replica == null || !replica.getRaft().canPropose()) {
            errorResponses.relayOrRefuse(request.arcId(), root, request, responder);
            return null;
        }
        return replica;
    }

    public Response createResponse(long arcId, Position root, Outcome outcome) {
        return switch (outcome) {
            case Outcome.Completed _ -> new Response.Done();
            case Outcome.Refused refused -> errorResponses.create(arcId, root, refused);
            default -> throw new IllegalStateException("a step on arc " + arcId + " has the outcome " + outcome);
        };
    }
}
