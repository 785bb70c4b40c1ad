package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldPredicateTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1.0 | 1 | eq le ge",
                "-0.0 | 0e5 | eq le ge",
                "100 | 1E+2 | eq le ge",
                "9 | 10 | ne lt le",
                "9007199254740993 | 9007199254740992 | ne gt ge",
                "1e99999999999999999999 | 1e999 | ne gt ge",
                "-1e-99999999999999999999 | 0 | ne lt le",
                "\"\\u0061\" | \"a\" | eq le ge",
                "\"\\uffff\" | \"😀\" | ne lt le",
                "\"a\" | \"ab\" | ne lt le",
                "\"1\" | 1 | ne",
                "[1] | 1 | ne",
                "null | 1 | ne"
            })
    void comparesNumbersByValueAndStringsByUtf8(String actual, String expected, String holdingOperators) {
        String holding = Stream.of("eq", "ne", "lt", "le", "gt", "ge")
                .filter(operator -> testPredicate(operator, expected, "{\"f\":" + actual + "}"))
                .collect(Collectors.joining(" "));

        assertThat(holding).isEqualTo(holdingOperators);
    }

    @Test
    void missingFieldDiffersFromNull() {
        assertThat(testPredicate("eq", "null", "{\"f\":null}")).isTrue();
        assertThat(testPredicate("eq", "null", "{}")).isFalse();
        assertThat(testPredicate("ne", "null", "{}")).isTrue();
        assertThat(testPredicate("eq", "true", "{\"f\":false}")).isFalse();
        assertThat(testPredicate("exists", "true", "{\"f\":null}")).isTrue();
        assertThat(testPredicate("exists", "true", "{}")).isFalse();
        assertThat(testPredicate("exists", "false", "{}")).isTrue();
    }

    @Test
    void numbersCompareAsBigDecimalDoes() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            String left = createNumber(random);
            String right = createNumber(random);

            assertThat(Integer.signum(JsonNumber.parse(left).compareTo(JsonNumber.parse(right))))
                    .as(left + " and " + right)
                    .isEqualTo(new BigDecimal(left).compareTo(new BigDecimal(right)));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"field\":\"/f\",\"op\":\"eq\"} | lacks the field 'value'",
                "{\"field\":\"f\",\"op\":\"exists\"} | is not a JSON Pointer",
                "{\"field\":\"/f\",\"op\":\"in\",\"value\":1} | '0/op' is unknown",
                "{\"field\":\"/f\",\"op\":\"eq\",\"value\":{}} | has the type object",
                "{\"field\":\"/f\",\"op\":\"lt\",\"value\":null} | has the type null",
                "{\"field\":\"/f\",\"op\":\"lt\",\"value\":1e9999999999999999} | exponent"
            },
            quoteCharacter = '`')
    void invalidPredicateIsRefusedByName(String predicate, String expectedMessage) {
        assertThatThrownBy(() -> parsePredicates(predicate))
                .isInstanceOf(ArcstoreException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static String createNumber(Random random) {
        return (random.nextBoolean() ? "-" : "")
                + random.nextInt(12)
                + (random.nextBoolean() ? "" : "." + random.nextInt(2) + random.nextInt(3))
                + (random.nextBoolean() ? "" : "e" + (random.nextInt(5) - 2));
    }

    private static boolean testPredicate(String operator, String value, String document) {
        return FieldPredicate.compileAll(
                        parsePredicates("{\"field\":\"/f\",\"op\":\"" + operator + "\",\"value\":" + value + "}"))
                .test(document.getBytes(UTF_8));
    }

    private static List<FieldPredicate> parsePredicates(String elements) {
        return JsonReader.parse(
                ("[" + elements + "]").getBytes(UTF_8), ErrorCode.INVALID_REQUEST, "request", FieldPredicate::readList);
    }
}
