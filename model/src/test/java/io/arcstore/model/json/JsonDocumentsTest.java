package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class JsonDocumentsTest {
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final List<String> NAMES = List.of("a", "\\u0061", "b", "é", "😀", "\\ud83d\\ude00", "", "q\\\"");
    private static final List<String> SCALARS =
            List.of("null", "null", "true", "false", "-0", "1.50", "1E+2", "12", "\"\"", "\"é\\n\\udc00😀\"");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                " ",
                "{",
                "{}}",
                "{} {}",
                "1 2",
                "[1,]",
                "{\"a\":1,}",
                "{'a':1}",
                "01",
                "+1",
                "1.",
                ".5",
                "-",
                "NaN",
                "nul",
                "truex",
                "{\"\\ud80\":1}",
                "{\"\\ud80g\":1}",
                "1x",
                "[1x]",
                "\"a",
                "\"\\x\"",
                "\"\\u12\"",
                "\"a\nb\"",
                "//\n1",
                "\uFEFF{}",
                "{}\0",
                "\u00A0{}",
                "[\u001E1]",
                "\"\\u００41\"",
                "\"\\u\u0130\u0130\u0130\u0130\"",
                "[true\u00e9]"
            })
    void malformedJsonIsRefused(String json) {
        assertRefused(json.getBytes(UTF_8), ErrorCode.INVALID_DOCUMENT, "document ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"22c0af22", "22eda08022", "22f490808022", "22ff22", "22e282"})
    void malformedUtf8IsRefused(String hex) {
        assertRefused(HexFormat.of().parseHex(hex), ErrorCode.INVALID_DOCUMENT, "not valid UTF-8 at byte offset 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\ud83d", "\\uDE00x", "\\\":\\uD83D\\n", "\\ud83d\\ude00", "\\\\ud83d"})
    void nameMayHaveAnyEscapedSurrogate(String name) {
        String document = "{\"" + name + "\" :[\"" + name + "\",{\"" + name + "\":1}]}";
        byte[] json = document.getBytes(UTF_8);

        JsonDocuments.validate(json);
        List<byte[]> embedded = JsonReader.parse(
                ("[" + document + "," + document + "]").getBytes(UTF_8),
                ErrorCode.INVALID_REQUEST,
                "request",
                reader -> reader.readArray(2, reader::readDocument));

        assertThat(embedded).containsExactly(json, json);
        assertThat(JsonDocuments.applyMergePatch(json, ("{\"" + name + "\":null}").getBytes(UTF_8)))
                .asString(UTF_8)
                .isEqualTo("{}");
    }

    @Test
    void utf16IsRefused() {
        assertRefused("{}".getBytes(UTF_16LE), ErrorCode.INVALID_DOCUMENT, "not valid JSON");
    }

    @Test
    void errorOffsetCountsBytes() {
        assertRefused("[\"€\",}".getBytes(UTF_8), ErrorCode.INVALID_DOCUMENT, "at byte offset 7");
    }

    @Test
    void onlySizeAndDepthAreLimited() {
        int maxBytes = Limits.MAX_DOCUMENT_BYTES;
        String deepest = "{\"a\":".repeat(128) + "1" + "}".repeat(128);
        for (String json :
                List.of("9".repeat(maxBytes), "{\"" + "n".repeat(maxBytes - 6) + "\":1}", deepest, " null\r\n")) {
            assertThatCode(() -> JsonDocuments.validate(json.getBytes(UTF_8))).doesNotThrowAnyException();
            assertThat(applyPatch(json, json).equals(json)).isTrue();
        }
        assertRefused("9".repeat(maxBytes + 1).getBytes(UTF_8), ErrorCode.TOO_LARGE, "4194305 bytes");
        assertRefused(("[" + deepest + "]").getBytes(UTF_8), ErrorCode.INVALID_DOCUMENT, "more than 128 levels");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    {"z":1.50,"y" : [ 1E+2 ],"x":0} | {"x":1e400}              | {"z":1.50,"y" : [ 1E+2 ],"x":1e400}
                    {"a":{"b":1,"c":2}}             | {"a":{"b":null},"d":[null]} | {"a":{"c":2},"d":[null]}
                    [1]                             | {"a":{"b":null}}         | {"a":{}}
                    {"a":1}                         | null                     | null
                    {"a":1,"b":1,"b":2,"a":{"x":1}} | {"a":0,"a":{"y":2}}      | {"b":1,"b":2,"a":{"x":1,"y":2}}
                    {"\\u0061":1,"b":"\\ud800"}   | {"a":"\\udc00"}          | {"\\u0061":"\\udc00","b":"\\ud800"}
                    """)
    void patchKeepsTheTextAndOrderOfOtherMembers(String target, String patch, String expected) {
        assertThat(applyPatch(target, patch)).isEqualTo(expected);
    }

    @Test
    void patchAgreesWithTheTreeAlgorithmOfTheRfc() {
        Random random = new Random(7396);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            String target = generateValue(random, 3);
            String patch = generateValue(random, 3);
            assertThat(MAPPER.readTree(applyPatch(target, patch)))
                    .as("target %s, patch %s", target, patch)
                    .isEqualTo(mergeTrees(MAPPER.readTree(target), MAPPER.readTree(patch)));
        }
    }

    @Test
    void patchYieldsExactlyTheTextOfTheReference() {
        Random random = new Random(2);
        for (int iteration = 0; iteration < 50_000; iteration++) {
            String target = " " + generateValue(random, 6) + "\n";
            String patch = "\t" + (iteration % 10 == 0 ? target : generateValue(random, 6)) + " ";

            assertThat(applyPatch(target, patch))
                    .as("target %s, patch %s", target, patch)
                    .isEqualTo(ReferenceMergePatch.applyPatch(target, patch));
        }
    }

    @Test
    void everyEscapeEqualsItsCharacterInAName() {
        String target = "{\"\\b\\f\\n\\r\\t\\/\\\\\\\"é€\":1}";
        String patch = "{\"\\u0008\\u000C\\u000a\\u000d\\u0009/\\u005c\\u0022\\u00e9\\u20AC\":null}";

        assertThat(applyPatch(target, patch)).isEqualTo("{}");
    }

    @Test
    void embeddedDocumentsKeepTheirBytes() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 5_000; iteration++) {
            byte[] document = generateValue(random, 2).getBytes(UTF_8);
            byte[] envelope = JsonWriter.toBytes(
                    writer -> writer.addDocument("é", document).addDocument("last", document));
            JsonReader.parse(envelope, ErrorCode.INVALID_REQUEST, "envelope", reader -> {
                reader.readObject(name -> assertThat(reader.readDocument()).isEqualTo(document));
                return reader;
            });
        }
    }

    private static String generateValue(Random random, int depth) {
        int kind = depth == 0 ? 0 : random.nextInt(6);
        if (kind == 0) {
            return SCALARS.get(random.nextInt(SCALARS.size()));
        }
        String space = List.of("", "", " ", "\r\n\t").get(random.nextInt(4));
        StringJoiner joiner = new StringJoiner(space + "," + space, (kind == 1 ? "[" : "{") + space, space);
        for (int count = random.nextInt(5); count > 0; count--) {
            String name = "\"" + NAMES.get(random.nextInt(NAMES.size())) + "\"" + space + ":" + space;
            joiner.add((kind == 1 ? "" : name) + generateValue(random, random.nextInt(depth)));
        }
        return joiner + (kind == 1 ? "]" : "}");
    }

    private static JsonNode mergeTrees(JsonNode target, JsonNode patch) {
        if (!patch.isObject()) {
            return patch;
        }
        ObjectNode merged = target instanceof ObjectNode object ? object : MAPPER.createObjectNode();
        for (var member : patch.properties()) {
            if (member.getValue().isNull()) {
                merged.remove(member.getKey());
            } else {
                merged.set(member.getKey(), mergeTrees(merged.get(member.getKey()), member.getValue()));
            }
        }
        return merged;
    }

    private static String applyPatch(String target, String patch) {
        return new String(JsonDocuments.applyMergePatch(target.getBytes(UTF_8), patch.getBytes(UTF_8)), UTF_8);
    }

    private static void assertRefused(byte[] json, ErrorCode expectedCode, String expectedMessage) {
        assertThatExceptionOfType(ArcstoreException.class)
                .isThrownBy(() -> JsonDocuments.validate(json))
                .withMessageContaining(expectedMessage)
                .extracting(ArcstoreException::getCode)
                .isEqualTo(expectedCode);
    }
}
