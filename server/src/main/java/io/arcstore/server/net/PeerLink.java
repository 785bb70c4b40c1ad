package io.arcstore.server.net;

import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.HelloReply;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections with one peer, for either ordinary or bulk frames. A node dials only when it has a frame to send and no
 * connection. If both dial at once, both send on the connection that the lower id opened, and the other one stays idle.
 * So one connection carries both directions, and TCP acknowledgements ride on replies.
 */
final class PeerLink implements ReplyChannel {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_UNSENT_BYTES = 32 << 20;
    /** While the shared output budget is exhausted, only a link with less unsent output than this takes frames. */
    private static final long GUARANTEED_UNSENT_BYTES = 256 << 10;

    private final PeerTransport transport;
    private final String peerId;
    private final boolean isBulk;
    private final boolean isOutboundPreferred;
    private @Nullable Connection outbound;
    private @Nullable Connection inbound;
    private boolean isUsed;
    private long backoffNanos;
    private long lastCloseNanos = System.nanoTime();

    PeerLink(PeerTransport transport, String peerId, boolean isBulk, boolean isOutboundPreferred) {
        this.transport = transport;
        this.peerId = peerId;
        this.isBulk = isBulk;
        this.isOutboundPreferred = isOutboundPreferred;
    }

    /** Drops {@code frame} during the backoff, and when too much output is unsent. */
    void send(PeerFrame frame) {
        isUsed = true;
        if (inbound == null && outbound == null && System.nanoTime() - lastCloseNanos >= backoffNanos) {
            outbound = transport.dial(peerId, isBulk, new HandshakeSession());
        }
        Connection connection = findSendingConnection();
        long limitBytes = transport.getOutputBudget().isExhausted() ? GUARANTEED_UNSENT_BYTES : MAX_UNSENT_BYTES;
        if (connection != null && connection.getUnsentBytes() < limitBytes) {
            connection.send(output -> Frames.writeFrame(Frames.PEER, frame, output));
        }
    }

    @Override
    public boolean hasCapacity() {
        Connection connection = findSendingConnection();
        return !transport.getOutputBudget().blocksLargeResults()
                && (connection == null || connection.getUnsentBytes() < GUARANTEED_UNSENT_BYTES);
    }

    private @Nullable Connection findSendingConnection() {
        return inbound == null || (isOutboundPreferred && isOutboundEstablished()) ? outbound : inbound;
    }

    /** The peer dials only when it has no connection, so any earlier established one is dead or about to be idle. */
    void acceptInbound(Connection connection) {
        closeInbound();
        inbound = connection;
        isUsed = true;
        backoffNanos = 0;
        connection.establish(new FrameSession(connection), transport.getOutputBudget());
    }

    /** Makes the next frame dial again, after the address of the peer has changed. */
    void closeOutbound() {
        if (outbound != null) {
            outbound.close();
        }
    }

    /** Closes both connections if neither has carried a frame since the last call. Closing only one would start a failover. */
    void closeIfIdle() {
        if (!isUsed) {
            closeConnections();
        }
        isUsed = false;
    }

    void closeConnections() {
        closeOutbound();
        closeInbound();
    }

    private void closeInbound() {
        if (inbound != null) {
            inbound.close();
        }
    }

    private boolean isOutboundEstablished() {
        return outbound != null && outbound.isEstablished();
    }

    private void reportDisconnection() {
        lastCloseNanos = System.nanoTime();
        if (!isBulk) {
            transport.reportDisconnection(peerId);
        }
    }

    /** Waits for the {@link HelloReply} on the outbound connection. */
    private final class HandshakeSession implements Session {
        @Override
        public int getMaxFrameBytes() {
            return Frames.MAX_HELLO_BYTES;
        }

        @Override
        public void onFrame(ByteBuf body) {
            Connection connection = outbound;
            if (connection == null) {
                return;
            }
            switch (Frames.HELLO_REPLY.readWhole(body)) {
                case HelloReply.Accepted _ -> {
                    backoffNanos = 0;
                    connection.establish(new FrameSession(connection), transport.getOutputBudget());
                }
                case HelloReply.Refused refused ->
                    connection.closeWithWarning("peer " + peerId + " refused this node: " + refused.message());
            }
        }

        @Override
        public void onClosed() {
            outbound = null;
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
            if (inbound == null) {
                reportDisconnection();
            }
        }
    }

    private final class FrameSession implements Session {
        private final Connection connection;
        private int largeFrameBytes;
        private long lastProgressNanos;

        FrameSession(Connection connection) {
            this.connection = connection;
        }

        @Override
        public int getMaxFrameBytes() {
            return Frames.MAX_PEER_FRAME_BYTES;
        }

        @Override
        public boolean isPeer() {
            return true;
        }

        /** A frame that finds the input budget exhausted is lost, and its protocol sends it again. */
        @Override
        public boolean admitLargeFrame(int length, ByteBuf prefix) {
            boolean isAdmitted = !transport.getInputBudget().isExhausted();
            setLargeFrameBytes(isAdmitted ? length : 0);
            lastProgressNanos = System.nanoTime();
            return isAdmitted;
        }

        @Override
        public void onLargeFrameProgress() {
            long nowNanos = System.nanoTime();
            transport.reportFrameProgress(peerId, isBulk, nowNanos - lastProgressNanos);
            lastProgressNanos = nowNanos;
        }

        private void setLargeFrameBytes(int byteCount) {
            transport.getInputBudget().addHeapBytes(byteCount - largeFrameBytes);
            largeFrameBytes = byteCount;
        }

        @Override
        public void onFrame(ByteBuf body) {
            isUsed = true;
            setLargeFrameBytes(0);
            transport.deliverFrame(peerId, Frames.PEER.readWhole(body));
        }

        @Override
        public void onClosed() {
            setLargeFrameBytes(0);
            if (connection.equals(inbound)) {
                inbound = null;
            } else {
                outbound = null;
            }
            reportDisconnection();
        }
    }
}
