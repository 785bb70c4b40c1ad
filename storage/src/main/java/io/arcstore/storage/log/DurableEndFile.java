package io.arcstore.storage.log;

import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An offset up to which the last segment was synced. Without this file, damage that erases the end of that segment looks as if those
 * groups had never been written. It is only a lower bound, so an outdated, torn or missing file is harmless.
 */
final class DurableEndFile implements AutoCloseable {
    static final String NAME = "durable-end";

    private static final int SEQUENCE_OFFSET = 2 * Long.BYTES;
    private static final int CHECKSUM_OFFSET = 3 * Long.BYTES;

    private final Path file;
    private final DataDisk disk;

    /** A whole block can be written over a bad sector. */
    private final ByteBuffer block = ByteBuffer.allocate(SegmentFormat.BLOCK_BYTES);

    private @Nullable FileChannel channel;
    private boolean isSynced;

    DurableEndFile(Path directory, DataDisk disk) {
        this.file = directory.resolve(NAME);
        this.disk = disk;
    }

    /** Returns the offset for the segment with {@code salt}, or 0 if none is known. */
    long readOffset(long salt) {
        ByteBuffer content = readValidBlock();
        return content != null && content.getLong(0) == salt ? content.getLong(Long.BYTES) : 0;
    }

    /** Returns the sequence number of a segment that the manifest has named, or 0 if none is known. */
    long readSequence() {
        ByteBuffer content = readValidBlock();
        return content == null ? 0 : content.getLong(SEQUENCE_OFFSET);
    }

    private @Nullable ByteBuffer readValidBlock() {
        ByteBuffer content;
        try (InputStream input = Files.newInputStream(file)) {
            content = ByteBuffer.wrap(input.readNBytes(block.capacity()));
        } catch (IOException _) {
            return null;
        }
        boolean isValid =
                content.capacity() == block.capacity() && content.getInt(CHECKSUM_OFFSET) == computeChecksum(content);
        return isValid ? content : null;
    }

    /** The new content survives the process at once, and a power loss after {@link #syncFile}. */
    void writeOffset(long sequence, long salt, long offset) throws IOException {
        block.putLong(0, salt)
                .putLong(Long.BYTES, offset)
                .putLong(SEQUENCE_OFFSET, sequence)
                .putInt(CHECKSUM_OFFSET, computeChecksum(block));
        disk.runWithSpace(() -> {
            if (channel == null) {
                channel = SegmentFiles.openChannel(file);
            }
            channel.write(block.clear(), 0);
        });
        isSynced = false;
    }

    void syncFile() throws IOException {
        if (channel != null && !isSynced) {
            channel.force(false);
            isSynced = true;
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private static int computeChecksum(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.slice(0, CHECKSUM_OFFSET));
        return (int) checksum.getValue();
    }
}
