package io.arcstore.storage;

import static io.arcstore.storage.SegmentFormat.BLOCK_BYTES;
import static io.arcstore.storage.SegmentFormat.GROUP_HEADER_BYTES;
import static io.arcstore.storage.SegmentFormat.RECORD_HEADER_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads one log segment. A group is written only after its predecessor is durable. So an invalid group is a torn tail if
 * no group header follows it, and corruption otherwise.
 */
final class SegmentReader implements AutoCloseable {
    private final Path file;
    private final Arena arena = Arena.ofConfined();
    private final MemorySegment content;
    private final SegmentFormat.Header header;
    private final SegmentFormat format;

    SegmentReader(Path file, long expectedSequence) throws IOException {
        this.file = file;
        if (!Files.exists(file) || Files.size(file) < BLOCK_BYTES) {
            throw new CorruptDataException("log segment " + file + " is missing or has no header");
        }
        try (FileChannel channel = FileChannel.open(file)) {
            content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            header = SegmentFormat.Header.decode(getBuffer(0, BLOCK_BYTES), file);
            if (header.sequence() != expectedSequence) {
                throw new CorruptDataException("log segment " + file + " has the sequence number " + header.sequence()
                        + "; expected " + expectedSequence);
            }
        } catch (IOException | RuntimeException exception) {
            arena.close();
            throw exception;
        }
        format = new SegmentFormat(header.salt());
    }

    long getPreviousEndOffset() {
        return header.previousEndOffset();
    }

    /** Passes on the records of each whole group, and returns the offset after the last such group. */
    long replayGroups(Consumer<byte[]> consumer) {
        long offset = BLOCK_BYTES;
        List<byte[]> records = new ArrayList<>();
        for (long next = readGroup(offset, records); next >= 0; next = readGroup(offset, records)) {
            records.forEach(consumer);
            records.clear();
            offset = next;
        }
        return offset;
    }

    /** Throws {@link CorruptDataException} if a group starts after {@code endOffset}. */
    void verifyTail(long endOffset) {
        for (long offset = endOffset + BLOCK_BYTES; offset < content.byteSize(); offset += BLOCK_BYTES) {
            if (readPayloadLength(offset) >= 0) {
                throw new CorruptDataException("log segment " + file + " is damaged at offset " + endOffset
                        + ", before the commit group at offset " + offset);
            }
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    /** Adds the records of a group to {@code records}. Returns the offset of the next group, or -1 if it is invalid. */
    private long readGroup(long groupOffset, List<byte[]> records) {
        long payloadBytes = readPayloadLength(groupOffset);
        long offset = groupOffset + GROUP_HEADER_BYTES;
        if (payloadBytes < 0 || payloadBytes > content.byteSize() - offset) {
            return -1;
        }
        long endOffset = offset + payloadBytes;
        while (endOffset - offset >= RECORD_HEADER_BYTES) {
            ByteBuffer recordHeader = getBuffer(offset, RECORD_HEADER_BYTES);
            int length = recordHeader.getInt();
            if (length < 0 || length > endOffset - offset - RECORD_HEADER_BYTES) {
                return -1;
            }
            byte[] record = new byte[length];
            getBuffer(offset + RECORD_HEADER_BYTES, length).get(record);
            if (recordHeader.getInt() != format.computeChecksum(offset, length, record)) {
                return -1;
            }
            records.add(record);
            offset += RECORD_HEADER_BYTES + length;
        }
        return offset == endOffset ? SegmentFormat.alignToBlock(endOffset) : -1;
    }

    private long readPayloadLength(long groupOffset) {
        return groupOffset + GROUP_HEADER_BYTES > content.byteSize()
                ? -1
                : format.decodeGroupHeader(getBuffer(groupOffset, GROUP_HEADER_BYTES), groupOffset);
    }

    private ByteBuffer getBuffer(long offset, int length) {
        return content.asSlice(offset, length).asByteBuffer();
    }
}
