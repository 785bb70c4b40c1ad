package io.arcstore.cli.data;

import io.arcstore.routing.Subring;
import java.util.regex.Pattern;

/** Parses {@code PATH[,NAME=VALUE]...}. Any comma that does not precede {@code NAME=} belongs to a path or a value. */
final class SubringParser {
    private static final Pattern SEPARATOR = Pattern.compile(",(?=[a-z]+=)");

    private SubringParser() {}

    static Subring parseSubring(String argument) {
        String[] parts = SEPARATOR.split(argument, -1);
        Subring subring = Subring.of(parts[0]);
        for (int index = 1; index < parts.length; index++) {
            String[] setting = parts[index].split("=", 2);
            subring = applySetting(subring, setting[0], setting[1]);
        }
        return subring;
    }

    private static Subring applySetting(Subring subring, String name, String value) {
        return switch (name) {
            case "depth" -> subring.withDepth(parseCount(name, value));
            case "limit" -> subring.withLimit(parseCount(name, value));
            case "order" ->
                switch (value) {
                    case "asc" -> subring;
                    case "desc" -> subring.withDescendingOrder();
                    default -> throw new IllegalArgumentException("order is '" + value + "'; expected asc or desc");
                };
            case "after" -> subring.withAfter(value);
            case "before" -> subring.withBefore(value);
            case "cursor" -> subring.withCursor(value);
            default ->
                throw new IllegalArgumentException(
                        "'" + name + "' is unknown; expected depth, limit, order, after, before or cursor");
        };
    }

    private static int parseCount(String name, String value) {
        if (!value.matches("[0-9]{1,9}")) {
            throw new IllegalArgumentException(name + " is '" + value + "'; expected an integer from 0 to 999999999");
        }
        return Integer.parseInt(value);
    }
}
