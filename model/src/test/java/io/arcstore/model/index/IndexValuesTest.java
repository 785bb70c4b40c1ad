package io.arcstore.model.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.json.JsonValue;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexValuesTest {
    /** Ascending. The spellings in one list are equal. */
    private static final List<List<String>> VALUES = List.of(
            List.of("null"),
            List.of("false"),
            List.of("true"),
            List.of("-1e400"),
            List.of("-1e9", "-1000000000"),
            List.of("-12.5"),
            List.of("-12"),
            List.of("-1", "-1.0", "-10e-1"),
            List.of("-0.5"),
            List.of("-0.05"),
            List.of("-1e-11"),
            List.of("0", "-0", "0.00", "0e7"),
            List.of("1e-400"),
            List.of("1e-11"),
            List.of("0.05"),
            List.of("0.5"),
            List.of("1", "1.0", "0.1E1"),
            List.of("1.01"),
            List.of("2"),
            List.of("9007199254740992"),
            List.of("9007199254740993"),
            List.of("1e400"),
            List.of("\"\""),
            List.of("\"\\u0000\""),
            List.of("\"\\u0001\""),
            List.of("\"1\""),
            List.of("\"a\"", "\"\\u0061\""),
            List.of("\"a\\u0000\""),
            List.of("\"ab\""),
            List.of("\"\\u007f\""),
            List.of("\"é\"", "\"\\u00e9\""),
            List.of("\"\\ud800\""),
            List.of("\"\\ud801\""),
            List.of("\"\\uffff\""),
            List.of("\"😀\"", "\"\\ud83d\\ude00\""),
            List.of("\"\\udbff\\udfff\""));

    @Test
    void encodingsSortAsTheirValuesWhateverFollowsThem() {
        for (int first = 0; first < VALUES.size(); first++) {
            for (int second = first + 1; second < VALUES.size(); second++) {
                String lesser = VALUES.get(first).get(0);
                String greater = VALUES.get(second).get(0);
                assertThat(Arrays.compareUnsigned(encodeValues(lesser, "\"z\""), encodeValues(greater, "null")))
                        .as("%s before %s", lesser, greater)
                        .isNegative();
            }
        }
    }

    @Test
    void equalValuesHaveOneEncodingWithoutAZeroByte() {
        for (List<String> spellings : VALUES) {
            assertThat(spellings)
                    .allSatisfy(json -> assertThat(encodeValues(json))
                            .isEqualTo(encodeValues(spellings.get(0)))
                            .doesNotContain(0));
        }
    }

    private static byte[] encodeValues(String... values) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (String json : values) {
            IndexValues.writeScalar(JsonValue.of(json.getBytes(UTF_8)), output, Integer.MAX_VALUE);
        }
        return output.toByteArray();
    }
}
