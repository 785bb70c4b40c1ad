package io.arcstore.storage;

import io.arcstore.node.port.LogStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The alternative to the segment log: one RocksDB key per record, with the same group commit and pacing. */
final class RocksLogStore implements LogStore, AutoCloseable {
    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setAllowConcurrentMemtableWrite(false)
            .setRecycleLogFileNum(4);
    private final WriteOptions writeOptions = new WriteOptions().setSync(true);
    private final WriteBatch batch = new WriteBatch();
    private final SyncPacer pacer = new SyncPacer(System.nanoTime());
    private final RocksDB rocks;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool writer;
    private final DiskSpaceMonitor diskSpace;
    private List<byte[]> pendingRecords = new ArrayList<>();
    private List<Runnable> pendingCallbacks = new ArrayList<>();
    private long nextSequence;

    RocksLogStore(Path directory, CallbackDispatcher dispatcher) throws Exception {
        this.dispatcher = dispatcher;
        rocks = RocksDB.open(options, directory.toString());
        writer = new WorkerPool("arcstore-log", 1, dispatcher);
        diskSpace = new DiskSpaceMonitor(java.nio.file.Files.getFileStore(directory), writer);
    }

    @Override
    public synchronized void replay(Consumer<byte[]> consumer) {
        try (RocksIterator iterator = rocks.newIterator()) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                consumer.accept(iterator.value());
                nextSequence = ByteBuffer.wrap(iterator.key()).getLong() + 1;
            }
        }
    }

    @Override
    public synchronized void append(List<byte[]> records, Runnable onDurable) {
        if (pendingCallbacks.isEmpty()) {
            writer.submitTask(this::commitPendingGroup);
        }
        pendingRecords.addAll(records);
        pendingCallbacks.add(onDurable);
        nextSequence += records.size();
    }

    @Override
    public synchronized long createMarker() {
        return nextSequence;
    }

    @Override
    public void deleteBefore(long marker) {
        writer.submitTask(() -> rocks.deleteRange(encodeKey(0), encodeKey(marker)));
    }

    @Override
    public boolean isDiskFull() {
        return diskSpace.isDiskFull();
    }

    @Override
    public void close() {
        dispatcher.stop();
        writer.close();
        rocks.close();
        batch.close();
        writeOptions.close();
        options.close();
    }

    private void commitPendingGroup() throws RocksDBException {
        java.util.concurrent.locks.LockSupport.parkNanos(pacer.getDelayNanos(System.nanoTime()));
        List<byte[]> records;
        List<Runnable> callbacks;
        long sequence;
        synchronized (this) {
            records = pendingRecords;
            callbacks = pendingCallbacks;
            sequence = nextSequence - records.size();
            pendingRecords = new ArrayList<>();
            pendingCallbacks = new ArrayList<>();
        }
        pacer.recordSync(System.nanoTime(), records.size());
        for (byte[] record : records) {
            batch.put(encodeKey(sequence++), record);
        }
        rocks.write(writeOptions, batch);
        batch.clear();
        dispatcher.dispatchCallback(() -> callbacks.forEach(Runnable::run));
    }

    private static byte[] encodeKey(long sequence) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
    }
}
