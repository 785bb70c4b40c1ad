package io.arcstore.protocol;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.model.index.EntryChange;
import io.arcstore.protocol.write.OperationResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link CommitRequest}. */
public sealed interface CommitResponse extends Response {
    /** The answer to a prepare. Its operation indexes count the statements of the part. */
    sealed interface Vote extends CommitResponse {}

    /** An unfinished intent of the same decider, whose counters a vote has incremented further. */
    record Predecessor(long attemptId, long intentId) {}

    /**
     * The intent is committed. The version and the time of the transaction must exceed {@code lastVersion} and {@code timeMicros}, and it
     * may commit only after its {@code predecessors}.
     */
    @Tag(7811)
    @Since(Feature.CHANGE_SETS)
    record Prepared(
            long intentId,
            long lastVersion,
            long timeMicros,
            List<OperationResult> results,
            List<Predecessor> predecessors,

            @OptionalField(40) @Since(Feature.GLOBAL_INDEXES)
            List<EntryChange> entryChanges)
            implements Vote {}

    /**
     * The part has stored no change, and the request must fail, unless its idempotency key has a result.
     *
     * @param operationIndex null unless one statement is the cause
     * @param intentId then that of an intent without changes, whose locks keep the cause in place until it is aborted
     */
    @Tag(7812)
    @Since(Feature.CHANGE_SETS)
    record Failed(
            ErrorCode code,
            String message,
            @Nullable Integer operationIndex,
            @Nullable Long intentId) implements Vote {}

    /**
     * An earlier request with the same idempotency key has committed. The indexes of {@code results} are those of that request.
     *
     * @param results null if they are no longer known
     * @param decider null if that request had only one part
     */
    @Tag(7813)
    @Since(Feature.CHANGE_SETS)
    record KeyResult(
            long version,
            @Nullable List<OperationResult> results,
            @Nullable Position decider,
            long attemptId) implements Vote {}

    /** A different request has used the idempotency key. */
    @Tag(7818)
    @Since(Feature.CHANGE_SETS)
    record ReusedKey(String message) implements Vote {}

    /** The part has stored nothing, because of an older transaction or a split. A further attempt can succeed. */
    @Tag(7814)
    @Since(Feature.CHANGE_SETS)
    record Conflict(String message) implements Vote {}

    /** The arc lacks the position that the client has seen; see {@link Response.PositionRefusal}. */
    @Tag(7817)
    @Since(Feature.CHANGE_SETS)
    record MissingPosition() implements Vote {}

    /** A follower has passed the step on to {@code leaderId}, which has sent {@code response}. That is no error. */
    @Tag(7819)
    @Since(Feature.CHANGE_SETS)
    record Relayed(String leaderId, Response response) implements CommitResponse {}

    /** The part is visible from {@code position} on. */
    @Tag(7815)
    @Since(Feature.CHANGE_SETS)
    record Finished(ArcPosition position) implements CommitResponse {}

    /** Unless {@code isAborted}, the attempt is still running, or the decider will finish the intent. */
    @Tag(7816)
    @Since(Feature.CHANGE_SETS)
    record IntentStatus(boolean isAborted) implements CommitResponse {}

    /** The row of a global entry, which a {@link CommitRequest.UpdateEntry} has left as it is. */
    @Tag(9124)
    @Since(Feature.GLOBAL_INDEXES)
    record EntryUnchanged(long stamp, List<Position> candidates) implements CommitResponse {}

    /** Whether a document has the values of a global entry. */
    enum DocumentUse {
        @Tag(9125)
        USED,
        @Tag(9126)
        UNUSED,
        /** An unfinished request is giving it the values, or taking them from it. */
        @Tag(9127)
        CHANGING
    }

    @Tag(9128)
    @Since(Feature.GLOBAL_INDEXES)
    record Probed(DocumentUse use) implements CommitResponse {}

    /** One for each step of a {@link CommitRequest.StepGroup}. */
    @Tag(7820)
    @Since(Feature.CHANGE_SETS)
    record GroupResponses(List<Response> responses) implements CommitResponse {}
}
