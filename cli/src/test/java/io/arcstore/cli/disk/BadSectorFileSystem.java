package io.arcstore.cli.disk;

import static io.arcstore.cli.disk.SmallFileSystem.runCommand;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** A btrfs in a mounted image. A page that is changed in the image fails its checksum, and so returns EIO like a bad sector. */
record BadSectorFileSystem(Path path, Path image) implements AutoCloseable {
    private static final int PAGE_BYTES = 4096;

    /** Skips the test without btrfs-progs, or if mounting is not permitted. */
    static BadSectorFileSystem mount(Path path, Path image) throws IOException {
        Files.createDirectories(path);
        String script = "truncate -s 512m \"$1\" && mkfs.btrfs -q -d single -m single \"$1\""
                + " && mount -o loop,max_inline=0,nodiscard \"$1\" \"$2\"";
        String error = runCommand("sh", "-c", script, "sh", image.toString(), path.toString());
        assumeTrue(error.isEmpty(), () -> "this test must mount a btrfs, which needs root: " + error);
        return new BadSectorFileSystem(path, image);
    }

    /** Makes the page of {@code file} that has {@code offset} unreadable. A random marker locates it in the image. */
    void breakSector(Path file, long offset) throws IOException {
        long pageOffset = offset - offset % PAGE_BYTES;
        byte[] marker = new byte[(int) Math.min(16, Files.size(file) - pageOffset)];
        ThreadLocalRandom.current().nextBytes(marker);
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.write(ByteBuffer.wrap(marker), pageOffset);
            channel.force(true);
        }
        try (FileChannel channel = FileChannel.open(image, READ, WRITE)) {
            ByteBuffer content = ByteBuffer.allocate(marker.length);
            for (long position = 0, size = channel.size(); position < size; position += PAGE_BYTES) {
                channel.read(content.clear(), position);
                if (content.flip().equals(ByteBuffer.wrap(marker))) {
                    channel.write(content.put(0, (byte) (marker[0] ^ 1)), position);
                }
            }
        }
        assertThat(runCommand("dd", "if=" + file, "iflag=nocache", "count=0")).isEmpty();
        assertThatIOException().as(file.toString()).isThrownBy(() -> Files.readAllBytes(file));
    }

    @Override
    public void close() throws IOException {
        assertThat(runCommand("umount", "--lazy", path.toString())).isEmpty();
    }
}
