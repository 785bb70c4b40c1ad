package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.integrity.TableFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseShutdownTest {
    @TempDir
    Path directory;

    private ModelledStore store;
    private RocksDatabase database;
    private SpaceReclaimer reclaimer;

    /** Writes overlapping tables, whose compaction has several output tables. */
    @BeforeEach
    void openStore() throws Exception {
        store = new ModelledStore(directory);
        database = store.getStore().getDatabase();
        database.setAutomaticCompaction(false);
        for (int start = 0; start < 24_000; start += 3000) {
            store.writeChanges(
                    store.createPuts(IntStream.concat(IntStream.of(0), IntStream.range(start + 1, start + 3000))));
            store.flushStore();
        }
        reclaimer = new SpaceReclaimer(
                database,
                store.getDisk(),
                new FullCompactionSchedule(directory, store.getDisk(), Duration.ofDays(2)),
                new CallbackDispatcher(Runnable::run, Throwable::printStackTrace));
    }

    @AfterEach
    void closeStore() {
        reclaimer.close();
        store.close();
    }

    @Test
    void shutdownCancelsTheFirstCompactionOfTheReclaimer() throws Exception {
        List<TableFile> inputs = store.listTables(false);

        assertThat(PausedCompaction.runWhilePaused(store, this::compactDocuments, database::cancelBackgroundWork))
                .isFalse();

        assertThat(store.listTables(false))
                .extracting(TableFile::path)
                .containsExactlyInAnyOrderElementsOf(
                        inputs.stream().map(TableFile::path).toList());
    }

    @Test
    void abortedCompactionDoesNotCancelTheNextOne() throws Exception {
        Thread aborter = Thread.ofPlatform().unstarted(() -> database.rocks().abortAllCompactions());
        assertThat(PausedCompaction.runWhilePaused(store, this::compactDocuments, () -> {
                    aborter.start();
                    // The abort returns only when the compaction has ended, and has no observable state before.
                    aborter.join(Duration.ofSeconds(1));
                }))
                .isFalse();
        aborter.join();
        database.rocks().resumeAllCompactions();

        assertThat(compactDocuments()).isTrue();
    }

    @Test
    void closeReleasesTheSnapshotsThatAreStillOpen() {
        SharedSnapshot snapshot = new SharedSnapshot(database, false, false);

        store.close();

        assertThat(snapshot.findSnapshot()).isNull();
        snapshot.release();
    }

    private boolean compactDocuments() throws Exception {
        return reclaimer.tryRangeCompaction(0, new byte[] {0}, new byte[] {-1});
    }
}
