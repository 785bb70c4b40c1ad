package io.arcstore.storage.log;

import static io.arcstore.storage.log.SegmentFormat.BLOCK_BYTES;
import static io.arcstore.storage.log.SegmentFormat.FILE_BLOCKS_OFFSET;
import static io.arcstore.storage.log.SegmentFormat.GROUP_LENGTH_OFFSET;
import static io.arcstore.storage.log.SegmentFormat.GROUP_START_OFFSET;
import static io.arcstore.storage.log.SegmentFormat.PAYLOAD_BYTES;
import static io.arcstore.storage.log.SegmentFormat.PAYLOAD_OFFSET;
import static io.arcstore.storage.log.SegmentFormat.getNextDataIndex;
import static io.arcstore.storage.log.SegmentFormat.getOffset;

import io.arcstore.storage.api.LogStore.ReplayListener;
import io.arcstore.storage.log.SegmentFormat.BlockKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a segment of {@link SegmentFormat}, and reconstructs one invalid block in each stripe from the parity. */
final class SegmentReaderV2 extends SegmentReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReaderV2.class);
    private static final int NOT_FOUND = -1;

    private final SegmentFormat format;
    private final BitSet reconstructedBlocks = new BitSet();

    /** The largest durable size of the file that a block has recorded. A shorter file was truncated. */
    private long minFileBytes = getOffset(2 * SegmentFormat.HEADER_BLOCKS);

    private int lastGroupStart = SegmentFormat.HEADER_BLOCKS;

    // The data block that was read last. Its position is that of the next payload byte.
    private int currentIndex = NOT_FOUND;
    private ByteBuffer currentBlock = ByteBuffer.allocate(0);

    SegmentReaderV2(Path file, SegmentHeader header) throws IOException {
        super(file, header);
        format = new SegmentFormat(header.salt());
    }

    @Override
    long replayGroups(ReplayListener listener) throws IOException {
        int groupStart = SegmentFormat.HEADER_BLOCKS;
        while (true) {
            if (isGroupWhole(groupStart)) {
                lastGroupStart = groupStart;
                groupStart = replayGroup(groupStart, listener);
                continue;
            }
            int laterStart = findLaterGroupStart(groupStart);
            if (laterStart == NOT_FOUND) {
                break;
            }
            listener.onRecordsLost(describeDamage(getOffset(groupStart)));
            groupStart = laterStart;
        }
        if (fileBytes < minFileBytes && !hasCommitBlock(groupStart)) {
            listener.onRecordsLost(
                    "log segment " + file + " has " + fileBytes + " bytes; expected at least " + minFileBytes);
        }
        if (!reconstructedBlocks.isEmpty()) {
            LOGGER.warn("Reconstructed the invalid blocks {} of log segment {} from parity", reconstructedBlocks, file);
        }
        return getOffset(groupStart);
    }

    @Override
    byte[] readRecord(long offset) throws IOException {
        seekPayload((int) (offset / BLOCK_BYTES), (int) (offset % BLOCK_BYTES));
        return readNextRecord();
    }

    @Override
    long getLastGroupOffset() {
        return getOffset(lastGroupStart);
    }

    @Override
    boolean isKnownDurable(long endOffset) throws IOException {
        int endIndex = (int) (endOffset / BLOCK_BYTES);
        return endIndex == SegmentFormat.HEADER_BLOCKS || hasCommitBlock(endIndex);
    }

    /** One unreadable block is either the commit block, or a data block that the commit block restores. */
    @Override
    boolean isEndUnreadable(long endOffset) throws IOException {
        int endIndex = (int) (endOffset / BLOCK_BYTES);
        int index = endIndex;
        while (loadDataBlock(index)) {
            index = getNextDataIndex(index);
        }
        return !hasCommitBlock(endIndex) && countUnreadableBlocks(index, index + SegmentFormat.STRIPE_BLOCKS) > 1;
    }

    private boolean hasCommitBlock(int blockIndex) throws IOException {
        return format.decodeKind(readBlock(blockIndex), blockIndex) == BlockKind.COMMIT;
    }

    private boolean isGroupWhole(int groupStart) throws IOException {
        long readBytes = 0;
        for (int index = groupStart;
                loadDataBlock(index) && currentBlock.getInt(GROUP_START_OFFSET) == groupStart;
                index = getNextDataIndex(index)) {
            readBytes += PAYLOAD_BYTES;
            if (readBytes >= currentBlock.getLong(GROUP_LENGTH_OFFSET)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the start of the next group. */
    private int replayGroup(int groupStart, ReplayListener listener) throws IOException {
        seekPayload(groupStart, PAYLOAD_OFFSET);
        for (long remainingBytes = currentBlock.getLong(GROUP_LENGTH_OFFSET); remainingBytes > 0; ) {
            advanceIfExhausted();
            long offset = getOffset(currentIndex) + currentBlock.position();
            byte[] record = readNextRecord();
            listener.onRecord(offset, record);
            remainingBytes -= Integer.BYTES + record.length;
        }
        return getNextDataIndex(currentIndex);
    }

    /** A commit block counts as the start of the group that will overwrite it. */
    private int findLaterGroupStart(int groupStart) throws IOException {
        for (int index = groupStart + 1; getOffset(index) < fileBytes; index++) {
            ByteBuffer block = readBlock(index);
            BlockKind kind = format.decodeKind(block, index);
            if (kind == BlockKind.COMMIT) {
                return index;
            }
            if (kind == BlockKind.DATA && block.getInt(GROUP_START_OFFSET) > groupStart) {
                return block.getInt(GROUP_START_OFFSET);
            }
        }
        return NOT_FOUND;
    }

    private byte[] readNextRecord() throws IOException {
        return readPayload(ByteBuffer.wrap(readPayload(Integer.BYTES)).getInt());
    }

    private byte[] readPayload(int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int start = 0; start < length; ) {
            advanceIfExhausted();
            int count = Math.min(length - start, currentBlock.remaining());
            currentBlock.get(bytes, start, count);
            start += count;
        }
        return bytes;
    }

    private void advanceIfExhausted() throws IOException {
        if (!currentBlock.hasRemaining()) {
            seekPayload(getNextDataIndex(currentIndex), PAYLOAD_OFFSET);
        }
    }

    private void seekPayload(int blockIndex, int offsetInBlock) throws IOException {
        if (!loadDataBlock(blockIndex)) {
            throw new IOException(describeDamage(getOffset(blockIndex)));
        }
        currentBlock.position(offsetInBlock);
    }

    /** Returns whether there is a data block at {@code blockIndex}, which is then the current one. */
    private boolean loadDataBlock(int blockIndex) throws IOException {
        if (blockIndex != currentIndex) {
            ByteBuffer stored = readBlock(blockIndex);
            ByteBuffer block =
                    format.decodeKind(stored, blockIndex) == BlockKind.DATA ? stored : reconstructBlock(blockIndex);
            if (block == null) {
                return false;
            }
            currentIndex = blockIndex;
            currentBlock = block;
            minFileBytes = Math.max(minFileBytes, getOffset(block.getInt(FILE_BLOCKS_OFFSET)));
        }
        return true;
    }

    /** Returns null unless a later block has the parity of {@code blockIndex}, and the other blocks that it covers are valid. */
    private @Nullable ByteBuffer reconstructBlock(int blockIndex) throws IOException {
        ByteBuffer reconstructed = ByteBuffer.allocate(BLOCK_BYTES);
        int parityIndex = SegmentFormat.getParityIndex(blockIndex);
        ByteBuffer lastBlock = readBlock(parityIndex);
        for (int index = SegmentFormat.getStripeStart(blockIndex); index <= parityIndex; index++) {
            if (index == blockIndex) {
                continue;
            }
            boolean isCovered = index > blockIndex && format.decodeKind(lastBlock, index) == BlockKind.PARTIAL_PARITY;
            ByteBuffer block = isCovered ? lastBlock : readBlock(index);
            BlockKind kind = format.decodeKind(block, index);
            if (kind == BlockKind.INVALID || (kind != BlockKind.DATA && index < blockIndex)) {
                break;
            }
            SegmentFormat.xorBody(reconstructed, block);
            if (kind != BlockKind.DATA) {
                reconstructedBlocks.set(blockIndex);
                return reconstructed;
            }
        }
        return null;
    }
}
