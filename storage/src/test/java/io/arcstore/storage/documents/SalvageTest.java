package io.arcstore.storage.documents;

import static io.arcstore.storage.documents.ModelledStore.DOCUMENTS_PER_BLOCK;
import static io.arcstore.storage.documents.ModelledStore.encodeChild;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Interval;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.storage.TestFiles;
import io.arcstore.storage.api.DamageModel;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.integrity.FileCopies;
import io.arcstore.storage.integrity.TableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
import org.rocksdb.RocksDBException;

/** Damage beyond parity. Each test starts with one table of {@link #DOCUMENT_COUNT} documents, whose sidecar is empty. */
class SalvageTest {
    private static final int DOCUMENT_COUNT = 3000;

    @TempDir
    Path directory;

    private ModelledStore store;
    private TableFile baseTable;

    @BeforeEach
    void writeBaseTable() throws IOException, RocksDBException {
        store = new ModelledStore(directory);
        baseTable = store.writeLastLevelTable(DOCUMENT_COUNT);
        store.emptySidecar(baseTable.path());
        store.restartStore();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void eachFlippedBitCostsOneBlockAndTheTableIsKeptUntilTheRepair() throws IOException {
        for (long offset : List.of(0L, 1_000_000L, 1_040_000L)) {
            TestFiles.flipBit(baseTable.path(), offset, 0);
        }

        assertThat(store.verifyFiles()).isOne();
        store.restartStore();

        assertThat(store.verifyFiles()).isZero();
        assertThat(store.countLostDocuments()).isBetween(3, 3 * DOCUMENTS_PER_BLOCK);
        assertThat(directory.resolve("damaged/" + baseTable.getName() + ".damaged"))
                .hasSize(baseTable.byteCount());
        store.repairMarks();
        store.assertComplete();
        store.runUntil(() -> Files.notExists(directory.resolve("damaged")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"scan", "overwrite", "deletion", "import", "compaction"})
    void anyAccessToTheDamageStartsTheSalvage(String access) throws IOException {
        TestFiles.flipBit(baseTable.path(), baseTable.byteCount() / 2, 0);
        List<PutDocument> puts = store.createPuts(IntStream.range(1400, 1600));

        switch (access) {
            case "scan" ->
                assertThat(store.scanVersions(0, Interval.ALL, false))
                        .hasSizeBetween(1400, 1600)
                        .endsWith(DamageModel.DAMAGED);
            case "overwrite" -> store.writeChanges(puts);
            case "deletion" ->
                store.writeChanges(
                        List.of(new DeleteInterval(0, 0, new Interval(encodeChild(0, 1400), encodeChild(0, 1600)))));
            case "import" -> store.importDocuments(0, puts);
            default -> store.overfillLevelZero();
        }

        store.runUntil(() -> Files.notExists(baseTable.path()));
        assertThat(store.countLostDocuments())
                .isLessThanOrEqualTo(List.of("scan", "compaction").contains(access) ? DOCUMENTS_PER_BLOCK : 0);
        store.repairMarks();
        store.assertComplete();
    }

    @Test
    void salvageFinishesWhileLevelZeroIsFullAndItsCompactionMeetsFurtherDamage() throws IOException, RocksDBException {
        store.getStore().getDatabase().setAutomaticCompaction(false);
        // RocksDB stops writes at 36 tables. These overlap each other, but not the base table.
        for (int index = 0; index < 40; index++) {
            store.writeChanges(IntStream.of(index, 100 + index)
                    .mapToObj(child -> store.createPut(2, encodeChild(0, child), 20_000))
                    .toList());
            store.flushStore();
        }
        TableFile newTable = store.listTables(false).getLast();
        store.emptySidecar(newTable.path());
        // Only the compaction reads the second block.
        TestFiles.flipBit(newTable.path(), 30_000, 0);
        TestFiles.flipBit(baseTable.path(), 1_000_000, 0);

        assertThat(store.scanVersions(0, Interval.ALL, false)).endsWith(DamageModel.DAMAGED);

        store.runUntil(() -> Files.notExists(baseTable.path()) && Files.notExists(newTable.path()));
        store.repairMarks();
        store.assertComplete();
    }

    @Test
    void importIntoADamagedBlockSucceeds() throws IOException {
        store.writeChanges(
                List.of(store.createPut(0, encodeChild(0, 0), 10), store.createPut(2, encodeChild(0, 0), 10_000)));
        store.flushStore();
        TableFile newTable = store.listTables(false).getLast();
        store.restartStore();
        store.emptySidecar(newTable.path());
        TestFiles.flipBit(newTable.path(), 10, 0);
        var documentImport = store.getStore().startImport(1, 1);
        var document = store.createPut(1, encodeChild(0, 0), 10).document();

        documentImport.append(List.of(document), true, documentImport::commit);

        store.runUntil(() -> Files.notExists(newTable.path()));
        assertThat(store.findVersion(1, document.position())).isEqualTo(document.version());
    }

    @Test
    void damageInLevelZeroRevivesNoDeletedOrOverwrittenDocumentAndSparesTheOthers()
            throws IOException, RocksDBException {
        // Documents for the range tombstone to cover, with too few bytes for a compaction.
        store.writeChanges(IntStream.range(DOCUMENT_COUNT, 5000)
                .mapToObj(child -> store.createPut(0, encodeChild(0, child), 1))
                .toList());
        store.writeChanges(store.createPuts(IntStream.range(0, 150).map(index -> 10 * index)));
        store.writeChanges(IntStream.range(0, 150)
                .mapToObj(index -> new DeleteDocument(0, 0, encodeChild(0, 10 * index + 1)))
                .toList());
        store.writeRangeTombstone(0, new Interval(encodeChild(0, 2900), encodeChild(0, 9000)));
        store.flushStore();
        TableFile newTable = store.listTables(false).getLast();
        store.close();
        store.emptySidecar(newTable.path());
        TestFiles.flipBit(newTable.path(), 50_000, 0);
        store.restartStore();

        store.verifyFiles();

        // The filter has a false positive for 1% of the 130 other documents in the span of the block.
        assertThat(store.countLostDocuments()).isBetween(1, DOCUMENTS_PER_BLOCK + 6);
        store.repairMarks();
        store.assertComplete();
    }

    @Test
    void documentsOfOtherTablesStayReadableUnderTheMarks() throws IOException {
        TableFile newTable = writeEnclosingTable();
        store.restartStore();
        store.emptySidecar(newTable.path());
        TestFiles.flipBit(newTable.path(), 10, 0);

        store.verifyFiles();

        assertThat(store.countLostDocuments())
                .as("with false positives of the filter")
                .isGreaterThan(100);
        assertThat(store.listPositionsIgnoringMarks(0)).hasSize(DOCUMENT_COUNT);
    }

    /** The filter of the missing table has false positives, whose documents are marked although an intact block has them. */
    @Test
    void intactBlocksOfARemovedTableStayReadableUnderTheMarksOfAnother() throws IOException {
        TableFile newTable = writeEnclosingTable();
        store.close();
        store.emptySidecar(newTable.path());
        Files.delete(newTable.path());
        TestFiles.flipBit(baseTable.path(), 0, 0);
        store.restartStore();

        store.verifyFiles();

        assertThat(store.countLostDocuments()).isGreaterThan(100 + DOCUMENTS_PER_BLOCK);
        assertThat(store.listPositionsIgnoringMarks(0))
                .containsSequence(IntStream.range(DOCUMENTS_PER_BLOCK, DOCUMENT_COUNT)
                        .mapToObj(child -> encodeChild(0, child))
                        .toList());
    }

    @Test
    void blockWhoseReadErrorEndsAfterTheSalvageIsReadableUnderItsMark() throws IOException {
        TestFiles.flipBit(baseTable.path(), 1_000_000, 0);
        store.verifyFiles();
        assertThat(store.listPositionsIgnoringMarks(0)).hasSizeLessThan(DOCUMENT_COUNT);

        TestFiles.flipBit(directory.resolve("damaged/" + baseTable.getName() + ".damaged"), 1_000_000, 0);

        assertThat(store.listPositionsIgnoringMarks(0)).hasSize(DOCUMENT_COUNT);
    }

    @Test
    void documentOfARemovedTableIsHiddenByAnIntactDelete() throws IOException {
        store.writeChanges(List.of(new DeleteDocument(0, 0, encodeChild(0, 2000))));
        store.flushStore();
        TestFiles.flipBit(baseTable.path(), 0, 0);

        store.verifyFiles();

        assertThat(store.listPositionsIgnoringMarks(0).contains(encodeChild(0, 2000)))
                .as("the deleted document is readable")
                .isFalse();
    }

    @Test
    @ExpectedFailure("the readable deleted documents")
    void deletedDocumentsBetweenTwoDamagedBlocksAreHidden() throws IOException {
        deleteChildren(1000, 2000);
        TestFiles.flipBit(baseTable.path(), baseTable.byteCount() * 4 / 10, 0);
        TestFiles.flipBit(baseTable.path(), baseTable.byteCount() * 6 / 10, 0);

        store.verifyFiles();

        assertThat(countReadableChildren(1000, 2000))
                .as("the readable deleted documents")
                .isZero();
    }

    @Test
    void deletedDocumentsBeforeADamagedBlockAreHidden() throws IOException {
        deleteChildren(1000, 2000);
        TestFiles.flipBit(baseTable.path(), baseTable.byteCount() / 2, 0);

        store.verifyFiles();

        assertThat(countReadableChildren(1000, 2000))
                .as("the readable deleted documents")
                .isZero();
    }

    @Test
    @ExpectedFailure("the readable deleted documents")
    void deletedDocumentsOfABlockWhoseReadErrorEndsAreHidden() throws IOException {
        deleteChildren(1000, 2000);
        long offset = baseTable.byteCount() / 2;
        TestFiles.flipBit(baseTable.path(), offset, 0);
        store.verifyFiles();

        TestFiles.flipBit(directory.resolve("damaged/" + baseTable.getName() + ".damaged"), offset, 0);

        assertThat(countReadableChildren(1000, 2000))
                .as("the readable deleted documents")
                .isZero();
    }

    @Test
    void tableThatAnotherValidTableReplacesIsMarked() throws IOException {
        TableFile newTable = writeEnclosingTable();
        store.close();
        Files.copy(newTable.path(), baseTable.path(), StandardCopyOption.REPLACE_EXISTING);
        Files.delete(directory.resolve("copies/" + baseTable.getName() + ".copy"));
        store.restartStore();

        store.verifyFiles();

        assertThat(store.countLostDocuments()).isPositive();
    }

    private void deleteChildren(int startChild, int endChild) {
        store.writeChanges(IntStream.range(startChild, endChild)
                .mapToObj(child -> new DeleteDocument(0, 0, encodeChild(0, child)))
                .toList());
        store.flushStore();
        store.restartStore();
    }

    private long countReadableChildren(int startChild, int endChild) {
        Interval interval = new Interval(encodeChild(0, startChild), encodeChild(0, endChild));
        return store.listPositionsIgnoringMarks(0).stream()
                .filter(interval::contains)
                .count();
    }

    @Test
    void markLeavesOutTheAbsentKeysOfThePreviousBlock() throws IOException {
        List<PutDocument> puts = IntStream.of(1, 5)
                .mapToObj(child -> store.createPut(1, encodeChild(0, child), 40_000))
                .toList();
        store.writeChanges(puts);
        store.flushStore();
        TableFile newTable = store.listTables(false).getLast();
        store.restartStore();
        store.emptySidecar(newTable.path());
        TestFiles.flipBit(newTable.path(), 60_000, 0);

        store.verifyFiles();

        assertThat(store.countLostDocuments()).isOne();
        var first = puts.getFirst().document();
        assertThat(store.scanVersions(
                        1, new Interval(first.position(), first.position().getSubtreeEnd()), false))
                .containsExactly(first.version());
    }

    @ParameterizedTest(name = "{0} bytes before the end")
    @ValueSource(ints = {1, 12, 45, 53, 100, 700, 3000, 8000})
    void damageToTheFooterPropertiesIndexOrFilterLosesNothing(int distance) throws IOException {
        store.close();
        TestFiles.flipBit(baseTable.path(), baseTable.byteCount() - distance, 6);

        store.restartStore();
        store.verifyFiles();

        store.assertComplete();
    }

    @ParameterizedTest
    @ValueSource(strings = {"truncated", "zeroed", "missing"})
    void lostPartOfATableCostsOnlyItsDocuments(String loss) throws IOException {
        store.writeChanges(store.createPuts(IntStream.range(2700, 3100)));
        store.flushStore();
        store.close();
        switch (loss) {
            case "truncated" ->
                Files.write(
                        baseTable.path(),
                        Arrays.copyOf(Files.readAllBytes(baseTable.path()), (int) baseTable.byteCount() / 2));
            case "zeroed" -> TestFiles.writeZeros(baseTable.path(), 0, (int) baseTable.byteCount());
            default -> Files.delete(baseTable.path());
        }

        store.restartStore();
        store.runUntil(store.getStore()::hasDamage);
        store.verifyFiles();

        int expectedCount = loss.equals("truncated") ? 1200 : 2700;
        assertThat(store.countLostDocuments())
                .isBetween(expectedCount - DOCUMENTS_PER_BLOCK, expectedCount + DOCUMENTS_PER_BLOCK);
        store.repairMarks();
        store.assertComplete();
    }

    @Test
    void tableThatIsMissingWithItsCopyIsMarkedFromItsFirstToItsLastKey() throws IOException {
        store.writeChanges(store.createPuts(IntStream.range(2700, 3100)));
        store.flushStore();
        store.close();
        Files.delete(baseTable.path());
        Files.delete(getCopy(baseTable));

        store.restartStore();
        store.verifyFiles();

        assertThat(store.countLostDocuments()).isEqualTo(2700);
        store.repairMarks();
        store.assertComplete();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedMetadataTablesAreRestored(boolean isRunning) throws IOException {
        store.verifyFiles();
        List<TableFile> tables = store.listTables(true);
        if (!isRunning) {
            store.close();
        }
        for (TableFile table : tables) {
            store.emptySidecar(table.path());
            TestFiles.flipBit(table.path(), 10, 0);
        }

        if (isRunning) {
            assertThat(store.verifyFiles())
                    .as("tables and sidecars")
                    .isEqualTo(2 * tables.size())
                    .isPositive();
        }
        store.restartStore();

        store.assertComplete();
    }

    @Test
    void metadataThatIsDamagedInBothCopiesIsCorruption() throws IOException {
        TableFile table = store.listTables(true).getFirst();
        store.close();
        TestFiles.flipBit(table.path(), 10, 0);
        TestFiles.flipBit(getCopy(table), 30, 0);
        store.emptySidecar(table.path());

        assertThatThrownBy(store::restartStore)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining(table.getName());
    }

    @Test
    void eachTableHasItsCopyFromItsCreationToItsDeletion() throws RocksDBException {
        store.writeChanges(store.createPuts(IntStream.of(0)));

        store.getStore().getDatabase().rocks().compactRange();

        assertThat(store.listTables(false)).allMatch(table -> Files.exists(getCopy(table)));
        store.runUntil(() -> Files.notExists(getCopy(baseTable)));
    }

    @Test
    void verificationReplacesADamagedCopy() throws IOException {
        store.verifyFiles();
        byte[] expected = Files.readAllBytes(getCopy(baseTable));
        TestFiles.flipBit(getCopy(baseTable), 30, 0);

        assertThat(store.verifyFiles()).isOne();

        assertThat(getCopy(baseTable)).hasBinaryContent(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"MANIFEST-*", "CURRENT", "OPTIONS-*", "IDENTITY"})
    void flippedBitAnywhereInAControlFileOrItsLossLosesNothing(String glob) throws IOException {
        for (int percent = 0; percent <= 105; percent += 5) {
            store.writeChanges(store.createPuts(IntStream.of(percent)));
            store.flushStore();
            store.close();
            for (Path file : DurableFiles.listFiles(directory, glob)) {
                if (percent <= 100) {
                    TestFiles.flipBit(file, (Files.size(file) - 1) * percent / 100, percent % 8);
                } else {
                    Files.delete(file);
                }
            }
            store.restartStore();
            store.assertComplete();
        }
    }

    @Test
    void newerTableFormatIsRefusedAndNoFileChanges() throws IOException {
        store.close();
        Files.delete(getCopy(baseTable));
        // The footer ends with the format version (4 bytes) and the magic number (8 bytes).
        TestFiles.flipBit(baseTable.path(), baseTable.byteCount() - 12, 6);
        List<Path> files = TestFiles.listFiles(directory, "");

        assertThatThrownBy(store::restartStore)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContainingAll(baseTable.getName(), "newer release");

        assertThat(TestFiles.listFiles(directory, "")).isEqualTo(files);
    }

    @Test
    void snapshotFromBeforeASalvageRefusesReads() throws IOException {
        StoreSnapshot snapshot = store.getStore().openSnapshot();
        store.writeChanges(store.createPuts(IntStream.of(0)));
        TestFiles.flipBit(baseTable.path(), 1_000_000, 0);
        store.verifyFiles();
        List<Long> versions = new ArrayList<>();

        snapshot.read(view -> DamageModel.findVersion(view, 0, encodeChild(0, 0)), versions::add);
        snapshot.close();

        store.runUntil(() -> !versions.isEmpty());
        assertThat(versions).containsExactly(DamageModel.DAMAGED);
    }

    @Test
    void fastVerificationDoesNotWaitForASlowOne() {
        store.verifyFiles();
        List<Integer> slowResults = new ArrayList<>();
        store.getStore().verifyFiles(1, slowResults::add);

        assertThat(store.verifyFiles()).isZero();

        assertThat(slowResults).isEmpty();
    }

    /** Writes a table of one block, which spans all keys of the base table. */
    private TableFile writeEnclosingTable() {
        store.writeChanges(IntStream.concat(IntStream.of(0), IntStream.range(DOCUMENT_COUNT, DOCUMENT_COUNT + 99))
                .mapToObj(child -> store.createPut(0, encodeChild(0, child), 40))
                .toList());
        store.flushStore();
        return store.listTables(false).getLast();
    }

    private Path getCopy(TableFile table) {
        return new FileCopies(directory).getCopy(table.path()).copy();
    }
}
