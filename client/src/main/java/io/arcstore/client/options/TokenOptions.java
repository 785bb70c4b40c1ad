package io.arcstore.client.options;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin for the access token. The token is never an argument, because other users can list arguments. */
public final class TokenOptions {
    public static final String ENVIRONMENT_VARIABLE = "ARCSTORE_TOKEN";

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Read the access token from FILE instead of " + ENVIRONMENT_VARIABLE + ".")
    private @Nullable Path tokenFile;

    /** Returns the token in {@code --token-file}, or else the one in the environment. */
    public Optional<String> findToken() throws IOException {
        if (tokenFile == null) {
            return Optional.ofNullable(System.getenv(ENVIRONMENT_VARIABLE))
                    .map(String::strip)
                    .filter(token -> !token.isEmpty());
        }
        String token = Files.readString(tokenFile).strip();
        if (token.isEmpty()) {
            throw new IOException("--token-file " + tokenFile + " is empty");
        }
        return Optional.of(token);
    }

    boolean hasTokenFile() {
        return tokenFile != null;
    }
}
