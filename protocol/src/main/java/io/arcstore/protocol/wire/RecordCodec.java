package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The components of a record in order. Each direction is one composed method handle, so no component is boxed. All
 * handles have erased types, which lets records share the classes that the JVM generates for them.
 *
 * @param writer {@code (Object, ByteBuf)void}
 * @param reader {@code (WireInput)Object}
 */
record RecordCodec(Class<?> type, MethodHandle writer, MethodHandle reader) implements ValueCodec {
    private static final MethodType WRITER_TYPE = MethodType.methodType(void.class, Object.class, ByteBuf.class);
    private static final MethodType READER_TYPE = MethodType.methodType(Object.class, WireInput.class);

    static RecordCodec create(Class<?> type) {
        try {
            return compose(type, type.getRecordComponents(), MethodHandles.lookup());
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedTypeError("cannot access the components of " + type, e);
        }
    }

    private static RecordCodec compose(Class<?> type, RecordComponent[] components, MethodHandles.Lookup lookup)
            throws ReflectiveOperationException {
        Class<?>[] componentTypes = new Class<?>[components.length];
        for (int index = 0; index < components.length; index++) {
            componentTypes[index] = components[index].getType();
        }
        Constructor<?> constructor = type.getDeclaredConstructor(componentTypes);
        constructor.setAccessible(true);
        MethodHandle reader = MethodHandles.dropArguments(
                erase(lookup.unreflectConstructor(constructor)), components.length, WireInput.class);
        MethodHandle writer = MethodHandles.empty(WRITER_TYPE);

        // A fold runs its combiner before its target, so wrapping from the last component yields declaration order.
        for (int index = components.length - 1; index >= 0; index--) {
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
            Method accessor = components[index].getAccessor();
            accessor.setAccessible(true);
            writer = MethodHandles.foldArguments(
                    writer, MethodHandles.filterArguments(componentWriter, 0, erase(lookup.unreflect(accessor))));
            reader = MethodHandles.foldArguments(reader, index, componentReader);
        }
        return new RecordCodec(type, writer, reader);
    }

    private static MethodHandle erase(MethodHandle handle) {
        return handle.asType(handle.type().erase());
    }

    @Override
    public void write(@Nullable Object value, ByteBuf output) {
        try {
            writer.invokeExact(value, output);
        } catch (Throwable e) {
            throw toUnchecked(e);
        }
    }

    @Override
    public Object read(WireInput input) {
        try {
            return (Object) reader.invokeExact(input);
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
                definition.add(component.getName() + ": " + typeName);
            }
            return definition.toString();
        });
    }
}
