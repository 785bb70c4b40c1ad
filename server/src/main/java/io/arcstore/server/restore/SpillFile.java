package io.arcstore.server.restore;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Limits;
import io.arcstore.protocol.wire.Codec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A temporary file of changes, which is written once and then read once. It is unlinked when it is opened, so a crash leaves none. */
final class SpillFile implements Closeable {
    private static final Codec<ChangeRecord> CODEC = Codec.of(ChangeRecord.class);
    private static final int BUFFER_BYTES = 64 << 10;

    private final FileChannel channel;
    private final DataInputStream input;
    private long remainingCount;

    SpillFile(Path directory) throws IOException {
        this.channel = FileChannel.open(
                Files.createTempFile(directory, "restore", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        this.input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel), BUFFER_BYTES));
    }

    void writeChanges(StateMerger.ChangeCursor changes) throws IOException {
        DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
        for (ChangeRecord change = changes.readChange(); change != null; change = changes.readChange()) {
            byte[] bytes = CODEC.encode(change);
            output.writeInt(bytes.length);
            output.writeInt(computeChecksum(bytes));
            output.write(bytes);
            remainingCount++;
        }
        output.flush();
        channel.position(0);
    }

    @Nullable
    ChangeRecord readChange() throws IOException {
        if (remainingCount == 0) {
            return null;
        }
        remainingCount--;
        int length = input.readInt();
        int checksum = input.readInt();
        byte[] bytes = input.readNBytes(Math.clamp(length, 0, Limits.MAX_BATCH_BYTES));
        if (computeChecksum(bytes) != checksum) {
            throw new IOException("a temporary file of the restore does not match its checksum");
        }
        return CODEC.decode(bytes);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
