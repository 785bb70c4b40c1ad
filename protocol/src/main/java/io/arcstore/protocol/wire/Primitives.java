package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;

/**
 * The encoding of scalars. An integer is stored plus one, so that -1 is small. Up to 251 that is a single byte;
 * otherwise the first byte says whether 2, 3, 4 or 8 big-endian bytes follow. A hash takes 9 bytes and no loop.
 */
final class Primitives {
    private static final int PREFIX_16_BITS = 252;
    private static final int PREFIX_24_BITS = 253;
    private static final int PREFIX_32_BITS = 254;
    private static final int PREFIX_64_BITS = 255;

    private Primitives() {}

    /** Returns the {@code (type, ByteBuf)void} method of this class for the primitive {@code type}. */
    static MethodHandle findWriter(Class<?> type) {
        return findMethod("write", type, MethodType.methodType(void.class, type, ByteBuf.class));
    }

    /** Returns the {@code (WireInput)type} method of this class for the primitive {@code type}. */
    static MethodHandle findReader(Class<?> type) {
        return findMethod("read", type, MethodType.methodType(type, WireInput.class));
    }

    private static MethodHandle findMethod(String verb, Class<?> type, MethodType methodType) {
        String typeName = type.getName();
        String name = verb + Character.toUpperCase(typeName.charAt(0)) + typeName.substring(1);
        try {
            return MethodHandles.lookup().findStatic(Primitives.class, name, methodType);
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedTypeError("no encoding for " + typeName, e);
        }
    }

    static void writeLong(long value, ByteBuf output) {
        long biased = value + 1;
        if (biased >>> 32 != 0) {
            output.writeByte(PREFIX_64_BITS).writeLong(biased);
        } else if (biased < PREFIX_16_BITS) {
            output.writeByte((int) biased);
        } else if (biased < 1 << 16) {
            output.writeMedium(PREFIX_16_BITS << 16 | (int) biased);
        } else if (biased < 1 << 24) {
            output.writeInt(PREFIX_24_BITS << 24 | (int) biased);
        } else {
            output.writeByte(PREFIX_32_BITS).writeInt((int) biased);
        }
    }

    static long readLong(WireInput input) {
        ByteBuffer buffer = input.buffer;
        int first = Byte.toUnsignedInt(buffer.get());
        long biased = switch (first) {
            case PREFIX_16_BITS -> Short.toUnsignedInt(buffer.getShort());
            case PREFIX_24_BITS -> Byte.toUnsignedInt(buffer.get()) << 16 | Short.toUnsignedInt(buffer.getShort());
            case PREFIX_32_BITS -> Integer.toUnsignedLong(buffer.getInt());
            case PREFIX_64_BITS -> buffer.getLong();
            default -> first;
        };
        return biased - 1;
    }

    static void writeInt(int value, ByteBuf output) {
        writeLong(value, output);
    }

    static int readInt(WireInput input) {
        return Math.toIntExact(readLong(input));
    }

    static void writeBoolean(boolean value, ByteBuf output) {
        output.writeBoolean(value);
    }

    static boolean readBoolean(WireInput input) {
        int value = Byte.toUnsignedInt(input.buffer.get());
        if (value > 1) {
            throw new MalformedMessageException("boolean is " + value + "; expected 0 or 1");
        }
        return value == 1;
    }

    static void writeDouble(double value, ByteBuf output) {
        output.writeDouble(value);
    }

    static double readDouble(WireInput input) {
        return input.buffer.getDouble();
    }

    static void writeBytes(byte[] value, ByteBuf output) {
        writeInt(value.length, output);
        output.writeBytes(value);
    }

    static byte[] readBytes(WireInput input) {
        byte[] value = new byte[readLength(input)];
        input.buffer.get(value);
        return value;
    }

    /** Appends what {@code writer} writes to {@code output}, after its length in 4 bytes. */
    static void writeWithLength(ByteBuf output, Runnable writer) {
        int lengthIndex = output.writerIndex();
        int start = countWrittenBytes(output.writeInt(0));
        writer.run();
        output.setInt(lengthIndex, countWrittenBytes(output) - start);
    }

    private static int countWrittenBytes(ByteBuf output) {
        return output.writerIndex() + (output instanceof GatheringBuffer gathering ? gathering.getSharedBytes() : 0);
    }

    /** Reads a count of items that take at least one byte each. */
    static int readLength(WireInput input) {
        return checkLength(readLong(input), input);
    }

    static int checkLength(long length, WireInput input) {
        if (length < 0 || length > input.buffer.remaining()) {
            throw new MalformedMessageException(
                    "length is " + length + ", but " + input.buffer.remaining() + " bytes remain");
        }
        return (int) length;
    }
}
