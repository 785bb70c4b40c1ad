package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.arcstore.model.ArchiveLocation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a command needs to open an archive, besides its URL and the variables of AWS. */
public final class ArchiveLocationOptions {
    private static final int MAX_KEY_FILE_BYTES = 1024;

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The key that encrypts the archive. Create one with: openssl rand -base64 32")
    private @Nullable Path keyFile;

    public boolean hasKeyFile() {
        return keyFile != null;
    }

    /** Reads the key file, which can be a pipe, so call it once. */
    public ArchiveLocation readLocation(String url) throws IOException {
        if (keyFile == null) {
            return ArchiveLocation.parse(url, null, System.getenv());
        }
        try (InputStream input = Files.newInputStream(keyFile)) {
            return ArchiveLocation.parse(
                    url, new String(input.readNBytes(MAX_KEY_FILE_BYTES), ISO_8859_1), System.getenv());
        }
    }
}
