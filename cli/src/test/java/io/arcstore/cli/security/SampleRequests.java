package io.arcstore.cli.security;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.Request;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One well-formed instance of every type of {@link Request}, so that a new type cannot escape the tests. */
final class SampleRequests {
    static final Position POSITION = PositionCodec.encode(Coordinate.parse("users/1"), RootDepths.DEFAULT);
    private static final Map<Type, Object> SAMPLES = Map.of(
            long.class,
            1L,
            Long.class,
            1L,
            int.class,
            1,
            double.class,
            1.0,
            boolean.class,
            true,
            String.class,
            "x",
            byte[].class,
            new byte[] {'1'},
            Position.class,
            POSITION);

    private SampleRequests() {}

    /** Every position in the requests is that of {@code users/1}. */
    static List<Request> createAll() {
        return findRecordTypes(Request.class)
                // Prefixes in the request would make a node refuse it for any token.
                .map(type -> type == ChangeRequest.ReadFeed.class
                        ? new ChangeRequest.ReadFeed("x", 0, null, 1, 0)
                        : (Request) createSample(type))
                .toList();
    }

    private static Stream<Class<?>> findRecordTypes(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(SampleRequests::findRecordTypes)
                : Stream.of(type);
    }

    /** The write of a restore needs another role than that of a client. */
    private static Object createComponent(RecordComponent component) {
        return component.getName().equals("restoreId") ? RestoreRun.NO_ID : createSample(component.getGenericType());
    }

    private static Object createSample(Type type) {
        if (SAMPLES.containsKey(type)) {
            return SAMPLES.get(type);
        }
        if (type instanceof ParameterizedType list) {
            return List.of(createSample(list.getActualTypeArguments()[0]));
        }
        Class<?> concrete = findRecordTypes((Class<?>) type).findFirst().orElseThrow();
        if (concrete.isEnum()) {
            return concrete.getEnumConstants()[0];
        }
        List<RecordComponent> components =
                List.of(Objects.requireNonNull(concrete.getRecordComponents(), "SAMPLES lacks " + type));
        try {
            return concrete.getConstructor(
                            components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(components.stream()
                            .map(component -> component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                                    ? null
                                    : createComponent(component))
                            .toArray());
        } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException("cannot create a " + type, failure);
        }
    }
}
