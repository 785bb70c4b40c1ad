package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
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

    /** Returns an encoded copy of {@code elements}, for a list that is sent several times. */
    public static <T> EncodedList<T> encodeElements(Codec<T> codec, List<T> elements) {
        ByteBuf output = Unpooled.buffer();
        int[] ranges = new int[2 * elements.size()];
        for (int index = 0; index < elements.size(); index++) {
            ranges[2 * index] = output.writerIndex();
            codec.write(elements.get(index), output);
            ranges[2 * index + 1] = output.writerIndex();
        }
        return new EncodedList<>(codec, output.array(), ranges, elements.size());
    }

    @Override
    public T get(int index) {
        int start = ranges[2 * Objects.checkIndex(index, size)];
        return codec.decode(ByteBuffer.wrap(bytes, start, ranges[2 * index + 1] - start));
    }

    @Override
    public int size() {
        return size;
    }

    public long getEncodedBytes() {
        long byteCount = 0;
        for (int index = 0; index < 2 * size; index += 2) {
            byteCount += ranges[index + 1] - ranges[index];
        }
        return byteCount;
    }

    void writeElements(ByteBuf output) {
        for (int index = 0; index < 2 * size; index += 2) {
            output.writeBytes(bytes, ranges[index], ranges[index + 1] - ranges[index]);
        }
    }
}
