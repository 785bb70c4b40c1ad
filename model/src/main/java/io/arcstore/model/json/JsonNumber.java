package io.arcstore.model.json;

import java.math.BigDecimal;

/**
 * A JSON number of any length, whose value is {@code signum * 0.digits * 10^exponent}. Unlike {@link BigDecimal}, it is parsed and
 * compared in linear time.
 *
 * @param digits has no leading or trailing zero, and is empty for zero
 * @param exponent is exact if the written exponent has at most {@link #MAX_EXPONENT_DIGITS}, and otherwise beyond every exact one
 */
public record JsonNumber(int signum, String digits, long exponent) implements Comparable<JsonNumber> {
    static final int MAX_EXPONENT_DIGITS = 15;

    private static final long SATURATED_EXPONENT = 100_000_000_000_000_000L;
    private static final JsonNumber ZERO = new JsonNumber(0, "", 0);

    /** {@code text} must be a valid JSON number. */
    public static JsonNumber parse(String text) {
        int exponentMark = Math.max(text.indexOf('e'), text.indexOf('E'));
        boolean isNegative = text.charAt(0) == '-';
        String mantissa = text.substring(isNegative ? 1 : 0, exponentMark < 0 ? text.length() : exponentMark);
        int pointOffset = mantissa.indexOf('.');
        String digits = mantissa.replace(".", "");
        int start = skipZeros(digits, 0);
        if (start == digits.length()) {
            return ZERO;
        }
        int end = digits.length();
        while (digits.charAt(end - 1) == '0') {
            end--;
        }
        long writtenExponent = exponentMark < 0 ? 0 : parseExponent(text, exponentMark + 1);
        return new JsonNumber(
                isNegative ? -1 : 1,
                digits.substring(start, end),
                writtenExponent + (pointOffset < 0 ? digits.length() : pointOffset) - start);
    }

    /** Returns whether comparisons with any other number are exact. */
    public boolean hasExactExponent() {
        return Math.abs(exponent) < SATURATED_EXPONENT / 2;
    }

    @Override
    public int compareTo(JsonNumber other) {
        if (signum != other.signum) {
            return Integer.compare(signum, other.signum);
        }
        return signum
                * (exponent != other.exponent
                        ? Long.compare(exponent, other.exponent)
                        : digits.compareTo(other.digits));
    }

    private static long parseExponent(String text, int start) {
        char sign = text.charAt(start);
        String digits = text.substring(skipZeros(text, sign == '-' || sign == '+' ? start + 1 : start));
        long magnitude = digits.length() > MAX_EXPONENT_DIGITS ? SATURATED_EXPONENT : Long.parseLong("0" + digits);
        return sign == '-' ? -magnitude : magnitude;
    }

    private static int skipZeros(String text, int start) {
        int offset = start;
        while (offset < text.length() && text.charAt(offset) == '0') {
            offset++;
        }
        return offset;
    }
}
