package io.arcstore.client.options;

import io.arcstore.model.TokenText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin for the access token. The token is never an argument, because other users can list arguments. */
public final class TokenOptions {
    public static final String ENVIRONMENT_VARIABLE = "ARCSTORE_TOKEN";

    /** Has the form of a generated root token. */
    private static final String SAMPLE_ROOT_TOKEN = "0".repeat(64);

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Read the access token from FILE instead of " + ENVIRONMENT_VARIABLE + ".")
    private @Nullable Path tokenFile;

    /** Returns the tokens in {@code file}, one per line, and skips lines that start with {@code #}. There is at least one. */
    public static List<String> readTokens(Path file) throws IOException {
        return readTokens(file, List.of());
    }

    /** Like {@link #readTokens(Path)}, and also refuses a file that ends within a generated root token or one of {@code previousTokens}. */
    public static List<String> readRootTokens(Path file, List<String> previousTokens) throws IOException {
        return readTokens(
                file,
                Stream.concat(previousTokens.stream(), Stream.of(SAMPLE_ROOT_TOKEN))
                        .toList());
    }

    static List<String> readTokens(Path file, List<String> previousTokens) throws IOException {
        String content = Files.readString(file);
        List<String> tokens = content.lines()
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
        String lastToken = tokens.get(tokens.size() - 1);
        if (content.endsWith(lastToken)
                && !previousTokens.contains(lastToken)
                && Stream.concat(previousTokens.stream(), tokens.stream())
                        .anyMatch(token -> isTruncated(lastToken, token))) {
            throw new IOException("the token file " + file
                    + " ends with a truncated token; if the token is complete, add a line break after it");
        }
        return tokens;
    }

    /** Returns whether {@code text} is a proper prefix of {@code knownToken}, or of a token of the same generated form. */
    private static boolean isTruncated(String text, String knownToken) {
        return text.length() < knownToken.length()
                && (knownToken.startsWith(text)
                        || TokenText.isGeneratedRootToken(text + knownToken.substring(text.length())));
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
