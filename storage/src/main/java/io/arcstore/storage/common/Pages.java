package io.arcstore.storage.common;

import java.util.zip.CRC32C;

/** The arithmetic that the parity of the log and of the tables share. A page is the unit in which a disk fails. */
public final class Pages {
    public static final int PAGE_BYTES = 4096;

    private Pages() {}

    /** Adds the bytes of the page {@code source} from {@code startOffset} on to the parity {@code target}, or removes them. */
    public static void xorPage(byte[] target, byte[] source, int startOffset) {
        for (int offset = startOffset; offset < PAGE_BYTES; offset++) {
            target[offset] ^= source[offset];
        }
    }

    /** Returns the CRC-32C of {@code bytes} from {@code startOffset} on. */
    public static int computeChecksum(byte[] bytes, int startOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, startOffset, bytes.length - startOffset);
        return (int) checksum.getValue();
    }
}
