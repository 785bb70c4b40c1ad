package io.arcstore.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reply that the size limit has ended may lack a suffix of its documents, and nothing else. */
class TruncatedReadTest {
    private static final String ORDERS = "users/1/orders";

    @Test
    void truncatedResultMayLackASuffix() {
        assertThat(isLinearizable(true, 1, 2)).isTrue();
        assertThat(isLinearizable(true)).isTrue();
    }

    @Test
    void truncatedResultMayNotSkipADocument() {
        assertThat(isLinearizable(true, 2)).isFalse();
        assertThat(isLinearizable(true, 1, 3)).isFalse();
    }

    @Test
    void otherResultMustBeComplete() {
        assertThat(isLinearizable(false, 1, 2, 3)).isTrue();
        assertThat(isLinearizable(false, 1, 2)).isFalse();
    }

    /** Checks a read of the orders 1 to 3 that returns {@code orderIds}, after a subring without a document. */
    private static boolean isLinearizable(boolean isTruncated, int... orderIds) {
        HistoryRecorder recorder = new HistoryRecorder();
        recorder.invokeWrite(
                        "writer",
                        IntStream.rangeClosed(1, 3)
                                .mapToObj(id -> Mutation.put(ORDERS + "/" + id, "a"))
                                .toList())
                .recordApplied(7);
        List<ObservedDocument> orders = IntStream.of(orderIds)
                .mapToObj(id -> new ObservedDocument(ORDERS + "/" + id, 7, "a"))
                .toList();
        recorder.invokeRead(
                        "reader",
                        List.of(SubringQuery.ofDocument("users/1"), SubringQuery.ofDescendants(ORDERS, 1, 10, false)))
                .recordResults(List.of(List.of(), orders), index -> isTruncated && index == 1);
        return HistoryChecker.checkHistory(recorder.getOperations()).isLinearizable();
    }
}
