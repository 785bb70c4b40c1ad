package io.arcstore.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.RootDepths;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupDirectoryTest {
    private static final Manifest MANIFEST = new Manifest(
            "cluster",
            "2027-01-01T00:00:00Z",
            new RootDepths(List.of(new RootDepths.Rule("städte", 3))),
            2,
            2,
            1L << 60,
            true,
            false,
            List.of());

    @TempDir
    private Path temporaryDirectory;

    private BackupDirectory backup;

    @BeforeEach
    void writeBackup() throws IOException {
        backup = new BackupDirectory(temporaryDirectory.resolve("nested/backup"));
        backup.createDirectory();
        List<String> checksumLines = new ArrayList<>();
        for (int index = 0; index < MANIFEST.partCount(); index++) {
            try (DataOutputStream output = PartFormat.openOutput(backup.getPartFile(index))) {
                PartFormat.writeRecord(output, "users/" + index, "{}".getBytes(UTF_8));
                PartFormat.writeEnd(output);
            }
            checksumLines.add(BackupDirectory.syncFile(backup.getPartFile(index)));
        }
        backup.commitBackup(MANIFEST, checksumLines);
    }

    @Test
    void completeBackupIsAcceptedPrivateAndNeverOverwritten() throws IOException {
        assertThat(backup.verifyBackup(2)).isEqualTo(MANIFEST);
        assertThat(Files.getPosixFilePermissions(backup.path()))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThatIOException().isThrownBy(backup::createDirectory).withMessageContaining("is not empty");
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-000001.gz", "manifest.json", "SHA256SUMS"})
    void changedTruncatedOrMissingFileIsRefused(String fileName) throws IOException {
        Path file = backup.path().resolve(fileName);
        byte[] content = Files.readAllBytes(file);
        for (int offset = 0; offset < content.length - 1; offset++) {
            byte[] changed = content.clone();
            changed[offset] ^= 1;
            Files.write(file, changed);
            assertRefusal("is damaged");
            Files.write(file, Arrays.copyOf(content, offset));
            assertRefusal("is damaged");
        }
        Files.delete(file);
        assertRefusal("is incomplete: " + fileName + " is missing");
    }

    @Test
    void intactPartUnderAnotherNameIsRefused() throws IOException {
        Files.copy(backup.getPartFile(0), backup.getPartFile(1), StandardCopyOption.REPLACE_EXISTING);
        assertRefusal("part-000001.gz does not match");
    }

    @Test
    void laterFormatVersionIsRefused() throws IOException {
        Path manifestFile = Files.writeString(backup.path().resolve("manifest.json"), "{\"format_version\": 3}");
        Files.writeString(backup.path().resolve("SHA256SUMS"), BackupDirectory.syncFile(manifestFile));
        assertThatThrownBy(() -> backup.verifyBackup(1)).hasMessageContaining("format_version");
    }

    private void assertRefusal(String expectedMessagePart) {
        assertThatIOException().isThrownBy(() -> backup.verifyBackup(1)).withMessageContaining(expectedMessagePart);
    }
}
