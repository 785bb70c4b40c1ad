package io.arcstore.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Precedes a TLS handler, and passes it one record at a time, and none while the {@link Receiver} owes a response. Netty's BoringSSL engine
 * refuses all output once it has decrypted a close_notify, and TLS 1.3 hides the type of a record until then.
 */
public final class TlsRecordGate extends ChannelDuplexHandler {
    private static final int HEADER_BYTES = 5;
    private static final int LENGTH_MASK = 0xffff;

    /** Buffers, and then perhaps the end of the input. Reading is off while it has any outside {@link #forwardInput}. */
    private final Queue<Object> heldInput = new ArrayDeque<>();

    private @Nullable ChannelHandlerContext handlerContext;
    private @Nullable Receiver receiver;
    private boolean isForwarding;
    private long heldBytes;

    /** The bytes of the next header that have passed. */
    private int headerByteCount;

    /** Within a header, its latest two bytes. The last two are the length of the record. */
    private int remainingRecordBytes;

    /** The consumer of the decrypted input. */
    interface Receiver {
        boolean isSuspended();

        void onHeldBytesChanged();
    }

    void setReceiver(Receiver newReceiver) {
        receiver = newReceiver;
    }

    long getHeldBytes() {
        return heldBytes;
    }

    /** Passes on the held input, as far as the receiver takes it. The receiver must not be handling earlier input further up the stack. */
    void resumeInput() {
        ChannelHandlerContext context = handlerContext;
        if (context != null && !heldInput.isEmpty() && !isForwarding) {
            // This precedes the input, whose handling may turn reading off again.
            context.channel().config().setAutoRead(true);
            context.read();
            forwardInput(context);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        handlerContext = context;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        heldInput.add(message);
        forwardInput(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            channelRead(context, event);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** A TLS handler that got no input asks for more, also while reading is off. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (heldInput.isEmpty() || isForwarding) {
            context.read();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        heldInput.forEach(ReferenceCountUtil::release);
        heldInput.clear();
        context.fireChannelInactive();
    }

    /** It also passes on the rest of the input if this handler is removed meanwhile. */
    private void forwardInput(ChannelHandlerContext context) {
        if (isForwarding) {
            return;
        }
        isForwarding = true;
        while (!heldInput.isEmpty() && (receiver == null || !receiver.isSuspended())) {
            if (heldInput.element() instanceof ByteBuf input) {
                int length = advanceToRecordEnd(input);
                context.fireChannelRead(
                        length < input.readableBytes() ? input.readRetainedSlice(length) : heldInput.remove());
            } else {
                context.fireUserEventTriggered(heldInput.remove());
            }
        }
        isForwarding = false;
        if (receiver != null && (heldBytes > 0 || !heldInput.isEmpty())) {
            heldBytes = heldInput.stream()
                    .mapToLong(held -> held instanceof ByteBuf input ? input.capacity() : 0)
                    .sum();
            receiver.onHeldBytesChanged();
        }
        if (!heldInput.isEmpty()) {
            context.channel().config().setAutoRead(false);
        }
    }

    /** Returns the number of bytes of {@code input} that belong to the current record, and counts them as passed. */
    private int advanceToRecordEnd(ByteBuf input) {
        int length = 0;
        while (headerByteCount < HEADER_BYTES && length < input.readableBytes()) {
            int nextByte = input.getUnsignedByte(input.readerIndex() + length);
            remainingRecordBytes = ((remainingRecordBytes << Byte.SIZE) | nextByte) & LENGTH_MASK;
            headerByteCount++;
            length++;
        }
        if (headerByteCount == HEADER_BYTES) {
            int bodyBytes = Math.min(remainingRecordBytes, input.readableBytes() - length);
            length += bodyBytes;
            remainingRecordBytes -= bodyBytes;
            if (remainingRecordBytes == 0) {
                headerByteCount = 0;
            }
        }
        return length;
    }
}
