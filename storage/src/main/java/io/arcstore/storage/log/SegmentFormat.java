package io.arcstore.storage.log;

import io.arcstore.storage.common.Pages;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The blocks of a log segment, described in docs/internals/formats.md: two copies of the header, then stripes of data blocks that
 * each end with a parity block. A checksum covers the salt of the segment and the index of the block, so neither the old
 * content of a recycled file nor a misdirected write is valid. It is not thread-safe.
 */
final class SegmentFormat {
    static final int VERSION = 2;
    static final int MAX_RECORD_BYTES = 64 << 20;
    static final int BLOCK_BYTES = Pages.PAGE_BYTES;
    static final int HEADER_BLOCKS = 2;
    static final int STRIPE_BLOCKS = 16;

    // Offsets in a block. It starts with the checksum, and parity covers the body.
    private static final int KIND_OFFSET = 4;
    private static final int BODY_OFFSET = 8;
    static final int GROUP_START_OFFSET = BODY_OFFSET;
    static final int GROUP_LENGTH_OFFSET = 12;
    static final int FILE_BLOCKS_OFFSET = 20;
    static final int PAYLOAD_OFFSET = 24;
    static final int PAYLOAD_BYTES = BLOCK_BYTES - PAYLOAD_OFFSET;

    /** The tag is stored. */
    enum BlockKind {
        /** Damaged or never written. */
        INVALID(0),
        /** A part of a commit group. */
        DATA(1),
        /** The XOR of the data blocks of a stripe. */
        PARITY(2),
        /** Follows the last durable group, and holds the XOR of the data blocks before it in its stripe. */
        COMMIT(3),
        /** A commit block, with the checksum for its own index, in the place of the parity block of an incomplete stripe. */
        PARTIAL_PARITY(4);

        private final int tag;

        BlockKind(int tag) {
            this.tag = tag;
        }
    }

    private final long salt;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer checksumPrefix = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);

    SegmentFormat(long salt) {
        this.salt = salt;
    }

    static long getOffset(int blockIndex) {
        return (long) blockIndex * BLOCK_BYTES;
    }

    static int getStripeStart(int blockIndex) {
        return blockIndex - (blockIndex - HEADER_BLOCKS) % STRIPE_BLOCKS;
    }

    static int getParityIndex(int blockIndex) {
        return getStripeStart(blockIndex) + STRIPE_BLOCKS - 1;
    }

    static boolean isParityIndex(int blockIndex) {
        return blockIndex == getParityIndex(blockIndex);
    }

    static int getNextDataIndex(int blockIndex) {
        return blockIndex + (isParityIndex(blockIndex + 1) ? 2 : 1);
    }

    /** Both blocks come from {@link ByteBuffer#allocate}. */
    @SuppressWarnings("ByteBufferBackingArray")
    static void xorBody(ByteBuffer targetBlock, ByteBuffer sourceBlock) {
        Pages.xorPage(targetBlock.array(), sourceBlock.array(), BODY_OFFSET);
    }

    /** Sets the kind and the checksum of {@code block}, a heap buffer whose body is complete. */
    void sealBlock(ByteBuffer block, int blockIndex, BlockKind kind) {
        block.putInt(KIND_OFFSET, kind.tag).putInt(0, computeChecksum(block, blockIndex));
    }

    BlockKind decodeKind(ByteBuffer block, int blockIndex) {
        for (BlockKind kind : BlockKind.values()) {
            if (kind.tag == block.getInt(KIND_OFFSET) && block.getInt(0) == computeChecksum(block, blockIndex)) {
                return kind;
            }
        }
        return BlockKind.INVALID;
    }

    private int computeChecksum(ByteBuffer block, int blockIndex) {
        checksum.reset();
        checksum.update(checksumPrefix.clear().putLong(salt).putInt(blockIndex).array());
        checksum.update(block.slice(KIND_OFFSET, BLOCK_BYTES - KIND_OFFSET));
        return (int) checksum.getValue();
    }
}
