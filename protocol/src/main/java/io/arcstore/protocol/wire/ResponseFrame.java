package io.arcstore.protocol.wire;

import io.arcstore.model.format.OptionalField;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to the {@link RequestFrame} with the same {@code callId}. Responses arrive in any order.
 *
 * @param history that of the node when it sent the frame. It is null if it is the same as for the previous frame of the connection,
 *     before the node belongs to a cluster.
 * @param clockMillis the positive time of a monotonic clock that the node keeps for this connection, or 0 if the frame omits it.
 *     A node sends it only if it accepts writes with a deadline.
 * @param dictionaryHashes the dictionaries that the node offers from now on, or null if they are unchanged; see {@link io.arcstore.protocol.DictionaryRequest}
 */
public record ResponseFrame(
        long callId,
        Response response,
        @OptionalField(1) @Nullable SignedHistory history,
        @OptionalField(2) long clockMillis,
        @OptionalField(3) @Nullable List<Long> dictionaryHashes) {
    public ResponseFrame(long callId, Response response, @Nullable SignedHistory history) {
        this(callId, response, history, 0, null);
    }
}
