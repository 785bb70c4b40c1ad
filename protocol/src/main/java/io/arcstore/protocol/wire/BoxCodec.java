package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A boxed primitive, as a list element or a nullable component. It is encoded like the primitive. */
record BoxCodec(String name, BiConsumer<Object, ByteBuf> writer, Function<WireInput, Object> reader)
        implements ValueCodec {
    static BoxCodec create(Class<?> type) {
        if (type == Long.class) {
            return new BoxCodec(
                    "long", (value, output) -> Primitives.writeLong((Long) value, output), Primitives::readLong);
        } else if (type == Integer.class) {
            return new BoxCodec(
                    "int", (value, output) -> Primitives.writeInt((Integer) value, output), Primitives::readInt);
        } else if (type == Double.class) {
            return new BoxCodec(
                    "double",
                    (value, output) -> Primitives.writeDouble((Double) value, output),
                    Primitives::readDouble);
        } else if (type == Boolean.class) {
            return new BoxCodec(
                    "boolean",
                    (value, output) -> Primitives.writeBoolean((Boolean) value, output),
                    Primitives::readBoolean);
        }
        throw new UnsupportedTypeError("no encoding for " + type.getTypeName());
    }

    @Override
    public void write(@Nullable Object value, ByteBuf output) {
        writer.accept(Objects.requireNonNull(value), output);
    }

    @Override
    public Object read(WireInput input) {
        return reader.apply(input);
    }

    @Override
    public String describe(Schema schema) {
        return name;
    }
}
