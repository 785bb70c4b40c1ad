package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ArcstoreException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonPointerTest {
    private static final String DOCUMENT = """
            { "a" : {"b": [1, {"c": "]}"} ,[2,3]], "": 4}, "a/b~": 5, "\\u00e9\\"": 6, "twice": 7, "twice": {"x": 8}, "0": null }""";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "/a/b/0 | 1",
                "/a/b/1/c | \"]}\"",
                "/a/b/2/1 | 3",
                "/a/ | 4",
                "/a~1b~0 | 5",
                "/é\" | 6",
                "/twice/x | 8",
                "/0 | null",
                "/a/b/3 |",
                "/a/b/01 |",
                "/a/b/- |",
                "/a/b/0/x |",
                "/missing |"
            })
    void findsTheValueAsWritten(String pointer, @Nullable String expected) {
        JsonValue value = JsonPointer.parse(pointer).findValue(DOCUMENT.getBytes(UTF_8));

        assertThat(value == null ? null : value.getText()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "'' | 12 | 9",
                "/a | { \"a\": 1.50 , \"b\":2} | { \"a\": 9 , \"b\":2}",
                "/a | { } | { \"a\":9}",
                "/a/b/q\" | {\"z\":1} | {\"z\":1,\"a\":{\"b\":{\"q\\\"\":9}}}",
                "/a/1 | {\"a\":[1,2]} | {\"a\":[1,9]}",
                "/a | {\"a\":1,\"a\":2} | {\"a\":1,\"a\":9}",
                "/a/2 | {\"a\":[1,2]} |",
                "/a/b | {\"a\":null} |"
            })
    void putsAValueAndKeepsAllOtherText(String pointer, String document, @Nullable String expected) {
        byte[] result = JsonPointer.parse(pointer).putValue(document.getBytes(UTF_8), new byte[] {'9'});

        assertThat(result == null ? null : new String(result, UTF_8)).isEqualTo(expected);
    }

    @Test
    void refusesMalformedAndOversizedPointers() {
        for (String text : List.of("count", "/a~", "/a~2", "/\ud800", "/a".repeat(129), "/" + "a".repeat(1024))) {
            assertThatThrownBy(() -> JsonPointer.parse(text))
                    .isInstanceOf(ArcstoreException.class)
                    .hasMessageStartingWith("field ");
        }
    }
}
