package io.arcstore.storage;

import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The format version, the owner and the id of a data directory, stored twice. */
record IdentityFile(Path directory, String nodeId) {
    static final String NAME = "identity";

    private static final Logger LOGGER = LoggerFactory.getLogger(IdentityFile.class);
    private static final String COPY_NAME = NAME + ".copy";
    private static final String FORMAT_PREFIX = "arcstore-data-directory ";

    /** The files of each version are valid in the later ones, which only add files and record types. */
    private static final List<Integer> FORMAT_VERSIONS = List.of(1, 2, 3);

    static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(NAME)) || Files.exists(directory.resolve(COPY_NAME));
    }

    /** Returns the new directory id. */
    String createIdentity() throws IOException {
        String directoryId = UUID.randomUUID().toString();
        writeIdentity(directoryId);
        return directoryId;
    }

    /** Returns the directory id. It upgrades an earlier format version, so that an earlier release refuses the directory. */
    String loadIdentity() throws IOException {
        List<String> lines = readLinesIfIntact(NAME);
        if (lines.isEmpty()) {
            lines = readLinesIfIntact(COPY_NAME);
            if (lines.isEmpty()) {
                // The owner is unknown, so the directory must not be quarantined and taken over.
                throw new IOException("cannot identify data directory " + directory + ": each of the files '" + NAME
                        + "' and '" + COPY_NAME + "' is missing, is unreadable or does not match its checksum");
            }
            LOGGER.warn("Damaged file: {} is replaced by its copy. Check the disk.", directory.resolve(NAME));
        }
        if (FORMAT_VERSIONS.stream().map(version -> FORMAT_PREFIX + version).noneMatch(lines.getFirst()::equals)) {
            throw new IOException("data directory " + directory + " has the format '" + lines.getFirst()
                    + "'; this release reads format versions " + FORMAT_VERSIONS.getFirst() + " to "
                    + FORMAT_VERSIONS.getLast());
        }
        if (!lines.get(1).equals(nodeId)) {
            throw new IOException("data directory " + directory + " belongs to node '" + lines.get(1)
                    + "', not to node '" + nodeId + "'");
        }
        writeIdentity(lines.get(2));
        return lines.get(2);
    }

    private void writeIdentity(String directoryId) throws IOException {
        List<String> lines = List.of(FORMAT_PREFIX + FORMAT_VERSIONS.getLast(), nodeId, directoryId);
        for (String name : List.of(NAME, COPY_NAME)) {
            if (!readLinesIfIntact(name).equals(lines)) {
                DurableFiles.writeLines(directory.resolve(name), lines);
            }
        }
    }

    private List<String> readLinesIfIntact(String name) throws IOException {
        try {
            return DurableFiles.readLines(directory.resolve(name));
        } catch (CorruptDataException | NoSuchFileException _) {
            return List.of();
        }
    }
}
