package io.arcstore.node.port;

import io.arcstore.model.RootDepths;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The connection on which a response will leave. A node builds a large result only when its channel can take it. */
public interface ReplyChannel {
    /** The default of a client. */
    long DEFAULT_READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A channel that holds no output, as for a call of a node to itself. */
    ReplyChannel UNBUFFERED = () -> true;

    /** Returns whether the unsent output of this channel, and of all channels together, leaves room for a large response. */
    boolean hasCapacity();

    default RequestClass getRequestClass() {
        return RequestClass.MIXED;
    }

    /** Returns whether the receiver decompresses documents, so that a read need not. */
    default boolean acceptsCompression() {
        return false;
    }

    /** Returns how long the receiver waits for the result of a read. */
    default long getReadTimeoutNanos() {
        return DEFAULT_READ_TIMEOUT_NANOS;
    }

    /** Returns the time of the clock to which the deadlines of writes on this channel refer, or 0 if it has none. */
    default long getClockMillis() {
        return 0;
    }

    /** Returns whether an I/O thread has found the write that is starting, with these very {@code statements}, valid under {@code rootDepths}. */
    default boolean hasValidated(List<Statement> statements, RootDepths rootDepths) {
        return false;
    }

    /** Returns whether no response can arrive any more. */
    default boolean isClosed() {
        return false;
    }

    /** Precedes the translation of a write's deadline from {@link #getClockMillis} to the clock of another node. */
    default void onDeadlineTranslated() {}
}
