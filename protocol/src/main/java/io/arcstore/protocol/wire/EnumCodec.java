package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The tag of an enum constant. */
@SuppressWarnings("EnumOrdinal") // The ordinal only indexes tables of this process.
record EnumCodec(Class<?> type, List<Enum<?>> constants, TagTable tags) implements ValueCodec {
    static EnumCodec create(Class<?> type) {
        List<Enum<?>> constants = List.of((Enum<?>[]) type.getEnumConstants());
        return new EnumCodec(
                type,
                constants,
                new TagTable(type, constants.stream().map(EnumCodec::getField).toList()));
    }

    static Field getField(Enum<?> constant) {
        try {
            return constant.getDeclaringClass().getField(constant.name());
        } catch (NoSuchFieldException e) {
            throw new UnsupportedTypeError("cannot access the constant " + constant, e);
        }
    }

    @Override
    public void write(@Nullable Object value, ByteBuf output) {
        tags.writeTag(((Enum<?>) Objects.requireNonNull(value)).ordinal(), output);
    }

    @Override
    public Object read(WireInput input) {
        return constants.get(tags.readIndex(input));
    }

    @Override
    public String describe(Schema schema) {
        return schema.defineAlternatives(
                type,
                constants.size(),
                index -> tags.describeTag(index, constants.get(index).name()));
    }
}
