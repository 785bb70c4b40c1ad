package io.arcstore.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class AuditLogTest {
    @TempDir
    private Path directory;

    @Test
    void floodOfRefusalsIsCountedAndDisplacesNoOtherRecord() throws IOException {
        String coordinate = "a/\ud800\"}\n{\"token\":\"root\\";
        long startNanos = System.nanoTime();
        try (AuditLog log = new AuditLog(directory)) {
            for (int index = 0; index < 100_000; index++) {
                log.addRecord(AuditEvent.ofRefusal("read", _ -> {}), null, null, "FORBIDDEN");
            }
            log.addRecord(AuditEvent.ofRecursiveDelete(() -> coordinate), "shop", null, AuditLog.SUCCESS);
        }
        long maxWriteCount = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) + 2;

        List<JsonNode> refusals = readRecords("refusals.jsonl");
        assertThat((long) refusals.size()).isLessThanOrEqualTo(maxWriteCount * (AuditLog.MAX_QUEUED_REFUSALS + 1));
        assertThat(refusals.stream()
                        .mapToLong(record -> record.path("count").asLong(1))
                        .sum())
                .isEqualTo(100_000);
        assertThat(readRecords("data.jsonl"))
                .extracting(record -> record.get("coordinate").asString())
                .containsExactly(coordinate);
    }

    @Test
    void rotationBoundsTheFilesAndKeepsTheNewestLines() throws IOException {
        RotatingFile file = new RotatingFile(directory.resolve("lines"), 40);
        for (int start = 100; start < 400; start += 15) {
            file.appendLines(IntStream.range(start, start + 15)
                    .mapToObj(number -> Integer.toString(number).getBytes(UTF_8))
                    .toList());
        }

        try (Stream<Path> paths = Files.list(directory)) {
            assertThat(paths)
                    .hasSize(RotatingFile.OLD_FILE_COUNT + 1)
                    .allSatisfy(path -> assertThat(Files.size(path)).isEqualTo(40));
        }
        assertThat(Files.readAllLines(directory.resolve("lines.3"))).startsWith("360");
        assertThat(Files.readAllLines(file.path())).endsWith("399");
    }

    private List<JsonNode> readRecords(String fileName) throws IOException {
        return Files.readAllLines(directory.resolve(fileName)).stream()
                .map(JsonMapper.shared()::readTree)
                .toList();
    }
}
