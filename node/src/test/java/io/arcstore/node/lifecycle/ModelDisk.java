package io.arcstore.node.lifecycle;

import io.arcstore.protocol.DiskSpace;
import io.arcstore.raft.LogPosition;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.LogStore.ReplayListener;
import io.arcstore.storage.api.RestartMemory;
import io.arcstore.storage.api.RestartMemory.Watermark;
import io.arcstore.storage.api.TemporaryFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A log, a store of applied positions and a restart memory, whose syncs the test controls. It lists all that a crash can leave. */
final class ModelDisk implements LogStore, RestartMemory {
    /** A null element is a record that was lost to damage. */
    private final List<byte[]> records;

    /** The durable content of the store, followed by each later one. */
    private final List<Map<Long, LogPosition>> storeVersions = new ArrayList<>();

    private final List<Runnable> syncCallbacks = new ArrayList<>();
    private final List<Runnable> flushCallbacks = new ArrayList<>();
    private int durableCount;
    private int deletableCount;
    private int onlyCopyAppendCount;
    private Watermark watermark;

    ModelDisk(List<byte[]> records, Map<Long, LogPosition> store, Watermark watermark) {
        this.records = new ArrayList<>(records);
        this.durableCount = records.size();
        this.watermark = watermark;
        storeVersions.add(store);
    }

    /** Returns a disk for each deleted prefix and each durable prefix of the log, and each durable prefix of the store. */
    List<ModelDisk> listCrashImages() {
        List<ModelDisk> images = new ArrayList<>();
        for (int startIndex = 0; startIndex <= deletableCount; startIndex++) {
            for (int endIndex = durableCount; endIndex <= records.size(); endIndex++) {
                for (Map<Long, LogPosition> store : storeVersions) {
                    images.add(new ModelDisk(records.subList(startIndex, endIndex), store, watermark));
                }
            }
        }
        return images;
    }

    /** Returns the durable disk once for each record that can be lost to damage, and once for each such suffix of records. */
    List<ModelDisk> listDamagedImages() {
        List<ModelDisk> images = new ArrayList<>();
        for (int index = 0; index < durableCount - deletableCount; index++) {
            List<byte[]> damaged = new ArrayList<>(records.subList(deletableCount, durableCount));
            damaged.set(index, null);
            images.add(new ModelDisk(damaged, storeVersions.getFirst(), watermark));
            images.add(new ModelDisk(damaged.subList(0, index + 1), storeVersions.getFirst(), watermark));
        }
        return images;
    }

    ModelDisk copyDurableContent() {
        return new ModelDisk(records.subList(deletableCount, durableCount), storeVersions.getFirst(), watermark);
    }

    /** Returns this content on the host of {@code current}. */
    ModelDisk restoreOver(ModelDisk current) {
        return new ModelDisk(records, getStore(), current.watermark);
    }

    Map<Long, LogPosition> getStore() {
        return storeVersions.getLast();
    }

    void writeStore(Map<Long, LogPosition> content) {
        storeVersions.add(new TreeMap<>(content));
    }

    /** Returns whether there was anything to sync. */
    boolean syncLog() {
        durableCount = records.size();
        return runCallbacks(syncCallbacks);
    }

    void requestFlush(Runnable onDurable) {
        flushCallbacks.add(onDurable);
    }

    /** Returns whether there was anything to flush. */
    boolean flushStore() {
        boolean hasChanges = storeVersions.size() > 1;
        storeVersions.subList(0, storeVersions.size() - 1).clear();
        return runCallbacks(flushCallbacks) || hasChanges;
    }

    @Override
    public void replay(ReplayListener listener) {
        for (int index = 0; index < records.size(); index++) {
            if (records.get(index) == null) {
                listener.onRecordsLost("record " + index + " is damaged");
            } else {
                listener.onRecord(index, records.get(index));
            }
        }
    }

    @Override
    public byte[] readRecord(long address) {
        return records.get((int) address);
    }

    @Override
    public void scanRecords(Consumer<byte[]> visitor) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void append(List<ByteBuf> newRecords, Runnable onDurable) {
        newRecords.forEach(record -> records.add(ByteBufUtil.getBytes(record)));
        syncCallbacks.add(onDurable);
    }

    @Override
    public void appendOnlyCopy(List<ByteBuf> newRecords, Runnable onDurable) {
        onlyCopyAppendCount++;
        append(newRecords, onDurable);
    }

    int getOnlyCopyAppendCount() {
        return onlyCopyAppendCount;
    }

    @Override
    public long getWrittenBytes() {
        return records.size();
    }

    @Override
    public long createMarker(boolean isPurge) {
        return records.size();
    }

    @Override
    public void deleteBefore(long marker, Runnable onDeleted) {
        deletableCount = (int) marker;
        onDeleted.run();
    }

    @Override
    public TemporaryFile createTemporaryFile() {
        throw new UnsupportedOperationException("a recovery spills no entries");
    }

    @Override
    public LongBuffer mapTemporaryFile(int longCount) {
        return LongBuffer.allocate(longCount);
    }

    @Override
    public long getMaxCheckpointBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public DiskSpace getDiskSpace() {
        throw new UnsupportedOperationException("a recovery does not measure the disk");
    }

    @Override
    public Watermark takeWatermark(String clusterId) {
        return watermark;
    }

    @Override
    public void writeWatermark(Watermark newWatermark) {
        watermark = newWatermark;
    }

    private static boolean runCallbacks(List<Runnable> callbacks) {
        List<Runnable> dueCallbacks = List.copyOf(callbacks);
        callbacks.clear();
        dueCallbacks.forEach(Runnable::run);
        return !dueCallbacks.isEmpty();
    }
}
