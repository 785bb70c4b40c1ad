package io.arcstore.server.net;

import io.netty.buffer.ByteBuf;

/** Interprets the frames of a connection in one phase of the protocol. */
interface Session {
    /** Returns the largest body that the next frame may have. */
    int getMaxFrameBytes();

    default boolean isPeer() {
        return false;
    }

    /** Returns the number of frames after which the socket is not read again in the same iteration of the loop. */
    default int getMaxFramesPerIteration() {
        return Integer.MAX_VALUE;
    }

    /**
     * Decides whether to buffer a frame of more than {@link Connection#LARGE_FRAME_BYTES}, or to skip it.
     *
     * @param prefix at least the first {@link Connection#FRAME_PREFIX_BYTES} of the body
     */
    default boolean admitLargeFrame(int length, ByteBuf prefix) {
        return true;
    }

    /** Reports that more bytes of the frame last offered to {@link #admitLargeFrame} have arrived, also if it is skipped. */
    default void onLargeFrameProgress() {}

    /** Handles a frame. A {@code MalformedMessageException} closes the connection. */
    void onFrame(ByteBuf body);

    /** Reports that the amount of unsent output has changed. */
    default void onUnsentBytesChanged() {}

    /** Returns whether the connection may move to the loop of {@code target} now. If so, {@link #onMoved} follows unless it closes. */
    default boolean prepareMove(ConnectionSet target) {
        return true;
    }

    /** Called on the new loop. */
    default void onMoved() {}

    /** Called once per second. */
    default void onTick() {}

    /** Called once. */
    default void onClosed() {}
}
