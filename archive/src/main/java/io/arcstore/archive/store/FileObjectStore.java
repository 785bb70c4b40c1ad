package io.arcstore.archive.store;

import io.arcstore.storage.common.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** Objects as the files of a directory, whose file system must support hard links. */
final class FileObjectStore implements ObjectStore {
    /** Bounds the direct buffer that the JDK keeps for each thread. */
    private static final int WRITE_BYTES = 256 << 10;

    private final Path root;

    FileObjectStore(Path root) {
        this.root = root;
    }

    @Override
    public void createObject(String name, byte[] content, int length) throws IOException {
        Path file = resolveName(name);
        Path directory = Objects.requireNonNull(file.getParent());
        Path temporaryFile = root.resolve(name + "." + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX);
        try {
            DurableFiles.createDirectories(directory);
        } catch (FileAlreadyExistsException e) {
            throw new IOException(e.getFile() + " is not a directory", e);
        }
        try {
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                for (int offset = 0; offset < length; offset += WRITE_BYTES) {
                    output.write(content, offset, Math.min(WRITE_BYTES, length - offset));
                }
            }
            DurableFiles.syncPath(temporaryFile);
            // A rename would replace an existing file.
            Files.createLink(file, temporaryFile);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        DurableFiles.syncPath(directory);
    }

    @Override
    public byte[] readObject(String name) throws IOException {
        return readRange(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte[] readRange(String name, int offset, int length) throws IOException {
        Path file = resolveName(name);
        byte[] content = new byte[Math.clamp(Files.size(file) - offset, 0, length)];
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(offset);
            input.readFully(content);
        }
        return content;
    }

    @Override
    public List<String> listNames(String directory, String startAfter, int limit) throws IOException {
        List<String> names = new ArrayList<>();
        collectNames(directory, startAfter, limit, names);
        return names;
    }

    private void collectNames(String directory, String startAfter, int limit, List<String> names) throws IOException {
        List<Path> entries;
        try {
            entries = DurableFiles.listFiles(resolveName(directory), "*");
        } catch (NoSuchFileException e) {
            // A concurrent deletion has removed the directory with its last object.
            return;
        }
        for (String name : entries.stream()
                .map(entry -> directory + entry.getFileName())
                .filter(name -> name.compareTo(startAfter) > 0 || startAfter.startsWith(name + "/"))
                .sorted()
                .toList()) {
            if (names.size() >= limit) {
                return;
            } else if (Files.isDirectory(root.resolve(name))) {
                collectNames(name + "/", startAfter, limit, names);
            } else {
                names.add(name);
            }
        }
    }

    @Override
    public void deleteObjects(List<String> names) throws IOException {
        for (String name : names) {
            Files.deleteIfExists(resolveName(name));
        }
        for (String directory : names.stream()
                .filter(name -> name.indexOf('/') < name.lastIndexOf('/'))
                .map(name -> name.substring(0, name.lastIndexOf('/')))
                .distinct()
                .toList()) {
            try {
                Files.deleteIfExists(root.resolve(directory));
            } catch (DirectoryNotEmptyException e) {
                // It is deleted with its last object.
            }
        }
    }

    private Path resolveName(String name) throws IOException {
        if (name.startsWith("/") || name.contains("..")) {
            throw new IOException("the object name " + name + " leaves the directory of the archive");
        }
        return root.resolve(name);
    }

    @Override
    public void close() {}
}
