package io.arcstore.node.read;

import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Tracks the unanswered reads that have a {@link Request.Read#cancellationId}. A connection can cancel only its own reads. */
final class ReadCancellations {
    private final Set<Key> activeKeys = new HashSet<>();

    private record Key(ReplyChannel channel, long cancellationId) {}

    /** Returns the responder of {@code read}, which sends {@link Response.Done} instead of any response after a cancellation. */
    Consumer<Response> registerRead(Request.Read read, ReplyChannel channel, Consumer<Response> responder) {
        if (read.cancellationId() == 0) {
            return responder;
        }
        Key key = new Key(channel, read.cancellationId());
        activeKeys.add(key);
        return response -> responder.accept(activeKeys.remove(key) ? response : new Response.Done());
    }

    void cancelRead(long cancellationId, ReplyChannel channel) {
        activeKeys.remove(new Key(channel, cancellationId));
    }

    /** {@code read} is registered and unanswered. */
    boolean isCancelled(Request.Read read, ReplyChannel channel) {
        return read.cancellationId() != 0 && !activeKeys.contains(new Key(channel, read.cancellationId()));
    }
}
