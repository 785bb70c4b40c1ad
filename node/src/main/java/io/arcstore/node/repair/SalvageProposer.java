package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Gets the {@link Command.RecordSalvage} of each salvaged replica into the log of its arc, whichever owner leads. */
final class SalvageProposer {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Set<Long> requestingArcIds = new HashSet<>();

    SalvageProposer(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    void runMaintenance() {
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null && !machine.getDamage().isSuspended()) {
                requestEntry(replica, machine);
            }
        }
    }

    /** The sender has applied the whole log without finding its entry, so the entry is never logged twice or after another salvage. */
    void onRequest(RepairRequest.LogSalvage request, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(request.arcId());
        if (replica == null
                || replica.findMachine() == null
                || !replica.getRaft().canPropose()
                || !replica.getRaft().getLog().getEnd().equals(request.applied())) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE,
                    "node " + context.nodeId() + " cannot extend the log of arc " + request.arcId() + " after "
                            + request.applied()));
        } else if (!replica.isInSalvage()) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.CONDITION_FAILED,
                    "the leader of arc " + request.arcId() + " has taken no part in the salvage"));
        } else {
            replica.propose(
                    Entry.ALL_KEYS, new Command.RecordSalvage(request.salvageId(), request.lostIntervals()), _ -> {});
            responder.accept(new Response.Done());
        }
    }

    private void requestEntry(ArcReplica replica, ArcStateMachine machine) {
        Command.RecordSalvage entry = machine.getOutcomes().findUnloggedSalvage();
        String leaderId = replica.getRaft().getLeaderId();
        if (entry == null || leaderId == null || !requestingArcIds.add(replica.getArcId())) {
            return;
        }
        ArcState state = machine.getState();
        Request request = new RepairRequest.LogSalvage(
                replica.getArcId(),
                new LogPosition(state.appliedTerm(), state.appliedIndex()),
                entry.salvageId(),
                entry.lostIntervals());
        context.calls().call(leaderId, request, OwnerCalls.TIMEOUT_NANOS, response -> {
            requestingArcIds.remove(replica.getArcId());
            if (response instanceof Response.ErrorResponse error
                    && error.code() == ErrorCode.CONDITION_FAILED
                    && machine.getOutcomes().hasUnloggedSalvage()) {
                machine.getDamage().setFrozen(true);
            }
        });
    }
}
