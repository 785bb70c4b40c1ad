package io.arcstore.node.snapshot;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.storage.api.StoreOperation;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when the store trains a compression dictionary. No other node stores it, so that the store can erase its text
 * in time. See journal/dictionary-erasure.md.
 */
public final class DictionaryService {
    /** Less data is not worth a dictionary. */
    static final long MIN_STORED_BYTES = 8 << 20;

    /** The least writes between two trainings. */
    static final long MIN_WRITTEN_BYTES = 4 << 20;

    /** A large store waits for writes of this fraction of its size. Fewer cannot change its sample by the gain that a dictionary needs. */
    private static final int STORED_BYTES_PER_WRITTEN_BYTE = 64;

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A node without a dictionary also trains without writes, which lets an upgraded cluster compress its data. */
    private static final long IDLE_ATTEMPT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Lets a cluster whose documents yield no dictionary become idle. */
    private static final int MAX_IDLE_ATTEMPTS = 30;

    /** The pause after a training, as a multiple of its duration. */
    private static final int TRAINING_PAUSE_FACTOR = 5;

    private final BufferedStore store;

    private final Counters counters;
    private final LongSupplier clock;

    private long nextCheckNanos;
    private long lastAttemptNanos;
    private long writtenBytesAtAttempt = -MIN_WRITTEN_BYTES;
    private long requiredWrittenBytes = MIN_WRITTEN_BYTES;
    private long attemptCount;
    private boolean isTraining;

    public DictionaryService(BufferedStore store, Counters counters, LongSupplier clock) {

        this.store = store;

        this.counters = counters;
        this.clock = clock;
        nextCheckNanos = clock.getAsLong();
        lastAttemptNanos = nextCheckNanos;
    }

    private void addDictionary(CompressionDictionary dictionary) {
        counters.increment(Counter.DICTIONARIES_ADDED);
        store.add(new StoreOperation.AddDictionary(dictionary), dictionary.content().length);
    }

    /** Trains if that is due. {@code storedBytes} returns the logical size of the replicas of this node. */
    public void runMaintenance(LongSupplier storedBytes) {
        long nowNanos = clock.getAsLong();
        if (isTraining || nowNanos - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;

        boolean isDue = store.getPutBytes() - writtenBytesAtAttempt >= requiredWrittenBytes
                || (store.listDictionaries().isEmpty()
                        && attemptCount < MAX_IDLE_ATTEMPTS
                        && nowNanos - lastAttemptNanos >= IDLE_ATTEMPT_INTERVAL_NANOS);
        if (!isDue || storedBytes.getAsLong() < MIN_STORED_BYTES) {
            return;
        }
        writtenBytesAtAttempt = store.getPutBytes();
        requiredWrittenBytes = Math.max(MIN_WRITTEN_BYTES, storedBytes.getAsLong() / STORED_BYTES_PER_WRITTEN_BYTE);
        lastAttemptNanos = nowNanos;
        attemptCount++;
        startTraining(nowNanos);
    }

    private void startTraining(long startNanos) {
        isTraining = true;
        store.trainDictionary(trained -> {
            isTraining = false;
            nextCheckNanos += (1 + TRAINING_PAUSE_FACTOR) * (clock.getAsLong() - startNanos);
            trained.ifPresent(this::addDictionary);
        });
    }
}
