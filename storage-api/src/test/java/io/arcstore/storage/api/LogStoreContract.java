package io.arcstore.storage.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The promises of {@link LogStore}, which every implementation inherits as tests. */
public abstract class LogStoreContract extends StoreContract<LogStore> {
    protected LogStore log;

    @Test
    void durableRecordsSurviveRepeatedRestartsInOrder() {
        List<String> expected = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            assertThat(restartAndReplay()).isEqualTo(expected);
            List<String> records = List.of("first " + round, "", "x".repeat(300_000 * round));
            appendDurably(records);
            expected.addAll(records);
        }
        assertThat(restartAndReplay()).isEqualTo(expected);
    }

    @Test
    void callbacksRunInAppendOrderAlsoForEmptyAppends() {
        restartAndReplay();
        List<Integer> completed = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            int appendIndex = index;
            log.append(
                    index % 7 == 0 ? List.of() : List.of(Unpooled.wrappedBuffer(new byte[index])),
                    () -> completed.add(appendIndex));
        }
        assertThat(completed).isEmpty();
        runUntil(() -> completed.size() == 500);
        assertThat(completed).isSorted();
    }

    @Test
    void crashKeepsAPrefixThatIncludesTheDurableRecords() {
        restartAndReplay();
        List<String> records = createRecords(200);
        appendDurably(records.subList(0, 50));
        records.subList(50, 200)
                .forEach(record -> log.append(List.of(Unpooled.wrappedBuffer(record.getBytes(UTF_8))), () -> {}));
        List<String> replayed = restartAndReplay();
        assertThat(replayed).hasSizeGreaterThanOrEqualTo(50).isEqualTo(records.subList(0, replayed.size()));
    }

    @Test
    void deletionKeepsExactlyTheRecordsAfterTheMarker() {
        restartAndReplay();
        List<String> records = createRecords(100);
        records.subList(0, 60).forEach(record -> appendDurably(List.of(record)));
        long marker = log.createMarker(false);
        records.subList(60, 99).forEach(record -> appendDurably(List.of(record)));
        awaitCallback(callback -> log.deleteBefore(marker, callback));
        appendDurably(records.subList(99, 100));
        assertThat(restartAndReplay()).isEqualTo(records.subList(60, 100));
    }

    @Test
    void replayedRecordsCanBeReadAgainInAnyOrder() {
        restartAndReplay();
        for (int length = 4000; length < 4100; length += 3) {
            appendDurably(List.of("x".repeat(length), "after " + length, ""));
        }
        log = restartStore();
        SequencedMap<Long, byte[]> records = new LinkedHashMap<>();
        log.replay(records::put);

        assertThat(records).hasSize(102);
        records.reversed()
                .forEach(
                        (address, record) -> assertThat(log.readRecord(address)).isEqualTo(record));
    }

    @Test
    void scanYieldsTheReplayedAndTheAppendedRecords() throws IOException {
        restartAndReplay();
        List<String> records = createRecords(40);
        appendDurably(records.subList(0, 10));
        restartAndReplay();
        log.createMarker(false);
        records.subList(10, 40).forEach(record -> appendDurably(List.of(record)));
        List<String> scanned = new ArrayList<>();

        log.scanRecords(record -> scanned.add(new String(record, UTF_8)));

        assertThat(scanned).isEqualTo(records);
    }

    @Test
    void temporaryFilesStartWithZerosAndShareNothing() {
        restartAndReplay();
        LongBuffer first = log.mapTemporaryFile(10_001).put(10_000, 7);
        LongBuffer second = log.mapTemporaryFile(10_001);

        assertThat(second).isEqualTo(LongBuffer.allocate(10_001));
        assertThat(first.get(10_000)).isEqualTo(7);
    }

    @Test
    void temporaryFilesReturnTheirOwnRecords() {
        restartAndReplay();
        try (TemporaryFile first = log.createTemporaryFile();
                TemporaryFile second = log.createTemporaryFile()) {
            long shortAddress = first.appendRecord(new byte[] {1, 2}).orElseThrow();
            long otherAddress = second.appendRecord(new byte[] {3}).orElseThrow();
            assertThat(first.readRecord(shortAddress)).containsExactly(1, 2);
            long longAddress = first.appendRecord(new byte[100_000]).orElseThrow();

            assertThat(first.readRecord(longAddress)).isEqualTo(new byte[100_000]);
            assertThat(second.readRecord(otherAddress)).containsExactly(3);
        }
    }

    protected final List<String> restartAndReplay() {
        log = restartStore();
        List<String> records = new ArrayList<>();
        log.replay((_, record) -> records.add(new String(record, UTF_8)));
        return records;
    }

    protected final void appendDurably(List<String> records) {
        awaitCallback(callback -> log.append(
                records.stream()
                        .map(text -> Unpooled.wrappedBuffer(text.getBytes(UTF_8)))
                        .toList(),
                callback));
    }

    protected static List<String> createRecords(int count) {
        return IntStream.range(0, count).mapToObj(index -> "record " + index).toList();
    }
}
