package io.arcstore.protocol.wire;

import io.arcstore.model.format.OptionalField;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OptionalField}s of a record. Each one that differs from its default precedes the record as {@link #MARKER},
 * the level, the field number, a 4-byte length and the value.
 *
 * <p>No value starts with the marker and a level: as an integer that is a padded encoding, which no writer produces, and
 * it is neither a boolean nor a tag. A record without such fields therefore needs no terminator and no length.
 *
 * @param level how many other records start at the same byte, nested as first components. It tells a reader which of them
 *     owns a field, even one that it does not know.
 */
@SuppressWarnings("ArrayRecordComponent")
record OptionalFields(
        int level, List<Field> fields, @Nullable Object[] defaults) {
    private static final short MARKER = (short) 0xFC00;

    private static final Map<Class<?>, Object> DEFAULTS = Map.ofEntries(
            Map.entry(long.class, 0L),
            Map.entry(int.class, 0),
            Map.entry(double.class, 0.0),
            Map.entry(boolean.class, false),
            Map.entry(String.class, ""),
            Map.entry(byte[].class, new byte[0]),
            Map.entry(List.class, List.of()));

    /** {@code accessor} is {@code (Object)Object}. */
    record Field(
            int number,
            MethodHandle accessor,
            ValueCodec codec,
            @Nullable Object defaultValue) {
        static Field create(RecordComponent component, MethodHandle accessor) {
            Class<?> type = component.getType();
            ValueCodec codec = type.isPrimitive()
                    ? BoxCodec.create(MethodType.methodType(type).wrap().returnType())
                    : ValueCodec.forType(component.getAnnotatedType());
            if (!(codec instanceof ValueCodec.NullableCodec) && !DEFAULTS.containsKey(type)) {
                throw new UnsupportedTypeError("the optional field " + component.getName() + " of "
                        + component.getDeclaringRecord() + " has no default; annotate its type with @Nullable");
            }
            return new Field(
                    component.getAnnotation(OptionalField.class).value(),
                    accessor.asType(MethodType.genericMethodType(1)),
                    codec,
                    getDefault(component));
        }
    }

    static @Nullable Object getDefault(RecordComponent component) {
        return component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                ? null
                : DEFAULTS.get(component.getType());
    }

    static OptionalFields create(Class<?> type, int level, List<Field> fields) {
        if (fields.stream().map(Field::number).distinct().count() < fields.size()) {
            throw new UnsupportedTypeError("two optional fields of " + type + " have the same number");
        }
        return new OptionalFields(
                level,
                List.copyOf(fields),
                fields.stream().map(Field::defaultValue).toArray());
    }

    void write(@Nullable Object record, ByteBuf output) throws Throwable {
        for (int index = 0; index < defaults.length; index++) {
            Field field = fields.get(index);
            Object value = (Object) field.accessor().invokeExact(record);
            if (!Objects.deepEquals(defaults[index], value)) {
                Primitives.writeInt(field.number(), output.writeShort(MARKER).writeByte(level));
                Primitives.writeWithLength(output, () -> field.codec().write(value, output));
            }
        }
    }

    /** Returns the value of each of {@link #fields}, in an array that the caller must not modify. */
    @Nullable
    Object[] read(WireInput input) {
        return isAtField(input.buffer) ? readPresentFields(input) : defaults;
    }

    private boolean isAtField(ByteBuffer buffer) {
        int position = buffer.position();
        return buffer.limit() - position > Short.BYTES
                && buffer.getShort(position) == MARKER
                && buffer.get(position + Short.BYTES) == level;
    }

    private @Nullable Object[] readPresentFields(WireInput input) {
        ByteBuffer buffer = input.buffer;
        int limit = buffer.limit();
        @Nullable Object[] values = defaults.clone();
        do {
            buffer.position(buffer.position() + Short.BYTES + 1);
            int number = Primitives.readInt(input);
            int length = Primitives.checkLength(buffer.getInt(), input);
            buffer.limit(buffer.position() + length);
            for (int index = 0; index < values.length; index++) {
                if (fields.get(index).number() == number) {
                    values[index] = fields.get(index).codec().read(input);
                }
            }
            buffer.position(buffer.limit()).limit(limit);
        } while (isAtField(buffer));
        return values;
    }
}
