package io.arcstore.storage.documents;

import static io.arcstore.storage.common.Pages.PAGE_BYTES;
import static io.arcstore.storage.documents.ModelledStore.encodeChild;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.storage.TestFiles;
import io.arcstore.storage.api.DamageModel;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.integrity.FileCopies;
import io.arcstore.storage.integrity.ParitySidecar;
import io.arcstore.storage.integrity.ParityStripe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Damage within parity. Each test starts with one table of two stripes in the last level, and an empty block cache. */
class TableParityTest {
    private static final int DOCUMENT_COUNT = 6000;

    @TempDir
    Path directory;

    private ModelledStore store;
    private Path table;
    private Path sidecar;
    private byte[] expectedContent;

    @BeforeEach
    void writeTable() throws IOException, RocksDBException {
        store = new ModelledStore(directory);
        table = store.writeLastLevelTable(DOCUMENT_COUNT).path();
        sidecar = store.getSidecarPath(table);
        expectedContent = Files.readAllBytes(table);
        store.restartStore();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void damageDuringTheComputationOfASidecarIsFoundByTheNextVerification() throws IOException {
        store.emptySidecar(table);
        TestFiles.flipBit(table, expectedContent.length / 2, 0);

        assertThat(store.getStore().getDatabase().getCopies().writeSidecar(table, /* isNew= */ false))
                .isFalse();

        assertThat(store.verifyFiles()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lookup", "ascending", "descending", "overwrite", "deletion", "compaction", "scrub"})
    void anyAccessRestoresTheDamageAndSucceedsWithoutASalvage(String access) throws IOException {
        RocksDB rocks = store.getStore().getDatabase().rocks();
        TestFiles.flipBit(table, expectedContent.length / 2, 0);
        IntStream damagedChildren = IntStream.range(2900, 3100);

        switch (access) {
            case "lookup" ->
                assertThat(damagedChildren.mapToLong(child -> store.findVersion(0, encodeChild(0, child))))
                        .doesNotContain(DamageModel.DAMAGED);
            case "ascending", "descending" ->
                assertThat(store.scanVersions(0, Interval.ALL, access.equals("descending")))
                        .hasSize(DOCUMENT_COUNT)
                        .doesNotHaveDuplicates();
            case "overwrite" -> store.writeChanges(store.createPuts(damagedChildren));
            case "deletion" ->
                store.writeChanges(
                        List.of(new DeleteInterval(0, 0, new Interval(encodeChild(0, 2900), encodeChild(0, 3100)))));
            case "compaction" -> {
                store.overfillLevelZero();
                store.runUntil(() -> Files.notExists(table));
            }
            default -> {}
        }

        if (!access.equals("scrub")) {
            assertThat(store.getStore().getDatabase().getRestorer().takeRestoredTables())
                    .containsExactly(table);
        } else {
            assertThat(store.verifyFiles()).isOne();
        }
        store.assertComplete();
        assertThat(rocks.isClosed()).isFalse();
    }

    @Test
    void concurrentScansAllSucceed() throws IOException {
        TestFiles.flipBit(table, 100, 0);
        List<List<Long>> results = new ArrayList<>();

        for (int index = 0; index < 32; index++) {
            store.getStore().read(view -> DamageModel.scanVersions(view, 0, Interval.ALL, false, null), results::add);
        }

        store.runUntil(() -> results.size() == 32);
        assertThat(results).allMatch(versions -> versions.size() == DOCUMENT_COUNT);
        assertThat(store.verifyFiles()).isOne();
    }

    @Test
    void longestRunInEachStripeIsRestoredExactlyDespiteADamagedChecksumPage() throws IOException {
        int runBytes = ParityStripe.MAX_PARITY_PAGES * PAGE_BYTES;
        TestFiles.writeZeros(table, (long) ParityStripe.MAX_DATA_PAGES * PAGE_BYTES - runBytes, 2 * runBytes);
        TestFiles.writeZeros(sidecar, 0, PAGE_BYTES);

        store.assertComplete();

        assertThat(table).hasBinaryContent(expectedContent);
    }

    @Test
    void twoPagesOfOneParityGroupCostOnlyTheirBlocks() throws IOException {
        for (long pageIndex : List.of(100, 100 + ParityStripe.MAX_PARITY_PAGES, 301, 402, 503, 1200)) {
            TestFiles.flipBit(table, pageIndex * PAGE_BYTES, 0);
        }

        store.verifyFiles();

        assertThat(store.countLostDocuments()).isBetween(2, 2 * ModelledStore.DOCUMENTS_PER_BLOCK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startRestoresTheFooterWithoutTheCopyOfTheTail(boolean isTruncated) throws IOException {
        store.close();
        Files.delete(new FileCopies(directory).getCopy(table).copy());
        if (isTruncated) {
            Files.write(table, Arrays.copyOf(expectedContent, expectedContent.length - 30_000));
        } else {
            // The format version, whose change looks like a newer release.
            TestFiles.flipBit(table, expectedContent.length - 12, 6);
        }

        store.restartStore();

        assertThat(table).hasBinaryContent(expectedContent);
        store.assertComplete();
    }

    @Test
    void missingSmallTableIsRestoredWhole() throws IOException {
        store.writeChanges(store.createPuts(IntStream.range(0, 60)));
        store.flushStore();
        Path smallTable = store.listTables(false).getLast().path();
        store.close();
        Files.delete(smallTable);

        store.restartStore();

        store.assertComplete();
    }

    @ParameterizedTest(name = "page {0}")
    @ValueSource(ints = {0, 5, 21, 22, 43})
    void scrubRebuildsADamagedSidecar(int pageIndex) throws IOException {
        byte[] expectedSidecar = Files.readAllBytes(sidecar);
        TestFiles.flipBit(sidecar, (long) pageIndex * PAGE_BYTES + 40, 0);

        assertThat(store.verifyFiles()).isOne();

        assertThat(sidecar).hasBinaryContent(expectedSidecar);
    }

    @Test
    void sidecarOfOtherContentIsReplacedAndNeverApplied(@TempDir Path otherDirectory) throws IOException {
        byte[] expectedSidecar = Files.readAllBytes(sidecar);
        Path otherTable = Files.copy(table, otherDirectory.resolve(table.getFileName()));
        TestFiles.flipBit(otherTable, expectedContent.length - 1, 0);
        new ParitySidecar(otherTable, sidecar).writeSidecar(/* isNew= */ true);

        assertThat(store.getStore().getDatabase().getRestorer().restoreTable(table))
                .isTrue();
        assertThat(store.verifyFiles()).isOne();

        assertThat(table).hasBinaryContent(expectedContent);
        assertThat(sidecar).hasBinaryContent(expectedSidecar);
    }

    @Test
    void tablesOfAnEarlierReleaseAndIngestedTablesGetSidecars() throws IOException, RocksDBException {
        store.close();
        Files.delete(sidecar);
        store.restartStore();
        store.runUntil(() -> Files.exists(sidecar));

        store.getStore().getDatabase().setAutomaticCompaction(false);
        var document = store.createPut(1, encodeChild(0, 0), 50_000).document();
        var documentImport = store.getStore().startImport(1, 1);
        documentImport.append(List.of(document), true, documentImport::commit);
        store.runUntil(() -> store.listTables(false).size() == 2);
        store.writeChanges(List.of());
        Path ingestedTable = store.listTables(false).getLast().path();
        store.runUntil(() -> Files.exists(store.getSidecarPath(ingestedTable)));
        TestFiles.flipBit(table, 100, 0);
        TestFiles.flipBit(ingestedTable, 100, 0);

        assertThat(store.findVersion(1, document.position())).isEqualTo(document.version());
        assertThat(store.scanVersions(0, Interval.ALL, false)).hasSize(DOCUMENT_COUNT);
        assertThat(store.verifyFiles()).isEqualTo(2);
    }

    @Test
    void eachTableHasItsSidecarFromItsCreationToItsDeletion() throws RocksDBException {
        store.writeChanges(store.createPuts(IntStream.of(0)));

        store.getStore().getDatabase().rocks().compactRange();

        assertThat(store.listTables(false)).allMatch(live -> Files.exists(store.getSidecarPath(live.path())));
        store.runUntil(() -> Files.notExists(sidecar));
    }
}
