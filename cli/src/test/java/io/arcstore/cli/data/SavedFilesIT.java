package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedFilesIT {
    private static final String RECORDS = """
            {"coordinate":"users/1/changed","document":"saved","saved":{"arc":1,"term":2,"index":3}}
            {"coordinate":"users/1/equal","document":"present","saved":{"arc":1,"term":2,"index":4}}
            {"coordinate":"users/1/lost","document":{"a": 1.0}}
            {"coordinate":"users/1/created","document":"saved"}
            {"coordinate":"users/1/patched","patch":{"b":2}}
            {"coordinate":"users/1/deleted","delete":"document"}
            {"coordinate":"users/1/absent","delete":"document"}
            {"coordinate":"users/1","delete":"subtree"}
            """;

    @TempDir
    Path directory;

    @Test
    void savedRecordsTakeEffectOnlyAfterAComparisonWithThePresentDocument() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1);
                ArcstoreClient client = cluster.connect()) {
            Stream.of("changed", "equal", "deleted").forEach(name -> putDocument(client, name, "\"present\""));
            putDocument(client, "patched", "{\n\"a\":1}");
            String savedFile = writeFile("renamed.jsonl", RECORDS.lines().toList());
            String earlierFile = writeFile(
                    "writes-arc1-17-batch.jsonl", List.of("{\"coordinate\":\"users/1/changed\",\"document\":1}"));
            String comparison = directory.resolve("comparison.jsonl").toString();

            cluster.run("import", savedFile).requireFailure(1, "line 1", "arcstore saved compare");
            cluster.run("import", earlierFile).requireFailure(2, "arcstore saved compare");
            cluster.run("saved", "apply", savedFile).requireFailure(1, "line 1", "lacks the field 'current'");
            cluster.run("saved", "compare", savedFile, "--output", savedFile).requireFailure(2, "would replace");
            assertThat(cluster.run("saved", "compare", savedFile, earlierFile, "--output", comparison)
                            .requireSuccess())
                    .startsWith("7 of 9 saved records");
            List<String> lines = Files.readAllLines(Path.of(comparison));
            assertThat(lines.getFirst()).contains("\"document\":\"present\"", "\"term\":2,\"index\":3", savedFile);
            cluster.run("import", comparison).requireFailure(1, "arcstore saved compare");
            cluster.run("saved", "apply", comparison).requireFailure(1, "line 6", "recursive delete");
            cluster.run("saved", "apply", writeFile("twice.jsonl", List.of(lines.get(1), lines.get(0), lines.get(6))))
                    .requireFailure(1, "line 3", "occurs twice");
            assertThat(readDocuments(client, "changed", "lost")).containsExactly("\"present\"", "absent");

            putDocument(client, "changed", "\"later\"");
            putDocument(client, "created", "\"later\"");
            cluster.run("saved", "apply", writeFile("selection.jsonl", lines.subList(0, 5)))
                    .requireFailure(1, "CONDITION_FAILED: users/1/changed", "CONDITION_FAILED: users/1/created");

            assertThat(readDocuments(client, "changed", "created", "lost", "deleted"))
                    .containsExactly("\"later\"", "\"later\"", "{\"a\": 1.0}", "absent");
            assertThat(readDocuments(client, "patched").getFirst()).isEqualToIgnoringWhitespace("{\"a\":1,\"b\":2}");
        }
    }

    private String writeFile(String name, List<String> lines) throws IOException {
        return Files.write(directory.resolve(name), lines).toString();
    }

    private static void putDocument(ArcstoreClient client, String name, String json) {
        client.put("users/1/" + name, json.getBytes(UTF_8));
    }

    private static List<String> readDocuments(ArcstoreClient client, String... names) {
        return Stream.of(names)
                .map(name -> client.get("users/1/" + name)
                        .map(document -> new String(document.getJson(), UTF_8))
                        .orElse("absent"))
                .toList();
    }
}
