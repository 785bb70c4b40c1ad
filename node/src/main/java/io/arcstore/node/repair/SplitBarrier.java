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
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that a majority of the owners can apply a split, before their leader logs it. A replica that is suspended before
 * the split skips it, and deletes its copy of the new arcs, which may be the last intact one. So one such replica postpones the split.
 */
final class SplitBarrier {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** How long the other owners have to report damage, once a majority has confirmed. */
    private static final long MINORITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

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
        ArcReplica replica = replicas.find(request.arcId());
        if (replica == null) {
            responder.accept(createError(request, ErrorCode.UNAVAILABLE));
            return;
        }
        replica.observeCommit(request.index(), request.term());
        awaitApplied(replica, request.index(), machine -> {
            if (machine == null) {
                responder.accept(
                        createError(request, isSuspended(replica) ? ErrorCode.DATA_DAMAGED : ErrorCode.UNAVAILABLE));
                return;
            }
            WorkingSet workingSet = new WorkingSet();
            machine.collectDependencies(
                    new Command.SplitArc(request.split(), replica.getRaft().getSelf()), workingSet);
            workingSet.loadFromStore(
                    context.store(),
                    machine.getKeyspace(),
                    isLoaded -> responder.accept(
                            isLoaded ? new Response.Done() : createError(request, ErrorCode.DATA_DAMAGED)));
        });
    }

    private Response createError(ConfirmSplit request, ErrorCode code) {
        return Response.ErrorResponse.of(
                code, "node " + context.nodeId() + " cannot split arc " + request.arcId() + " yet");
    }

    private void askOwners(ArcState state, Split split, Consumer<Boolean> callback) {
        List<String> ownerIds = state.arc().owners();
        Request request = new ConfirmSplit(state.arc().id(), state.appliedIndex(), state.appliedTerm(), split);
        Round round = new Round(ownerIds.size(), callback);
        ownerIds.forEach(ownerId -> context.calls().call(ownerId, request, TIMEOUT_NANOS, round::onResponse));
    }

    private static boolean isSuspended(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        return machine != null && machine.getDamage().isSuspended();
    }

    /** {@code callback} gets the state machine once it has applied {@code index}, or null after a suspension or the timeout. */
    private void awaitApplied(ArcReplica replica, long index, Consumer<@Nullable ArcStateMachine> callback) {
        BooleanSupplier isApplied = () -> {
            ArcStateMachine machine = replica.findMachine();
            return machine != null && machine.getAppliedIndex() >= index;
        };
        replica.await(
                () -> isApplied.getAsBoolean() || isSuspended(replica),
                context.getNanos() + TIMEOUT_NANOS,
                () -> callback.accept(isApplied.getAsBoolean() ? replica.findMachine() : null));
        replica.markDirty();
    }

    /** Counts the responses of the owners, and runs its callback once. */
    private final class Round {
        private final int majority;
        private final Consumer<Boolean> callback;
        private int pendingCount;
        private int confirmedCount;
        private boolean isFinished;

        Round(int ownerCount, Consumer<Boolean> callback) {
            this.majority = ownerCount / 2 + 1;
            this.pendingCount = ownerCount;
            this.callback = callback;
        }

        void onResponse(Response response) {
            pendingCount--;
            confirmedCount += response instanceof Response.Done ? 1 : 0;
            boolean isDamaged =
                    response instanceof Response.ErrorResponse error && error.code() == ErrorCode.DATA_DAMAGED;
            if (isDamaged || confirmedCount + pendingCount < majority) {
                finishRound(false);
            } else if (pendingCount == 0) {
                finishRound(true);
            } else if (confirmedCount >= majority) {
                context.scheduler().schedule(MINORITY_TIMEOUT_NANOS, () -> finishRound(true));
            }
        }

        private void finishRound(boolean isConfirmed) {
            if (!isFinished) {
                isFinished = true;
                callback.accept(isConfirmed);
            }
        }
    }
}
