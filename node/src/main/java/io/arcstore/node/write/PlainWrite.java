package io.arcstore.node.write;

import io.arcstore.model.Position;
import io.arcstore.node.change.Change;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.write.WriteResult;
import org.jspecify.annotations.Nullable;

/** A valid write that lies in one arc, on an arc that logs change sets: a decider without other parts. */
final class PlainWrite extends DecidingPart {
    private PlainWrite(WriteServices services, ArcLeader leader, WriteAttempt attempt) {
        super(services, leader, attempt, attempt.statements(), /* hasKey= */ true);
    }

    static void startWrite(WriteServices services, WriteAttempt attempt) {
        if (attempt.write().canSpanArcs()) {
            // Its evaluation would skip the statements of other arcs, and succeed.
            throw new IllegalArgumentException("write " + attempt.write().id() + " can span arcs");
        }
        ArcLeader leader = services.findLeaderOrRefuse(attempt);
        if (leader != null) {
            leader.submitPart(new PlainWrite(services, leader, attempt));
        }
    }

    @Override
    protected boolean admitOtherParts() {
        return true;
    }

    @Override
    protected void decideRequest(Evaluation evaluation) {
        switch (evaluation) {
            case Evaluation.Success success -> {
                if (!admitEntryChanges(Change.listEntryChanges(success.changes()), 0)) {
                    return;
                }
                WriteResult result = WriteResult.assignVersion(
                        leader.getLastVersion() + (changesDocuments ? 1 : 0), success.results());
                commitSuccess(
                        success,
                        result,
                        leader.chooseTime(0),
                        null,
                        () -> sendResponse(services.createResult(replica, result)));
            }
            case Evaluation.Failure failure ->
                commitFailure(new Outcome.Refused(failure.code(), failure.message(), true, failure.operationIndex()));
        }
    }

    /** Arcs never merge, so a request that lies in one arc has always done so, and was visible with its entry. */
    @Override
    protected void awaitRecordedRequest(Runnable onVisible) {
        onVisible.run();
    }

    @Override
    protected void awaitKeyedRequest(@Nullable Position decider, long attemptId, Runnable onVisible) {
        onVisible.run();
    }
}
