package io.arcstore.model.index;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.arcstore.model.json.JsonNumber;
import io.arcstore.model.json.JsonValue;
import java.io.ByteArrayOutputStream;

/**
 * Encodes JSON scalars so that their bytes sort as the values do: null, false, true, numbers by value, then strings by their code
 * points. Equal values have equal bytes, however they are spelled. No encoding has a zero byte, starts with {@code FF}, or is a
 * prefix of another.
 *
 * <pre>
 * number  tag of the sign, then exponent, digits and 01, which are inverted if it is negative
 * string  tag, each UTF-8 byte plus 2, 01
 * </pre>
 */
public final class IndexValues {
    private static final int TERMINATOR = 1;
    private static final int NULL_TAG = 2;
    private static final int FALSE_TAG = 3;
    private static final int TRUE_TAG = 4;
    private static final int NEGATIVE_TAG = 5;
    private static final int ZERO_TAG = 6;
    private static final int POSITIVE_TAG = 7;
    private static final int STRING_TAG = 8;

    /** The first byte of an exponent is this plus its number of digits, or minus that if it is negative. */
    private static final int EXPONENT_BIAS = 0x80;

    private IndexValues() {}

    public static boolean isScalar(JsonValue value) {
        return value.getType() != JsonValue.Type.ARRAY && value.getType() != JsonValue.Type.OBJECT;
    }

    /** Appends the encoding of a scalar. That of a string can end early once {@code output} exceeds {@code maxBytes}. */
    public static void writeScalar(JsonValue value, ByteArrayOutputStream output, int maxBytes) {
        switch (value.getType()) {
            case NULL -> output.write(NULL_TAG);
            case FALSE -> output.write(FALSE_TAG);
            case TRUE -> output.write(TRUE_TAG);
            case NUMBER -> writeNumber(JsonNumber.parse(value.getText()), output);
            case STRING -> {
                output.write(STRING_TAG);
                value.visitCodePoints(codePoint -> {
                    writeCodePoint(codePoint, output);
                    return output.size() <= maxBytes;
                });
                output.write(TERMINATOR);
            }
            case ARRAY, OBJECT ->
                throw new IllegalArgumentException("a value of type " + value.getType() + " has no order");
        }
    }

    /** Returns the byte before all numbers if {@code value} is one, or else that before all strings. */
    public static int getTypeStart(JsonValue value) {
        return value.getType() == JsonValue.Type.NUMBER ? NEGATIVE_TAG : STRING_TAG;
    }

    /** Returns the byte after all numbers if {@code value} is one, or else that after all strings. */
    public static int getTypeEnd(JsonValue value) {
        return 1 + (value.getType() == JsonValue.Type.NUMBER ? POSITIVE_TAG : STRING_TAG);
    }

    private static void writeNumber(JsonNumber number, ByteArrayOutputStream output) {
        output.write(ZERO_TAG + number.signum());
        if (number.signum() == 0) {
            return;
        }
        int mask = number.signum() < 0 ? 0xFF : 0;
        String exponentDigits = Long.toString(Math.abs(number.exponent()));
        boolean isExponentNegative = number.exponent() < 0;
        output.write((EXPONENT_BIAS + (isExponentNegative ? -1 : 1) * exponentDigits.length()) ^ mask);
        writeDigits(exponentDigits, isExponentNegative ? mask ^ 0xFF : mask, output);
        writeDigits(number.digits(), mask, output);
        output.write(TERMINATOR ^ mask);
    }

    private static void writeDigits(String digits, int mask, ByteArrayOutputStream output) {
        for (byte digit : digits.getBytes(US_ASCII)) {
            output.write(digit ^ mask);
        }
    }

    /** Unlike the encoders of the JDK, it keeps unpaired surrogates distinct. */
    private static void writeCodePoint(int codePoint, ByteArrayOutputStream output) {
        int continuationCount = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
        int marker = continuationCount == 0 ? 0 : (0xFF80 >> continuationCount) & 0xFF;
        output.write((marker | codePoint >> (6 * continuationCount)) + TERMINATOR + 1);
        for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
            output.write((0x80 | (codePoint >> shift & 0x3F)) + TERMINATOR + 1);
        }
    }
}
