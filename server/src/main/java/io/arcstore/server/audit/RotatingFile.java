package io.arcstore.server.audit;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A file of lines that becomes {@code NAME.1} before it would exceed {@code maxBytes}. It is open only during a write. */
record RotatingFile(Path path, long maxBytes) {
    static final int OLD_FILE_COUNT = 3;

    void appendLines(List<byte[]> lines) throws IOException {
        Path directory = path.resolveSibling("");
        if (!Files.isDirectory(directory)) {
            createDirectory(directory);
        }
        long fileBytes = Files.exists(path) ? Files.size(path) : 0;
        ByteArrayOutputStream pending = new ByteArrayOutputStream();
        for (byte[] line : lines) {
            if (fileBytes + pending.size() + line.length >= maxBytes) {
                appendBytes(pending.toByteArray());
                rotateFiles();
                pending.reset();
                fileBytes = 0;
            }
            pending.writeBytes(line);
            pending.write('\n');
        }
        appendBytes(pending.toByteArray());
    }

    private static synchronized void createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectory(directory);
        }
    }

    /** Leaves no partial line when the disk is full. */
    private void appendBytes(byte[] bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            long startOffset = channel.size();
            try {
                for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                    channel.write(buffer);
                }
            } catch (IOException failure) {
                channel.truncate(startOffset);
                throw failure;
            }
        }
    }

    private void rotateFiles() throws IOException {
        for (int index = OLD_FILE_COUNT; index > 0; index--) {
            Path source = index == 1 ? path : getOldFile(index - 1);
            if (Files.exists(source)) {
                Files.move(source, getOldFile(index), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private Path getOldFile(int index) {
        return path.resolveSibling(path.getFileName() + "." + index);
    }
}
