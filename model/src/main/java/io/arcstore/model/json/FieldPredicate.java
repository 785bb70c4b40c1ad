package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.format.Tag;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of one field of a document with a scalar. A missing field, or one of another type, satisfies only {@link Operator#NE}.
 *
 * @param field a {@link JsonPointer}
 * @param value JSON text: a number or a string for an ordering, true or false for {@link Operator#EXISTS}, and otherwise any scalar
 */
@SuppressWarnings("ArrayRecordComponent")
public record FieldPredicate(String field, Operator operator, byte[] value) {
    private static final String TRUE = "true";

    /** How the field relates to the value. */
    public enum Operator {
        @Tag(7101)
        EQ,
        @Tag(7102)
        NE,
        @Tag(7103)
        LT,
        @Tag(7104)
        LE,
        @Tag(7105)
        GT,
        @Tag(7106)
        GE,
        @Tag(7107)
        EXISTS;

        /** Returns the name in the member {@code op} of a JSON predicate. */
        public String getJsonName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Compares {@code field} with a number. */
    public static FieldPredicate of(String field, Operator operator, long value) {
        return ofJson(field, operator, Long.toString(value));
    }

    /** Compares {@code field} with a number. */
    public static FieldPredicate of(String field, Operator operator, BigDecimal value) {
        return ofJson(field, operator, value.toString());
    }

    /** Compares {@code field} with a string. */
    public static FieldPredicate of(String field, Operator operator, String value) {
        return new FieldPredicate(field, operator, JsonText.quoteString(value));
    }

    /** Compares {@code field} with true or false. */
    public static FieldPredicate of(String field, Operator operator, boolean value) {
        return ofJson(field, operator, Boolean.toString(value));
    }

    /** Compares {@code field} with the JSON text {@code json}, such as {@code null}. */
    public static FieldPredicate ofJson(String field, Operator operator, String json) {
        return new FieldPredicate(field, operator, json.getBytes(UTF_8));
    }

    /** Reads {@code [{"field": ..., "op": ..., "value": ...}]}. The value of {@code exists} is true by default. */
    public static List<FieldPredicate> readList(JsonReader reader) {
        return reader.readArray(Limits.MAX_PREDICATES, () -> readPredicate(reader));
    }

    /** Returns a test of whether all {@code predicates} hold for a valid document. It throws as {@link #compile} does. */
    public static Predicate<byte[]> compileAll(List<FieldPredicate> predicates) {
        List<Predicate<byte @Nullable []>> tests =
                predicates.stream().map(FieldPredicate::compile).toList();
        return json -> {
            for (int index = 0; index < tests.size(); index++) {
                if (!tests.get(index).test(json)) {
                    return false;
                }
            }
            return true;
        };
    }

    /**
     * Returns the test of a valid document. An absent one is null, and has no field.
     *
     * @throws ArcstoreException INVALID_REQUEST if the field or the value is invalid
     */
    public Predicate<byte @Nullable []> compile() {
        JsonPointer pointer = JsonPointer.parse(field);
        JsonValue expected = parseValue();
        return json -> matchesValue(json == null ? null : pointer.findValue(json), expected);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FieldPredicate predicate
                && field.equals(predicate.field)
                && operator == predicate.operator
                && Arrays.equals(value, predicate.value);
    }

    @Override
    public int hashCode() {
        return Objects.hash(field, operator.name(), Arrays.hashCode(value));
    }

    @Override
    public String toString() {
        return "'" + field + "' " + operator.getJsonName() + " " + new String(value, UTF_8);
    }

    private boolean matchesValue(@Nullable JsonValue actual, JsonValue expected) {
        boolean isComparable = actual != null && actual.getType() == expected.getType();
        int order = actual != null && isComparable ? actual.compareScalar(expected) : 0;
        return switch (operator) {
            case EQ -> isComparable && order == 0;
            case NE -> !isComparable || order != 0;
            case LT -> isComparable && order < 0;
            case LE -> isComparable && order <= 0;
            case GT -> isComparable && order > 0;
            case GE -> isComparable && order >= 0;
            case EXISTS -> (actual != null) == (expected.getType() == JsonValue.Type.TRUE);
        };
    }

    private JsonValue parseValue() {
        String subject = "the value for field '" + field + "'";
        if (value.length > Limits.MAX_PREDICATE_VALUE_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    subject + " has " + value.length + " bytes; the limit is " + Limits.MAX_PREDICATE_VALUE_BYTES);
        }
        JsonValue parsed = JsonScalars.parseValue(value, subject);
        Set<JsonValue.Type> types = switch (operator) {
            case EQ, NE -> EnumSet.range(JsonValue.Type.NULL, JsonValue.Type.STRING);
            case LT, LE, GT, GE -> EnumSet.of(JsonValue.Type.NUMBER, JsonValue.Type.STRING);
            case EXISTS -> EnumSet.of(JsonValue.Type.FALSE, JsonValue.Type.TRUE);
        };
        if (!types.contains(parsed.getType())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    subject
                            + (" has the type " + parsed.getType() + "; op '" + operator + "' takes one of " + types)
                                    .toLowerCase(Locale.ROOT));
        }

        return parsed;
    }

    private static FieldPredicate readPredicate(JsonReader reader) {
        var members = new Object() {
            @Nullable
            String field;

            @Nullable
            Operator operator;

            byte @Nullable [] value;
        };
        reader.readObject(name -> {
            switch (name) {
                case "field" -> members.field = reader.readString();
                case "op" -> members.operator = readOperator(reader);
                case "value" -> members.value = reader.readDocument();
                default -> throw reader.createUnknownFieldError("field, op or value");
            }
        });
        Operator operator = reader.requireField(members.operator, "op");
        FieldPredicate predicate = new FieldPredicate(
                reader.requireField(members.field, "field"),
                operator,
                operator == Operator.EXISTS && members.value == null
                        ? TRUE.getBytes(UTF_8)
                        : reader.requireField(members.value, "value"));
        try {
            var unused = predicate.compile();
        } catch (ArcstoreException invalid) {
            throw reader.createFieldError("is invalid: " + invalid.getMessage());
        }
        return predicate;
    }

    private static Operator readOperator(JsonReader reader) {
        String name = reader.readString();
        return Arrays.stream(Operator.values())
                .filter(operator -> operator.getJsonName().equals(name))
                .findFirst()
                .orElseThrow(() -> reader.createFieldError("is unknown; expected eq, ne, lt, le, gt, ge or exists"));
    }
}
