package io.arcstore.protocol.wire;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * The binary codec of a record, an enum or a sealed interface of records, derived from its declaration. It is
 * thread-safe.
 *
 * <p>A record is its components in order, without names. A component is a {@code long}, {@code int}, {@code boolean},
 * {@code double} (or their boxes), {@code String}, {@code byte[]}, {@code List}, enum, record or sealed interface, and
 * may be {@code @Nullable}. A sealed subtype or enum constant needs a {@link Tag}, so no name
 * is part of the format. A released record can gain only {@link OptionalField}s. A type may contain
 * itself only through a sealed interface.
 *
 * <p>Decoding throws only {@link MalformedMessageException}, allocates in proportion to the input, and returns
 * unmodifiable lists and values that do not refer to the input.
 */
public final class Codec<T> {
    private static final int MIN_SHARED_BYTES = 4 << 10;
    private static final int MAX_RETAINED_SCRATCH_BYTES = 1 << 20;
    private static final ThreadLocal<GatheringBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> new GatheringBuffer(MIN_SHARED_BYTES));

    private final Class<T> type;
    private final int maxElementCount;
    private final LazyCodec<ValueCodec> root;

    private Codec(Class<T> type, int maxElementCount) {
        this.type = type;
        this.maxElementCount = maxElementCount;
        this.root = new LazyCodec<>(ValueCodec.BY_CLASS, type);
    }

    /** Returns the codec of {@code type}. An unsupported component type is reported on first use. */
    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type, Integer.MAX_VALUE);
    }

    /** Returns a codec that refuses a value whose lists have more than {@code count} elements in total. */
    public Codec<T> withMaxElementCount(int count) {
        return new Codec<>(type, count);
    }

    public byte[] encode(T value) {
        return ByteBufUtil.getBytes(writeScratch(value).getContent());
    }

    /** Returns a heap buffer that refers to the large arrays of {@code value} instead of copying them. */
    public ByteBuf encodeShared(T value) {
        GatheringBuffer scratch = writeScratch(value);
        return scratch.getSharedBytes() > 0
                ? scratch.getContent()
                : Unpooled.wrappedBuffer(ByteBufUtil.getBytes(scratch));
    }

    /** The next call of this thread overwrites the result, unless that has shared bytes. */
    private GatheringBuffer writeScratch(T value) {
        GatheringBuffer scratch = SCRATCH.get();
        try {
            write(value, scratch.clear());
            return scratch;
        } finally {
            if (scratch.getSharedBytes() > 0 || scratch.capacity() > MAX_RETAINED_SCRATCH_BYTES) {
                SCRATCH.remove();
            }
        }
    }

    /** Decodes a value that fills {@code bytes}. */
    public T decode(byte[] bytes) {
        return decode(ByteBuffer.wrap(bytes));
    }

    /** Decodes the value at the start of {@code bytes}. */
    public Prefix<T> decodePrefix(byte[] bytes) {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        return new Prefix<>(read(input), ByteBufUtil.getBytes(input));
    }

    /** A decoded value, and the bytes after it. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Prefix<T>(T value, byte[] suffix) {}

    /** Appends {@code value} to {@code output}. */
    public void write(T value, ByteBuf output) {
        root.get().write(value, output);
    }

    /** Reads one value, and leaves the reader index after it. */
    public T read(ByteBuf input) {
        ByteBuffer view = input.nioBuffer();
        T value = readValue(view);
        input.skipBytes(input.readableBytes() - view.remaining());
        return value;
    }

    private T readValue(ByteBuffer input) {
        ValueCodec codec = root.get();
        try {
            return type.cast(Objects.requireNonNull(codec.read(new WireInput(input, maxElementCount))));
        } catch (MalformedMessageException e) {
            throw e;
        } catch (BufferUnderflowException e) {
            throw new MalformedMessageException("truncated " + type.getSimpleName(), e);
        } catch (RuntimeException e) {
            throw new MalformedMessageException("invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }

    /** Reads a value that fills the readable bytes of {@code input}. */
    public T readWhole(ByteBuf input) {
        T value = decode(input.nioBuffer());
        input.skipBytes(input.readableBytes());
        return value;
    }

    T decode(ByteBuffer input) {
        T value = readValue(input);
        if (input.hasRemaining()) {
            throw new MalformedMessageException(input.remaining() + " bytes follow a " + type.getSimpleName());
        }
        return value;
    }

    /** Derives the codec of every reachable type now. On first use, each would take milliseconds of the caller's thread. */
    public void deriveAll() {
        var unused = new Schema(root.get());
    }

    /** Describes every reachable type on one line each, sorted. Equal descriptions mean equal formats. */
    public String describeSchema() {
        return new Schema(root.get()).toString();
    }
}
