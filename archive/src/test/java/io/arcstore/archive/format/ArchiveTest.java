package io.arcstore.archive.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
    private static final String KEY = "AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=";
    private static final int DOCUMENT_COUNT = 30_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = KEY)
    void intervalIsReadWithoutTheOtherBlocksAndDamageIsDetected(String key) throws IOException {
        try (Archive archive = Archive.createOrOpenArchive(createLocation(key), "cluster")) {
            ArchiveFile file = writeBaseFile(archive);
            assertThat(readVersions(archive, file, Interval.ALL))
                    .isEqualTo(LongStream.range(0, DOCUMENT_COUNT).boxed().toList());

            Path path = directory.resolve(file.name());
            byte[] content = Files.readAllBytes(path);
            content[100] ^= 1;
            Files.write(path, content);
            Interval lateInterval = new Interval(Position.fromHash(20_000), Position.fromHash(20_002));
            assertThat(readVersions(archive, file, lateInterval)).containsExactly(20_000L, 20_001L);
            assertThatThrownBy(() -> readVersions(archive, file, Interval.ALL))
                    .isInstanceOf(DamagedArchiveException.class)
                    .hasMessageContaining(file.name());

            Files.write(path, Arrays.copyOf(content, content.length - 1));
            assertThatThrownBy(() -> readVersions(archive, file, lateInterval))
                    .isInstanceOf(DamagedArchiveException.class);
        }
    }

    @Test
    void encryptedArchiveOpensOnlyWithItsKeyAndCluster() throws IOException {
        Archive.createOrOpenArchive(createLocation(KEY), "cluster-1").close();

        assertThat(Files.readString(directory.resolve("arcstore-archive"), ISO_8859_1))
                .doesNotContain("cluster-1");
        assertThatThrownBy(() -> Archive.openArchive(createLocation(null))).hasMessageContaining("give --key-file");
        assertThatThrownBy(() -> Archive.openArchive(createLocation("B" + KEY.substring(1))))
                .hasMessageContaining("another key");
        assertThatThrownBy(() -> Archive.createOrOpenArchive(createLocation(KEY), "cluster-2"))
                .hasMessageContaining("belongs to cluster cluster-1");
    }

    @Test
    void directoryWithForeignObjectsIsRefused() throws IOException {
        Files.createFile(Files.createDirectory(directory.resolve("changes")).resolve("notes.txt"));

        assertThatThrownBy(() -> Archive.createOrOpenArchive(createLocation(null), "cluster"))
                .hasMessageContaining("is no archive");
    }

    @Test
    void onlyOneWriterGetsEachSequence() throws IOException {
        try (Archive archive = Archive.createOrOpenArchive(createLocation(null), "cluster")) {
            Manifest newest = new Manifest(10, RootDepths.DEFAULT, List.of(), List.of(), null);
            archive.createManifest(newest);
            archive.createManifest(new Manifest(9, RootDepths.DEFAULT, List.of(), List.of(), null));

            assertThat(archive.findManifest()).isEqualTo(newest);
            assertThatThrownBy(() -> archive.createManifest(newest)).isInstanceOf(FileAlreadyExistsException.class);
        }
    }

    private ArchiveLocation createLocation(String key) {
        return ArchiveLocation.parse(directory.toUri().toString(), key, Map.of());
    }

    private static ArchiveFile writeBaseFile(Archive archive) throws IOException {
        FileBuilder<StoredDocument> builder = archive.startBaseFile(1);
        for (long index = 0; index < DOCUMENT_COUNT; index++) {
            byte[] json = ("\"" + UUID.randomUUID() + "\"").getBytes(UTF_8);
            builder.addRecord(new StoredDocument(Position.fromHash(index), index, json));
        }
        return builder.storeFile(new Extent(Interval.ALL, null), 1, 2);
    }

    private static List<Long> readVersions(Archive archive, ArchiveFile file, Interval interval) throws IOException {
        FileCursor<StoredDocument> cursor = archive.openDocuments(file, interval);
        List<Long> versions = new ArrayList<>();
        for (var documents = cursor.readNextRecords(); !documents.isEmpty(); documents = cursor.readNextRecords()) {
            documents.forEach(document -> versions.add(document.version()));
        }
        return versions;
    }
}
