package io.arcstore.storage.log;

import static io.arcstore.storage.log.SegmentFormat.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.io.TempDir;

/** Damages random logs. The repetition number is the seed, and the logs of even seeds are in a recycled file. */
class SegmentFuzzTest {
    private static final int SEED_COUNT = 10;
    private static final int MUTATIONS_PER_SEED = 200;
    private static final int SECTOR_BYTES = 512;

    @TempDir
    Path directory;

    private final List<Group> groups = new ArrayList<>();
    private Random random;
    private Path file;
    private byte[] contentBeforeLastGroup;
    private byte[] content;
    private int commitBlockOffset;

    /** {@code endOffset} follows the last data block. */
    private record Group(int offset, int endOffset, List<byte[]> records) {}

    @BeforeEach
    void writeLog(RepetitionInfo repetition) throws IOException {
        random = new Random(repetition.getCurrentRepetition());
        file = directory.resolve("segment");
        if (repetition.getCurrentRepetition() % 2 == 0) {
            writeSegment(30);
        }
        writeSegment(random.nextInt(2, 20));
    }

    @RepeatedTest(SEED_COUNT)
    void anySubsetOfTheLastWriteYieldsTheDurableGroupsAndAllOrNoneOfTheLast() throws IOException {
        Group last = groups.getLast();
        for (int round = 0; round < MUTATIONS_PER_SEED; round++) {
            int length = random.nextInt(contentBeforeLastGroup.length, content.length + 1);
            byte[] torn = Arrays.copyOf(contentBeforeLastGroup, length);
            double writtenShare = Math.sqrt(random.nextDouble());
            for (int offset = 0; offset < length; offset += SECTOR_BYTES) {
                if (offset < commitBlockOffset && random.nextDouble() < writtenShare) {
                    System.arraycopy(content, offset, torn, offset, Math.min(SECTOR_BYTES, length - offset));
                }
            }

            int mismatchOffset = Arrays.mismatch(torn, content);
            boolean isComplete = mismatchOffset < 0 || mismatchOffset >= last.endOffset();
            assertThat(replayContent(torn))
                    .as("round %d", round)
                    .isIn(listRecords(groups.size()), listRecords(groups.size() - (isComplete ? 0 : 1)));
        }
    }

    @RepeatedTest(SEED_COUNT)
    void anyChangeToOneBlockIsRepaired() throws IOException {
        for (int round = 0; round < MUTATIONS_PER_SEED; round++) {
            int offset = random.nextInt(commitBlockOffset / BLOCK_BYTES + 1) * BLOCK_BYTES
                    + random.nextInt(random.nextBoolean() ? BLOCK_BYTES : SegmentFormat.PAYLOAD_OFFSET + Integer.BYTES);
            byte[] damaged = content.clone();
            damaged[offset] ^= (byte) random.nextInt(1, 256);

            assertThat(replayContent(damaged)).as("offset %d", offset).isEqualTo(listRecords(groups.size()));
        }
    }

    @RepeatedTest(SEED_COUNT)
    void misdirectedBlockIsRepaired() throws IOException {
        int blockCount = commitBlockOffset / BLOCK_BYTES + 1;
        for (int target = 0; target < blockCount; target++) {
            int source = (target + random.nextInt(1, blockCount)) % blockCount;
            byte[] damaged = content.clone();
            System.arraycopy(content, source * BLOCK_BYTES, damaged, target * BLOCK_BYTES, BLOCK_BYTES);

            assertThat(replayContent(damaged))
                    .as("block %d at block %d", source, target)
                    .isEqualTo(listRecords(groups.size()));
        }
    }

    @RepeatedTest(SEED_COUNT)
    void changesToSeveralBlocksLoseOnlyWholeGroupsAndNoneSilently() throws IOException {
        for (int round = 0; round < MUTATIONS_PER_SEED; round++) {
            byte[] damaged = content.clone();
            random.ints(random.nextInt(2, 6), 0, commitBlockOffset).forEach(offset -> damaged[offset]++);
            List<String> events = replayContent(damaged);

            ReplayTranscript expected = new ReplayTranscript();
            for (Group group : groups) {
                if (events.contains("group " + group.offset())) {
                    group.records().forEach(record -> expected.onRecord(0, record));
                } else {
                    expected.onRecordsLost("");
                }
            }
            assertThat(events).as("round %d", round).isEqualTo(expected.events);
        }
    }

    @RepeatedTest(SEED_COUNT)
    void garbageAndCopiesOfGroupsAfterTheLastGroupAreIgnored() throws IOException {
        int endOffset = commitBlockOffset;
        for (Group copied : groups) {
            byte[] extended = new byte[content.length + endOffset + 3 * BLOCK_BYTES + random.nextInt(BLOCK_BYTES)];
            random.nextBytes(extended);
            System.arraycopy(content, 0, extended, 0, endOffset);
            int copyOffset = endOffset + random.nextInt(3) * BLOCK_BYTES;
            System.arraycopy(content, copied.offset(), extended, copyOffset, endOffset - copied.offset());

            assertThat(replayContent(extended)).isEqualTo(listRecords(groups.size()));
        }
    }

    private void writeSegment(int groupCount) throws IOException {
        groups.clear();
        var header = new SegmentHeader(SegmentFormat.VERSION, 1, random.nextLong(), 0);
        try (var disk = DataDisk.open(file.getParent());
                var writer = new SegmentWriter(
                        SegmentFiles.openChannel(file), disk, header, SegmentWriter.allocateBuffer())) {
            while (groups.size() < groupCount) {
                contentBeforeLastGroup = Files.readAllBytes(file);
                List<byte[]> records = random.ints(random.nextInt(1, 6), 0, 15)
                        .mapToObj(exponent -> new byte[random.nextInt(1 << exponent)])
                        .collect(Collectors.toCollection(ArrayList::new));
                records.forEach(random::nextBytes);
                int offset = (int) writer.getEndOffset();
                records.addFirst(("group " + offset).getBytes(ISO_8859_1));
                writer.commitGroup(records);
                commitBlockOffset = (int) writer.getEndOffset();
                boolean endsWithParity = SegmentFormat.isParityIndex(commitBlockOffset / BLOCK_BYTES - 1);
                groups.add(new Group(offset, commitBlockOffset - (endsWithParity ? BLOCK_BYTES : 0), records));
            }
        }
        content = Files.readAllBytes(file);
    }

    private List<String> replayContent(byte[] bytes) throws IOException {
        try (var output = new RandomAccessFile(file.toFile(), "rw")) {
            output.write(bytes);
            output.setLength(bytes.length);
        }
        ReplayTranscript transcript = new ReplayTranscript();
        try (SegmentReader reader = SegmentReader.openIfValid(file, 1)) {
            if (reader == null) {
                return List.of(ReplayTranscript.LOSS);
            }
            reader.replayGroups(transcript);
        }
        return transcript.events;
    }

    private List<String> listRecords(int groupCount) {
        return groups.stream()
                .limit(groupCount)
                .flatMap(group -> group.records().stream())
                .map(record -> new String(record, ISO_8859_1))
                .toList();
    }
}
