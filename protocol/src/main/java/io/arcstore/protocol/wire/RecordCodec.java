package io.arcstore.protocol.wire;

import io.arcstore.model.format.OptionalField;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OptionalFields} of a record, then its required components in order. Each direction is one composed method
 * handle, so no required component is boxed. All handles have erased types, which lets records share the classes that the
 * JVM generates for them.
 *
 * @param writer {@code (Object, ByteBuf)void}
 * @param reader {@code (WireInput, Object[] optionalValues)Object}
 */
record RecordCodec(Class<?> type, OptionalFields optionalFields, MethodHandle writer, MethodHandle reader)
        implements ValueCodec {
    private static final MethodType WRITER_TYPE = MethodType.methodType(void.class, Object.class, ByteBuf.class);
    private static final MethodType READER_TYPE = MethodType.methodType(Object.class, WireInput.class);

    /** {@code isVariant} says that a tag separates the optional fields from the required components. */
    static RecordCodec create(Class<?> type, boolean isVariant) {
        try {
            return compose(type, isVariant ? 0 : computeLevel(type), MethodHandles.lookup());
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedTypeError("cannot access the components of " + type, e);
        }
    }

    private static int computeLevel(Class<?> type) {
        RecordComponent first = findFirstRequired(type);
        if (first == null || first.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
            return 0;
        }
        Class<?> firstType = first.getType();
        if (firstType == double.class || firstType == Double.class) {
            throw new UnsupportedTypeError(type
                    + " starts with a double, which can equal the marker of an optional field; reorder its components");
        }
        if (firstType.isRecord()) {
            return 1 + computeLevel(firstType);
        }
        return firstType.isInterface() && firstType.isSealed() ? 1 : 0;
    }

    static @Nullable RecordComponent findFirstRequired(Class<?> type) {
        for (RecordComponent component : type.getRecordComponents()) {
            if (!component.isAnnotationPresent(OptionalField.class)) {
                return component;
            }
        }
        return null;
    }

    static Constructor<?> getConstructor(Class<?> type) {
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor;
        } catch (NoSuchMethodException e) {
            throw new UnsupportedTypeError("cannot access the constructor of " + type, e);
        }
    }

    private static RecordCodec compose(Class<?> type, int level, MethodHandles.Lookup lookup)
            throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Constructor<?> constructor = getConstructor(type);
        Class<?>[] componentTypes = constructor.getParameterTypes();
        MethodHandle reader = MethodHandles.dropArguments(
                erase(lookup.unreflectConstructor(constructor)), components.length, WireInput.class, Object[].class);
        MethodHandle writer = MethodHandles.empty(WRITER_TYPE);
        List<OptionalFields.Field> optionalFields = new ArrayList<>();

        // A fold runs its combiner before its target, so wrapping from the last component yields declaration order.
        for (int index = components.length - 1; index >= 0; index--) {
            Method accessorMethod = components[index].getAccessor();
            accessorMethod.setAccessible(true);
            MethodHandle accessor = erase(lookup.unreflect(accessorMethod));
            if (components[index].isAnnotationPresent(OptionalField.class)) {
                reader = MethodHandles.foldArguments(
                        reader,
                        index,
                        createOptionalGetter(
                                optionalFields.size(), accessor.type().returnType()));
                optionalFields.add(OptionalFields.Field.create(components[index], accessor));
                continue;
            }
            MethodHandle componentWriter;
            MethodHandle componentReader;
            if (componentTypes[index].isPrimitive()) {
                componentWriter = Primitives.findWriter(componentTypes[index]);
                componentReader = Primitives.findReader(componentTypes[index]);
            } else {
                ValueCodec codec = ValueCodec.forType(components[index].getAnnotatedType());
                componentWriter = lookup.findVirtual(ValueCodec.class, "write", WRITER_TYPE)
                        .bindTo(codec);
                componentReader = lookup.findVirtual(ValueCodec.class, "read", READER_TYPE)
                        .bindTo(codec);
            }
            writer = MethodHandles.foldArguments(writer, MethodHandles.filterArguments(componentWriter, 0, accessor));
            reader = MethodHandles.foldArguments(reader, index, componentReader);
        }
        return new RecordCodec(type, OptionalFields.create(type, level, optionalFields), writer, reader);
    }

    /** Returns {@code (WireInput, Object[] optionalValues)valueType}, which selects {@code optionalValues[index]}. */
    private static MethodHandle createOptionalGetter(int index, Class<?> valueType) {
        MethodHandle getter = MethodHandles.insertArguments(MethodHandles.arrayElementGetter(Object[].class), 1, index);
        return MethodHandles.dropArguments(
                getter.asType(getter.type().changeReturnType(valueType)), 0, WireInput.class);
    }

    private static MethodHandle erase(MethodHandle handle) {
        return handle.asType(handle.type().erase());
    }

    @Override
    public void write(@Nullable Object value, ByteBuf output) {
        writeOptional(value, output);
        writeRequired(value, output);
    }

    void writeOptional(@Nullable Object value, ByteBuf output) {
        try {
            optionalFields.write(value, output);
        } catch (Throwable e) {
            throw toUnchecked(e);
        }
    }

    void writeRequired(@Nullable Object value, ByteBuf output) {
        try {
            writer.invokeExact(value, output);
        } catch (Throwable e) {
            throw toUnchecked(e);
        }
    }

    @Override
    public Object read(WireInput input) {
        return readRequired(input, optionalFields.read(input));
    }

    Object readRequired(WireInput input, @Nullable Object[] optionalValues) {
        try {
            return (Object) reader.invokeExact(input, optionalValues);
        } catch (Throwable e) {
            throw toUnchecked(e);
        }
    }

    /** Accessors and canonical constructors cannot declare checked exceptions. */
    private static RuntimeException toUnchecked(Throwable failure) {
        if (failure instanceof Error error) {
            throw error;
        }
        return (RuntimeException) failure;
    }

    @Override
    public String describe(Schema schema) {
        return schema.define(type, () -> {
            StringJoiner definition = new StringJoiner(", ", "(", ")");
            for (RecordComponent component : type.getRecordComponents()) {
                String typeName = component.getType().isPrimitive()
                        ? component.getType().getName()
                        : ValueCodec.forType(component.getAnnotatedType()).describe(schema);
                OptionalField optional = component.getAnnotation(OptionalField.class);
                String suffix = optional == null ? "" : Schema.describeNumber(optional.value(), component);
                definition.add(component.getName() + ": " + typeName + suffix);
            }
            return definition.toString();
        });
    }
}
