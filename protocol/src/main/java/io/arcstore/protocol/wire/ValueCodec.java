package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The codec of one reference type. Implementations are records because the JIT compiler treats their fields as
 * constants, and so inlines through nested codecs.
 */
interface ValueCodec {
    ClassValue<ValueCodec> BY_CLASS = new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
            if (type == String.class) {
                return new StringCodec();
            } else if (type == byte[].class) {
                return new BytesCodec();
            } else if (type.isEnum()) {
                return EnumCodec.create(type);
            } else if (type.isRecord()) {
                return RecordCodec.create(type, false);
            } else if (type.isSealed()) {
                return SealedCodec.create(type);
            }
            return BoxCodec.create(type);
        }
    };

    void write(@Nullable Object value, ByteBuf output);

    @Nullable
    Object read(WireInput input);

    /** Returns the name of the type, and adds the definitions that it needs to {@code schema}. */
    String describe(Schema schema);

    static ValueCodec forType(AnnotatedType type) {
        ValueCodec codec;
        if (type.getType() instanceof Class<?> plainType) {
            if (plainType.isRecord() && RecordCodec.findFirstRequired(plainType) == null) {
                throw new UnsupportedTypeError(plainType + " has no required component, so it can only be a variant");
            }
            codec = BY_CLASS.get(plainType);
        } else if (type instanceof AnnotatedParameterizedType generic
                && ((ParameterizedType) type.getType()).getRawType() == List.class) {
            codec = new ListCodec(forType(generic.getAnnotatedActualTypeArguments()[0]));
        } else {
            throw new UnsupportedTypeError("no encoding for " + type.getType().getTypeName());
        }
        return type.isAnnotationPresent(Nullable.class) ? new NullableCodec(codec) : codec;
    }

    /** A length, then the bytes. */
    record BytesCodec() implements ValueCodec {
        @Override
        public void write(@Nullable Object value, ByteBuf output) {
            Primitives.writeBytes((byte[]) Objects.requireNonNull(value), output);
        }

        @Override
        public Object read(WireInput input) {
            return Primitives.readBytes(input);
        }

        @Override
        public String describe(Schema schema) {
            return "bytes";
        }
    }

    /** A length, then UTF-8. */
    record StringCodec() implements ValueCodec {
        @Override
        public void write(@Nullable Object value, ByteBuf output) {
            Primitives.writeBytes(((String) Objects.requireNonNull(value)).getBytes(StandardCharsets.UTF_8), output);
        }

        @Override
        public Object read(WireInput input) {
            return new String(Primitives.readBytes(input), StandardCharsets.UTF_8);
        }

        @Override
        public String describe(Schema schema) {
            return "string";
        }
    }

    /** A boolean, then the value if it is true. */
    record NullableCodec(ValueCodec present) implements ValueCodec {
        @Override
        public void write(@Nullable Object value, ByteBuf output) {
            Primitives.writeBoolean(value != null, output);
            if (value != null) {
                present.write(value, output);
            }
        }

        @Override
        public @Nullable Object read(WireInput input) {
            return Primitives.readBoolean(input) ? present.read(input) : null;
        }

        @Override
        public String describe(Schema schema) {
            return present.describe(schema) + "?";
        }
    }

    /** A count, then the elements. */
    record ListCodec(ValueCodec element) implements ValueCodec {
        /** Beyond this the list grows with the elements actually read, so a false count allocates little. */
        private static final int MAX_INITIAL_CAPACITY = 1024;

        @Override
        public void write(@Nullable Object value, ByteBuf output) {
            List<?> list = (List<?>) Objects.requireNonNull(value);
            Primitives.writeInt(list.size(), output);
            if (list instanceof EncodedList<?> encoded) {
                encoded.writeElements(output);
                return;
            }
            for (int index = 0, size = list.size(); index < size; index++) {
                element.write(list.get(index), output);
            }
        }

        @Override
        public Object read(WireInput input) {
            int count = Primitives.readLength(input);
            if (count == 0) {
                return List.of();
            }
            input.countElements(count);
            boolean allowsNull = element instanceof NullableCodec;
            if (count == 1 && !allowsNull) {
                return List.of(Objects.requireNonNull(element.read(input)));
            }
            @Nullable Object[] elements = new Object[Math.min(count, MAX_INITIAL_CAPACITY)];
            for (int index = 0; index < count; index++) {
                if (index == elements.length) {
                    elements = Arrays.copyOf(elements, Math.min(count, 2 * index));
                }
                elements[index] = element.read(input);
            }
            // A wrapper costs two virtual calls for each access.
            return allowsNull ? Collections.unmodifiableList(Arrays.asList(elements)) : List.of(elements);
        }

        @Override
        public String describe(Schema schema) {
            return "[" + element.describe(schema) + "]";
        }
    }
}
