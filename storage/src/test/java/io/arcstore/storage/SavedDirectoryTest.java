package io.arcstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Coordinate;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.SavedFile;
import io.arcstore.storage.api.SavedFiles.Line;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedDirectoryTest {
    private static final List<Line> LINES = List.of(new Line(
            PositionCodec.encode(Coordinate.parse("users/1"), RootDepths.DEFAULT), "document", "{}".getBytes(UTF_8)));

    @TempDir
    Path directory;

    @Test
    void completeCopyHasAllLines() throws IOException {
        SavedDirectory files = new SavedDirectory(directory);
        files.writePendingFile("copy", sink -> {
            sink.acceptLines(LINES);
            sink.acceptLines(LINES);
        });
        files.writePendingFile("empty", sink -> sink.acceptLines(List.of()));

        files.keepPendingFiles(UnaryOperator.identity());

        assertThat(files.listFiles()).extracting(SavedFile::recordCount).containsExactly(2L);
    }

    @Test
    void copyExistsFromItsCompletionAlsoAfterItIsKept() throws IOException {
        SavedDirectory files = new SavedDirectory(directory);
        files.writePendingFile("copy", sink -> {
            sink.acceptLines(LINES);
            assertThat(files.hasFile("copy")).isFalse();
        });
        assertThat(files.hasFile("copy")).isTrue();

        files.keepPendingFiles(UnaryOperator.identity());

        assertThat(files.hasFile("copy")).isTrue();
    }

    /** The second instance sees the directory as a process does that starts after a crash. */
    @Test
    void copyThatACrashInterruptsIsDeletedAtTheNextStart() throws IOException {
        new SavedDirectory(directory).writePendingFile("copy", sink -> {
            sink.acceptLines(LINES);

            var _ = new SavedDirectory(directory);

            assertThat(directory.resolve("saved/pending")).isEmptyDirectory();
        });
    }

    /** The buffer fills while the JSON generator writes a coordinate. */
    @Test
    void fullDiskIsAnIoExceptionForSmallDocumentsToo() throws IOException {
        Path savedDirectory = Files.createDirectories(SavedDirectory.resolvePath(directory));
        Files.createSymbolicLink(savedDirectory.resolve("full.jsonl"), Path.of("/dev/full"));
        Coordinate coordinate = Coordinate.parse("users/" + "1".repeat(900));
        Line line = new Line(PositionCodec.encode(coordinate, RootDepths.DEFAULT), "document", "1".getBytes(UTF_8));

        assertThatThrownBy(
                        () -> new SavedDirectory(directory).appendLines("full", false, Collections.nCopies(100, line)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("cannot append");
    }

    @Test
    void fileThatEndsWithinACharacterIsListed() throws IOException {
        SavedDirectory files = new SavedDirectory(directory);
        files.appendLines("torn", false, LINES);
        Files.write(directory.resolve("saved/torn.jsonl"), new byte[] {(byte) 0xC3}, StandardOpenOption.APPEND);

        assertThat(files.listFiles()).hasSize(1);
    }
}
