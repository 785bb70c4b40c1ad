package io.arcstore.client.options;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    /** Returns the tokens in {@code file}, one per line, and skips lines that start with {@code #}. There is at least one. */
    public static List<String> readTokens(Path file) throws IOException {
        List<String> tokens = Files.readString(file)
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .toList();
        if (tokens.isEmpty()) {
            throw new IOException("the token file " + file + " has no token");
        }
        if (!tokens.stream().allMatch(token -> token.matches("[!-~]+"))) {
            throw new IOException(
                    "the token file " + file
                            + " has a line that is neither a token, of ASCII characters without spaces, nor a comment that starts with '#'");
        }
        return tokens;
    }

    public static Optional<String> findEnvironmentToken() {
        return Optional.ofNullable(System.getenv(ENVIRONMENT_VARIABLE))
                .map(String::strip)
                .filter(token -> !token.isEmpty());
    }

    /** Returns the first token in {@code --token-file}, or else the one in the environment. */
    public Optional<String> findToken() throws IOException {
        return tokenFile == null
                ? findEnvironmentToken()
                : Optional.of(readTokens(tokenFile).get(0));
    }

    public Optional<Path> findTokenFile() {
        return Optional.ofNullable(tokenFile);
    }
}
