package io.arcstore.node.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.state.Command;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogSlice;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.RestartMemory;
import io.arcstore.storage.api.TemporaryFile;
import io.netty.buffer.ByteBuf;
import java.nio.LongBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CheckpointerTest {
    private static final long CHECKPOINT_BYTES = 60_000;
    private static final long MAX_APPEND_BYTES = 200;

    @Test
    void moderatePaddingDoesNotShortenTheInterval() {
        PaddedLogStore store = new PaddedLogStore(1.25, Long.MAX_VALUE);
        appendUntilCheckpoint(store);
        assertThat(store.recordBytes).isBetween(CHECKPOINT_BYTES, CHECKPOINT_BYTES + MAX_APPEND_BYTES);
    }

    @Test
    void heavyPaddingAddsAtMostHalfOfTheInterval() {
        PaddedLogStore store = new PaddedLogStore(4, Long.MAX_VALUE);
        appendUntilCheckpoint(store);
        assertThat(store.getWrittenBytes()).isBetween(90_000L, 90_000 + MAX_APPEND_BYTES);
    }

    @Test
    void limitOfASmallDiskIncludesPadding() {
        PaddedLogStore store = new PaddedLogStore(1.25, 20_000);
        appendUntilCheckpoint(store);
        assertThat(store.getWrittenBytes()).isBetween(20_000L, 20_000 + MAX_APPEND_BYTES);
    }

    @Test
    void checkpointWaitsForTheReplayUntilThatEndsOrStalls() {
        for (boolean isStalled : List.of(false, true)) {
            PaddedLogStore store = new PaddedLogStore(1, 0);
            AtomicLong nanos = new AtomicLong();
            SharedLog log = new SharedLog(store, store, 1, nanos::get, () -> {}, Long.MAX_VALUE);
            Checkpointer checkpointer =
                    new Checkpointer(log, store, Runnable::run, store, nanos::get, CHECKPOINT_BYTES);
            for (int mebibytes = 50; mebibytes >= 10; mebibytes -= 10) {
                store.unreplayedBytes = (long) mebibytes << 20;
                assertThat(checkpointer.runMaintenance()).isFalse();
                nanos.addAndGet(TimeUnit.SECONDS.toNanos(30));
            }

            store.unreplayedBytes = isStalled ? store.unreplayedBytes : 0;

            assertThat(checkpointer.runMaintenance()).isTrue();
        }
    }

    @Test
    void keyTicksNeitherDelayNorCauseAPurge() {
        PaddedLogStore store = new PaddedLogStore(1, Long.MAX_VALUE);
        AtomicLong nanos = new AtomicLong();
        SharedLog log = new SharedLog(store, store, 1, nanos::get, () -> {}, Long.MAX_VALUE);
        Checkpointer checkpointer = new Checkpointer(log, store, Runnable::run, store, nanos::get, CHECKPOINT_BYTES);
        appendCommand(log, new Command.TickKeyClock(0));
        assertThat(checkpointer.runMaintenance()).isFalse();
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(30));
        assertThat(checkpointer.runMaintenance()).isFalse();

        appendCommand(log, new Command.TrimResults(1));
        assertThat(checkpointer.runMaintenance()).isFalse();
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(30));
        appendCommand(log, new Command.TickKeyClock(Long.MAX_VALUE));

        assertThat(checkpointer.runMaintenance()).isTrue();
    }

    private static void appendCommand(SharedLog log, Command command) {
        Entry entry = new Entry(1, Entry.ALL_KEYS, Command.CODEC.encode(command), null);
        log.append(new WalRecord.EntriesAppended(
                new ReplicaId(1, 1), new LogSlice(log.getEntryCount(), 1, List.of(entry), 0, 1)));
    }

    private static void appendUntilCheckpoint(PaddedLogStore store) {
        SharedLog log = new SharedLog(store, store, 1, () -> 0, () -> {}, Long.MAX_VALUE);
        Checkpointer checkpointer = new Checkpointer(log, store, Runnable::run, store, () -> 0, CHECKPOINT_BYTES);
        while (store.recordBytes < 2 * CHECKPOINT_BYTES && !checkpointer.runMaintenance()) {
            log.runWhenDurable(() -> {});
            log.flush();
        }
    }

    /** The log of a node without replicas. It only counts bytes, and syncs at once. */
    private static final class PaddedLogStore implements LogStore, RestartMemory, Checkpointer.Source {
        private final double writeAmplification;
        private final long maxCheckpointBytes;
        private long recordBytes;
        private long unreplayedBytes;

        PaddedLogStore(double writeAmplification, long maxCheckpointBytes) {
            this.writeAmplification = writeAmplification;
            this.maxCheckpointBytes = maxCheckpointBytes;
        }

        @Override
        public void scanRecords(Consumer<byte[]> visitor) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void append(List<ByteBuf> records, Runnable onDurable) {
            records.forEach(record -> recordBytes += record.readableBytes());
            onDurable.run();
        }

        @Override
        public long getWrittenBytes() {
            return (long) (writeAmplification * (double) recordBytes);
        }

        @Override
        public long getMaxCheckpointBytes() {
            return maxCheckpointBytes;
        }

        @Override
        public long createMarker(boolean isPurge) {
            return 0;
        }

        @Override
        public long countUnreplayedBytes() {
            return unreplayedBytes;
        }

        @Override
        public boolean prepareCheckpoint() {
            return true;
        }

        @Override
        public void appendCheckpoint(boolean isPurge, long maxRetainedBytes) {}

        @Override
        public void deleteBefore(long marker, Runnable onDeleted) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void replay(ReplayListener listener) {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] readRecord(long address) {
            throw new UnsupportedOperationException();
        }

        @Override
        public TemporaryFile createTemporaryFile() {
            throw new UnsupportedOperationException();
        }

        @Override
        public LongBuffer mapTemporaryFile(int longCount) {
            throw new UnsupportedOperationException();
        }

        @Override
        public DiskSpace getDiskSpace() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Watermark takeWatermark(String clusterId) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void writeWatermark(Watermark watermark) {
            throw new UnsupportedOperationException();
        }
    }
}
