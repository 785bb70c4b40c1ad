package io.arcstore.cli.backup;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.server.bulk.PartTasks;
import io.arcstore.storage.common.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The files of one backup: its parts, its manifest, and their checksums in the format of {@code sha256sum}. The checksums
 * are written after everything else is durable, so a backup that was interrupted at any point fails verification.
 */
public record BackupDirectory(Path path) {
    private static final String MANIFEST_NAME = "manifest.json";
    private static final String CHECKSUMS_NAME = "SHA256SUMS";

    /** Creates the directory, or takes one with at most {@code lost+found}, and makes it accessible only to its owner. */
    public void createDirectory() throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException(path + " is a file; a backup needs a new or empty directory");
        }
        DurableFiles.createDirectories(path);
        try (Stream<Path> entries = Files.list(path)) {
            if (entries.anyMatch(entry -> !(entry.endsWith("lost+found") && Files.isDirectory(entry)))) {
                throw new IOException(path + " is not empty; a backup needs a new or empty directory");
            }
        }
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }

    public Path getPartFile(int index) {
        return path.resolve(String.format(Locale.ROOT, "part-%06d.gz", index));
    }

    /** Reads every byte of the backup, and returns its manifest if no file is missing or damaged. */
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
        PartTasks.runAll(manifest.partCount(), parallelism, index -> verifyFile(getPartFile(index), checksumLines));
        return manifest;
    }

    /** Completes a backup. {@code partChecksumLines} has one result of {@link #syncFile} for each part. */
    void commitBackup(Manifest manifest, List<String> partChecksumLines) throws IOException {
        String manifestLine =
                syncFile(Files.write(path.resolve(MANIFEST_NAME), JsonWriter.toBytes(manifest::writeFields)));
        DurableFiles.syncPath(Files.write(
                path.resolve(CHECKSUMS_NAME),
                Stream.concat(partChecksumLines.stream(), Stream.of(manifestLine))
                        .toList()));
        DurableFiles.syncPath(path);
    }

    /** Makes {@code file} durable, and returns its line of the checksum file. */
    static String syncFile(Path file) throws IOException {
        DurableFiles.syncPath(file);
        return computeChecksumLine(file);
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
        try (DigestOutputStream output =
                new DigestOutputStream(OutputStream.nullOutputStream(), MessageDigest.getInstance("SHA-256"))) {
            Files.copy(file, output);
            return HexFormat.of().formatHex(output.getMessageDigest().digest()) + "  " + file.getFileName();
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("the JDK lacks SHA-256", impossible);
        }
    }
}
