package io.arcstore.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The layout of one log segment, described in docs/formats.md: a header block, then commit groups that each start a
 * block. Every checksum covers the random salt of the segment and the offset, so neither the old contents of a recycled
 * file nor the bytes of a document can pass for a group or a record. It is not thread-safe.
 */
final class SegmentFormat {
    static final int BLOCK_BYTES = 4096;
    static final int GROUP_HEADER_BYTES = 20;
    static final int RECORD_HEADER_BYTES = 8;
    static final int MAX_RECORD_BYTES = 64 << 20;

    private static final long MAGIC = 0x4152_4353_4c4f_470aL; // "ARCSLOG\n"
    private static final int VERSION = 1;
    private static final int CHECKED_HEADER_BYTES = 36;
    private static final byte[] NO_BYTES = {};

    private final long salt;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer checksumPrefix = ByteBuffer.allocate(3 * Long.BYTES);

    /** @param previousEndOffset the offset after the last group of the preceding segment */
    record Header(long sequence, long salt, long previousEndOffset) {
        void encode(ByteBuffer target) {
            ByteBuffer fields = ByteBuffer.allocate(CHECKED_HEADER_BYTES);
            fields.putLong(MAGIC)
                    .putInt(VERSION)
                    .putLong(sequence)
                    .putLong(salt)
                    .putLong(previousEndOffset);
            target.put(fields.array()).putInt(computeHeaderChecksum(fields));
        }

        static Header decode(ByteBuffer block, Path file) throws IOException {
            if (block.getLong(0) != MAGIC || block.getInt(CHECKED_HEADER_BYTES) != computeHeaderChecksum(block)) {
                throw new CorruptDataException("log segment " + file + " has a damaged header");
            }
            int version = block.position(Long.BYTES).getInt();
            if (version != VERSION) {
                throw new IOException(
                        "log segment " + file + " has format version " + version + "; expected " + VERSION);
            }
            return new Header(block.getLong(), block.getLong(), block.getLong());
        }

        private static int computeHeaderChecksum(ByteBuffer header) {
            CRC32C checksum = new CRC32C();
            checksum.update(header.slice(0, CHECKED_HEADER_BYTES));
            return (int) checksum.getValue();
        }
    }

    SegmentFormat(long salt) {
        this.salt = salt;
    }

    static long alignToBlock(long offset) {
        return Math.ceilDiv(offset, BLOCK_BYTES) * BLOCK_BYTES;
    }

    void encodeGroupHeader(ByteBuffer target, long offset, long payloadBytes) {
        target.putLong(salt).putLong(payloadBytes).putInt(computeChecksum(offset, payloadBytes, NO_BYTES));
    }

    /** Returns the payload length of the group at {@code offset}, or -1 if {@code header} is not a group header. */
    long decodeGroupHeader(ByteBuffer header, long offset) {
        if (header.getLong() != salt) {
            return -1;
        }
        long payloadBytes = header.getLong();
        return header.getInt() == computeChecksum(offset, payloadBytes, NO_BYTES) ? payloadBytes : -1;
    }

    int computeChecksum(long offset, long length, byte[] bytes) {
        checksum.reset();
        checksum.update(checksumPrefix
                .clear()
                .putLong(salt)
                .putLong(offset)
                .putLong(length)
                .array());
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
