package io.arcstore.storage.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of a log segment, which is the same in every format version.
 *
 * @param salt a random number that every checksum covers, so that the old content of a recycled file is invalid
 * @param previousEndOffset the offset after the last group of the preceding segment
 */
record SegmentHeader(int version, long sequence, long salt, long previousEndOffset) {
    private static final long MAGIC = 0x4152_4353_4c4f_470aL; // "ARCSLOG\n"
    private static final int CHECKED_BYTES = 36;

    void encode(ByteBuffer target) {
        ByteBuffer fields = ByteBuffer.allocate(CHECKED_BYTES);
        fields.putLong(MAGIC).putInt(version).putLong(sequence).putLong(salt).putLong(previousEndOffset);
        target.put(fields.array()).putInt(computeChecksum(fields));
    }

    /** Returns null if {@code block} does not start with an intact header. */
    static @Nullable SegmentHeader decode(ByteBuffer block) {
        if (block.getLong(0) != MAGIC || block.getInt(CHECKED_BYTES) != computeChecksum(block)) {
            return null;
        }
        return new SegmentHeader(
                block.position(Long.BYTES).getInt(), block.getLong(), block.getLong(), block.getLong());
    }

    private static int computeChecksum(ByteBuffer header) {
        CRC32C checksum = new CRC32C();
        checksum.update(header.slice(0, CHECKED_BYTES));
        return (int) checksum.getValue();
    }
}
