package io.arcstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.NodeReport;
import io.arcstore.model.Release;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.snapshot.ChunkDelta;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Seals;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.WalCodec;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Codecs follow from record declarations, so an edit of a record can break a released format. {@code schemas/} has the
 * schemas of the last release; a release replaces them with the files that this test writes to {@code target/}.
 */
class FormatSchemaTest {
    /** The last release knows these, but sends none of them in a finalized cluster. */
    private static final List<String> RETIRED_MESSAGES = List.of(
            "PeerMessage lost PeerMessage.DictionaryQuery#24001",
            "PeerMessage lost PeerMessage.DictionaryUpdate#24002",
            "PeerMessage.SnapshotChunk lost encoded#2",
            "PeerMessage.SnapshotRequest lost dictionaryIds#1",
            "Request lost RepairRequest.ConfirmSplit#1303",
            "Request.DeclareNodesLost lost finalizesUpgrade#2",
            "CompressionDictionary is no longer part of the format",
            "EncodedDocument is no longer part of the format",
            "EncodedDocuments is no longer part of the format",
            "PeerMessage.DictionaryQuery is no longer part of the format",
            "PeerMessage.DictionaryUpdate is no longer part of the format",
            "RepairRequest.ConfirmSplit is no longer part of the format");

    private static final String EXAMPLE_SCHEMA = """
            Command = Put#1 | Stop#2
            Put = (id: long, time: long, items: [Item], note: string#1)
            Stop = ()
            Item = (key: string)
            """;

    @Test
    void storedRecordsAreCompatibleWithTheLastRelease() throws IOException {
        assertCompatible(
                "stored.txt",
                true,
                Stream.of(
                                ArcState.class,
                                Seals.class,
                                Command.class,
                                SharedLog.LogRecord.class,
                                WalCodec.Envelope.class,
                                TopologyDelta.class)
                        .map(Codec::of));
    }

    @Test
    void messagesAreCompatibleWithTheLastRelease() throws Exception {
        assertCompatible(
                "wire.txt",
                false,
                Stream.of(
                        Codec.of(Hello.class),
                        Frames.HELLO_REPLY,
                        Frames.REQUEST,
                        Frames.RESPONSE,
                        Frames.PEER,
                        Codec.of(NodeReport.class),
                        Codec.of(ChunkDelta.class),
                        Codec.of(Class.forName("io.arcstore.node.snapshot.SnapshotHeader"))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            Item;                   Renamed;
            key;                    renamed;
            Stop = ();              Stop = (isForced: boolean#1@9);
            Stop#2;                 Stop#2 | Stop#3@9;
            Stop = ();              Stop = (isForced: boolean#1);   isForced is new in stored data
            Stop#2;                 Stop#2 | Stop#3@8;              format version 9
            Stop#2;                 Stop#3@9;                       lost Stop#2
            key: string;            key: string, size: int;         @OptionalField
            key: string;            key: long;                      changed from string to long
            [Item];                 [Item?];                        changed from [Item] to [Item?]
            note: string;           note: bytes;                    changed from string to bytes
            id: long, time: long;   time: long, id: long;           changed its index
            """)
    void comparisonAcceptsOnlyCompatibleEdits(String target, String replacement, String expectedProblem) {
        var problems = new SchemaComparison(EXAMPLE_SCHEMA, EXAMPLE_SCHEMA.replace(target, replacement), 9, true)
                .findProblems();

        if (expectedProblem == null) {
            assertThat(problems).isEmpty();
        } else {
            assertThat(problems).anyMatch(problem -> problem.contains(expectedProblem));
        }
    }

    private static void assertCompatible(String fileName, boolean isStored, Stream<Codec<?>> codecs)
            throws IOException {
        String schema = codecs.flatMap(codec -> codec.describeSchema().lines())
                .distinct()
                .sorted()
                .collect(Collectors.joining("\n", "", "\n"));
        Files.writeString(Path.of("target", fileName), schema);
        String releasedSchema = Files.readString(Path.of("src/test/resources/schemas", fileName));

        assertThat(new SchemaComparison(releasedSchema, schema, Release.CURRENT.formatVersion(), isStored)
                        .findProblems())
                .containsExactlyInAnyOrderElementsOf(isStored ? List.of() : RETIRED_MESSAGES);
    }
}
