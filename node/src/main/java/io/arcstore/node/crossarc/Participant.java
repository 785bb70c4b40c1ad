package io.arcstore.node.crossarc;

import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.Refusals;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.state.ArcDamage;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.PieceRequest;
import io.arcstore.protocol.Response;
import java.util.Objects;
import java.util.function.Consumer;

/** Proposes the steps of a transaction to the log of one piece. */
final class Participant {
    private final ReplicaSet replicas;
    private final Refusals refusals;

    Participant(NodeContext context, ReplicaSet replicas) {
        this.replicas = replicas;
        this.refusals = new Refusals(context, replicas);
    }

    void proposeStep(long arcId, Position root, PieceRequest request, Command command, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(arcId);
        if (replica == null || !replica.getRaft().canPropose()) {
            refusals.relayOrRefuse(arcId, root, request, responder);
            return;
        }
        ArcDamage damage = Objects.requireNonNull(replica.findMachine()).getDamage();
        if (command instanceof Command.PrepareTransaction prepare
                && prepare.writes().stream().anyMatch(damage::preventsApplying)) {
            responder.accept(refusals.createDamaged(arcId));
            return;
        }
        replica.propose(
                root.getRootHash(),
                command,
                outcome -> responder.accept(
                        switch (outcome) {
                            case Outcome.Voted voted -> new Response.VoteResult(voted.vote());
                            case Outcome.Completed completed -> new Response.Done();
                            case Outcome.Refused refused -> refusals.create(arcId, root, refused);
                            default ->
                                throw new IllegalStateException(
                                        "a transaction step on arc " + arcId + " has the outcome " + outcome);
                        }));
    }
}
