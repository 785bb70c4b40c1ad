package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.AbstractList;
import java.util.Objects;

/** A list whose elements are already encoded, so that writing it only copies bytes. Nobody modifies its arrays. */
public final class EncodedList<T> extends AbstractList<T> {
    private final Codec<T> codec;
    private final byte[] bytes;
    private final int[] ranges;
    private final int size;

    /** Element {@code i} is the bytes from {@code ranges[2 * i]} to {@code ranges[2 * i + 1]}, as {@code codec} wrote them. */
    public EncodedList(Codec<T> codec, byte[] bytes, int[] ranges, int size) {
        this.codec = codec;
        this.bytes = bytes;
        this.ranges = ranges;
        this.size = size;
    }

    @Override
    public T get(int index) {
        int start = ranges[2 * Objects.checkIndex(index, size)];
        return codec.readWhole(Unpooled.wrappedBuffer(bytes, start, ranges[2 * index + 1] - start));
    }

    @Override
    public int size() {
        return size;
    }

    void writeElements(ByteBuf output) {
        for (int index = 0; index < 2 * size; index += 2) {
            output.writeBytes(bytes, ranges[index], ranges[index + 1] - ranges[index]);
        }
    }
}
