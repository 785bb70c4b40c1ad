package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Split;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.WorkingSet;
import io.arcstore.protocol.RepairRequest.ConfirmSplit;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that a majority of the owners can apply a split, before their leader logs it. A replica that is suspended before
 * the split skips it, and has no copy of the new arcs. If two did that, damage on the third would be a loss.
 */
final class SplitBarrier {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final ReplicaRegistry replicas;

    SplitBarrier(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    /** {@code leader} must log no write that reads documents until {@code callback} runs. */
    void confirmMajority(ArcReplica leader, Split split, Consumer<Boolean> callback) {
        long lastIndex = leader.getRaft().getLog().getLastIndex();
        awaitApplied(leader, lastIndex, machine -> {
            if (machine == null) {
                callback.accept(false);
            } else {
                askOwners(machine.getState(), split, callback);
            }
        });
    }

    void onRequest(ConfirmSplit request, Consumer<Response> responder) {
        Consumer<Boolean> onChecked = canApply -> responder.accept(
                canApply
                        ? new Response.Done()
                        : Response.ErrorResponse.of(
                                ErrorCode.UNAVAILABLE,
                                "node " + context.nodeId() + " cannot split arc " + request.arcId() + " yet"));
        ArcReplica replica = replicas.find(request.arcId());
        if (replica == null) {
            onChecked.accept(false);
            return;
        }
        replica.observeCommit(request.index(), request.term());
        awaitApplied(replica, request.index(), machine -> {
            if (machine == null) {
                onChecked.accept(false);
                return;
            }
            WorkingSet workingSet = new WorkingSet();
            machine.collectDependencies(
                    new Command.SplitArc(request.split(), replica.getRaft().getSelf()), workingSet);
            workingSet.loadFromStore(context.store(), machine.getKeyspace(), onChecked);
        });
    }

    private void askOwners(ArcState state, Split split, Consumer<Boolean> callback) {
        List<String> ownerIds = state.arc().owners();
        Request request = new ConfirmSplit(state.arc().id(), state.appliedIndex(), state.appliedTerm(), split);
        int majority = ownerIds.size() / 2 + 1;
        List<Boolean> answers = new ArrayList<>();
        for (String ownerId : ownerIds) {
            context.calls().call(ownerId, request, TIMEOUT_NANOS, response -> {
                boolean canApply = response instanceof Response.Done;
                answers.add(canApply);
                if (Collections.frequency(answers, canApply)
                        == (canApply ? majority : ownerIds.size() - majority + 1)) {
                    callback.accept(canApply);
                }
            });
        }
    }

    /** {@code callback} gets the state machine once it has applied {@code index}, or null after the timeout. */
    private void awaitApplied(ArcReplica replica, long index, Consumer<@Nullable ArcStateMachine> callback) {
        BooleanSupplier isApplied = () -> {
            ArcStateMachine machine = replica.findMachine();
            return machine != null && machine.getAppliedIndex() >= index;
        };
        replica.await(
                isApplied,
                context.getNanos() + TIMEOUT_NANOS,
                () -> callback.accept(isApplied.getAsBoolean() ? replica.findMachine() : null));
        replica.markDirty();
    }
}
