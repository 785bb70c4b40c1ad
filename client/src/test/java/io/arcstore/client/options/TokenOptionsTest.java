package io.arcstore.client.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenOptionsTest {
    @TempDir
    private Path directory;

    @Test
    void commentsAndEmptyLinesAreSkipped() throws IOException {
        Path file = Files.writeString(directory.resolve("token"), "# the root token\nfirst\r\n\n  #retired\nsecond");

        assertThat(TokenOptions.readTokens(file)).containsExactly("first", "second");
    }

    @Test
    void fileThatEndsWithinATokenIsRefused() throws IOException {
        List<String> previousTokens = List.of("a".repeat(64), "a-custom-root-token");
        for (String content : List.of("a".repeat(63), "b".repeat(20), "a-custom-root-tok", "a".repeat(64) + "\nbbbb")) {
            Path file = Files.writeString(directory.resolve("token"), content);

            assertThatIOException()
                    .isThrownBy(() -> TokenOptions.readTokens(file, previousTokens))
                    .withMessageContaining("truncated");
        }
    }

    @Test
    void completeTokenReplacesAGeneratedOne() throws IOException {
        for (String content : List.of("b".repeat(64), "a".repeat(32) + "\n", "a-custom-root-token")) {
            Path file = Files.writeString(directory.resolve("token"), content);

            assertThat(TokenOptions.readTokens(file, List.of("a".repeat(64)))).containsExactly(content.strip());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"# only a comment", "secret\n// the root token", "secret # current", "\uFEFF#comment\nsecret"})
    void fileWithoutATokenOrWithOtherTextIsRefusedWithoutItsContent(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("token"), content);

        assertThatIOException()
                .isThrownBy(() -> TokenOptions.readTokens(file))
                .withMessageContaining(file.toString())
                .withMessageNotContaining("secret");
    }
}
