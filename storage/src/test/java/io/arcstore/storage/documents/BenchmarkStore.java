package io.arcstore.storage.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.storage.TestFiles;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreOperation.TrackUsage;
import io.arcstore.storage.api.StoreView;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.space.BallastFile;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A document store with one arc and blocking calls, for the benchmarks. It batches operations as a busy node does. */
final class BenchmarkStore implements AutoCloseable {
    static final long ARC_ID = 1;

    private static final int BATCH_OPERATIONS = 1000;
    private static final long MEMORY_BUDGET_BYTES = Long.getLong("memoryBudgetMebibytes", 256) << 20;

    private final Path directory;
    private final List<byte[]> sampleDocuments;
    private final DataDisk disk;
    private final RocksDocumentStore store;
    private final List<StoreOperation> batch = new ArrayList<>();
    private final Random random = new Random(1);
    private int nextSampleIndex;

    /** @param sampleFile has one JSON document per line, and the stored documents repeat these in order */
    BenchmarkStore(Path directory, Path sampleFile) throws IOException {
        this.directory = directory;
        sampleDocuments = Files.readAllLines(sampleFile).stream()
                .map(line -> line.getBytes(UTF_8))
                .toList();
        DurableFiles.createDirectories(directory);
        disk = DataDisk.open(directory);
        store = RocksDocumentStore.open(
                directory, disk, true, MEMORY_BUDGET_BYTES, Runnable::run, Throwable::printStackTrace);

        addOperation(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO));
    }

    static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
    }

    void putDocument(Position position) {
        byte[] json = sampleDocuments.get(nextSampleIndex++ % sampleDocuments.size());
        addOperation(new PutDocument(ARC_ID, 0, new StoredDocument(position, random.nextInt(1 << 30), json)));
    }

    void addOperation(StoreOperation operation) {
        batch.add(operation);
        if (batch.size() == BATCH_OPERATIONS) {
            writeBatch();
        }
    }

    void writeBatch() {
        CompletableFuture<Void> written = new CompletableFuture<>();
        store.write(batch, () -> written.complete(null));
        batch.clear();
        written.join();
    }

    <T> T readResult(Function<StoreView, T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        store.read(task, result::complete);
        return result.join();
    }

    void awaitCompactions() throws RocksDBException, InterruptedException {
        RocksDB rocks = store.getDatabase().rocks();
        do {
            Thread.sleep(200);
        } while (rocks.getLongProperty("rocksdb.num-running-compactions") > 0
                || rocks.getLongProperty("rocksdb.num-running-flushes") > 0);
    }

    void evictPageCache() throws IOException, InterruptedException {
        runDdOnTables("iflag=nocache", "count=0");
    }

    void fillPageCache() throws IOException, InterruptedException {
        runDdOnTables("of=/dev/null", "bs=1M");
    }

    private void runDdOnTables(String firstOperand, String secondOperand) throws IOException, InterruptedException {
        for (Path file : TestFiles.listFiles(directory, ".sst")) {
            new ProcessBuilder("dd", "if=" + file, firstOperand, secondOperand, "status=none")
                    .inheritIO()
                    .start()
                    .waitFor();
        }
    }

    long sumTableBytes() {
        return TestFiles.sumFileBytes(directory, ".sst");
    }

    /** Returns the bytes of all files of the store, per byte of the JSON text in it. */
    double measureDiskRatio() throws IOException {
        long jsonBytes = readResult(view -> {
            long byteCount = 0;
            for (DocumentCursor cursor = view.openCursor(0, Interval.ALL, false); cursor.advance() != null; ) {
                byteCount += cursor.getDocument().json().length;
            }
            return byteCount;
        });
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> !file.endsWith(BallastFile.NAME))
                            .mapToDouble(file -> file.toFile().length())
                            .sum()
                    / jsonBytes;
        }
    }

    /** Adds a dictionary if the store finds one, and waits until it has compressed the documents so far. */
    void trainDictionary() throws InterruptedException {
        CompletableFuture<Optional<CompressionDictionary>> trained = new CompletableFuture<>();
        store.trainDictionary(trained::complete);
        trained.join().ifPresent(dictionary -> addOperation(new StoreOperation.AddDictionary(dictionary)));
        writeBatch();
        while (trained.join().isPresent() && !store.isMigrationComplete()) {
            Thread.sleep(50);
        }
    }

    void flushMemtables() throws RocksDBException {
        store.getDatabase().flushMemtables(true);
    }

    @Override
    public void close() {
        disk.close();
        store.close();
    }
}
