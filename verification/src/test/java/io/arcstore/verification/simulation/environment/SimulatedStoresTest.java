package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.DocumentStoreContract;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.LogStoreContract;
import io.arcstore.storage.api.RowStoreContract;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The in-memory stores meet the same contracts as those on a real disk. */
class SimulatedStoresTest {
    private final Environment environment = Environment.create(1, null);
    private SimulatedDisk disk = openDisk(DiskImage.EMPTY);

    @Nested
    class LogStoreTest extends LogStoreContract {
        @Override
        protected LogStore restartStore() {
            return restartDisk().getLog();
        }

        @Override
        protected void runUntil(BooleanSupplier condition) {
            waitUntil(condition);
        }
    }

    @Nested
    class DocumentStoreTest extends DocumentStoreContract {
        @Override
        protected DocumentStore restartStore() {
            return restartDisk().getStore();
        }

        @Override
        protected void runUntil(BooleanSupplier condition) {
            waitUntil(condition);
        }
    }

    @Nested
    class RowStoreTest extends RowStoreContract {
        @Override
        protected DocumentStore restartStore() {
            return restartDisk().getStore();
        }

        @Override
        protected void runUntil(BooleanSupplier condition) {
            waitUntil(condition);
        }

        @Test
        void bufferedReadSeesEveryEarlierChangeWhateverTheStoreHasWritten() {
            BufferedStore buffered = new BufferedStore(store, disk.loop, NodeOptions.createDefault(1 << 30));
            NavigableMap<Integer, Row> expected = new TreeMap<>();
            Random random = new Random(1);
            for (int step = 0; step < 2000; step++) {
                int child = random.nextInt(30);
                Row row = new Row(createRow(1, child).key(), new byte[] {(byte) step});
                if (random.nextInt(3) == 0) {
                    buffered.rows().deleteRow(row.key());
                    expected.remove(child);
                } else {
                    buffered.rows().putRow(row);
                    expected.put(child, row);
                }
                if (random.nextInt(3) == 0) {
                    buffered.runAfterWrites(() -> {});
                }
                if (random.nextInt(5) == 0) {
                    int firstChild = random.nextInt(30);
                    RowKey firstKey = createRow(1, firstChild).key();
                    RowRange range = RowRange.ALL.startAt(firstKey.encode());
                    int maxBytes = random.nextInt(3000);
                    Optional<RowPage> page = awaitResult(callback ->
                            buffered.rows().readRows(WHOLE_SPACE, view -> view.scanRows(range, maxBytes), callback));
                    Optional<Optional<Row>> found = awaitResult(callback -> buffered.rows()
                            .readRows(WHOLE_SPACE, view -> Optional.ofNullable(view.findRow(firstKey)), callback));

                    List<Row> remaining =
                            List.copyOf(expected.tailMap(firstChild).values());
                    int rowCount = page.orElseThrow().rows().size();
                    assertThat(page.orElseThrow().rows()).isEqualTo(remaining.subList(0, rowCount));
                    assertThat(page.orElseThrow().nextKey())
                            .isEqualTo(
                                    rowCount == remaining.size()
                                            ? null
                                            : remaining.get(rowCount).key().encode());
                    assertThat(found).contains(Optional.ofNullable(expected.get(firstChild)));
                }
            }
        }
    }

    private SimulatedDisk restartDisk() {
        disk.loop.stop();
        disk = openDisk(disk.drawCrashImage());
        return disk;
    }

    private SimulatedDisk openDisk(DiskImage image) {
        RandomSource random = environment.random().fork();
        return new SimulatedDisk(
                image, new EventLoop("store", environment.events(), random), random, environment.coverage());
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(environment.events().runUntil(condition, 10 * SECOND)).isTrue();
    }
}
