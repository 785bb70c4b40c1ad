package io.arcstore.node.state;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the proposer of a command learns. */
public sealed interface Outcome {
    /** The write is applied with {@code version}. */
    record Applied(long version) implements Outcome {}

    /** See {@link Response.ErrorResponse}. */
    record Refused(
            ErrorCode code,
            String message,
            boolean isFinal,
            @Nullable Integer operationIndex) implements Outcome {
        public Refused(ErrorCode code, String message, boolean isFinal) {
            this(code, message, isFinal, null);
        }
    }

    /** The command has no result yet because a transaction is open, perhaps its own. It can be proposed again later. */
    record Blocked() implements Outcome {}

    /** The outcome of each write of a {@link Command.BeginTransaction}. */
    record PerWrite(List<Outcome> outcomes) implements Outcome {}

    /** The participant is prepared. */
    record Voted(PrepareResult prepareResult) implements Outcome {}

    /** A command without a result is applied. */
    record Completed() implements Outcome {}
}
