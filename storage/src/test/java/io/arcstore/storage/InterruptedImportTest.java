package io.arcstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DamageModel;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.StoreOperation;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that replaces the documents of an arc again and again, with the steps of a snapshot installation. */
class InterruptedImportTest {
    private static final int DOCUMENT_COUNT = 2000;
    private static final byte[] STATE_KEY = {1};

    @Test
    @Timeout(600)
    void everyKillLeavesOneWholeGenerationAndItsState(@TempDir Path path) throws Exception {
        for (int killDelayMillis = 0; killDelayMillis < 60; killDelayMillis += 4) {
            Process process = TestProcesses.startJava(ImportingProcess.class, path);
            long committedGeneration;
            try (BufferedReader output = process.inputReader()) {
                committedGeneration = Long.parseLong(output.readLine());
                Thread.sleep(killDelayMillis);
                process.destroyForcibly().waitFor();
            } finally {
                process.destroyForcibly();
            }
            try (DataDirectory directory = DataDirectory.open(path.resolve("data"), "n1")) {
                DocumentStore store = openStore(directory);
                long generation = loadGeneration(store);
                assertThat(generation).isGreaterThanOrEqualTo(committedGeneration);
                assertThat(scanVersions(store)).hasSize(DOCUMENT_COUNT).containsOnly(generation);
            }
        }
    }

    private static DocumentStore openStore(DataDirectory directory) throws IOException {
        return directory
                .openStores(32 << 20, Runnable::run, Throwable::printStackTrace)
                .documents();
    }

    /** Returns 0 without a state. */
    private static long loadGeneration(DocumentStore store) {
        AtomicLong generation = new AtomicLong();
        store.loadMetadata((_, value) -> generation.set(ByteBuffer.wrap(value).getLong()));
        return generation.get();
    }

    private static List<Long> scanVersions(DocumentStore store) {
        CompletableFuture<List<Long>> result = new CompletableFuture<>();
        store.read(view -> DamageModel.scanVersions(view, 0, Interval.ALL, false, Position.MIN), result::complete);
        return result.join();
    }

    static final class ImportingProcess {
        private ImportingProcess() {}

        public static void main(String[] arguments) throws IOException {
            try (DataDirectory directory = DataDirectory.open(Path.of(arguments[0]), "n1")) {
                DocumentStore store = openStore(directory);
                for (long generation = loadGeneration(store) + 1; !System.out.checkError(); generation++) {
                    installGeneration(store, generation);
                    System.out.println(generation);
                }
            }
        }

        private static void installGeneration(DocumentStore store, long generation) {
            List<StoredDocument> documents = LongStream.range(0, DOCUMENT_COUNT)
                    .mapToObj(index ->
                            new StoredDocument(Position.fromHash(generation + 2 * index), generation, new byte[100]))
                    .toList();
            byte[] state = ByteBuffer.allocate(Long.BYTES).putLong(generation).array();
            DocumentImport imported = store.startImport(1, 0);
            awaitCallback(callback -> imported.append(documents, true, callback));
            store.write(
                    List.of(
                            new StoreOperation.DeleteInterval(1, 0, Interval.ALL),
                            new StoreOperation.DeleteMetadata(STATE_KEY),
                            new StoreOperation.PrepareImport(
                                    imported, List.of(new StoreOperation.PutMetadata(STATE_KEY, state)))),
                    () -> {});
            awaitCallback(store::flush);
            imported.commit();
            awaitCallback(store::flush);
        }

        private static void awaitCallback(Consumer<Runnable> operation) {
            Semaphore done = new Semaphore(0);
            operation.accept(done::release);
            done.acquireUninterruptibly();
        }
    }
}
