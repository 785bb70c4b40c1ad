package io.arcstore.protocol.wire;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.RowKey;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Generates values of any encodable type by reflection, so that new message types are tested without a change here. */
final class RandomValues {
    private final Random random;

    RandomValues(long seed) {
        random = new Random(seed);
    }

    <T> T createValue(Class<T> type) {
        return type.cast(createPlainValue(type));
    }

    private Object createComponent(AnnotatedType type) {
        if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
            return null;
        }
        if (type instanceof AnnotatedParameterizedType listType) {
            List<Object> list = new ArrayList<>();
            for (int count = random.nextInt(3); count > 0; count--) {
                list.add(createComponent(listType.getAnnotatedActualTypeArguments()[0]));
            }
            return list;
        }
        return createPlainValue((Class<?>) type.getType());
    }

    private Object createPlainValue(Class<?> type) {
        if (type == Coordinate.class) {
            return Coordinate.parse("users/" + random.nextInt());
        }
        if (type == RowKey.class) {
            return new RowKey(
                    KeyFamily.CHANGE, random.nextInt(1 << 30), createValue(Position.class), createValue(byte[].class));
        }
        if (type == long.class || type == Long.class) {
            return random.nextLong() >> random.nextInt(Long.SIZE);
        } else if (type == int.class || type == Integer.class) {
            return random.nextInt() >> random.nextInt(Integer.SIZE);
        } else if (type == boolean.class || type == Boolean.class) {
            return random.nextBoolean();
        } else if (type == double.class || type == Double.class) {
            return random.nextGaussian();
        } else if (type == String.class) {
            return "né😀".repeat(random.nextInt(3));
        } else if (type == byte[].class) {
            byte[] bytes = new byte[Position.HASH_BYTES + random.nextInt(8)];
            random.nextBytes(bytes);
            return bytes;
        } else if (type.isEnum()) {
            return chooseElement(type.getEnumConstants());
        } else if (type.isSealed()) {
            return createPlainValue(chooseElement(type.getPermittedSubclasses()));
        }
        return createRecord(type);
    }

    private Object createRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Object[] values = Arrays.stream(components)
                .map(component -> createComponent(component.getAnnotatedType()))
                .toArray();
        try {
            return type.getDeclaredConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot construct " + type, e);
        }
    }

    private <T> T chooseElement(T[] elements) {
        return elements[random.nextInt(elements.length)];
    }
}
