package io.arcstore.protocol.wire;

import io.arcstore.model.Since;
import java.lang.reflect.AnnotatedElement;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The text description of every type that a codec can reach. */
final class Schema {
    private final Map<String, String> definitions = new TreeMap<>();

    Schema(ValueCodec root) {
        root.describe(this);
    }

    /** Adds the definition of {@code type} unless it is present or being computed, and returns the name of the type. */
    String define(Class<?> type, Supplier<String> definition) {
        String name =
                type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
        if (definitions.putIfAbsent(name, "") == null) {
            definitions.put(name, definition.get());
        }
        return name;
    }

    String defineAlternatives(Class<?> type, int count, IntFunction<String> alternative) {
        return define(
                type,
                () -> IntStream.range(0, count).mapToObj(alternative).sorted().collect(Collectors.joining(" | ")));
    }

    /** Returns {@code #number}, followed by {@code @version} if {@code element} has a {@link Since}. */
    static String describeNumber(int number, AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return "#" + number + (since == null ? "" : "@" + since.value().getFormatVersion());
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        definitions.forEach((name, definition) ->
                text.append(name).append(" = ").append(definition).append('\n'));
        return text.toString();
    }
}
