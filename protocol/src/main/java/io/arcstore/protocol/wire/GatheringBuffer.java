package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An output of a {@link Codec} that refers to large arrays instead of copying them, so that a large message does not make
 * it grow. Only {@link #getContent} includes those arrays, which nobody may modify while the content is in use.
 */
public final class GatheringBuffer extends UnpooledHeapByteBuf {
    private static final int INITIAL_BYTES = 4 << 10;

    private final int minSharedBytes;
    private final List<SharedArray> sharedArrays = new ArrayList<>();
    private int sharedBytes;

    @SuppressWarnings("ArrayRecordComponent")
    private record SharedArray(int writerIndex, byte[] bytes) {}

    public GatheringBuffer(int minSharedBytes) {
        super(UnpooledByteBufAllocator.DEFAULT, INITIAL_BYTES, Integer.MAX_VALUE);
        this.minSharedBytes = minSharedBytes;
    }

    @Override
    public ByteBuf writeBytes(byte[] source) {
        if (source.length < minSharedBytes) {
            return super.writeBytes(source);
        }
        sharedArrays.add(new SharedArray(writerIndex(), source));
        sharedBytes += source.length;
        return this;
    }

    /** Returns the number of written bytes that {@link #writerIndex()} does not count. */
    int getSharedBytes() {
        return sharedBytes;
    }

    /** Returns a view of everything written. */
    public ByteBuf getContent() {
        if (sharedBytes == 0) {
            return this;
        }
        List<ByteBuffer> parts = new ArrayList<>();
        int start = 0;
        for (SharedArray shared : sharedArrays) {
            parts.add(nioBuffer(start, shared.writerIndex() - start));
            parts.add(ByteBuffer.wrap(shared.bytes()));
            start = shared.writerIndex();
        }
        parts.add(nioBuffer(start, writerIndex() - start));
        return Unpooled.wrappedBuffer(parts.toArray(ByteBuffer[]::new));
    }
}
