package io.arcstore.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Renders {@code docs/reference/http.md} from the OpenAPI description. */
final class HttpReference {
    private static final String DESCRIPTION_FILE = "server/src/main/resources/io/arcstore/server/gateway/openapi.json";
    private static final String INTRODUCTION = """
            # HTTP routes

            `scripts/update-reference` generates this page from the OpenAPI 3.1 description, which every node and gateway serves at `/openapi.json`.
            A route needs the header `Authorization: Bearer TOKEN` unless it says otherwise.
            [HTTP protocol](http-protocol.md) has the rules that all routes share, and [errors](errors.md) explains the statuses.""";
    private static final List<Map.Entry<String, String>> CONSTRAINT_LABELS = List.of(
            Map.entry("default", "Default"),
            Map.entry("minimum", "Minimum"),
            Map.entry("maximum", "Maximum"),
            Map.entry("maxLength", "Maximum length"),
            Map.entry("maxItems", "Maximum length"),
            Map.entry("pattern", "Pattern"));

    private final JsonNode description;
    private final List<String> blocks = new ArrayList<>(List.of(INTRODUCTION));

    private HttpReference(JsonNode description) {
        this.description = description;
    }

    static String renderPage(Path repositoryRoot) throws IOException {
        return new HttpReference(readDescription(repositoryRoot)).renderBlocks();
    }

    /** Returns each error code of the description with its status, as a pattern for its row in {@code errors.md}. */
    static List<String> listErrorRowPatterns(Path repositoryRoot) throws IOException {
        HttpReference reference = new HttpReference(readDescription(repositoryRoot));
        return reference.description.get("paths").findValues("responses").stream()
                .flatMap(JsonNode::propertyStream)
                .flatMap(response -> reference
                        .resolveReference(response.getValue())
                        .at("/content/application~1json/schema/properties/error/enum")
                        .valueStream()
                        .map(code -> "`" + code.asString() + "` \\| [0-9, ]*" + response.getKey()))
                .distinct()
                .toList();
    }

    private static JsonNode readDescription(Path repositoryRoot) throws IOException {
        return JsonMapper.shared().readTree(Files.readString(repositoryRoot.resolve(DESCRIPTION_FILE)));
    }

    private String renderBlocks() {
        description.get("paths").forEachEntry((path, item) -> {
            if (!path.startsWith("/dashboard")) {
                item.propertyStream()
                        .filter(entry -> entry.getValue().has("operationId"))
                        .forEach(entry -> addRoute(entry.getKey(), path, item, entry.getValue()));
            }
        });
        blocks.add("## Schemas");
        description.at("/components/schemas").forEachEntry(this::addSchema);
        return String.join("\n\n", blocks) + "\n";
    }

    private void addRoute(String method, String path, JsonNode pathItem, JsonNode operation) {
        blocks.add("## " + method.toUpperCase(Locale.ROOT) + " " + path);
        blocks.add(operation.get("summary").asString() + (operation.has("security") ? " It needs no token." : ""));
        addTable(
                "| Parameter | In | Type | Meaning |\n|---|---|---|---|",
                Stream.of(pathItem, operation)
                        .flatMap(owner -> owner.path("parameters").valueStream())
                        .map(this::resolveReference)
                        .map(parameter -> "| `%s` | %s | %s | %s |"
                                .formatted(
                                        parameter.get("name").asString(),
                                        parameter.get("in").asString(),
                                        renderType(parameter.get("schema")),
                                        renderMeaning(parameter, parameter.get("schema"))))
                        .toList());
        List<String> items = new ArrayList<>();
        if (operation.has("requestBody")) {
            items.add("- Request: " + renderContent(operation.get("requestBody")));
        }
        items.add("- Response: " + renderContent(operation.at("/responses/200")));
        operation
                .at("/responses/200/headers")
                .properties()
                .forEach(header -> items.add("- Response header `%s`: %s"
                        .formatted(
                                header.getKey(),
                                header.getValue().get("description").asString())));
        items.add("- Statuses: " + String.join(", ", operation.get("responses").propertyNames()));
        blocks.add(String.join("\n", items));
    }

    private void addSchema(String name, JsonNode schema) {
        blocks.add("### " + name);
        String meaning = renderMeaning(schema, schema);
        String text = schema.has("properties") ? meaning : ("Type: " + renderType(schema) + ". " + meaning).strip();
        if (!text.isEmpty()) {
            blocks.add(text);
        }
        addTable(
                "| Field | Type | Required | Meaning |\n|---|---|---|---|",
                listFieldRows("", schema).toList());
        schema.path("examples").forEach(example -> blocks.add("```json\n" + example + "\n```"));
    }

    private void addTable(String header, List<String> rows) {
        if (!rows.isEmpty()) {
            blocks.add(header + "\n" + String.join("\n", rows));
        }
    }

    private JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? description.at(node.get("$ref").asString().substring(1)) : node;
    }

    /** Lists the fields of {@code schema}, each followed by those of the unnamed objects that it holds. */
    private static Stream<String> listFieldRows(String prefix, JsonNode schema) {
        return schema.path("properties").propertyStream().flatMap(property -> {
            String name = prefix + property.getKey();
            JsonNode field = property.getValue();
            boolean isRequired = schema.path("required")
                    .valueStream()
                    .anyMatch(required -> required.asString().equals(property.getKey()));
            return Stream.concat(
                    Stream.of("| `%s` | %s | %s | %s |"
                            .formatted(name, renderType(field), isRequired ? "Yes" : "", renderMeaning(field, field))),
                    field.has("items")
                            ? listFieldRows(name + "[].", field.get("items"))
                            : listFieldRows(name + ".", field));
        });
    }

    private static String renderContent(JsonNode body) {
        return body.get("content")
                .propertyStream()
                .map(content -> (content.getValue().has("schema")
                                ? renderType(content.getValue().get("schema")) + " as "
                                : "")
                        + "`" + content.getKey() + "`")
                .collect(joining(" or "));
    }

    private static String renderType(JsonNode schema) {
        if (schema.has("$ref")) {
            String name = schema.get("$ref").asString().replaceFirst(".*/", "");
            return "[" + name + "](#" + name.toLowerCase(Locale.ROOT) + ")";
        }
        if (schema.has("oneOf")) {
            return schema.get("oneOf")
                    .valueStream()
                    .map(HttpReference::renderType)
                    .collect(joining(" or "));
        }
        if (schema.has("enum") || schema.has("const")) {
            return listValues(schema.has("enum") ? schema.get("enum") : schema.get("const"))
                    .map(value -> "`" + value + "`")
                    .collect(joining(", "));
        }
        if (!schema.has("type")) {
            return "any";
        }
        return listValues(schema.get("type"))
                .map(type -> type.equals("array") ? "array of " + renderType(schema.get("items")) : type)
                .collect(joining(" or "));
    }

    private static Stream<String> listValues(JsonNode valueOrArray) {
        return (valueOrArray.isArray() ? valueOrArray.valueStream() : Stream.of(valueOrArray)).map(JsonNode::asString);
    }

    private static String renderMeaning(JsonNode describedNode, JsonNode schema) {
        return Stream.concat(
                        Stream.of(describedNode.path("description").asString("").replace("*", "\\*")),
                        CONSTRAINT_LABELS.stream()
                                .filter(label -> schema.has(label.getKey()))
                                .map(label -> label.getValue() + ": `" + schema.get(label.getKey()) + "`."))
                .collect(joining(" "))
                .strip();
    }
}
