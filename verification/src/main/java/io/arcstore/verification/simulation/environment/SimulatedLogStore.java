package io.arcstore.verification.simulation.environment;

import io.arcstore.node.port.LogStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An in-memory log. A crash drops any suffix that is not durable, and any prefix whose deletion was allowed. */
public final class SimulatedLogStore implements LogStore {
    private final SimulatedDisk disk;
    private final List<byte[]> records;
    private int durableCount;
    private int deletableCount;

    SimulatedLogStore(List<byte[]> storedRecords, SimulatedDisk disk) {
        this.disk = disk;
        this.records = new ArrayList<>(storedRecords);
        this.durableCount = records.size();
    }

    @Override
    public void replay(Consumer<byte[]> consumer) {
        List.copyOf(records).forEach(consumer);
    }

    @Override
    public void append(List<ByteBuf> newRecords, Runnable onDurable) {
        newRecords.forEach(record -> records.add(ByteBufUtil.getBytes(record)));
        int recordCount = records.size();
        disk.completeLogSync(() -> {
            durableCount = recordCount;
            onDurable.run();
        });
    }

    @Override
    public long createMarker() {
        return records.size();
    }

    @Override
    public void deleteBefore(long marker) {
        disk.coverage.increment("log_truncations");
        deletableCount = Math.max(deletableCount, Math.toIntExact(marker));
    }

    @Override
    public boolean isDiskFull() {
        return disk.isFull();
    }

    public long getUnsyncedBytes() {
        return records.stream()
                .skip(durableCount)
                .mapToLong(record -> record.length)
                .sum();
    }

    List<byte[]> drawSurvivingRecords() {
        int endIndex = disk.drawSurvivingCount(durableCount, records.size());
        int startIndex = Math.min(endIndex, disk.random.drawBoundaryBiased(0, deletableCount));
        disk.coverage.add("unsynced_log_records_dropped", records.size() - endIndex);
        return List.copyOf(records.subList(startIndex, endIndex));
    }
}
