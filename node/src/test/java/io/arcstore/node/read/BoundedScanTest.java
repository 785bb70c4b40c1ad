package io.arcstore.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundedScanTest {
    private final ReadMemory memory =
            new ReadMemory(new ManualScheduler(), MemoryBudget.ofHeap(MemoryBudget.MIN_HEAP_BYTES));

    @ParameterizedTest
    @CsvSource({
        "KEYS, 500000000, 150, true",
        "KEYS, 500000000, 0, false",
        "KEYS, 1000, 150, false",
        "DOCUMENTS, 500000000, 150, false"
    })
    void longScanStartsWithTheMediumSizeOnlyForTheKeysOfACountWithAMatch(
            Selection.Output output, int documentLimit, long firstSliceBytes, boolean expectsMediumSize) {
        List<Scan> scans = List.of(Scan.ofInterval(new Interval(Position.MIN, Position.MAX))
                .withLimit(documentLimit)
                .withSelection(Selection.ALL.withOutput(output)));
        List<Long> longScanBytes = new ArrayList<>();
        BoundedScan.StoreRead storeRead = (limit, isLong, callback) -> {
            if (isLong) {
                longScanBytes.add(limit.maxBytes());
            } else {
                callback.accept(Optional.of(
                        new ScanOutcome.Suspended(List.of(), new ScanResult(List.of(), true), scans, firstSliceBytes)));
            }
        };

        new BoundedScan(memory, scans, ScanLimit.FULL_REPLY, storeRead, new StrictCaller(), _ -> {})
                .start(memory.getSmallBytes());

        assertThat(longScanBytes).containsExactly(expectsMediumSize ? memory.getMediumBytes() : memory.getSmallBytes());
    }

    private static final class StrictCaller implements BoundedScan.Caller {
        @Override
        public ReplyChannel getChannel() {
            return ReplyChannel.UNBUFFERED;
        }

        @Override
        public void onRefused(ErrorCode code, String reason) {
            throw new AssertionError("the scan was refused with " + code + ": " + reason);
        }

        @Override
        public void onUnreadable() {
            throw new AssertionError("the store was reported as unreadable");
        }
    }
}
