package io.arcstore.storage;

import static io.arcstore.storage.SegmentFormat.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.node.port.LogStore;
import io.arcstore.node.port.LogStoreContract;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogStoreTest extends LogStoreContract {
    /** A header and seven groups of one block. */
    private static final int SEGMENT_BYTES = 8 * BLOCK_BYTES;

    @TempDir
    Path directory;

    private final TestEventLoop loop = new TestEventLoop();
    private CallbackDispatcher dispatcher;
    private SegmentLogStore openLog;
    private volatile FileChannel lastChannel;

    @Override
    protected LogStore restartStore() {
        try {
            crashLog();
            dispatcher = new CallbackDispatcher(loop, loop::recordFatalError);
            openLog = new SegmentLogStore(directory, SEGMENT_BYTES, this::openChannel, dispatcher);
            return openLog;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    protected void runUntil(BooleanSupplier condition) {
        loop.runUntil(condition);
    }

    /** A stopped dispatcher keeps close from writing its final group. */
    @AfterEach
    void crashLog() throws IOException {
        if (openLog != null) {
            dispatcher.stop();
            openLog.close();
            openLog = null;
        }
    }

    @Test
    void largestRecordSurvivesAndALargerOneIsRefused() {
        restartAndReplay();
        String record = "x".repeat(SegmentFormat.MAX_RECORD_BYTES);
        assertThatThrownBy(() -> appendDurably(List.of("refused", record + "x")))
                .hasMessageContaining("67108865 bytes");
        appendDurably(List.of(record));
        assertThat(restartAndReplay().stream().map(record::equals)).containsExactly(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 8, 16, 19})
    void tornGroupIsDroppedWholeWhicheverSectorIsLost(int sectorIndex) throws IOException {
        List<String> records = writeOneGroupPerRecord(2);
        appendDurably(List.of("a".repeat(5000), "b".repeat(5000)));
        crashLog();
        TestFiles.writeZeros(listSegments().getFirst(), 3 * BLOCK_BYTES + 512L * sectorIndex, 512);

        assertThat(restartAndReplay()).isEqualTo(records);
        appendDurably(List.of("later"));
        assertThat(restartAndReplay()).containsExactly("record 0", "record 1", "later");
    }

    @Test
    void lostBlockBeforeALaterGroupIsCorruption() throws IOException {
        writeOneGroupPerRecord(3);
        crashLog();
        TestFiles.writeZeros(listSegments().getFirst(), 2 * BLOCK_BYTES, BLOCK_BYTES);
        assertReplayFails("damaged at offset 8192");
    }

    @Test
    void damageToTheLastGroupIsCorruptionAfterACleanStop() throws IOException {
        writeOneGroupPerRecord(1);
        openLog.close();
        TestFiles.flipBit(listSegments().getFirst(), BLOCK_BYTES + 30, 0);
        assertReplayFails("damaged at offset 4096");
    }

    @Test
    void truncatedEarlierSegmentIsCorruption() throws IOException {
        writeOneGroupPerRecord(10);
        crashLog();
        try (var file = new RandomAccessFile(listSegments().getFirst().toFile(), "rw")) {
            file.setLength(7 * BLOCK_BYTES);
        }
        assertReplayFails("expected records up to offset 32768");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void missingSegmentIsCorruption(int segmentIndex) throws IOException {
        writeOneGroupPerRecord(17);
        crashLog();
        assertThat(listSegments()).hasSize(3);
        Files.delete(listSegments().get(segmentIndex));
        assertReplayFails("is missing");
    }

    @Test
    void missingManifestIsCorruption() throws IOException {
        writeOneGroupPerRecord(1);
        crashLog();
        Files.delete(directory.resolve("manifest"));
        assertReplayFails("the manifest is missing");
    }

    @Test
    void segmentLeftByAnInterruptedStartIsIgnored() throws IOException {
        List<String> records = writeOneGroupPerRecord(2);
        crashLog();
        Files.copy(listSegments().getFirst(), directory.resolve("0000000000000002.segment"));
        assertThat(restartAndReplay()).isEqualTo(records);
        assertThat(restartAndReplay()).isEqualTo(records);
    }

    @Test
    void flippedBitNeverChangesOrDropsAnEarlierRecordSilently() throws IOException {
        List<String> records = writeOneGroupPerRecord(12);
        openLog.close();
        Random random = new Random(1);
        List<Path> files = TestFiles.listFiles(directory, "");
        int detectedCount = 0;
        for (int round = 0; round < 500; round++) {
            Path file = files.get(random.nextInt(files.size()));
            long offset = (random.nextInt(8) * BLOCK_BYTES + random.nextInt(48)) % Files.size(file);
            int bitIndex = random.nextInt(8);
            TestFiles.flipBit(file, offset, bitIndex);
            try {
                List<String> replayed = new ArrayList<>();
                new SegmentFiles(directory, this::openChannel, _ -> {})
                        .replaySegments(record -> replayed.add(new String(record, UTF_8)));
                assertThat(replayed).as("%s at offset %d", file, offset).isEqualTo(records);
            } catch (CorruptDataException expected) {
                detectedCount++;
            }
            TestFiles.flipBit(file, offset, bitIndex);
        }
        assertThat(detectedCount).isGreaterThan(250);
    }

    @Test
    void recycledSegmentsBoundTheDiskUseAndNeverReplayOldRecords() {
        restartAndReplay();
        List<String> records = createRecords(150);
        for (String record : records) {
            log.deleteBefore(log.createMarker());
            appendDurably(List.of(record));
        }
        assertThat(listSegments()).hasSizeLessThanOrEqualTo(3);
        assertThat(restartAndReplay()).isEqualTo(records.subList(147, 150));
    }

    @Test
    void releasedSegmentsBeyondTheRecycledOnesAreDeleted() {
        writeOneGroupPerRecord(150);
        assertThat(listSegments()).hasSizeGreaterThan(12);
        log.deleteBefore(log.createMarker());
        appendDurably(List.of("last"));
        runUntil(() -> listSegments().size() <= 8);
        assertThat(restartAndReplay()).endsWith("last");
    }

    @Test
    void noCallbackRunsAfterAFailedWrite() throws IOException {
        List<String> records = writeOneGroupPerRecord(1);
        lastChannel.close();
        List<String> completed = new ArrayList<>();
        log.append(List.of(Unpooled.wrappedBuffer(new byte[1])), () -> completed.add("failed append"));
        assertThat(loop.awaitFatalError()).isInstanceOf(IOException.class);
        log.append(List.of(), () -> completed.add("later append"));
        crashLog();
        loop.runQueuedCallbacks();
        assertThat(completed).isEmpty();
        assertThat(restartAndReplay()).isEqualTo(records);
    }

    private FileChannel openChannel(Path file) throws IOException {
        FileChannel channel = SegmentFiles.openChannel(file);
        lastChannel = channel;
        return channel;
    }

    private List<String> writeOneGroupPerRecord(int count) {
        restartAndReplay();
        List<String> records = createRecords(count);
        records.forEach(record -> appendDurably(List.of(record)));
        return records;
    }

    private List<Path> listSegments() {
        return TestFiles.listFiles(directory, ".segment");
    }

    private void assertReplayFails(String expectedMessage) {
        assertThatThrownBy(this::restartAndReplay)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining(expectedMessage);
    }
}
