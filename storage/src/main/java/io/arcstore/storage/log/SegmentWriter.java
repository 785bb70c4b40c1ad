package io.arcstore.storage.log;

import static io.arcstore.storage.log.SegmentFormat.BLOCK_BYTES;
import static io.arcstore.storage.log.SegmentFormat.FILE_BLOCKS_OFFSET;
import static io.arcstore.storage.log.SegmentFormat.GROUP_LENGTH_OFFSET;
import static io.arcstore.storage.log.SegmentFormat.GROUP_START_OFFSET;
import static io.arcstore.storage.log.SegmentFormat.HEADER_BLOCKS;
import static io.arcstore.storage.log.SegmentFormat.PAYLOAD_OFFSET;

import io.arcstore.storage.log.SegmentFormat.BlockKind;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one log segment, in whole blocks, so that a torn write cannot damage a durable group. It keeps zeros ahead of
 * the last group, so that most syncs change no file system metadata.
 *
 * <p>After each sync it writes a commit block, which the next group overwrites. That block survives the process without
 * a sync of its own, and proves that damage to the last group is no torn write. A copy of it at the end of the stripe keeps
 * the parity of the durable groups during the next sync.
 */
final class SegmentWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int MAX_PREALLOCATION_BYTES = 512 << 10;
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    private final FileChannel channel;
    private final DataDisk disk;
    private final long salt;
    private final SegmentFormat format;
    private final ByteBuffer buffer;
    private final ByteBuffer dataBlock = ByteBuffer.allocate(BLOCK_BYTES).position(PAYLOAD_OFFSET);
    private final ByteBuffer parityBlock = ByteBuffer.allocate(BLOCK_BYTES);
    private int nextBlockIndex = HEADER_BLOCKS;
    private long bufferOffset;
    private long fileBytes;
    private boolean isCommitBlockSynced = true;

    /** Starts the segment with a durable {@code header}. The channel may hold the contents of an older segment. */
    SegmentWriter(FileChannel channel, DataDisk disk, SegmentHeader header, ByteBuffer buffer) throws IOException {
        this.channel = channel;
        this.disk = disk;
        this.salt = header.salt();
        this.format = new SegmentFormat(header.salt());
        this.buffer = buffer.clear();
        fileBytes = channel.size();
        ByteBuffer headerBlock = ByteBuffer.allocate(BLOCK_BYTES);
        header.encode(headerBlock);
        for (int blockIndex = 0; blockIndex < HEADER_BLOCKS; blockIndex++) {
            bufferBlock(headerBlock.array());
        }
        syncBuffer();
    }

    /** Returns a buffer that successive writers can share. */
    static ByteBuffer allocateBuffer() {
        return ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    }

    long getSalt() {
        return salt;
    }

    long getEndOffset() {
        return SegmentFormat.getOffset(nextBlockIndex);
    }

    /** Writes {@code records} as one group, which is durable on return. */
    void commitGroup(List<byte[]> records) throws IOException {
        long payloadBytes = 0;
        for (byte[] record : records) {
            payloadBytes += Integer.BYTES + record.length;
        }
        dataBlock
                .putInt(GROUP_START_OFFSET, nextBlockIndex)
                .putLong(GROUP_LENGTH_OFFSET, payloadBytes)
                .putInt(FILE_BLOCKS_OFFSET, (int) (fileBytes / BLOCK_BYTES));
        ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
        for (byte[] record : records) {
            putPayload(length.putInt(0, record.length).array());
            putPayload(record);
        }
        if (dataBlock.position() > PAYLOAD_OFFSET) {
            finishDataBlock();
        }
        syncBuffer();
        writeParity(BlockKind.COMMIT, nextBlockIndex);
        if (nextBlockIndex != SegmentFormat.getStripeStart(nextBlockIndex)) {
            writeParity(BlockKind.PARTIAL_PARITY, SegmentFormat.getParityIndex(nextBlockIndex));
        }
        bufferOffset = getEndOffset();
        isCommitBlockSynced = false;
    }

    /** Makes the commit block of the last group survive a power loss. */
    void syncCommitBlock() throws IOException {
        if (!isCommitBlockSynced) {
            channel.force(false);
            isCommitBlockSynced = true;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void writeParity(BlockKind kind, int blockIndex) throws IOException {
        format.sealBlock(parityBlock, nextBlockIndex, kind);
        bufferOffset = SegmentFormat.getOffset(blockIndex);
        bufferBlock(parityBlock.array());
        writeBuffer();
    }

    private void putPayload(byte[] bytes) throws IOException {
        for (int start = 0; start < bytes.length; ) {
            int length = Math.min(bytes.length - start, dataBlock.remaining());
            dataBlock.put(bytes, start, length);
            start += length;
            if (!dataBlock.hasRemaining()) {
                finishDataBlock();
            }
        }
    }

    private void finishDataBlock() throws IOException {
        dataBlock.put(ZERO_BLOCK, 0, dataBlock.remaining()).position(PAYLOAD_OFFSET);
        format.sealBlock(dataBlock, nextBlockIndex++, BlockKind.DATA);
        bufferBlock(dataBlock.array());
        SegmentFormat.xorBody(parityBlock, dataBlock);
        if (SegmentFormat.isParityIndex(nextBlockIndex)) {
            format.sealBlock(parityBlock, nextBlockIndex++, BlockKind.PARITY);
            bufferBlock(parityBlock.array());
            Arrays.fill(parityBlock.array(), (byte) 0);
        }
    }

    private void bufferBlock(byte[] block) throws IOException {
        if (!buffer.hasRemaining()) {
            writeBuffer();
        }
        buffer.put(block);
    }

    private void syncBuffer() throws IOException {
        writeBuffer();
        // The file covers a stripe before that gets a partial parity, which the zeros would overwrite.
        long stripeEndOffset = SegmentFormat.getOffset(SegmentFormat.getParityIndex(nextBlockIndex) + 1);
        if (stripeEndOffset > fileBytes) {
            long zeroBytes = Math.clamp(bufferOffset, stripeEndOffset - bufferOffset, MAX_PREALLOCATION_BYTES);
            for (long count = zeroBytes; count > 0; count -= BLOCK_BYTES) {
                bufferBlock(ZERO_BLOCK);
            }
            writeBuffer();
            fileBytes = bufferOffset;
            bufferOffset = getEndOffset();
        }
        channel.force(false);
    }

    private void writeBuffer() throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            bufferOffset += disk.retryWhileFull(() -> channel.write(buffer, bufferOffset));
        }
        buffer.clear();
    }
}
