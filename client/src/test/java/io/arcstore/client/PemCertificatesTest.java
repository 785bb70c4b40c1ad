package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PemCertificatesTest {
    @ParameterizedTest
    @ValueSource(strings = {"# ", "#", "", "  ", "\uFEFF", "text\r\n", "text\r\n\uFEFF"})
    void blockIsParsedUnlessCommentedOut(String prefix, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("ca.crt"), prefix + "-----BEGIN CERTIFICATE-----\r\n");

        assertThatThrownBy(() -> PemCertificates.readCertificates(file))
                .hasMessageEndingWith(prefix.startsWith("#") ? "has no certificate" : "has a truncated certificate");
    }
}
