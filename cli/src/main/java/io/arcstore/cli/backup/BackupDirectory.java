package io.arcstore.cli.backup;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.server.bulk.PartTasks;
import io.arcstore.storage.common.DurableFiles;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;

/**
 * The files of one backup: its parts, its manifest, and their checksums in the format of {@code sha256sum}. The checksums
 * are written after everything else is durable, so a backup that was interrupted at any point fails verification.
 */
public record BackupDirectory(Path path) {
    private static final String MANIFEST_NAME = "manifest.json";
    private static final String CHECKSUMS_NAME = "SHA256SUMS";
    private static final String LOCK_NAME = "backup.lock";

    /**
     * Creates the directory, or takes one with at most {@code lost+found}, and makes it accessible only to its owner. No other call succeeds
     * until the result is closed, also on another host of a shared volume.
     */
    Closeable lockEmptyDirectory() throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException(path + " is a file; a backup needs a new or empty directory");
        }
        DurableFiles.createDirectories(path);
        requireEmpty();
        Path lockFile = path.resolve(LOCK_NAME);
        try {
            Files.createFile(lockFile);
        } catch (FileAlreadyExistsException exists) {
            throw new IOException(
                    path + " is not empty: another backup has created " + LOCK_NAME
                            + "; a backup needs a new or empty directory",
                    exists);
        }
        try {
            // Another backup can have ended since the first check.
            requireEmpty();
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        } catch (IOException failure) {
            Files.deleteIfExists(lockFile);
            throw failure;
        }
        return () -> Files.deleteIfExists(lockFile);
    }

    private void requireEmpty() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            if (entries.anyMatch(entry ->
                    !entry.endsWith(LOCK_NAME) && !(entry.endsWith("lost+found") && Files.isDirectory(entry)))) {
                throw new IOException(path + " is not empty; a backup needs a new or empty directory");
            }
        }
    }

    public Path getPartFile(int index) {
        return path.resolve(String.format(Locale.ROOT, "part-%06d.gz", index));
    }

    /** Decodes every record of the backup, and returns its manifest if no file is missing, damaged or malformed. */
    public Manifest verifyBackup(int parallelism) throws IOException {
        if (!Files.isDirectory(path)) {
            throw new IOException("found no backup: " + path + " is not a directory");
        }
        Set<String> checksumLines =
                Set.copyOf(Files.readAllLines(requireFile(path.resolve(CHECKSUMS_NAME)), StandardCharsets.ISO_8859_1));
        Path manifestFile = verifyFile(path.resolve(MANIFEST_NAME), checksumLines);
        Manifest manifest = JsonReader.parse(
                Files.readAllBytes(manifestFile),
                ErrorCode.INVALID_REQUEST,
                manifestFile.toString(),
                Manifest::readManifest);
        List<Long> documentCounts = PartTasks.runAll(
                manifest.partCount(),
                parallelism,
                index -> countDocuments(verifyFile(getPartFile(index), checksumLines), manifest.rootDepths()));
        long documentCount = documentCounts.stream().mapToLong(Long::longValue).sum();
        if (documentCount != manifest.documentCount()) {
            throw createMalformedFailure(
                    "the parts hold " + documentCount + " documents; document_count is " + manifest.documentCount());
        }
        var _ = indexParts(manifest);
        return manifest;
    }

    /** Returns the parts that have documents, or else the first part, by the root hash of their first record. The first key is the minimum. */
    NavigableMap<Position, Path> indexParts(Manifest manifest) throws IOException {
        NavigableMap<Position, Path> partsByStart = new TreeMap<>();
        for (int index = 0; index < manifest.partCount(); index++) {
            Path file = getPartFile(index);
            try (DataInputStream input = PartFormat.openInput(file)) {
                StoredDocument first = PartFormat.readDocument(input, manifest.rootDepths());
                if (first != null) {
                    Position start = partsByStart.isEmpty()
                            ? Position.MIN
                            : Position.fromHash(first.position().getRootHash());
                    if (partsByStart.ceilingKey(start) != null) {
                        throw createMalformedFailure(
                                "the roots of " + file.getFileName() + " do not follow those of the previous part");
                    }
                    partsByStart.put(start, file);
                }
            }
        }
        partsByStart.putIfAbsent(Position.MIN, getPartFile(0));
        return partsByStart;
    }

    /**
     * Completes a backup, unless a part has been deleted or changed since it was written. {@code partChecksumLines} has one result of
     * {@link #createFile} for each part.
     */
    void commitBackup(Manifest manifest, List<String> partChecksumLines, int parallelism) throws IOException {
        Set<String> checksumLines = Set.copyOf(partChecksumLines);
        PartTasks.runAll(manifest.partCount(), parallelism, index -> verifyFile(getPartFile(index), checksumLines));
        String manifestLine = createFile(
                path.resolve(MANIFEST_NAME), output -> output.write(JsonWriter.toBytes(manifest::writeFields)));
        DurableFiles.syncPath(Files.write(
                path.resolve(CHECKSUMS_NAME),
                Stream.concat(partChecksumLines.stream(), Stream.of(manifestLine))
                        .toList(),
                StandardOpenOption.CREATE_NEW));
        DurableFiles.syncPath(path);
    }

    /**
     * Creates the durable {@code file}, which must not exist, and returns the checksum line of the bytes that {@code writer} has written. After
     * an {@link ArcstoreException} the file is deleted, so that the call can be repeated.
     */
    static String createFile(Path file, IOConsumer<OutputStream> writer) throws IOException {
        MessageDigest digest = createDigest();
        try (OutputStream output =
                new DigestOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), digest)) {
            writer.accept(output);
        } catch (ArcstoreException failure) {
            Files.delete(file);
            throw failure;
        }
        DurableFiles.syncPath(file);
        return formatChecksumLine(digest, file);
    }

    private long countDocuments(Path file, RootDepths rootDepths) throws IOException {
        AtomicLong documentCount = new AtomicLong();
        try {
            PartFormat.readPart(file, rootDepths, document -> {
                JsonDocuments.validate(document.json());
                documentCount.incrementAndGet();
            });
        } catch (IOException | ArcstoreException failure) {
            throw createMalformedFailure(file.getFileName() + " is unreadable after " + documentCount + " records: "
                    + Objects.requireNonNullElse(failure.getMessage(), "it has no end marker"));
        }
        return documentCount.get();
    }

    private IOException createMalformedFailure(String cause) {
        return new IOException("the backup in " + path + " is malformed: " + cause);
    }

    private Path verifyFile(Path file, Set<String> checksumLines) throws IOException {
        if (!checksumLines.contains(computeChecksumLine(requireFile(file)))) {
            throw new IOException("the backup in " + path + " is damaged: " + file.getFileName() + " does not match "
                    + CHECKSUMS_NAME);
        }
        return file;
    }

    private Path requireFile(Path file) throws IOException {
        if (Files.notExists(file)) {
            throw new IOException("the backup in " + path + " is incomplete: " + file.getFileName() + " is missing");
        }
        return file;
    }

    private static String computeChecksumLine(Path file) throws IOException {
        MessageDigest digest = createDigest();
        try (OutputStream output = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
            Files.copy(file, output);
        }
        return formatChecksumLine(digest, file);
    }

    private static String formatChecksumLine(MessageDigest digest, Path file) {
        return HexFormat.of().formatHex(digest.digest()) + "  " + file.getFileName();
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("the JDK lacks SHA-256", impossible);
        }
    }
}
