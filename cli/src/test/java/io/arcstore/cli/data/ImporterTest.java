package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.console.Failures;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.RootDepths;
import io.arcstore.routing.Operation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImporterTest {
    private final Map<String, String> stored = new ConcurrentHashMap<>();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void takesAByteOrderMarkBlankLinesAndAnyLineTerminator(String terminator) throws IOException {
        String text = "\uFEFF" + formatRecord("a/é", "{\"x\": 1.0}") + "\n \t\n" + formatRecord("/a/2", "null") + "{";
        for (String name : List.of("records.jsonl", "records.jsonl.gz")) {
            String file = directory.resolve(name).toString();
            DataFiles.writeFile(
                    file, stream -> stream.write(text.replace("\n", terminator).getBytes(UTF_8)));
            stored.clear();
            assertThat(importFile(file).failure().lineNumber()).isEqualTo(5);
            assertThat(stored).isEqualTo(Map.of("a/é", "{\"x\": 1.0}", "a/2", "null"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"coordinate":"a/b","document":{]} | INVALID_DOCUMENT
            {"coordinate":"a/b"} | INVALID_DOCUMENT
            {"coordinate":"a/b","document":1,"op":"delete"} | INVALID_DOCUMENT
            {"coordinate":"a/b","document":1}{"coordinate":"a/c","document":1} | INVALID_DOCUMENT
            {"coordinate":"a//b","document":1} | INVALID_COORDINATE
            """)
    void storesExactlyTheRecordsBeforeABadLine(String badLine, String code) {
        Importer.Result result =
                importText(formatRecords(3000) + badLine + "\n" + formatRecord("a/last", "1"), this::storeBatch);
        assertThat(result.failure().lineNumber()).isEqualTo(3001);
        assertThat(Failures.getCode(result.failure().cause())).isEqualTo(code);
        assertThat(result.storedCount()).isEqualTo(3000);
        assertThat(stored).hasSize(3000);
    }

    @Test
    void refusesAnOversizedLine() {
        Importer.Result result = importText(formatRecord("a/b", "1".repeat(5 << 20)), this::storeBatch);
        assertThat(result.failure().cause()).hasMessageContaining("the line exceeds the limit");
        assertThat(stored).isEmpty();
    }

    @Test
    void storesNothingOfATruncatedGzipFileAndNamesTheLineWhereItEnds() throws IOException {
        byte[] content = encodeGzip(formatRecords(20_000));

        assertThatIOException()
                .isThrownBy(() -> importGzip(Arrays.copyOf(content, content.length / 2)))
                .withMessageMatching(".*line \\d{4,5}: the gzip data is truncated.*");
        assertThatIOException()
                .isThrownBy(() -> importGzip(Arrays.copyOf(content, content.length - 1)))
                .withMessageContaining("line 20001: the gzip data is truncated");
        assertThat(stored).isEmpty();
    }

    /** The decoder takes zeros for repetitions of earlier text, and then reports a truncation. */
    @Test
    void storesNothingOfAGzipFileWhoseEndIsOverwrittenWithZeros() throws IOException {
        byte[] content = encodeGzip(formatRecords(300));

        for (int offset = content.length - 8; offset > content.length / 2; offset--) {
            Arrays.fill(content, offset, content.length, (byte) 0);
            assertThatIOException().isThrownBy(() -> importGzip(content));
        }
        assertThat(stored).isEmpty();
    }

    @Test
    void storesNothingOfDamagedGzipDataFromANamedPipe() throws Exception {
        byte[] content = encodeGzip(formatRecords(300));
        content[content.length - 8] ^= 1;
        Path source = Files.write(directory.resolve("source"), content);
        String pipe = directory.resolve("pipe.gz").toString();
        assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
        Process writer = new ProcessBuilder("cp", source.toString(), pipe).start();

        assertThatIOException().isThrownBy(() -> importFile(pipe)).withMessageContaining("corrupt");
        assertThat(writer.waitFor()).isZero();
        assertThat(stored).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 512, 200_000})
    void takesZeroPaddingOnlyAfterTheLastGzipMember(int paddingBytes) throws IOException {
        byte[] member = encodeGzip(formatRecords(300));

        assertThatIOException().isThrownBy(() -> importGzip(member, new byte[paddingBytes], member));
        assertThat(stored).isEmpty();
        assertThat(importGzip(member, member, new byte[paddingBytes])).isEqualTo(new Importer.Result(600, 0, null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[{\"coordinate\": \"a/b\", \"document\": 1}]",
                "[\n  {\"coordinate\": \"a/b\", \"document\": 1}\n]",
                "{\n  \"coordinate\": \"a/b\",\n  \"document\": 1\n}",
                "{\"coordinate\": \"a/b\", \"document\": 1},",
                "coordinate,document\na/b,1"
            })
    void namesTheExpectedFormatForOtherFormats(String text) {
        Importer.Result result = importText(text, this::storeBatch);

        assertThat(result.failure().cause()).hasMessageContainingAll("expected JSON Lines", "jq -c");
        assertThat(stored).isEmpty();
    }

    @Test
    void lastRecordOfACoordinateWinsWhenLaterBatchesAreFaster() {
        String text = IntStream.range(0, 10_000)
                .mapToObj(index -> formatRecord(
                        (index / 1000 % 2 == 0 ? "/" : "") + "a/b/" + index % 1000, Integer.toString(index / 1000)))
                .collect(Collectors.joining());
        AtomicInteger delayMillis = new AtomicInteger(50);
        importText(
                text,
                batch -> CompletableFuture.completedFuture(batch)
                        .thenComposeAsync(
                                this::storeBatch,
                                CompletableFuture.delayedExecutor(delayMillis.addAndGet(-5), TimeUnit.MILLISECONDS)));
        assertThat(stored.values()).hasSize(1000).containsOnly("9");
    }

    @Test
    void everyRecordBeforeTheReportedLineIsStoredAfterAFailedWrite() {
        AtomicInteger batchCount = new AtomicInteger();
        Importer.Result result = importText(
                formatRecords(100_000),
                batch -> batchCount.incrementAndGet() == 150
                        ? createFailure(ErrorCode.OUTCOME_UNKNOWN)
                        : storeBatch(batch));
        assertThat(result.storedCount()).isEqualTo(stored.size()).isLessThan(60_000);
        assertThat(result.unknownCount()).isPositive();
        int failedIndex = Math.toIntExact(result.failure().lineNumber() - 1);
        assertThat(IntStream.range(0, failedIndex).mapToObj(ImporterTest::formatCoordinate))
                .isNotEmpty()
                .allMatch(stored::containsKey);
        assertThat(stored).doesNotContainKey(formatCoordinate(failedIndex));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 500, 999, 1000, 1700})
    void namesTheRefusedRecordOfABatchAndStoresThoseBeforeIt(int refusedIndex) {
        String text = IntStream.rangeClosed(0, 1700)
                .mapToObj(index -> formatRecord("users/1/" + (index == refusedIndex ? "billing" : index % 1000), "1"))
                .collect(Collectors.joining());

        Importer.Result result = importText(
                text,
                batch -> batch.stream()
                                .anyMatch(operation -> operation.coordinate().endsWith("billing"))
                        ? createFailure(ErrorCode.FORBIDDEN)
                        : storeBatch(batch));

        assertThat(result.failure().lineNumber()).isEqualTo(refusedIndex + 1);
        assertThat(result.storedCount()).isEqualTo(refusedIndex);
        assertThat(stored).hasSize(Math.min(refusedIndex, 1000));
    }

    @Test
    void retriesAnOverloadedWrite() {
        AtomicInteger batchCount = new AtomicInteger();
        Importer.Result result = importText(
                formatRecords(500),
                batch -> batchCount.incrementAndGet() <= 20 ? createFailure(ErrorCode.OVERLOADED) : storeBatch(batch));
        assertThat(result).isEqualTo(new Importer.Result(500, 0, null));
        assertThat(stored).hasSize(500);
    }

    @Test
    void failedExportKeepsTheExistingFile() throws IOException {
        Path file = Files.writeString(directory.resolve("export.jsonl"), "old");
        assertThatThrownBy(() -> DataFiles.writeFile(file.toString(), stream -> {
                    stream.write(new byte[1 << 20]);
                    throw new IOException("connection lost");
                }))
                .hasMessage("connection lost");
        assertThat(file).hasContent("old");
    }

    private byte[] encodeGzip(String text) throws IOException {
        Path file = directory.resolve("member.gz");
        DataFiles.writeFile(file.toString(), stream -> stream.write(text.getBytes(UTF_8)));
        return Files.readAllBytes(file);
    }

    private Importer.Result importGzip(byte[]... parts) throws IOException {
        Path file = directory.resolve("records.gz");
        try (OutputStream stream = Files.newOutputStream(file)) {
            for (byte[] part : parts) {
                stream.write(part);
            }
        }
        return importFile(file.toString());
    }

    private Importer.Result importFile(String file) throws IOException {
        try (InputStream input = DataFiles.openInput(file)) {
            return new Importer(this::storeBatch, RootDepths.DEFAULT, List.of(), _ -> {}).importRecords(input);
        }
    }

    private static Importer.Result importText(String text, Function<List<Operation>, CompletableFuture<Long>> writer) {
        return new Importer(writer, RootDepths.DEFAULT, List.of(), _ -> {})
                .importRecords(new ByteArrayInputStream(text.getBytes(UTF_8)));
    }

    private CompletableFuture<Long> storeBatch(List<Operation> batch) {
        batch.forEach(operation -> stored.put(operation.coordinate(), new String(operation.json(), UTF_8)));
        return CompletableFuture.completedFuture(1L);
    }

    private static CompletableFuture<Long> createFailure(ErrorCode code) {
        return CompletableFuture.failedFuture(new ArcstoreException(code, "injected"));
    }

    private static String formatRecords(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> formatRecord(formatCoordinate(index), "1"))
                .collect(Collectors.joining());
    }

    private static String formatCoordinate(int index) {
        return "users/" + index % 100 + "/" + index;
    }

    private static String formatRecord(String coordinate, String json) {
        return "{\"coordinate\":\"" + coordinate + "\",\"document\":" + json + "}\n";
    }
}
