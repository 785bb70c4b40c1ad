package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.PreparedPart;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.TransactionAttempt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step of the commit protocol, from one leader to another. Only nodes may send it, and each can be repeated or delayed. See
 * journal/commit-protocol.md.
 */
public sealed interface CommitRequest extends Request {
    long arcId();

    /** Returns the part that the step concerns. An arc that does not hold it answers STALE_EPOCH. */
    PartAddress address();

    /**
     * Evaluates a part and stores its intent. The answer is a {@link CommitResponse.Vote}.
     *
     * @param extent the arc must have exactly this one, so that the parts cover all statements
     * @param primary as in {@link PreparedPart}
     * @param key present in the part of the first operation, whose position is {@code address}
     */
    @Tag(7801)
    @Since(Feature.CHANGE_SETS)
    record Prepare(
            long arcId,
            PartAddress address,
            Extent extent,
            TransactionAttempt attempt,
            Position primary,
            List<Statement> statements,
            @Nullable IdempotencyKey key,
            @Nullable ArcPosition seenPosition,
            @OptionalField(1) int widePartCount)
            implements CommitRequest {

        /** From this many parts on, a transaction reports their number as {@link #widePartCount}, which is otherwise 0. */
        public static final int MIN_WIDE_PART_COUNT = 8;

        /** Returns whether its vote carries the results of operations. */
        public boolean hasResults() {
            for (Statement statement : statements) {
                if (statement.operation().hasResult()) {
                    return true;
                }
            }
            return false;
        }
    }

    /**
     * Applies a committed intent, if it still exists. The answer is {@link CommitResponse.Finished}.
     *
     * @param secondaries for a primary, the other parts of its root. It stores a commit row if there are any.
     * @param keyResults for the part with the idempotency key, the results of the operations, unless they are too large to be kept
     */
    @Tag(7802)
    @Since(Feature.CHANGE_SETS)
    record Finish(
            long arcId,
            PartAddress address,
            long intentId,
            long version,
            long commitTimeMicros,
            List<PreparedPart> secondaries,
            @Nullable List<OperationResult> keyResults)
            implements CommitRequest {}

    /** Deletes an intent that no commit row lists or will list. The answer is {@link Response.Done}. */
    @Tag(7803)
    @Since(Feature.CHANGE_SETS)
    record Abort(long arcId, PartAddress address, long intentId) implements CommitRequest {}

    /** Deletes the commit row of the primary with {@code intentId}, whose secondaries have finished. The answer is {@link Response.Done}. */
    @Tag(7804)
    @Since(Feature.CHANGE_SETS)
    record Forget(long arcId, PartAddress address, long intentId) implements CommitRequest {}

    /** Asks the decider for the {@link CommitResponse.IntentStatus} of an old intent. */
    @Tag(7805)
    @Since(Feature.CHANGE_SETS)
    record QueryIntent(long arcId, PartAddress address, long attemptId, long intentId) implements CommitRequest {}

    /** The decider answers {@link Response.Done} once the committed attempt {@code attemptId} is visible in all its roots. */
    @Tag(7806)
    @Since(Feature.CHANGE_SETS)
    record AwaitFinish(long arcId, PartAddress address, long attemptId) implements CommitRequest {}

    /**
     * Changes the row of {@code entry} if that has {@code stamp}: it takes out the candidates {@code removed} and, if {@code isAdded}, lists
     * the document of {@code entry}. An addition needs no stamp if the row lists no other document. The answer is {@link Response.Done} or
     * {@link CommitResponse.EntryUnchanged}.
     */
    @Tag(9122)
    @Since(Feature.GLOBAL_INDEXES)
    record UpdateEntry(
            long arcId, PartAddress address, GlobalEntry entry, boolean isAdded, long stamp, List<Position> removed)
            implements CommitRequest {}

    /**
     * Asks whether the document of {@code entry} has its values. The answer is {@link CommitResponse.Probed}.
     *
     * @param attemptId the intents of this attempt are ignored
     * @param confirmsUse whether the answer that it has them must be linearizable too
     */
    @Tag(9123)
    @Since(Feature.GLOBAL_INDEXES)
    record ProbeDocument(long arcId, PartAddress address, GlobalEntry entry, long attemptId, boolean confirmsUse)
            implements CommitRequest {}

    /** Asks the leader of the arc of one of the small {@code steps} to send all of them, and for their {@link CommitResponse.GroupResponses}. */
    @Tag(7807)
    @Since(Feature.CHANGE_SETS)
    record StepGroup(long arcId, PartAddress address, List<CommitRequest> steps) implements CommitRequest {}
}
