package io.arcstore.storage.log;

import static io.arcstore.storage.log.SegmentFormat.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.storage.TestEventLoop;
import io.arcstore.storage.TestFiles;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.LogStoreContract;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.space.DataDisk;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import jdk.jfr.Event;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogStoreTest extends LogStoreContract {
    /** Two header blocks and seven groups of one block. */
    private static final int SEGMENT_BYTES = 9 * BLOCK_BYTES;

    @TempDir
    Path directory;

    private final TestEventLoop loop = new TestEventLoop();
    private CallbackDispatcher dispatcher;
    private DataDisk disk;
    private SegmentLogStore openLog;
    private volatile FileChannel lastChannel;

    /** Orders a callback among the syncs of a flight recording. */
    private static final class CallbackEvent extends Event {}

    @Override
    protected LogStore restartStore() {
        try {
            crashLog();
            dispatcher = new CallbackDispatcher(this::recordAndQueueCallback, loop::recordFatalError);
            disk = DataDisk.open(directory);
            openLog = new SegmentLogStore(directory, disk, SEGMENT_BYTES, this::openChannel, dispatcher);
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
            disk.close();
            dispatcher.stop();
            openLog.close();
            openLog = null;
        }
    }

    @Test
    void incompleteCopyOfASegmentIsDeletedAtTheStart() throws IOException {
        List<String> records = writeOneGroupPerRecord(2);
        Path segment = listSegments().getFirst();
        Path copy = Files.copy(segment, segment.resolveSibling("0000000000000000.segment.tmp"));

        assertThat(restartAndReplay()).isEqualTo(records);
        assertThat(copy).doesNotExist();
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
        TestFiles.writeZeros(listSegments().getFirst(), 4 * BLOCK_BYTES + 512L * sectorIndex, 512);
        // A group whose sync never completed has no commit block.
        eraseCommitBlock(listSegments().getFirst(), 7);
        assertThat(restartAndReplay()).isEqualTo(records);

        appendDurably(List.of("later"));
        assertThat(restartAndReplay()).containsExactly("record 0", "record 1", "later");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoLostBlocksOfAStripeAreReportedAtEveryRestartAfterACrash(int firstLostIndex) throws IOException {
        List<String> expected = replaceByLoss(writeOneGroupPerRecord(4), firstLostIndex, firstLostIndex + 2);
        crashLog();
        TestFiles.writeZeros(listSegments().getFirst(), (2L + firstLostIndex) * BLOCK_BYTES, 2 * BLOCK_BYTES);

        assertThat(restartAndListEvents()).isEqualTo(expected);
        assertThat(restartAndListEvents()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3})
    void erasedEndOfTheLogIsReportedAtEveryRestart(int firstLostIndex) throws IOException {
        List<String> expected = replaceByLoss(writeOneGroupPerRecord(4), firstLostIndex, 4);
        crashLog();
        Path segment = listSegments().getFirst();
        int offset = (2 + firstLostIndex) * BLOCK_BYTES;
        TestFiles.writeZeros(segment, offset, (int) Files.size(segment) - offset);

        assertThat(restartAndListEvents()).isEqualTo(expected);
        assertThat(restartAndListEvents()).isEqualTo(expected);
    }

    @Test
    void erasedOnlyCopyIsReportedAfterAPowerLossAtItsAcknowledgement() throws IOException {
        Path segment = acknowledgeOnlyCopyAndLosePower();
        TestFiles.writeZeros(segment, 2 * BLOCK_BYTES, (int) Files.size(segment) - 2 * BLOCK_BYTES);

        assertThat(restartAndListEvents()).containsExactly(ReplayTranscript.LOSS);
    }

    @Test
    void flippedBitInAnOnlyCopyIsRepairedAfterAPowerLossAtItsAcknowledgement() throws IOException {
        TestFiles.flipBit(acknowledgeOnlyCopyAndLosePower(), 2 * BLOCK_BYTES + 30, 0);

        assertThat(restartAndListEvents()).containsExactly("only copy");
    }

    /** No fix exists; see journal/erased-log-end.md. */
    @Test
    @ExpectedFailure("the replay without any trace of the last group")
    void erasedOnlyCopyIsReportedAlthoughTheDurableEndIsErasedToo() throws IOException {
        Path segment = acknowledgeOnlyCopyAndLosePower();
        TestFiles.writeZeros(segment, 2 * BLOCK_BYTES, (int) Files.size(segment) - 2 * BLOCK_BYTES);
        TestFiles.writeZeros(directory.resolve(DurableEndFile.NAME), 0, BLOCK_BYTES);

        assertThat(restartAndListEvents())
                .as("the replay without any trace of the last group")
                .containsExactly(ReplayTranscript.LOSS);
    }

    /** Appends one record, undoes the writes that were not synced before its callback, and returns the segment. */
    private Path acknowledgeOnlyCopyAndLosePower() throws IOException {
        restartAndReplay();
        Path segment = listSegments().getLast();
        Path durableEndFile = directory.resolve(DurableEndFile.NAME);
        byte[] initialDurableEnd = Files.readAllBytes(durableEndFile);
        Path recordingFile = directory.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            awaitCallback(callback ->
                    log.appendOnlyCopy(List.of(Unpooled.wrappedBuffer("only copy".getBytes(UTF_8))), callback));
            recording.dump(recordingFile);
        }
        crashLog();
        List<Path> syncedFiles = RecordingFile.readAllEvents(recordingFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getEndTime))
                .takeWhile(event -> !event.getEventType().getName().equals(CallbackEvent.class.getName()))
                .map(event -> Path.of(event.getString("path")))
                .toList();
        byte[] durableEnd =
                syncedFiles.contains(durableEndFile) ? Files.readAllBytes(durableEndFile) : initialDurableEnd;
        if (Collections.frequency(syncedFiles, segment) < 2) {
            eraseCommitBlock(segment, 3);
        }
        Files.write(durableEndFile, durableEnd);
        return segment;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void truncatedSegmentIsReported(int segmentIndex) throws IOException {
        List<String> records = writeOneGroupPerRecord(12);
        crashLog();
        try (var file = new RandomAccessFile(listSegments().get(segmentIndex).toFile(), "rw")) {
            file.setLength(5 * BLOCK_BYTES);
        }
        List<String> expected = segmentIndex == 0 ? replaceByLoss(records, 3, 7) : replaceByLoss(records, 10, 12);
        assertThat(restartAndListEvents()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void missingSegmentIsReported(int segmentIndex) throws IOException {
        List<String> records = writeOneGroupPerRecord(17);
        crashLog();
        assertThat(listSegments()).hasSize(3);
        Files.delete(listSegments().get(segmentIndex));

        assertThat(restartAndListEvents())
                .isEqualTo(replaceByLoss(records, 7 * segmentIndex, Math.min(17, 7 * segmentIndex + 7)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingSegmentCanBeReleased(boolean isPurge) throws IOException {
        writeOneGroupPerRecord(10);
        crashLog();
        Files.delete(listSegments().getFirst());
        log = restartStore();
        log.replay(new ReplayTranscript());

        for (int index = 0; index < 2; index++) {
            awaitCallback(callback -> log.deleteBefore(log.createMarker(isPurge), callback));
        }
        appendDurably(List.of("later"));

        assertThat(restartAndReplay()).containsExactly("later");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void flippedBitInADurableGroupIsRepairedAfterAKillDuringTheNextSync(int blockIndex) throws IOException {
        List<String> expected = new ArrayList<>(writeOneGroupPerRecord(3));
        expected.add(crashDuringSync());
        TestFiles.flipBit(listSegments().getFirst(), (long) blockIndex * BLOCK_BYTES + 30, 0);

        assertThat(restartAndListEvents()).isEqualTo(expected);
        assertThat(restartAndListEvents()).isEqualTo(expected);
    }

    /** Appends and returns a record, and undoes all that the writer stored after its sync. */
    private String crashDuringSync() throws IOException {
        Path segment = listSegments().getLast();
        byte[] content = Files.readAllBytes(segment);
        byte[] durableEnd = Files.readAllBytes(directory.resolve(DurableEndFile.NAME));
        appendDurably(List.of("unsynced"));
        int endOffset = (int) log.getWrittenBytes() + SegmentFormat.HEADER_BLOCKS * BLOCK_BYTES;
        crashLog();
        System.arraycopy(Files.readAllBytes(segment), 0, content, 0, endOffset);
        Files.write(segment, content);
        Files.write(directory.resolve(DurableEndFile.NAME), durableEnd);
        return "unsynced";
    }

    /** A second link keeps the blocks of the original file, which the page cache no longer masks after a reboot. */
    @Test
    void replayedGroupOfAFailedSyncSurvivesTheLossOfThePageCache() throws IOException {
        List<String> expected = new ArrayList<>(writeOneGroupPerRecord(3));
        crashLog();
        Path originalBlocks =
                Files.createLink(directory.resolve("original"), listSegments().getFirst());
        // A group whose sync has failed has no commit block.
        eraseCommitBlock(originalBlocks, 5);
        assertThat(restartAndListEvents()).isEqualTo(expected);
        assertThat(restartAndReplay()).isEqualTo(expected);
        appendDurably(List.of("later"));
        expected.add("later");
        crashLog();

        TestFiles.writeZeros(originalBlocks, 4 * BLOCK_BYTES, BLOCK_BYTES);

        assertThat(restartAndListEvents()).isEqualTo(expected);
    }

    /** Each write to /dev/full fails with ENOSPC. */
    @Test
    void restartAfterAKillDuringASyncNeedsNoSpaceForTheWholeSegment() throws IOException {
        List<String> expected = new ArrayList<>(writeOneGroupPerRecord(3));
        expected.add(crashDuringSync());
        Path segment = listSegments().getFirst();
        Object inode = Files.getAttribute(segment, "unix:ino");
        Files.createSymbolicLink(Path.of(segment + ".tmp"), Path.of("/dev/full"));

        assertThat(restartAndListEvents()).isEqualTo(expected);
        assertThat(Files.getAttribute(segment, "unix:ino")).isEqualTo(inode);
        assertThat(restartAndListEvents()).isEqualTo(expected);
        assertThat(TestFiles.listFiles(directory, ".tail")).isEmpty();
    }

    @Test
    void interruptedRewriteOfTheLastGroupIsCompleted() throws IOException {
        List<String> records = writeOneGroupPerRecord(3);
        crashLog();
        Path segment = listSegments().getFirst();
        byte[] content = Files.readAllBytes(segment);
        int offset = 4 * BLOCK_BYTES;
        Files.write(
                Path.of(segment + "." + offset + "." + content.length + ".tail"),
                Arrays.copyOfRange(content, offset, offset + BLOCK_BYTES));
        Files.write(segment, Arrays.copyOf(content, offset));

        assertThat(restartAndListEvents()).isEqualTo(records);
    }

    @Test
    void missingManifestIsRebuilt() throws IOException {
        List<String> records = writeOneGroupPerRecord(17);
        crashLog();
        Files.delete(directory.resolve("manifest"));

        assertThat(SegmentFiles.hasManifest(directory)).isTrue();
        assertThat(restartAndReplay()).isEqualTo(records);
    }

    @Test
    void missingLastSegmentIsReportedWithoutTheManifest() throws IOException {
        List<String> expected = replaceByLoss(writeOneGroupPerRecord(17), 14, 17);
        crashLog();
        Files.delete(listSegments().getLast());
        Files.delete(directory.resolve("manifest"));

        assertThat(restartAndListEvents()).isEqualTo(expected);
        assertThat(restartAndListEvents()).isEqualTo(expected);
    }

    @Test
    void segmentLeftByAnInterruptedStartIsIgnored() throws IOException {
        List<String> records = writeOneGroupPerRecord(2);
        crashLog();
        Files.copy(listSegments().getFirst(), directory.resolve("0000000000000002.segment"));
        assertThat(restartAndReplay()).isEqualTo(records);
        assertThat(restartAndReplay()).isEqualTo(records);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void flippedBitInAnyFileLosesNothing(boolean isCleanStop) throws IOException {
        List<String> records = writeOneGroupPerRecord(12);
        if (isCleanStop) {
            openLog.close();
        }
        crashLog();
        Random random = new Random(1);
        List<Path> files = TestFiles.listFiles(directory, "");
        for (int round = 0; round < 500; round++) {
            Path file = files.get(random.nextInt(files.size()));
            byte[] intactContent = Files.readAllBytes(file);
            long offset = (random.nextInt(10) * BLOCK_BYTES + random.nextInt(48)) % Files.size(file);
            TestFiles.flipBit(file, offset, random.nextInt(8));
            ReplayTranscript transcript = new ReplayTranscript();
            new SegmentFiles(directory, disk, this::openChannel, _ -> {}).replaySegments(transcript);

            assertThat(transcript.events).as("%s at offset %d", file, offset).isEqualTo(records);
            Files.write(file, intactContent);
        }
    }

    @Test
    void purgeRemovesEarlierRecordsFromRecycledFilesToo() throws IOException {
        writeOneGroupPerRecord(40);
        for (boolean isPurge : List.of(false, false, true)) {
            assertThat(readAllSegments()).contains("record ");
            awaitCallback(callback -> log.deleteBefore(log.createMarker(isPurge), callback));
        }
        assertThat(readAllSegments()).doesNotContain("record ");
    }

    @Test
    void writtenBytesIncludeThePaddingOfGroups() {
        writeOneGroupPerRecord(20);
        assertThat(log.getWrittenBytes()).isEqualTo(20L * BLOCK_BYTES);
        restartAndReplay();
        assertThat(log.getWrittenBytes()).isGreaterThanOrEqualTo(20L * BLOCK_BYTES);
    }

    @Test
    void recycledSegmentsBoundTheDiskUseAndNeverReplayOldRecords() {
        restartAndReplay();
        List<String> records = createRecords(150);
        for (String record : records) {
            log.deleteBefore(log.createMarker(false), () -> {});
            appendDurably(List.of(record));
        }
        assertThat(listSegments()).hasSizeLessThanOrEqualTo(3);
        assertThat(restartAndReplay()).isEqualTo(records.subList(149, 150));
    }

    @Test
    void releasedSegmentsBeyondTheRecycledOnesAreDeleted() {
        writeOneGroupPerRecord(150);
        assertThat(listSegments()).hasSizeGreaterThan(12);
        log.deleteBefore(log.createMarker(false), () -> {});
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

    private static void eraseCommitBlock(Path segment, int blockIndex) throws IOException {
        Files.delete(segment.resolveSibling(DurableEndFile.NAME));
        TestFiles.writeZeros(segment, SegmentFormat.getOffset(blockIndex), BLOCK_BYTES);
        TestFiles.writeZeros(segment, SegmentFormat.getOffset(SegmentFormat.getParityIndex(blockIndex)), BLOCK_BYTES);
    }

    private void recordAndQueueCallback(Runnable callback) {
        new CallbackEvent().commit();
        loop.execute(callback);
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

    private String readAllSegments() throws IOException {
        StringBuilder text = new StringBuilder();
        for (Path file : listSegments()) {
            text.append(new String(Files.readAllBytes(file), UTF_8));
        }
        return text.toString();
    }

    private List<String> restartAndListEvents() {
        ReplayTranscript transcript = new ReplayTranscript();
        restartStore().replay(transcript);
        return transcript.events;
    }

    private static List<String> replaceByLoss(List<String> records, int startIndex, int endIndex) {
        List<String> events = new ArrayList<>(records);
        events.subList(startIndex, endIndex).clear();
        events.add(startIndex, ReplayTranscript.LOSS);
        return events;
    }
}
