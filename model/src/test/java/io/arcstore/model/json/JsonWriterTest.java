package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.json.JsonWriter.FieldName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonWriterTest {
    private static final FieldName NAME = new FieldName("name");

    @ParameterizedTest
    @ValueSource(strings = {"", "users/1", "a\"b\\c", "é/日本/🛒\"", "\n"})
    void utf8StringHasTheEncodingOfAString(String text) {
        for (String value : new String[] {text, text.repeat(5000)}) {
            assertThat(JsonWriter.toBytes(writer -> writer.addUtf8String(NAME, value.getBytes(UTF_8))))
                    .isEqualTo(JsonWriter.toBytes(writer -> writer.addString("name", value)));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 41, 1L << 31, Long.MAX_VALUE, Long.MIN_VALUE})
    void decimalStringHasAllDigits(long value) {
        assertThat(JsonWriter.toBytes(writer -> writer.addDecimalString(NAME, value)))
                .asString(UTF_8)
                .isEqualTo("{\"name\":\"" + value + "\"}");
    }
}
