package io.arcstore.storage;

import io.arcstore.model.PositionCodec;
import io.arcstore.model.SavedFile;
import io.arcstore.model.json.JsonLineWriter;
import io.arcstore.storage.api.SavedFiles;
import io.arcstore.storage.common.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The subdirectory {@code saved} of a data directory. Only an operator deletes its permanent files. */
public final class SavedDirectory implements SavedFiles {
    private static final String SUFFIX = ".jsonl";

    private final Path directory;
    private final Path pendingDirectory;

    public SavedDirectory(Path dataDirectory) {
        this.directory = dataDirectory.resolve("saved");
        this.pendingDirectory = directory.resolve("pending");
    }

    @Override
    public synchronized void appendLines(String name, boolean isPending, List<Line> lines) throws IOException {
        if (lines.isEmpty()) {
            return;
        }
        Path parent = isPending ? pendingDirectory : directory;
        DurableFiles.createDirectories(parent);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        try (FileChannel channel =
                FileChannel.open(parent.resolve(name + SUFFIX), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            long initialSize = channel.size();
            try {
                OutputStream stream = new BufferedOutputStream(Channels.newOutputStream(channel));
                lines.forEach(line -> JsonLineWriter.writeLine(
                        stream,
                        PositionCodec.decodePath(line.position()),
                        line.field(),
                        line.json().clone()));
                stream.flush();
                channel.force(true);
            } catch (IOException | UncheckedIOException failure) {
                // A partial line would fail the import of the file.
                channel.truncate(initialSize);
                throw new IOException("cannot append to " + parent.resolve(name + SUFFIX), failure);
            }
        }
        DurableFiles.syncPath(parent);
    }

    @Override
    public synchronized void keepPendingFiles() throws IOException {
        for (Path file : listPaths(pendingDirectory)) {
            Files.move(file, directory.resolve(file.getFileName()));
            DurableFiles.syncPath(directory);
        }
    }

    @Override
    public synchronized void deletePendingFiles() throws IOException {
        for (Path file : listPaths(pendingDirectory)) {
            Files.delete(file);
        }
    }

    @Override
    public synchronized void deletePendingFile(String name) throws IOException {
        Files.deleteIfExists(pendingDirectory.resolve(name + SUFFIX));
    }

    @Override
    public synchronized List<SavedFile> listFiles() throws IOException {
        List<SavedFile> files = new ArrayList<>();
        for (Path file : listPaths(directory)) {
            try (Stream<String> lines = Files.lines(file)) {
                files.add(new SavedFile(file.toString(), lines.count()));
            }
        }
        return files;
    }

    private static List<Path> listPaths(Path parent) throws IOException {
        return Files.isDirectory(parent) ? DurableFiles.listFiles(parent, "*" + SUFFIX) : List.of();
    }
}
