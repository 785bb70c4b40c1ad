package io.arcstore.node.read;

import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;

/** The thread that offers one request to a {@link PublishedReader}. It gets exactly one of {@link #onResponse} and {@link #onDeclined}. */
public interface ReadCaller {
    RequestClass getRequestClass();

    /** Returns whether this caller sends documents without decompressing them. The cache keeps a root in the form that its readers need. */
    default boolean acceptsCompression() {
        return false;
    }

    /** Runs {@code task} on the thread of this caller. Any thread may call it. */
    void postTask(Runnable task);

    /** Runs the next step of a read. The simulator runs other events before it. */
    default void runStep(Runnable step) {
        step.run();
    }

    void onResponse(Response response);

    /** The request had no effect, and must go to the event loop of the node. */
    void onDeclined();
}
