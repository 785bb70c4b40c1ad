package io.arcstore.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.RootDepths;
import java.io.ByteArrayOutputStream;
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

    private static final String FIRST_ROOT = "users/0";
    private static final String SECOND_ROOT = "users/1";

    @TempDir
    private Path temporaryDirectory;

    private BackupDirectory backup;

    @BeforeEach
    void writeBackup() throws IOException {
        backup = new BackupDirectory(temporaryDirectory.resolve("nested/backup"));
        try (var _ = backup.lockEmptyDirectory()) {
            backup.commitBackup(MANIFEST, writeParts(encodePart(FIRST_ROOT, "{}"), encodePart(SECOND_ROOT, "{}")), 2);
        }
    }

    @Test
    void completeBackupIsAcceptedPrivateAndNeverOverwritten() throws IOException {
        assertThat(backup.verifyBackup(2)).isEqualTo(MANIFEST);
        assertThat(Files.getPosixFilePermissions(backup.path()))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThatIOException().isThrownBy(backup::lockEmptyDirectory).withMessageContaining("is not empty");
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
        Path manifestFile = backup.path().resolve("manifest.json");
        Files.delete(manifestFile);
        Files.writeString(
                backup.path().resolve("SHA256SUMS"),
                BackupDirectory.createFile(
                        manifestFile, output -> output.write("{\"format_version\": 3}".getBytes(UTF_8))));
        assertThatThrownBy(() -> backup.verifyBackup(1)).hasMessageContaining("format_version");
    }

    @Test
    void secondBackupIsRefusedBeforeTheFirstHasWrittenAPart() throws IOException {
        backup = new BackupDirectory(temporaryDirectory.resolve("shared"));
        try (var _ = backup.lockEmptyDirectory()) {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatIOException().isThrownBy(backup::lockEmptyDirectory).withMessageContaining("another backup");
            }
        }
        assertThat(backup.path()).isEmptyDirectory();
    }

    @Test
    void existingPartIsNeverReplaced() throws IOException {
        assertThatIOException().isThrownBy(() -> writeParts(encodePart(SECOND_ROOT, "{}")));
        assertThat(backup.verifyBackup(1)).isEqualTo(MANIFEST);
    }

    @Test
    void backupFailsIfAnotherProcessHasChangedAPart() throws IOException {
        useNewDirectory("changed");
        List<String> checksumLines = writeParts(encodePart(FIRST_ROOT, "{}"), encodePart(SECOND_ROOT, "{}"));
        Files.write(backup.getPartFile(1), encodePart(SECOND_ROOT, "[]"));
        assertThatIOException()
                .isThrownBy(() -> backup.commitBackup(MANIFEST, checksumLines, 1))
                .withMessageContaining("part-000001.gz does not match");
    }

    @Test
    void matchingChecksumsOfUnrestorablePartsAreRefused() throws IOException {
        byte[] first = encodePart(FIRST_ROOT, "{}");
        byte[] second = encodePart(SECOND_ROOT, "{}");
        assertMalformed(first, Arrays.copyOf(second, second.length - 1), "part-000001.gz is unreadable");
        assertMalformed(first, encodePart(SECOND_ROOT, "{"), "part-000001.gz is unreadable after 0 records");
        assertMalformed(first, encodePart("users//1", "{}"), "part-000001.gz is unreadable after 0 records");
        assertMalformed(first, encodePart(SECOND_ROOT, "{}", "{}"), "the parts hold 3 documents; document_count is 2");
    }

    private void assertMalformed(byte[] firstPart, byte[] secondPart, String expectedMessagePart) throws IOException {
        useNewDirectory("malformed");
        backup.commitBackup(MANIFEST, writeParts(firstPart, secondPart), 1);
        assertRefusal("is malformed: " + expectedMessagePart);
    }

    private void useNewDirectory(String prefix) throws IOException {
        backup = new BackupDirectory(Files.createTempDirectory(temporaryDirectory, prefix));
    }

    private List<String> writeParts(byte[]... parts) throws IOException {
        List<String> checksumLines = new ArrayList<>();
        for (byte[] part : parts) {
            checksumLines.add(
                    BackupDirectory.createFile(backup.getPartFile(checksumLines.size()), output -> output.write(part)));
        }
        return checksumLines;
    }

    private static byte[] encodePart(String coordinate, String... documents) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream output = PartFormat.openOutput(bytes)) {
            for (String json : documents) {
                PartFormat.writeRecord(output, coordinate, json.getBytes(UTF_8));
            }
            PartFormat.writeEnd(output);
        }
        return bytes.toByteArray();
    }

    private void assertRefusal(String expectedMessagePart) {
        assertThatIOException().isThrownBy(() -> backup.verifyBackup(1)).withMessageContaining(expectedMessagePart);
    }
}
