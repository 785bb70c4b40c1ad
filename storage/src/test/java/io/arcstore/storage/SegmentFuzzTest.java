package io.arcstore.storage;

import static io.arcstore.storage.SegmentFormat.BLOCK_BYTES;
import static io.arcstore.storage.SegmentFormat.GROUP_HEADER_BYTES;
import static io.arcstore.storage.SegmentFormat.RECORD_HEADER_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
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

    private record Group(int offset, List<byte[]> records) {
        int getEndOffset() {
            return offset
                    + GROUP_HEADER_BYTES
                    + records.stream()
                            .mapToInt(record -> RECORD_HEADER_BYTES + record.length)
                            .sum();
        }
    }

    @BeforeEach
    void writeLog(RepetitionInfo repetition) throws IOException {
        random = new Random(repetition.getCurrentRepetition());
        file = directory.resolve("segment");
        if (repetition.getCurrentRepetition() % 2 == 0) {
            writeSegment(10);
        }
        writeSegment(random.nextInt(2, 7));
    }

    @RepeatedTest(SEED_COUNT)
    void anySubsetOfTheLastWriteYieldsTheDurableGroupsAndAllOrNoneOfTheLast() throws IOException {
        Group last = groups.getLast();
        for (int round = 0; round < MUTATIONS_PER_SEED; round++) {
            int length = random.nextInt(contentBeforeLastGroup.length, content.length + 1);
            byte[] torn = Arrays.copyOf(contentBeforeLastGroup, length);
            double writtenShare = Math.sqrt(random.nextDouble());
            for (int offset = 0; offset < length; offset += SECTOR_BYTES) {
                if (random.nextDouble() < writtenShare) {
                    System.arraycopy(content, offset, torn, offset, Math.min(SECTOR_BYTES, length - offset));
                }
            }

            int mismatchOffset = Arrays.mismatch(torn, content);
            boolean isComplete = mismatchOffset < 0 || mismatchOffset >= last.getEndOffset();
            assertThat(replayContent(torn))
                    .as("round %d", round)
                    .isEqualTo(listRecords(groups.size() - (isComplete ? 0 : 1)));
        }
    }

    @RepeatedTest(SEED_COUNT)
    void anyChangeToAGroupBeforeTheLastIsCorruption() {
        for (int round = 0; round < MUTATIONS_PER_SEED; round++) {
            Group group = groups.get(random.nextInt(groups.size() - 1));
            int endOffset = random.nextBoolean()
                    ? group.getEndOffset()
                    : group.offset() + GROUP_HEADER_BYTES + RECORD_HEADER_BYTES;
            int offset = random.nextInt(group.offset(), endOffset);
            byte[] damaged = content.clone();
            damaged[offset] ^= (byte) random.nextInt(1, 256);

            assertThatThrownBy(() -> replayContent(damaged), "offset %d", offset)
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessageContaining("damaged at offset " + group.offset());
        }
    }

    @RepeatedTest(SEED_COUNT)
    void misdirectedBlockIsCorruption() {
        int lastGroupBlock = groups.getLast().offset() / BLOCK_BYTES;
        for (int target = 0; target < lastGroupBlock; target++) {
            int source = (target + 1 + random.nextInt(lastGroupBlock)) % (lastGroupBlock + 1);
            byte[] damaged = content.clone();
            System.arraycopy(content, source * BLOCK_BYTES, damaged, target * BLOCK_BYTES, BLOCK_BYTES);

            assertThatThrownBy(() -> replayContent(damaged), "block %d at block %d", source, target)
                    .isInstanceOf(CorruptDataException.class);
        }
    }

    @RepeatedTest(SEED_COUNT)
    void garbageAndCopiesOfGroupsAfterTheLastGroupAreIgnored() throws IOException {
        int endOffset = (int) SegmentFormat.alignToBlock(groups.getLast().getEndOffset());
        for (Group copied : groups) {
            byte[] extended = new byte[2 * endOffset + 3 * BLOCK_BYTES + random.nextInt(BLOCK_BYTES)];
            random.nextBytes(extended);
            System.arraycopy(content, 0, extended, 0, endOffset);
            int copyOffset = endOffset + random.nextInt(3) * BLOCK_BYTES;
            System.arraycopy(content, copied.offset(), extended, copyOffset, endOffset - copied.offset());

            assertThat(replayContent(extended)).isEqualTo(listRecords(groups.size()));
        }
    }

    private void writeSegment(int groupCount) throws IOException {
        groups.clear();
        var header = new SegmentFormat.Header(1, random.nextLong(), 0);
        try (var writer = new SegmentWriter(SegmentFiles.openChannel(file), header, SegmentWriter.allocateBuffer())) {
            while (groups.size() < groupCount) {
                contentBeforeLastGroup = Files.readAllBytes(file);
                List<byte[]> records = random.ints(random.nextInt(1, 6), 0, 15)
                        .mapToObj(exponent -> new byte[random.nextInt(1 << exponent)])
                        .toList();
                records.forEach(random::nextBytes);
                groups.add(new Group((int) writer.getEndOffset(), records));
                writer.commitGroup(records);
            }
        }
        content = Files.readAllBytes(file);
    }

    private List<ByteBuffer> replayContent(byte[] bytes) throws IOException {
        try (var output = new RandomAccessFile(file.toFile(), "rw")) {
            output.write(bytes);
            output.setLength(bytes.length);
        }
        List<ByteBuffer> records = new ArrayList<>();
        try (SegmentReader reader = new SegmentReader(file, 1)) {
            reader.verifyTail(reader.replayGroups(record -> records.add(ByteBuffer.wrap(record))));
        }
        return records;
    }

    private List<ByteBuffer> listRecords(int groupCount) {
        return groups.stream()
                .limit(groupCount)
                .flatMap(group -> group.records().stream())
                .map(ByteBuffer::wrap)
                .toList();
    }
}
