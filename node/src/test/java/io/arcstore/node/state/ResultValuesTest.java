package io.arcstore.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Position;
import io.arcstore.node.change.RecordedResult;
import io.arcstore.protocol.write.OperationResult;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultValuesTest {

    private final ResultValues written = new ResultValues();
    private final ResultValues loaded = new ResultValues();

    @Test
    void batchesStoreEachValueOnceAlthoughSomeAreEncodedEarly() {
        for (long index = 1; index <= 1000; index++) {
            written.addAppliedValues(new ResultValues.IndexedValues(
                    index, new RecordedResult.Values(Position.MIN, createResults(index))));
            if (index == 600 || index == 856 || index == 1000) {
                loadSections(written.takeUnstoredSection());
            }
        }

        assertThat(written.takeUnstoredSection()).isEmpty();
        assertThat(loaded.getHeapBytes()).isEqualTo(written.getHeapBytes());
        for (long index = 1; index <= 1000; index++) {
            assertThat(loaded.findResults(index)).isEqualTo(createResults(index));
        }
    }

    private void loadSections(byte[] encoded) {
        LongBuffer buffer = ByteBuffer.wrap(encoded).asLongBuffer();
        while (buffer.hasRemaining()) {
            assertThat(buffer.get()).isEqualTo(ResultValues.SECTION_TAG);
            loaded.loadSection(encoded, buffer, /* isStored= */ true);
        }
    }

    private static List<OperationResult> createResults(long index) {
        return List.of(new OperationResult.CounterValue(0, Long.toString(index)));
    }
}
