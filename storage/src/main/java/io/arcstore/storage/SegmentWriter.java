package io.arcstore.storage;

import static io.arcstore.storage.SegmentFormat.BLOCK_BYTES;
import static io.arcstore.storage.SegmentFormat.RECORD_HEADER_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/**
 * Writes one log segment, in whole blocks, so that a torn write cannot damage a durable group. It keeps zeros ahead of
 * the last group, so that most syncs change no file system metadata.
 */
final class SegmentWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int MAX_PREALLOCATION_BYTES = 512 << 10;
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    private final FileChannel channel;
    private final SegmentFormat format;
    private final ByteBuffer buffer;
    private long bufferOffset;
    private long fileBytes;
    private boolean isAtGroupBoundary = true;

    /** Starts the segment with a durable {@code header}. The channel may hold the contents of an older segment. */
    SegmentWriter(FileChannel channel, SegmentFormat.Header header, ByteBuffer buffer) throws IOException {
        this.channel = channel;
        this.format = new SegmentFormat(header.salt());
        this.buffer = buffer;
        fileBytes = channel.size();
        header.encode(buffer.clear());
        syncBuffer();
    }

    /** Returns a buffer that successive writers can share. */
    static ByteBuffer allocateBuffer() {
        return ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    }

    long getEndOffset() {
        return bufferOffset;
    }

    /** Returns false after a failed write or sync. */
    boolean isAtGroupBoundary() {
        return isAtGroupBoundary;
    }

    /** Writes {@code records} as one group, which is durable on return. */
    void commitGroup(List<byte[]> records) throws IOException {
        isAtGroupBoundary = false;
        long payloadBytes = 0;
        for (byte[] record : records) {
            payloadBytes += RECORD_HEADER_BYTES + record.length;
        }
        format.encodeGroupHeader(buffer, bufferOffset, payloadBytes);
        ByteBuffer recordHeader = ByteBuffer.allocate(RECORD_HEADER_BYTES);
        for (byte[] record : records) {
            int checksum = format.computeChecksum(bufferOffset + buffer.position(), record.length, record);
            putBytes(recordHeader.clear().putInt(record.length).putInt(checksum).array());
            putBytes(record);
        }
        syncBuffer();
        isAtGroupBoundary = true;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void putBytes(byte[] bytes) throws IOException {
        for (int start = 0; start < bytes.length; ) {
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
            int length = Math.min(bytes.length - start, buffer.remaining());
            buffer.put(bytes, start, length);
            start += length;
        }
    }

    private void syncBuffer() throws IOException {
        buffer.put(ZERO_BLOCK, 0, -buffer.position() & (BLOCK_BYTES - 1));
        writeBuffer();
        long endOffset = bufferOffset;
        if (endOffset > fileBytes) {
            for (long count = Math.min(endOffset, MAX_PREALLOCATION_BYTES); count > 0; count -= BLOCK_BYTES) {
                putBytes(ZERO_BLOCK);
            }
            writeBuffer();
            fileBytes = bufferOffset;
            bufferOffset = endOffset;
        }
        channel.force(false);
    }

    private void writeBuffer() throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            bufferOffset += channel.write(buffer, bufferOffset);
        }
        buffer.clear();
    }
}
