package io.arcstore.bench.workload;

import java.util.Arrays;

/** A reusable buffer for one ASCII document, with the pseudo-random stream that determines its values. */
final class JsonBuffer {
    /** Above the largest document, an order with {@link Documents#MAX_ITEM_COUNT} items. */
    private static final int CAPACITY_BYTES = 64 * 1024;

    private final byte[] bytes = new byte[CAPACITY_BYTES];
    private int length;
    private long randomState;

    JsonBuffer clear() {
        length = 0;
        return this;
    }

    JsonBuffer setSeed(long seed) {
        randomState = seed;
        return this;
    }

    int nextInt(int bound) {
        return (int) Math.unsignedMultiplyHigh(Dataset.mixBits(randomState++), bound);
    }

    @SuppressWarnings("deprecation") // The only copy from a String into an existing array; exact for ASCII.
    JsonBuffer append(String ascii) {
        ascii.getBytes(0, ascii.length(), bytes, length);
        length += ascii.length();
        return this;
    }

    /** Appends a non-negative number without allocating. */
    JsonBuffer append(long number) {
        length++;
        for (long bound = 10; bound > 0 && bound <= number; bound *= 10) {
            length++;
        }
        int index = length;
        long remainder = number;
        do {
            bytes[--index] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        } while (remainder > 0);
        return this;
    }

    JsonBuffer appendRandomNumber(long origin, int range) {
        return append(origin + nextInt(range));
    }

    JsonBuffer appendRandomElement(byte[][] pool) {
        byte[] fragment = pool[nextInt(pool.length)];
        System.arraycopy(fragment, 0, bytes, length, fragment.length);
        length += fragment.length;
        return this;
    }

    /** Appends 16 hexadecimal digits. */
    JsonBuffer appendRandomToken() {
        long bits = Dataset.mixBits(randomState++);
        for (int index = 0; index < 16; index++) {
            bytes[length + index] = (byte) "0123456789abcdef".charAt((int) (bits >>> (4 * index)) & 15);
        }
        length += 16;
        return this;
    }

    boolean contentEquals(byte[] other) {
        return Arrays.equals(bytes, 0, length, other, 0, other.length);
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }
}
