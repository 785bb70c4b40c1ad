package io.arcstore.storage;

import io.arcstore.model.PositionCodec;
import io.arcstore.model.SavedFile;
import io.arcstore.model.json.JsonLineWriter;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.storage.api.SavedFiles;
import io.arcstore.storage.common.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tools.jackson.core.exc.JacksonIOException;

/** The subdirectory {@code saved} of a data directory. Only an operator deletes its complete permanent files. */
public final class SavedDirectory implements SavedFiles {
    private static final String SUFFIX = ".jsonl";
    private static final int SCAN_BYTES = 8 << 10;

    private final Path directory;
    private final Path pendingDirectory;

    /** Deletes the files that release 0.3.1 has left incomplete. */
    public SavedDirectory(Path dataDirectory) throws IOException {
        this.directory = resolvePath(dataDirectory);
        this.pendingDirectory = directory.resolve("pending");
        for (Path file : listPaths(pendingDirectory, DurableFiles.TEMPORARY_SUFFIX)) {
            Files.delete(file);
        }
    }

    public static Path resolvePath(Path dataDirectory) {
        return dataDirectory.resolve("saved");
    }

    /** Returns the number of files in {@code dataDirectory} whose names end in {@link #FORK_SUFFIX}. It opens none of them. */
    public static int countForkFiles(Path dataDirectory) throws IOException {
        return listPaths(resolvePath(dataDirectory), FORK_SUFFIX + SUFFIX).size();
    }

    @Override
    public synchronized void appendLines(String name, boolean isPending, List<Line> lines) throws IOException {
        appendToFile(isPending ? pendingDirectory : directory, name + SUFFIX, lines);
    }

    private void appendToFile(Path parent, String fileName, List<Line> lines) throws IOException {
        if (lines.isEmpty()) {
            return;
        }
        DurableFiles.createDirectories(parent);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        try (FileChannel channel = FileChannel.open(
                parent.resolve(fileName),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
            long initialSize = findLastLineEnd(channel);
            try {
                // A crash can have left a partial line, whose append never returned.
                channel.truncate(initialSize).position(initialSize);
                OutputStream stream = new BufferedOutputStream(Channels.newOutputStream(channel));
                for (Line line : lines) {
                    writeLine(stream, line);
                }
                stream.flush();
                channel.force(true);
            } catch (IOException | UncheckedIOException | JacksonIOException failure) {
                // A partial line would fail the import of the file.
                channel.truncate(initialSize);
                throw new IOException("cannot append to " + parent.resolve(fileName), failure);
            }
        }
        DurableFiles.syncPath(parent);
    }

    /** Returns the offset after the last line break of {@code channel}, or 0. */
    private static long findLastLineEnd(FileChannel channel) throws IOException {
        for (long endOffset = channel.size(); endOffset > 0; endOffset -= SCAN_BYTES) {
            long startOffset = Math.max(0, endOffset - SCAN_BYTES);
            byte[] block =
                    Channels.newInputStream(channel.position(startOffset)).readNBytes((int) (endOffset - startOffset));
            int index = new String(block, StandardCharsets.ISO_8859_1).lastIndexOf('\n');
            if (index >= 0) {
                return startOffset + index + 1;
            }
        }
        return 0;
    }

    @Override
    public synchronized void keepPendingFiles(UnaryOperator<String> renamer) throws IOException {
        for (Path file : listPaths(pendingDirectory, SUFFIX)) {
            Files.move(file, directory.resolve(renamer.apply(getName(file)) + SUFFIX));
            DurableFiles.syncPath(directory);
        }
    }

    @Override
    public synchronized void deleteFiles(boolean isPending, Predicate<String> nameFilter) throws IOException {
        for (Path file : listPaths(isPending ? pendingDirectory : directory, SUFFIX)) {
            if (nameFilter.test(getName(file))) {
                Files.delete(file);
            }
        }
    }

    @Override
    public synchronized List<SavedFile> listFiles() throws IOException {
        List<SavedFile> files = new ArrayList<>();
        for (Path file : listPaths(directory, SUFFIX)) {
            // A crash can end a file within a UTF-8 character, which this charset does not decode.
            try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
                files.add(new SavedFile(file.toString(), lines.count()));
            }
        }
        return files;
    }

    /** The member "saved" also makes {@code import} refuse the line, in every release. */
    private static void writeLine(OutputStream stream, Line line) throws IOException {
        Origin origin = line.origin();
        JsonWriter.writeObject(
                stream,
                writer -> writer.addString("coordinate", PositionCodec.decodePath(line.position()))
                        .addExpiryTime(line.expiresAt())
                        .addDocument(
                                line.field(),
                                JsonLineWriter.replaceLineBreaks(line.json().clone()))
                        .addObject("saved", fields -> {
                            fields.addLong("arc", origin.arcId());
                            if (origin.index() != 0) {
                                fields.addLong("term", origin.term()).addLong("index", origin.index());
                            }
                            if (origin.transactionNumber() != 0) {
                                fields.addLong("transaction", origin.transactionNumber());
                            }
                            if (origin.version() != 0) {
                                fields.addString("version", Long.toString(origin.version()));
                            }
                        }));
        stream.write('\n');
    }

    private static String getName(Path file) {
        String fileName = file.getFileName().toString();
        return fileName.substring(0, fileName.length() - SUFFIX.length());
    }

    private static List<Path> listPaths(Path parent, String suffix) throws IOException {
        return Files.isDirectory(parent) ? DurableFiles.listFiles(parent, "*" + suffix) : List.of();
    }
}
