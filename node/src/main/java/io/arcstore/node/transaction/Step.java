package io.arcstore.node.transaction;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.node.write.LeaderPart;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link CommitRequest} at the leader that it addresses. */
abstract class Step extends LeaderPart {
    final StepCall call;
    final LeaderTransactions transactions;

    Step(StepCall call, List<Statement> statements, @Nullable IdempotencyKey key) {
        super(
                call.transactions().services.writes(),
                call.transactions().leader,
                call.address() == null ? Position.MIN : call.address().position(),
                statements,
                key,
                call.arrival(),
                call.responder());
        this.call = call;
        this.transactions = call.transactions();
    }

    @Override
    public boolean admitPart() {
        if (!admitLeadership() || !admitReadiness(mustWait())) {
            return false;
        }
        if (!isAddressed(machine.getArc().extent())) {
            refuseAttempt(ErrorCode.STALE_EPOCH, "arc " + replica.getArcId() + " has been split");
            return false;
        }
        return true;
    }

    /** Returns whether the step is meant for an arc with {@code extent}. */
    boolean isAddressed(Extent extent) {
        return call.address() == null || call.address().isIn(extent);
    }

    final void answerAfterCommit(Response response) {
        commitPendingState(() -> sendResponse(response));
    }
}
