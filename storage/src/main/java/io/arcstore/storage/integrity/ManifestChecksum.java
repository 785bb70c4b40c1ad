package io.arcstore.storage.integrity;

import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.Pages;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * The length and the checksum of the synced part of the manifest. RocksDB takes a manifest that has lost its end for a torn
 * write, opens an older version and deletes the newer tables. This file shows such a loss if the copy has it too.
 */
final class ManifestChecksum {
    private static final String FILE_NAME = "manifest-checksum";
    private static final String FORMAT = "arcstore-manifest-checksum 1";

    private ManifestChecksum() {}

    static void recordManifest(Path manifest, long syncedBytes) throws IOException {
        DurableFiles.writeLines(manifest.resolveSibling(FILE_NAME), describePrefix(manifest, syncedBytes));
    }

    /**
     * Throws {@link CorruptDataException} if the manifest of {@code copy} contradicts an intact record of it, or if it has tables to lose and
     * neither that record nor the copy is intact.
     */
    static void verifyManifest(FileCopy copy) throws IOException {
        Path manifest = copy.original();
        List<String> lines;
        try {
            lines = DurableFiles.readLines(manifest.resolveSibling(FILE_NAME));
        } catch (CorruptDataException | NoSuchFileException _) {
            // A store of release 0.1.0 has neither file.
            if ((copy.exists() || Files.exists(manifest.resolveSibling(FILE_NAME)))
                    && !copy.isCopyIntact()
                    && !DurableFiles.listFiles(manifest.resolveSibling("."), "*.sst")
                            .isEmpty()) {
                throw new CorruptDataException("the manifest " + manifest + " may be truncated: its copy and "
                        + FILE_NAME + " are both damaged or missing");
            }
            return;
        }
        if (lines.getFirst().equals(FORMAT)
                && manifest.endsWith(lines.get(1))
                && !lines.equals(describePrefix(manifest, Long.parseLong(lines.get(2))))) {
            throw new CorruptDataException(
                    "the manifest " + manifest + " and its copy are damaged or truncated; expected " + lines.get(2)
                            + " bytes with checksum " + lines.get(3));
        }
    }

    private static List<String> describePrefix(Path manifest, long byteCount) throws IOException {
        try (InputStream input = Files.newInputStream(manifest)) {
            byte[] prefix = input.readNBytes(Math.toIntExact(byteCount));
            return List.of(
                    FORMAT,
                    manifest.getFileName().toString(),
                    Integer.toString(prefix.length),
                    Integer.toHexString(Pages.computeChecksum(prefix, 0)));
        }
    }
}
