package io.arcstore.node.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonPointer;
import io.arcstore.model.json.JsonValue;
import io.arcstore.protocol.write.Operation;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Exact decimal arithmetic on the number at a field of a document. */
public final class Increments {
    /** Exceeds the plain text of any counter. It bounds the time to parse one, which is quadratic. */
    private static final int MAX_NUMBER_CHARACTERS = 2 * Limits.MAX_COUNTER_DIGITS + 16;

    private static final String RANGE =
            "at most " + Limits.MAX_COUNTER_DIGITS + " digits on each side of the decimal point";

    /** The new document, and the JSON text of the sum. */
    @SuppressWarnings("ArrayRecordComponent")
    record Sum(byte[] json, String number) {}

    private Increments() {}

    /** Throws INVALID_REQUEST, with the name of the argument, unless {@code increment} is well formed. */
    public static void validateIncrement(Operation.Increment increment) {
        var _ = JsonPointer.parse(increment.field());
        parseArgument("by", increment.amount());
        BigDecimal min = increment.min() == null ? null : parseArgument("min", increment.min());
        BigDecimal max = increment.max() == null ? null : parseArgument("max", increment.max());
        if (min != null && max != null && min.compareTo(max) > 0) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "min " + increment.min() + " exceeds max " + increment.max());
        }
    }

    /** Applies a valid {@code increment}. The message of a failure continues the coordinate of {@code document}. */
    static Sum applyIncrement(Operation.Increment increment, Document document) {
        if (!document.isPresent() && !increment.createsDocument()) {
            throw new ArcstoreException(ErrorCode.NOT_FOUND, "holds no document to increment");
        }
        JsonPointer pointer = JsonPointer.parse(increment.field());
        byte[] json =
                document.isPresent() ? document.json() : (increment.field().isEmpty() ? "0" : "{}").getBytes(UTF_8);
        BigDecimal sum = readCounter(pointer, json).add(new BigDecimal(increment.amount()));
        if (!isInRange(sum)) {
            throw createFailure("would have a sum at '" + pointer + "' that is out of range; a counter has " + RANGE);
        }
        String number = sum.toPlainString();
        if (increment.min() != null && sum.compareTo(new BigDecimal(increment.min())) < 0) {
            throw createFailure("would have " + number + " at '" + pointer + "', below min " + increment.min());
        }
        if (increment.max() != null && sum.compareTo(new BigDecimal(increment.max())) > 0) {
            throw createFailure("would have " + number + " at '" + pointer + "', above max " + increment.max());
        }
        byte[] updated = pointer.putValue(json, number.getBytes(UTF_8));
        if (updated == null) {
            throw createFailure("has no object that could take the member '" + pointer + "'");
        }
        return new Sum(updated, number);
    }

    private static BigDecimal readCounter(JsonPointer pointer, byte[] json) {
        JsonValue value = pointer.findValue(json);
        if (value == null) {
            return BigDecimal.ZERO;
        }
        BigDecimal counter = value.getType() == JsonValue.Type.NUMBER ? parseInRange(value.getText()) : null;
        if (counter == null) {
            throw createFailure("has no counter at '" + pointer + "'; expected a number with " + RANGE);
        }
        return counter;
    }

    private static BigDecimal parseArgument(String name, String text) {
        BigDecimal number = parseInRange(text);
        if (number == null) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, name + " must be a number with " + RANGE);
        }
        return number;
    }

    private static @Nullable BigDecimal parseInRange(String text) {
        try {
            BigDecimal number = text.length() > MAX_NUMBER_CHARACTERS ? null : new BigDecimal(text);
            return number != null && isInRange(number) ? number : null;
        } catch (NumberFormatException _) {
            return null;
        }
    }

    private static boolean isInRange(BigDecimal number) {
        return number.scale() <= Limits.MAX_COUNTER_DIGITS
                && (long) number.precision() - number.scale() <= Limits.MAX_COUNTER_DIGITS;
    }

    private static ArcstoreException createFailure(String message) {
        return new ArcstoreException(ErrorCode.CONDITION_FAILED, message);
    }
}
