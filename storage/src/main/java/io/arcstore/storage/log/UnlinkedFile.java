package io.arcstore.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.TemporaryFile;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that loses its name when the first append creates it. Each record follows its length and its CRC32C. */
final class UnlinkedFile implements TemporaryFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnlinkedFile.class);
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Path path;
    private @Nullable FileChannel channel;
    private long endAddress;

    /** Keeps a damaged length from loading the rest of the file into the heap. */
    private int maxRecordBytes;

    UnlinkedFile(Path path) {
        this.path = path;
    }

    @Override
    public OptionalLong appendRecord(byte[] record) {
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + record.length)
                .putInt(record.length)
                .putInt(computeChecksum(record))
                .put(record)
                .flip();
        long address = endAddress;
        try {
            if (channel == null) {
                channel = FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE);
            }
            while (buffer.hasRemaining()) {
                channel.write(buffer, address + buffer.position());
            }
        } catch (IOException exception) {
            LOGGER.warn("cannot write the temporary file {}: {}", path, exception.toString());
            return OptionalLong.empty();
        }
        endAddress += buffer.limit();
        maxRecordBytes = Math.max(maxRecordBytes, record.length);
        return OptionalLong.of(address);
    }

    @Override
    public byte[] readRecord(long address) {
        try {
            DataInputStream input = new DataInputStream(
                    Channels.newInputStream(Objects.requireNonNull(channel).position(address)));
            int length = input.readInt();
            int checksum = input.readInt();
            byte[] record = input.readNBytes(Math.clamp(length, 0, maxRecordBytes));
            if (length <= 0 || record.length != length || computeChecksum(record) != checksum) {
                throw new IOException("it does not match its checksum");
            }
            return record;
        } catch (IOException exception) {
            String message = "cannot read the record at address " + address + " of " + path + ": " + exception;
            LOGGER.warn("Damaged file: {}. Check the disk.", message);
            throw new DamagedDataException(message);
        }
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException exception) {
            LOGGER.warn("cannot close the temporary file {}: {}", path, exception.toString());
        }
    }

    private static int computeChecksum(byte[] record) {
        CRC32C checksum = new CRC32C();
        checksum.update(record);
        return (int) checksum.getValue();
    }
}
