package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.state.Command.DecideTransaction;
import io.arcstore.node.state.Command.FinishTransaction;
import io.arcstore.node.state.Command.ForgetTransaction;
import io.arcstore.node.state.Command.PrepareTransaction;
import io.arcstore.node.state.MutationEvaluator.Evaluation;
import io.arcstore.node.state.Transactions.Coordinated;
import io.arcstore.node.state.Transactions.Prepared;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.TransactionId;
import io.arcstore.protocol.Vote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log entries of two-phase commit, for writes that span the pieces of a split root.
 *
 * <p>The home arc logs the write, every other piece prepares, the home arc decides, the pieces finish, and the home arc
 * forgets. The write takes effect at the decision: the other pieces are locked from before it until they have applied
 * their parts. Each step is idempotent and is in a log, so a new leader of the home arc continues where the last one
 * stopped. An arc neither splits nor changes its fence while it takes part.
 */
final class TransactionRules {
    private final ArcStateMachine machine;
    private Transactions transactions;

    TransactionRules(ArcStateMachine machine, Transactions transactions) {
        this.machine = machine;
        this.transactions = transactions;
    }

    Transactions getTransactions() {
        return transactions;
    }

    Outcome begin(Request.Write write, long index) {
        setCoordinated(new Coordinated(new TransactionId(write.root(), index), write, false, 0));
        return new Outcome.Blocked();
    }

    Outcome prepare(PrepareTransaction prepare, WorkingSet workingSet) {
        if (!machine.getArc().extent().equals(prepare.extent())) {
            return createSplitRefusal();
        }
        Prepared prepared = transactions.prepared();
        if (prepared != null && prepared.id().equals(prepare.id())) {
            return new Outcome.Voted(prepared.vote());
        }
        if (prepared != null || transactions.isFinished(prepare.id())) {
            return new Outcome.Refused(
                    ErrorCode.INVALID_REQUEST, "transaction " + prepare.id().number() + " is over", false);
        }
        Arc arc = machine.getArc();
        Evaluation evaluation = arc.fence().isClosed()
                ? new Evaluation(
                        List.of(),
                        new Vote.Failure(
                                -1,
                                ErrorCode.DRAINING,
                                machine.createDrainingRefusal().message()))
                : MutationEvaluator.evaluate(prepare.mutations(), arc.extent(), workingSet);
        Vote vote = new Vote(machine.getLastVersion(), evaluation.failure());
        transactions = new Transactions(
                transactions.coordinated(),
                new Prepared(prepare.id(), vote, evaluation.effects()),
                transactions.lastFinished());
        return new Outcome.Voted(vote);
    }

    Outcome decide(DecideTransaction decide, WorkingSet workingSet) {
        Coordinated open = transactions.coordinated();
        if (open == null || !open.id().equals(decide.id()) || open.isDecided()) {
            return new Outcome.Completed();
        }
        Evaluation evaluation = MutationEvaluator.evaluate(
                open.write().mutations(), machine.getArc().extent(), workingSet);
        Vote vote = decide.vote().combine(new Vote(machine.getLastVersion(), evaluation.failure()));
        Outcome outcome =
                machine.completeWrite(open.write().id(), decide.timeMillis(), vote, evaluation.effects(), workingSet);
        setCoordinated(new Coordinated(
                open.id(), open.write(), true, outcome instanceof Outcome.Applied applied ? applied.version() : 0));
        return outcome;
    }

    Outcome finish(FinishTransaction finish, WorkingSet workingSet) {
        if (!machine.getArc().extent().equals(finish.extent())) {
            return createSplitRefusal();
        }
        if (transactions.isFinished(finish.id())) {
            return new Outcome.Completed();
        }
        Prepared prepared = transactions.prepared();
        if (prepared != null && !prepared.id().equals(finish.id())) {
            return new Outcome.Completed();
        }
        if (prepared != null && finish.version() != 0) {
            machine.applyEffects(prepared.effects(), finish.version(), workingSet);
        }
        transactions = new Transactions(transactions.coordinated(), null, finish.id());
        return new Outcome.Completed();
    }

    Outcome forget(ForgetTransaction forget) {
        Coordinated open = transactions.coordinated();
        if (open != null && open.id().equals(forget.id()) && open.isDecided()) {
            setCoordinated(null);
        }
        return new Outcome.Completed();
    }

    /** The coordinator must also reach the pieces that were split from this arc. */
    private Outcome createSplitRefusal() {
        return new Outcome.Refused(
                ErrorCode.STALE_EPOCH, "arc " + machine.getArc().id() + " has been split", false);
    }

    private void setCoordinated(@Nullable Coordinated coordinated) {
        transactions = new Transactions(coordinated, transactions.prepared(), transactions.lastFinished());
    }
}
