package io.arcstore.client.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
