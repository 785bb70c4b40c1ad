package io.arcstore.storage.log;

import static io.arcstore.storage.log.SegmentFormat.BLOCK_BYTES;
import static io.arcstore.storage.log.SegmentFormat.getOffset;

import io.arcstore.storage.api.LogStore.ReplayListener;
import io.arcstore.storage.common.PageFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one log segment. A group is written only after its predecessor is durable. So an invalid group is a torn write if
 * nothing later is in the file, and damage otherwise. The address of a record is its offset in the file.
 */
abstract sealed class SegmentReader implements AutoCloseable permits SegmentReaderV1, SegmentReaderV2 {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReader.class);

    final Path file;
    final SegmentHeader header;
    final long fileBytes;
    private final FileChannel channel;
    private final BitSet unreadableBlocks = new BitSet();

    SegmentReader(Path file, SegmentHeader header) throws IOException {
        this.file = file;
        this.header = header;
        this.fileBytes = Files.size(file);
        this.channel = FileChannel.open(file);
    }

    /** Returns null if {@code file} is missing or has no intact header with {@code expectedSequence}. */
    static @Nullable SegmentReader openIfValid(Path file, long expectedSequence) throws IOException {
        SegmentHeader header = Files.exists(file) ? findHeader(file, expectedSequence) : null;
        if (header == null) {
            return null;
        }
        return switch (header.version()) {
            case 1 -> new SegmentReaderV1(file, header);
            case SegmentFormat.VERSION -> new SegmentReaderV2(file, header);
            default ->
                throw new IOException("log segment " + file + " has format version " + header.version()
                        + "; expected 1 to " + SegmentFormat.VERSION);
        };
    }

    /** Passes on the records of each whole group and reports the damaged ones. Returns the offset after the last of either. */
    abstract long replayGroups(ReplayListener listener) throws IOException;

    /** Returns a record that {@link #replayGroups} has passed on. */
    abstract byte[] readRecord(long offset) throws IOException;

    /** Returns whether the file proves that the sync of the last group before {@code endOffset} has succeeded. */
    abstract boolean isKnownDurable(long endOffset) throws IOException;

    /** Returns whether bad sectors at {@code endOffset} may hide both a group and its commit block. */
    abstract boolean isEndUnreadable(long endOffset) throws IOException;

    /** Returns a multiple of the block size at or before the last group that {@link #replayGroups} has passed on. */
    long getLastGroupOffset() {
        return 0;
    }

    /** Writes the blocks between two offsets, as this process reads them, to {@code output}. */
    final void copyRange(long startOffset, long endOffset, OutputStream output) throws IOException {
        for (int index = (int) (startOffset / BLOCK_BYTES);
                getOffset(index) < Math.min(endOffset, fileBytes);
                index++) {
            output.write(readBlock(index).array(), 0, (int) Math.min(BLOCK_BYTES, fileBytes - getOffset(index)));
        }
    }

    @Override
    public final void close() throws IOException {
        channel.close();
    }

    /** Returns a heap buffer, with zeros for the bytes beyond the end of the file. */
    final ByteBuffer readBytes(long offset, int length) throws IOException {
        try {
            return readBytes(channel, offset, length);
        } catch (IOException exception) {
            throw new IOException(describeReadError(file, offset, exception), exception);
        }
    }

    /** Like {@link #readBytes}, but a block that the disk cannot read yields zeros, which no format accepts. */
    final ByteBuffer readBlock(int blockIndex) throws IOException {
        ByteBuffer block = unreadableBlocks.get(blockIndex) ? null : readBlockIfPossible(file, channel, blockIndex);
        if (block == null) {
            unreadableBlocks.set(blockIndex);
            return ByteBuffer.allocate(BLOCK_BYTES);
        }
        return block;
    }

    /** Returns how many of the blocks that were read, from {@code startIndex} to before {@code endIndex}, were unreadable. */
    final int countUnreadableBlocks(int startIndex, int endIndex) {
        return unreadableBlocks.get(startIndex, endIndex).cardinality();
    }

    private static @Nullable ByteBuffer readBlockIfPossible(Path file, FileChannel channel, int blockIndex)
            throws IOException {
        try {
            return readBytes(channel, getOffset(blockIndex), BLOCK_BYTES);
        } catch (ClosedChannelException exception) {
            throw exception;
        } catch (IOException exception) {
            // One bad sector fails all pages of its folio in the page cache.
            try (PageFile pages = new PageFile(file)) {
                byte[] page = pages.readPage(blockIndex);
                if (page != null) {
                    return ByteBuffer.wrap(page);
                }
            }
            LOGGER.warn("Bad sector: {}", describeReadError(file, getOffset(blockIndex), exception));
            return null;
        }
    }

    private static String describeReadError(Path file, long offset, IOException cause) {
        return "log segment " + file + " is unreadable at offset " + offset + ": " + cause.getMessage();
    }

    private static ByteBuffer readBytes(FileChannel channel, long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
            count = channel.read(bytes, offset + bytes.position());
        }
        return bytes.clear();
    }

    final String describeDamage(long offset) {
        return "log segment " + file + " is damaged at offset " + offset;
    }

    private static @Nullable SegmentHeader findHeader(Path file, long expectedSequence) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            for (int blockIndex = 0; blockIndex < SegmentFormat.HEADER_BLOCKS; blockIndex++) {
                ByteBuffer block = readBlockIfPossible(file, channel, blockIndex);
                SegmentHeader header = block == null ? null : SegmentHeader.decode(block);
                if (header != null && header.sequence() == expectedSequence) {
                    return header;
                }
            }
            return null;
        }
    }
}
