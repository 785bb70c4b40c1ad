package io.arcstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.TopologyDelta;
import io.arcstore.node.controller.NodeReport;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.Command;
import io.arcstore.node.store.SharedLog;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Codecs follow from record declarations, so an edit of a record can change a released format without notice. */
class FormatSchemaTest {
    private static final Path SCHEMA_DIRECTORY = Path.of("src/test/resources/schemas");

    @Test
    void storedRecordsKeepTheSchemaOfVersion2() throws Exception {
        Class<?> snapshotHeader = Class.forName("io.arcstore.node.snapshot.SnapshotHeader");
        assertSchema(
                "stored-2.txt",
                Stream.of(ArcState.class, Command.class, SharedLog.LogRecord.class, TopologyDelta.class, snapshotHeader)
                        .map(Codec::of));
    }

    @Test
    void framesKeepTheSchemaOfTheirVersion() throws IOException {
        assertSchema(
                "wire-" + Frames.VERSION + ".txt",
                Stream.of(
                        Codec.of(Hello.class),
                        Frames.HELLO_REPLY,
                        Frames.REQUEST,
                        Frames.RESPONSE,
                        Frames.PEER,
                        Codec.of(NodeReport.class)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"stored", "wire"})
    void version2OnlyAddsTypesToVersion1(String format) throws IOException {
        assertThat(readAlternatives(format + "-2.txt")).containsAll(readAlternatives(format + "-1.txt"));
    }

    @Test
    void wireVersion3ChangesOnlyMessagesBetweenNodes() throws IOException {
        List<String> removed = new ArrayList<>(readAlternatives("wire-2.txt"));
        removed.removeAll(readAlternatives("wire-3.txt"));

        assertThat(removed)
                .hasSize(3)
                .allMatch(definition -> definition.contains("Report") || definition.contains("AppendAccepted"));
    }

    /** Returns one element for each record, and one for each subtype or constant of a type. */
    private static List<String> readAlternatives(String fileName) throws IOException {
        return Files.readAllLines(SCHEMA_DIRECTORY.resolve(fileName)).stream()
                .map(line -> line.split(" = ", 2))
                .flatMap(parts -> Stream.of(parts[1].split(" \\| ")).map(alternative -> parts[0] + " = " + alternative))
                .toList();
    }

    private static void assertSchema(String fileName, Stream<Codec<?>> codecs) throws IOException {
        List<String> definitions = codecs.flatMap(
                        codec -> codec.describeSchema().lines())
                .distinct()
                .sorted()
                .toList();
        Path actual = Files.write(Path.of("target", fileName), definitions);

        assertThat(actual)
                .as("a changed format needs a new version, and a migration if it is stored; see docs/formats.md")
                .hasSameTextualContentAs(SCHEMA_DIRECTORY.resolve(fileName));
    }
}
