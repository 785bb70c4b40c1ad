package io.arcstore.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.arcstore.model.Arc;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.RequestId;
import java.lang.management.ManagementFactory;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResultSharingTest {
    private static final int MAX_REQUEST_COUNT = 40;

    private long spilledLongCount;

    /** The reference of each table gets its results by encoding, and so never shares them. */
    @Test
    void sharedTablesEqualIndependentCopies() {
        Random random = new Random(1);
        List<DeduplicationTable> tables = new ArrayList<>(List.of(createTable()));
        List<DeduplicationTable> references = new ArrayList<>(List.of(createTable()));
        for (int index = 1; index <= 5000; index++) {
            int arcIndex = random.nextInt(tables.size());
            DeduplicationTable table = tables.remove(arcIndex);
            DeduplicationTable reference = references.remove(arcIndex);
            switch (random.nextInt(20)) {
                case 0 -> {
                    tables.add(createTable());
                    tables.getLast().inheritFrom(table);
                    references.add(copyTable(reference));
                }
                case 1 -> table = loadTable(table, index - random.nextInt(300), tables, random.nextInt(50_000));
                default -> {
                    addResult(table, index);
                    addResult(reference, index);
                }
            }
            assertThat(table.encode()).isEqualTo(reference.encode());
            for (int earlierIndex = index; earlierIndex > 0; earlierIndex -= 1 + (index - earlierIndex) / 8) {
                assertThat(table.find(createId(earlierIndex))).isEqualTo(reference.find(createId(earlierIndex)));
            }
            if (tables.size() < 5) {
                tables.add(table);
                references.add(reference);
            }
        }
    }

    @Test
    void childArcsTakeNoMemoryForInheritedResults() {
        DeduplicationTable parent = createFilledTable();
        List<DeduplicationTable> tables = new ArrayList<>(List.of(parent));
        for (int childIndex = 0; childIndex < 32; childIndex++) {
            tables.add(createTable());
            tables.getLast().inheritFrom(parent);
            tables.add(loadTable(parent, /* splitIndex= */ 501, tables, /* maxHeapBytes= */ 0));
        }

        assertThat(tables).allMatch(table -> table.getKeyCount() == 500);
        assertThat(new ResultMemory(tables).countKeys()).isEqualTo(500);
        assertThat(new ResultMemory(tables).countRequestIds()).isEqualTo(MAX_REQUEST_COUNT);
        assertThat(spilledLongCount).isZero();
    }

    @Test
    void loadedResultsBeyondTheBudgetGoToFiles() {
        DeduplicationTable first = loadTable(createFilledTable(), 0, List.of(), 50_000);
        assertThat(spilledLongCount).isZero();

        DeduplicationTable second = loadTable(createFilledTable(), 0, List.of(first), 50_000);

        assertThat(spilledLongCount).isGreaterThan(500L * ResultBuffer.FIELD_COUNT);
        assertThat(second.find(createId(1))).isEqualTo(new Outcome.Applied(1));
    }

    @Test
    void costOfLoadingATableDoesNotGrowWithTheNumberOfArcs() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        DeduplicationTable parent = createTable();
        addResult(parent, 1);
        ArcState state = createChildState(/* splitIndex= */ 2);
        ResultAdmission admission = new ResultAdmission(List.of());
        List<DeduplicationTable> tables = new ArrayList<>();
        List<Long> allocatedBytes = new ArrayList<>();
        for (int arcIndex = 0; arcIndex < 15_000; arcIndex++) {
            tables.add(copyTable(parent));
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            admission.admitTable(tables.getLast(), state, Long.MAX_VALUE, LongBuffer::allocate);
            allocatedBytes.add(threads.getCurrentThreadAllocatedBytes() - startBytes);
        }

        assertThat(new ResultMemory(tables).countKeys()).isOne();
        assertThat(allocatedBytes.getLast()).isLessThan(4 * allocatedBytes.get(10));
    }

    private static ArcState createChildState(long splitIndex) {
        Arc child = Arc.createInitial(1, Arc.CONTROLLER_EXTENT, List.of("n1"))
                .createChildArc(2, Arc.CONTROLLER_EXTENT, splitIndex, 2);
        return ArcState.createInitial(child, "cluster");
    }

    private DeduplicationTable loadTable(
            DeduplicationTable source, long splitIndex, List<DeduplicationTable> others, long maxHeapBytes) {
        DeduplicationTable loaded = copyTable(source);
        new ResultAdmission(others).admitTable(loaded, createChildState(splitIndex), maxHeapBytes, longCount -> {
            spilledLongCount += longCount;
            return LongBuffer.allocate(longCount);
        });
        return loaded;
    }

    private static DeduplicationTable copyTable(DeduplicationTable source) {
        DeduplicationTable copy = createTable();
        copy.load(source.encode(), false);
        return copy;
    }

    private static DeduplicationTable createFilledTable() {
        DeduplicationTable table = createTable();
        for (int index = 1; index <= 500; index++) {
            addResult(table, index);
        }
        return table;
    }

    private static DeduplicationTable createTable() {
        return new DeduplicationTable(MAX_REQUEST_COUNT, 0, 0, new KeyClock(List.of(), () -> 0));
    }

    private static void addResult(DeduplicationTable table, long index) {
        table.add(createId(index), index, 1000 * index, new Outcome.Applied(index));
    }

    private static RequestId createId(long index) {
        return new RequestId(7, index, new IdempotencyKey(index, -index));
    }
}
