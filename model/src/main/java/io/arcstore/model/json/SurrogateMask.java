package io.arcstore.model.json;

import java.util.BitSet;

/**
 * Hides the escapes of surrogates in member names from Jackson, which refuses an unpaired one there although JSON allows it. Their
 * first digit becomes E instead of D, so all offsets stay the same.
 */
final class SurrogateMask {
    private final char[] text;
    private final BitSet maskedOffsets = new BitSet(0);

    /** Masks the first {@code length} characters of {@code text} in place. They need not be valid JSON. */
    SurrogateMask(char[] text, int length) {
        this.text = text;
        boolean isInString = false;
        // Those of the latest string, which is a name if a colon follows.
        int firstEscape = -1;
        for (int offset = 0; offset < length; offset++) {
            char character = text[offset];
            if (character == '"') {
                isInString = !isInString;
                firstEscape = isInString ? -1 : firstEscape;
            } else if (character == '\\') {
                firstEscape = firstEscape < 0 ? offset : firstEscape;
                offset++;
            } else if (character == ':' && !isInString && firstEscape >= 0) {
                maskName(firstEscape, offset);
                firstEscape = -1;
            }
        }
    }

    /** Restores the characters from {@code start} to {@code end}, which have been parsed. */
    void restoreRange(int start, int end) {
        maskedOffsets.get(start, end).stream().forEach(index -> text[start + index]--);
    }

    private void maskName(int start, int end) {
        for (int offset = start; offset + 3 < end; offset += text[offset] == '\\' ? 2 : 1) {
            if (text[offset] == '\\'
                    && text[offset + 1] == 'u'
                    && Character.toUpperCase(text[offset + 2]) == 'D'
                    && text[offset + 3] >= '8') {
                text[offset + 2]++;
                maskedOffsets.set(offset + 2);
            }
        }
    }
}
