package io.arcstore.storage;

import static io.arcstore.storage.SegmentFormat.BLOCK_BYTES;

import io.arcstore.storage.api.LogStore.ReplayListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads one log segment. A group is written only after its predecessor is durable. So an invalid group is a torn write if
 * nothing later is in the file, and damage otherwise. The address of a record is its offset in the file.
 */
abstract sealed class SegmentReader implements AutoCloseable permits SegmentReaderV1, SegmentReaderV2 {
    final Path file;
    final SegmentHeader header;
    final long fileBytes;
    private final FileChannel channel;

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

    @Override
    public final void close() throws IOException {
        channel.close();
    }

    /** Returns a heap buffer, with zeros for the bytes beyond the end of the file. */
    final ByteBuffer readBytes(long offset, int length) throws IOException {
        return readBytes(channel, offset, length);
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
                SegmentHeader header =
                        SegmentHeader.decode(readBytes(channel, SegmentFormat.getOffset(blockIndex), BLOCK_BYTES));
                if (header != null && header.sequence() == expectedSequence) {
                    return header;
                }
            }
            return null;
        }
    }
}
