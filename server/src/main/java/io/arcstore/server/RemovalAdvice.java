package io.arcstore.server;

import io.arcstore.storage.DataDirectory;
import io.arcstore.storage.SavedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What an operator must keep of the data directory of a removed node. */
final class RemovalAdvice {
    private RemovalAdvice() {}

    /** Returns a sentence that names the saved files and the quarantines in {@code dataDirectory}, if it has any. */
    static Optional<String> findWarning(Path dataDirectory) {
        try {
            List<Path> directories = Stream.concat(
                            Stream.of(SavedDirectory.resolvePath(dataDirectory)).filter(Files::exists),
                            DataDirectory.listQuarantines(dataDirectory).stream())
                    .toList();
            return directories.isEmpty()
                    ? Optional.empty()
                    : Optional.of("Keep " + directories
                            + ", which can hold the only copy of documents. See docs/operating/damage.md.");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
