package io.arcstore.node.expiry;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.row.Row;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.core.Counter;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.write.Arrival;
import io.arcstore.node.write.LeaderPart;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import java.util.function.Consumer;

/** Some {@link Operation.Expire} statements of one root. It answers {@link Response.Done} once their effects are applied, or else an error. */
final class ExpiryPart extends LeaderPart {
    ExpiryPart(WriteServices services, ArcLeader leader, List<Statement> statements, Consumer<Response> responder) {
        super(
                services,
                leader,
                statements.getFirst().position(),
                statements,
                /* key= */ null,
                Arrival.ofStep(services.context().getNanos(), ReplyChannel.UNBUFFERED),
                responder);
    }

    /** The evaluation skips the statements that a split has moved to another arc, whose leader finds their rows itself. */
    @Override
    public boolean admitPart() {
        if (!admitLeadership() || !admitReadiness(mustWait())) {
            return false;
        }
        if (findDesiredFence().isClosed()) {
            refuseAttempt(ErrorCode.DRAINING, machine.createDrainingRefusal().message());
            return false;
        }
        return admitLocks(() -> computeStartStamp(/* tieBreaker= */ 0), /* holder= */ null) && admitMemory();
    }

    @Override
    public void onEvaluated(Evaluation evaluation, List<Row> rows) {
        if (!(evaluation instanceof Evaluation.Success success)) {
            refuseAttempt(ErrorCode.UNAVAILABLE, "a listener has refused an expiry: " + evaluation);
            return;
        }
        long deleteCount = success.changes().stream()
                .filter(Change.Delete.class::isInstance)
                .count();
        long version = deleteCount == 0 ? 0 : leader.getLastVersion() + 1;
        commitEntry(
                new ChangeSet(leader.chooseTime(0), version, success.changes(), null),
                success.resolvedChanges(),
                0,
                () -> {
                    services.context().counters().add(Counter.EXPIRED_DOCUMENTS, deleteCount);
                    sendResponse(new Response.Done());
                });
    }
}
