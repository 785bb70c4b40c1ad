package io.arcstore.verification.simulation.environment;

import io.arcstore.node.wal.WalCodec;
import io.arcstore.node.wal.WalRecord;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.LogStore.ReplayListener;
import io.arcstore.storage.api.TemporaryFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** An in-memory log. A crash drops any suffix that is not durable, and any prefix whose deletion has begun. */
public final class SimulatedLogStore implements LogStore {
    private final SimulatedDisk disk;
    private final List<byte[]> records;
    private int durableCount;
    private int deletableCount;
    private int deletedCount;
    private long writtenBytes;
    private boolean hasMarker;
    private int temporaryFileDamageCount;

    SimulatedLogStore(List<byte[]> storedRecords, SimulatedDisk disk) {
        this.disk = disk;
        this.records = new ArrayList<>(storedRecords);
        this.durableCount = records.size();
    }

    @Override
    public void replay(ReplayListener listener) {
        for (int index = 0; index < records.size(); index++) {
            writtenBytes += records.get(index).length;
            if (Arrays.equals(records.get(index), DiskImage.LOST_RECORD)) {
                listener.onRecordsLost("record " + index + " is damaged");
            } else {
                listener.onRecord(index, records.get(index));
            }
        }
    }

    @Override
    public byte[] readRecord(long address) {
        if (hasMarker) {
            throw new IllegalStateException("address " + address + " was read after createMarker");
        }
        disk.coverage.increment("log_records_read_again");
        return records.get(Math.toIntExact(address));
    }

    @Override
    public void scanRecords(Consumer<byte[]> visitor) {
        records.stream()
                .limit(durableCount)
                .skip(deletedCount)
                .filter(record -> !Arrays.equals(record, DiskImage.LOST_RECORD))
                .forEach(visitor);
    }

    @Override
    public void append(List<ByteBuf> newRecords, Runnable onDurable) {
        newRecords.forEach(record -> records.add(ByteBufUtil.getBytes(record)));
        int recordCount = records.size();
        disk.completeLogSync(() -> {
            records.subList(durableCount, recordCount).forEach(record -> writtenBytes += record.length);
            durableCount = recordCount;
            onDurable.run();
        });
    }

    @Override
    public long getWrittenBytes() {
        return writtenBytes;
    }

    @Override
    public long createMarker(boolean isPurge) {
        hasMarker = true;
        return records.size();
    }

    @Override
    public void deleteBefore(long marker, Runnable onDeleted) {
        disk.coverage.increment("log_truncations");
        deletableCount = Math.max(deletableCount, Math.toIntExact(marker));
        disk.completeLogSync(() -> {
            deletedCount = Math.max(deletedCount, Math.toIntExact(marker));
            // Frees the heap, and keeps the indexes.
            Collections.fill(records.subList(0, deletedCount), new byte[0]);
            onDeleted.run();
        });
    }

    /** Makes the temporary files that exist now unreadable. */
    public void damageTemporaryFiles() {
        temporaryFileDamageCount++;
    }

    @Override
    public TemporaryFile createTemporaryFile() {
        disk.coverage.increment("temporary_files_created");
        List<byte[]> temporaryRecords = new ArrayList<>();
        int initialDamageCount = temporaryFileDamageCount;
        return new TemporaryFile() {
            @Override
            public OptionalLong appendRecord(byte[] record) {
                if (disk.isFull()) {
                    return OptionalLong.empty();
                }
                temporaryRecords.add(record);
                return OptionalLong.of(temporaryRecords.size() - 1L);
            }

            @Override
            public byte[] readRecord(long address) {
                if (temporaryFileDamageCount != initialDamageCount) {
                    throw new DamagedDataException("the temporary record at address " + address + " is damaged");
                }
                return temporaryRecords.get((int) address);
            }

            @Override
            public void close() {
                temporaryRecords.clear();
            }
        };
    }

    @Override
    public LongBuffer mapTemporaryFile(int longCount) {
        disk.coverage.increment("temporary_files_mapped");
        return LongBuffer.allocate(longCount);
    }

    @Override
    public long getMaxCheckpointBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public DiskSpace getDiskSpace() {
        long capacityBytes = disk.isFull() ? 0 : 1L << 40;
        return new DiskSpace(
                Math.min(capacityBytes, disk.getSpareBytes()),
                capacityBytes,
                disk.isFull() || disk.isQuotaExhausted(),
                disk.isFull(),
                false);
    }

    public long getUnsyncedBytes() {
        return records.stream()
                .skip(durableCount)
                .mapToLong(record -> record.length)
                .sum();
    }

    public boolean hasUnsyncedHardState() {
        return records.stream()
                .skip(durableCount)
                .map(WalCodec::decode)
                .anyMatch(WalRecord.HardStateChanged.class::isInstance);
    }

    List<byte[]> drawSurvivingRecords() {
        int endIndex = disk.drawSurvivingCount(durableCount, records.size());
        int startIndex = Math.min(endIndex, disk.random.drawBoundaryBiased(deletedCount, deletableCount));
        disk.coverage.add("unsynced_log_records_dropped", records.size() - endIndex);
        return List.copyOf(records.subList(startIndex, endIndex));
    }
}
