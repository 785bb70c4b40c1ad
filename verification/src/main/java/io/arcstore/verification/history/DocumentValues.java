package io.arcstore.verification.history;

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
