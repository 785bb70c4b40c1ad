package io.arcstore.cli.security;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.arcstore.client.options.TokenOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TruncatedRootTokenTest {
    @ParameterizedTest
    @ValueSource(ints = {16, 63})
    void neitherANodeNorTheAuthorityUsesATruncatedRootToken(int length, @TempDir Path directory) throws IOException {
        String token = Secrets.generateSecret();
        CertificateAuthority authority = CertificateAuthority.openOrCreate(directory, token);
        Path nodeDirectory = authority.issueForNode("db1", Duration.ofDays(1));
        Files.writeString(nodeDirectory.resolve(CertificateAuthority.TOKEN_FILE), token.substring(0, length));
        Files.writeString(directory.resolve(CertificateAuthority.TOKEN_FILE), token.substring(0, length));

        assertThatIOException()
                .isThrownBy(() -> NodeCredentialFiles.loadAndFollow(nodeDirectory, "db1", new TokenOptions()))
                .withMessageContaining("ends with a truncated token");
        assertThatIOException()
                .isThrownBy(authority::readRootTokens)
                .withMessageContaining("ends with a truncated token");
    }
}
