package io.arcstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Coordinate;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.storage.api.SavedFiles.Line;
import io.arcstore.storage.api.SavedFiles.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedDirectoryTest {
    private static final List<Line> LINES = List.of(new Line(
            PositionCodec.encode(Coordinate.parse("users/1"), RootDepths.DEFAULT),
            "document",
            "{}".getBytes(UTF_8),
            Origin.ofEntry(1, 2, 3, 4)));

    @TempDir
    Path directory;

    @Test
    void eachLineNamesItsOrigin() throws IOException {
        SavedDirectory files = new SavedDirectory(directory);
        files.appendLines("lines", false, LINES);
        Line document =
                new Line(LINES.getFirst().position(), "document", "[\n]".getBytes(UTF_8), Origin.ofDocument(1, 5));
        files.appendLines("lines", false, List.of(document));

        assertThat(directory.resolve("saved/lines.jsonl")).hasContent("""
                {"coordinate":"users/1","document":{},"saved":{"arc":1,"term":2,"index":3,"transaction":4}}
                {"coordinate":"users/1","document":[ ],"saved":{"arc":1,"version":"5"}}
                """);
    }

    @Test
    void partialLineOfACrashIsRemovedBeforeTheNextAppend() throws IOException {
        new SavedDirectory(directory).appendLines("lines", false, LINES);
        Path file = directory.resolve("saved/lines.jsonl");
        String line = Files.readString(file);
        for (String completeLines : List.of("", line)) {
            for (String partialLine : List.of("{", "{\"coordinate\":\"" + "x".repeat(20_000))) {
                Files.writeString(file, completeLines + partialLine);

                new SavedDirectory(directory).appendLines("lines", false, LINES);

                assertThat(Files.readString(file)).isEqualTo(completeLines + line);
            }
        }
    }

    /** The buffer fills while the JSON generator writes a coordinate. */
    @Test
    void fullDiskIsAnIoExceptionForSmallDocumentsToo() throws IOException {
        Path savedDirectory = Files.createDirectories(SavedDirectory.resolvePath(directory));
        Files.createSymbolicLink(savedDirectory.resolve("full.jsonl"), Path.of("/dev/full"));
        Coordinate coordinate = Coordinate.parse("users/" + "1".repeat(900));
        Line line = new Line(
                PositionCodec.encode(coordinate, RootDepths.DEFAULT),
                "document",
                "1".getBytes(UTF_8),
                Origin.ofDocument(1, 1));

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
