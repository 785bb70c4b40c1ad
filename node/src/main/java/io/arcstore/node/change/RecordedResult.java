package io.arcstore.node.change;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.write.OperationResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The final answer to a request, which every replica keeps for its retries. */
public sealed interface RecordedResult {
    RequestId id();

    /**
     * The request has taken effect, with the version of its {@link ChangeSet}.
     *
     * @param values null if the request has no increment or get, or if their results are too large to be kept
     */
    @Tag(7601)
    record Success(RequestId id, @Nullable Values values) implements RecordedResult {}

    /**
     * No attempt of the request has an effect.
     *
     * @param operationIndex null unless one operation is the cause
     */
    @Tag(7602)
    record Failure(RequestId id, ErrorCode code, @Nullable Integer operationIndex) implements RecordedResult {}

    /** The results of the operations of a request. Its retries go to the arc that contains {@code owner}. */
    record Values(Position owner, List<OperationResult> results) {}
}
