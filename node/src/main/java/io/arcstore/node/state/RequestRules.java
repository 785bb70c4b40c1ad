package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.state.Command.ApplyWrite;
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the logged requests of an arc that does not {@linkplain ArcStateMachine#usesChangeSets use change sets}. Every decision on one is
 * taken here, in log order: whether it is a retry, whether the arc still holds its positions, its epoch, the fence, and its conditions.
 * Released logs must replay, so these rules are frozen.
 */
public final class RequestRules {
    private final ArcStateMachine machine;
    private final BufferedStore store;
    private final Counters counters;

    RequestRules(ArcStateMachine machine, BufferedStore store, Counters counters) {
        this.machine = machine;
        this.store = store;
        this.counters = counters;
    }

    /** Returns whether {@code write} must wait for a transaction. */
    public boolean isBlocked(Request.Write write) {
        return write.isCrossArc()
                ? machine.getTransactions().coordinated() != null
                : machine.getTransactions().isLocked(write.root().getRootHash());
    }

    /** Returns a position that must be unsealed before {@code write} can be evaluated, or null. */
    public @Nullable Position findSealedPut(Request.Write write) {
        return machine.getArc().fence().isClosed() ? null : machine.getSeals().findSealedPut(write.mutations());
    }

    /** Applies unconditional puts and deletes, as far as they lie in the arc. */
    void applyEffects(List<Mutation> effects, long version, WorkingSet workingSet) {
        machine.raiseLastVersion(Math.max(machine.getLastVersion() + 1, version));
        for (Mutation effect : effects) {
            Position position = effect.position();
            if (effect.kind() == Mutation.Kind.PUT) {
                StoredDocument document = new StoredDocument(position, version, effect.json());
                store.putDocument(machine.getKeyspace(), document);
                workingSet.onPut(document);
            } else if (effect.kind() == Mutation.Kind.DELETE) {
                store.deleteDocument(machine.getKeyspace(), position);
                workingSet.onDelete(effect.getInterval());
            } else {
                store.deleteInRoot(
                        machine.getKeyspace(),
                        position,
                        effect.getInterval().intersect(machine.getArc().extent().interval()));
                workingSet.onDelete(effect.getInterval());
            }
            machine.getWriteSample().add(position);
        }
        counters.add(Counter.APPLIED_WRITES, machine.getArc().id() == Arc.CONTROLLER_ID ? 0 : effects.size());
    }

    /** Returns the outcome of a logged write that cannot be evaluated now, or null. */
    @Nullable
    Outcome admitWrite(Request.Write write, long timeMillis) {
        Outcome screened = machine.screenWrite(write);
        if (screened != null) {
            return screened;
        }
        if (machine.usesChangeSets() || isBlocked(write) || findSealedPut(write) != null) {
            return new Outcome.Blocked();
        }
        // Recorded, so that a delayed attempt of the same write is refused even after resume.
        return machine.getArc().fence().isClosed()
                ? recordResult(write.id(), timeMillis, machine.createDrainingRefusal())
                : null;
    }

    Outcome applyWrite(ApplyWrite apply, WorkingSet workingSet) {
        Request.Write write = apply.write();
        Outcome early = admitWrite(write, apply.timeMillis());
        if (early != null) {
            return early;
        }
        Evaluation evaluation = machine.getOutcomes()
                .decideWrites(
                        machine.getAppliedIndex() + 1,
                        List.of(write.mutations()),
                        machine.getArc().extent(),
                        workingSet);
        if (evaluation.failure() != null) {
            skipVersionsIfUndecidable(evaluation, machine.getLastVersion() + 1);
            return recordFailure(write.id(), apply.timeMillis(), evaluation.failure());
        }
        applyEffects(evaluation.effects().getFirst(), machine.getLastVersion() + 1, workingSet);
        return recordResult(write.id(), apply.timeMillis(), new Outcome.Applied(machine.getLastVersion()));
    }

    /** Undecidable writes may once have taken the versions up to {@code maxVersion}, which must not name other contents. */
    void skipVersionsIfUndecidable(Evaluation evaluation, long maxVersion) {
        if (evaluation.failure() != null && evaluation.failure().code() == ErrorCode.OUTCOME_UNKNOWN) {
            machine.raiseLastVersion(maxVersion);
            counters.increment(Counter.UNDECIDABLE_WRITES);
        }
    }

    Outcome recordFailure(RequestId id, long timeMillis, PrepareResult.Failure failure) {
        return recordResult(id, timeMillis, new Outcome.Refused(failure.code(), failure.message(), true));
    }

    Outcome recordResult(RequestId id, long timeMillis, Outcome outcome) {
        machine.getResults().add(id, machine.getAppliedIndex() + 1, timeMillis, outcome);
        return outcome;
    }
}
