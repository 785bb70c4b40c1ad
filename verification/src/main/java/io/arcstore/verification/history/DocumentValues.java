package io.arcstore.verification.history;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Document values in the model: a JSON object is a tree, and anything else is opaque text. Nodes are never mutated. */
final class DocumentValues {
    private DocumentValues() {}

    static JsonNode parseValue(String text) {
        if (text.stripLeading().startsWith("{")) {
            try {
                return JsonMapper.shared().readTree(text);
            } catch (JacksonException _) {
                // A read may return corrupt text; it must reach the comparison and fail there.
            }
        }
        return new StringNode(text);
    }

    static void validatePatch(String text) {
        JsonNode patch = parseValue(text);
        if (!patch.isObject() || patch.valueStream().anyMatch(JsonNode::isObject)) {
            throw new IllegalArgumentException("the value of a patch must be a flat JSON object, but is " + text);
        }
    }

    /** Returns whether {@code predicate} holds for {@code document}, which is null if it is absent. */
    static boolean matchesPredicate(@Nullable JsonNode document, Mutation.Predicate predicate) {
        JsonNode member =
                document == null || predicate.member().isEmpty() ? document : document.get(predicate.member());
        Integer number = member != null && member.isInt() ? member.intValue() : null;
        return switch (predicate.operator()) {
            case EXISTS -> member != null;
            case EQ -> number != null && number == predicate.value();
            case NE -> number == null || number != predicate.value();
            case LT -> number != null && number < predicate.value();
            case LE -> number != null && number <= predicate.value();
            case GT -> number != null && number > predicate.value();
            case GE -> number != null && number >= predicate.value();
        };
    }

    /** Returns the document after {@code increment}, or null if a bound or the type of a value forbids it. */
    static @Nullable JsonNode applyIncrement(@Nullable JsonNode document, Mutation.Increment increment) {
        ObjectNode result = JsonMapper.shared().createObjectNode();
        if (document instanceof ObjectNode object) {
            result.setAll(object);
        } else if (document != null) {
            return null;
        }
        JsonNode member = result.get(increment.member());
        if (member != null && !member.isInt()) {
            return null;
        }
        int sum = Math.addExact(member == null ? 0 : member.intValue(), increment.amount());
        return sum < increment.min() || sum > increment.max() ? null : result.put(increment.member(), sum);
    }

    /** Applies a flat RFC 7396 merge patch. */
    static JsonNode applyPatch(JsonNode target, JsonNode patch) {
        ObjectNode result = JsonMapper.shared().createObjectNode();
        if (target instanceof ObjectNode object) {
            result.setAll(object);
        }
        patch.forEachEntry((name, value) -> {
            if (value.isNull()) {
                result.remove(name);
            } else {
                result.set(name, value);
            }
        });
        return result;
    }
}
