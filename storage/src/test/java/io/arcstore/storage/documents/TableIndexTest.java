package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.storage.TestFiles;
import io.arcstore.storage.integrity.FileCopies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.TableProperties;

/** A table with one document in each block, and coordinates of 1,000 bytes. */
class TableIndexTest {
    private static final int DOCUMENT_COUNT = 700;

    private final List<Position> positions = IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(index -> Coordinate.parse("users/1/" + "o".repeat(980) + "/" + index))
            .map(coordinate -> PositionCodec.encode(coordinate, RootDepths.DEFAULT))
            .sorted()
            .toList();

    @TempDir
    Path directory;

    private ModelledStore store;
    private Path table;
    private TableProperties properties;

    @BeforeEach
    void writeTable() throws RocksDBException {
        store = new ModelledStore(directory);
        store.writeChanges(positions.stream()
                .map(position -> store.createPut(0, position, 8 << 10))
                .toList());
        table = store.writeLastLevelTable(0).path();
        store.restartStore();
        try (Options options = new Options();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(table.toString());
            properties = reader.getTableProperties();
        }
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void indexOmitsCommonPrefixesAndIsReadInPartitions() {
        assertThat(properties.getNumDataBlocks()).isEqualTo(DOCUMENT_COUNT);
        assertThat(properties.getIndexSize()).isLessThan(100L * DOCUMENT_COUNT);
        assertThat(properties.getIndexPartitions()).isGreaterThan(1);
        store.assertComplete();
    }

    @Test
    void damagedPartitionIsRestoredFromTheCopy() throws IOException {
        damagePartition();
        store.restartStore();

        store.assertComplete();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedPartitionWithoutACopyGivesNoWrongAnswerAndIsRepaired(boolean isDescending) throws IOException {
        damagePartition();
        Files.delete(new FileCopies(directory).getCopy(table).copy());
        store.restartStore();

        store.assertRightOrDamaged(0, Interval.ALL, isDescending);
        for (int index = 0; index < DOCUMENT_COUNT; index += 50) {
            store.assertRightOrDamaged(0, Interval.ofDocument(positions.get(index)), isDescending);
        }
        store.verifyFiles();

        assertThat(store.countLostDocuments()).isPositive();
        store.repairMarks();
        store.assertComplete();
    }

    /** The partitions of the index follow the filter. The parity cannot restore the damage. */
    private void damagePartition() throws IOException {
        store.close();
        store.emptySidecar(table);
        long startOffset = properties.getDataSize() + properties.getFilterSize();
        TestFiles.flipBit(table, (startOffset + Files.size(table)) / 2, 0);
    }
}
